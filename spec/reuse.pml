/*
 * A group is destroyed by force, and a call uses its id again. The catalog has recorded host 0, which represents the
 * group's quorum. The group may move once, and its hosts hear of the destruction at any time. Property:
 *   one_lineage  the new group is created only after the old one has stopped.
 */
#include "hosts.pml"

byte group_host;
bool is_serving = true;
bool has_call_started;
/* informed_hosts have answered that they have no log. named_voters are known to have been voters. */
byte lost_hosts, skipped_hosts, answered_hosts, informed_hosts;
byte named_voters = BIT(0);

bool one_lineage = true;

#ifdef ONLY_RECORDED_VOTERS
#define AWAITED_HOSTS named_voters
#else
#define AWAITED_HOSTS ALL_HOSTS
#endif

inline move_group(host) {
	d_step {
#ifndef SKIPPED_HOST_SERVES
		!CONTAINS(skipped_hosts, host) &&
#endif
		is_serving && group_host == 0 && host != 0 -> printf("the group moves to host %d\n", host);
		group_host = host
	}
}

/* Host 0 and the destination have stored the move, and keep its voters when they delete their logs. */
inline receive_answer(host) {
	d_step {
		!CONTAINS(lost_hosts, host) -> printf("host %d answers\n", host);
		has_call_started = true;
		if
		:: (host == 0 || host == group_host) && !CONTAINS(named_voters, group_host) ->
#ifndef NO_REPEATED_REQUEST
			REMOVE_HOST(answered_hosts, group_host);
			REMOVE_HOST(informed_hosts, group_host);
#endif
			ADD_HOSTS(named_voters, BIT(group_host))
		:: else
		fi;
		ADD_HOSTS(answered_hosts, BIT(host));
		ADD_HOSTS(informed_hosts, (is_serving && host == group_host -> 0 : BIT(host)))
	}
}

inline create_group() {
	d_step {
#ifndef NO_WAIT_FOR_DELETION
		IS_SUBSET(named_voters, (informed_hosts | lost_hosts)) &&
#endif
		IS_SUBSET(AWAITED_HOSTS, (answered_hosts | lost_hosts | skipped_hosts)) -> printf("the new group is created\n");
		CHECK(one_lineage, !is_serving)
	}
}

init {
	if
	:: skipped_hosts = BIT(2)
	:: skip
	fi;
end:
	do
	FOR_EACH_HOST(move_group)
	FOR_EACH_HOST(receive_answer)
	:: d_step { !has_call_started -> printf("host 0 is lost\n"); lost_hosts = BIT(0); is_serving = is_serving && group_host != 0 }
	:: d_step { printf("the group hears of its destruction\n"); is_serving = false }
	:: create_group()
	od
}
