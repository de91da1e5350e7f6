/*
 * Three hosts restore one group, and up to two of them do so again later, which brings back their replica ids. Any host
 * may be silent at any time. Property:
 *   keeps_entries  every quorum has each committed entry.
 */
#include "hosts.pml"

/* answered[host] holds the voters that have answered host since its restore, and met[host] those that it has met. */
byte answered[HOST_COUNT], met[HOST_COUNT];
/* witnessed[host] holds the voters of which host has met an earlier restore. */
byte witnessed[HOST_COUNT];
/* repeated_hosts were restored again, and reset_hosts have found that out and taken new ids. */
byte entry_holders, repeated_hosts, reset_hosts;
bool is_committed;

bool keeps_entries = true;

#ifdef NO_WAIT_FOR_VOTERS
#define IS_CHECKED(host) true
#else
#define IS_CHECKED(host) ((answered[host] | BIT(host)) == ALL_HOSTS)
#endif

inline receive_answer(host, peer) {
	ADD_HOSTS(answered[host], BIT(peer));
	ADD_HOSTS(met[peer], BIT(host));
	ADD_HOSTS(reset_hosts, witnessed[peer] & BIT(host))
}

inline exchange_frames(host, peer) {
	d_step { printf("hosts %d and %d meet\n", host, peer); receive_answer(host, peer); receive_answer(peer, host) }
}

#define VOTES_WITH(host, peer) (IS_CHECKED(host) && CONTAINS(answered[host], peer) && !CONTAINS(reset_hosts, host))

inline commit_entry(host, peer) {
	d_step {
		VOTES_WITH(host, peer) && VOTES_WITH(peer, host) -> printf("hosts %d and %d commit\n", host, peer);
		CHECK(keeps_entries, !is_committed || (entry_holders & (BIT(host) | BIT(peer))) != 0);
		is_committed = true;
		entry_holders = BIT(host) | BIT(peer)
	}
}

inline repeat_restore(host) {
	d_step {
		COUNT_HOSTS(repeated_hosts | BIT(host)) <= 2 -> printf("host %d is restored again\n", host);
		ADD_HOSTS(repeated_hosts, BIT(host));
		REMOVE_HOST(entry_holders, host);
		REMOVE_HOST(reset_hosts, host);
		answered[host] = 0;
		met[host] = 0;
		witnessed[host] = 0;
		for (i : 0 .. HOST_COUNT - 1) { ADD_HOSTS(witnessed[i], met[i] & BIT(host)) }
		i = 0
	}
}

init {
	byte i;
end:
	do
	FOR_EACH_PAIR(exchange_frames)
	FOR_EACH_PAIR(commit_entry)
	FOR_EACH_HOST(repeat_restore)
	od
}
