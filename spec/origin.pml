/*
 * The commit of one forwarded entry by its origin, and one read on the leader of term 1. There are four followers, and
 * one of them may become the leader of term 2. Properties:
 *   complete_leader  the leader of term 2 has the entry if the origin commits it, before or after the election;
 *   fresh_read       a read that begins after the origin's commit has the entry.
 *
 * A message can be delayed for any time. batch.pml shows that a follower's acknowledgement implies what it does here.
 */
#include "hosts.pml"

#define FOLLOWER_MAJORITY 3
#define COUNT_FOLLOWERS(set) (COUNT_HOSTS(set) + (((set) >> 3) & 1))
#define FOR_EACH_FOLLOWER(action) FOR_EACH_HOST(action) :: action(3)

/* The followers that have stored the entry, and those whose acknowledgement the leader and the origin have counted. */
byte stored, leader_counted, origin_counted;
bool is_sent, is_leader_durable, is_origin_committed;
#define IS_LEADER_COMMITTED (COUNT_FOLLOWERS(leader_counted) + is_leader_durable >= FOLLOWER_MAJORITY)

/* The followers in term 2, and those that have voted for its candidate. The old leader votes with what its disk has. */
byte in_term_2, voted;
bool is_campaigning, candidate_has_entry, is_deposed, has_leader_voted;
#define IS_ELECTED (COUNT_FOLLOWERS(voted) + has_leader_voted >= FOLLOWER_MAJORITY)

/* is_exposed is pendingRead.exposed, and confirmed holds the followers that have answered the read's round. */
bool is_reading, is_exposed, needs_entry;
byte confirmed;

bool complete_leader = true;
bool fresh_read = true;

#ifdef NO_FOLLOWER_QUORUM
#define ORIGIN_QUORUM (FOLLOWER_MAJORITY - 1)
#else
#define ORIGIN_QUORUM FOLLOWER_MAJORITY
#endif
#ifdef NO_ACKNOWLEDGEMENT_TERM
#define MAY_STORE(host) true
#else
#define MAY_STORE(host) !CONTAINS(in_term_2, host)
#endif
#ifdef NO_READ_WAIT
#define MAY_ANSWER true
#else
#define MAY_ANSWER (!is_exposed || IS_LEADER_COMMITTED)
#endif

#define STORE(host) d_step { is_sent && MAY_STORE(host) -> printf("follower %d stores\n", host); ADD_HOSTS(stored, BIT(host)) }
#define TELL_LEADER(host) d_step { \
	CONTAINS(stored, host) -> printf("the leader counts follower %d\n", host); ADD_HOSTS(leader_counted, BIT(host)) }
#define TELL_ORIGIN(host) d_step { \
	CONTAINS(stored, host) -> printf("the origin counts follower %d\n", host); ADD_HOSTS(origin_counted, BIT(host)) }
#define CAMPAIGN(host) d_step { \
	!is_campaigning -> printf("follower %d campaigns\n", host); \
	is_campaigning = true; candidate_has_entry = CONTAINS(stored, host); in_term_2 = BIT(host); voted = BIT(host) }
#define VOTE(host) d_step { \
	is_campaigning && !CONTAINS(in_term_2, host) -> printf("follower %d is asked for its vote\n", host); \
	ADD_HOSTS(in_term_2, BIT(host)); ADD_HOSTS(voted, (candidate_has_entry || !CONTAINS(stored, host) -> BIT(host) : 0)) }
#define CONFIRM(host) d_step { \
	is_reading && !CONTAINS(in_term_2, host) -> printf("follower %d confirms\n", host); ADD_HOSTS(confirmed, BIT(host)) }

init {
end:
	do
	:: d_step { !is_sent && !is_deposed -> printf("the leader sends the batch and its origins\n"); is_sent = true }
	:: d_step { is_sent && !is_deposed -> printf("the leader stores\n"); is_leader_durable = true }
	FOR_EACH_FOLLOWER(STORE)
	FOR_EACH_FOLLOWER(TELL_LEADER)
	FOR_EACH_FOLLOWER(TELL_ORIGIN)
	:: d_step { COUNT_FOLLOWERS(origin_counted) >= ORIGIN_QUORUM -> printf("the origin commits\n"); is_origin_committed = true }
	FOR_EACH_FOLLOWER(CAMPAIGN)
	FOR_EACH_FOLLOWER(VOTE)
	:: d_step {
		is_campaigning && !is_deposed -> printf("the leader loses its unsynced entry, and is asked for its vote\n");
		is_deposed = true;
		has_leader_voted = candidate_has_entry || !is_leader_durable
	}
	:: d_step { IS_ELECTED && is_origin_committed -> CHECK(complete_leader, candidate_has_entry) }
	:: d_step {
		!is_reading && !is_deposed -> printf("a read arrives\n");
		is_reading = true;
		is_exposed = is_sent;
		needs_entry = is_origin_committed
	}
	FOR_EACH_FOLLOWER(CONFIRM)
	:: d_step {
		is_reading && !is_deposed && COUNT_FOLLOWERS(confirmed) + 1 >= FOLLOWER_MAJORITY && MAY_ANSWER ->
		printf("the leader answers the read\n");
		CHECK(fresh_read, !needs_entry || IS_LEADER_COMMITTED)
	}
	od
}
