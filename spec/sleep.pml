/*
 * The announcements of one group between its leader's host and one follower's host, as in internal/raft/exchange.go and
 * announcement.go. In any state, the two hosts can complete an exchange in each direction without further faults, and
 * then these properties must hold:
 *   follower_wakes  the follower relies on the leader's announcement only if that still leads;
 *   leader_wakes    the leader relies on the follower's support only if that still follows.
 *
 * Without an announcement, a leader sends heartbeats and a follower has an election timer, so plain Raft takes over.
 * The last announcement and the last exchange of each host can arrive at any later time, any number of times, or never.
 * Boots are compared only for equality.
 */
#include "hosts.pml"

#ifndef MAX_STEP
#define MAX_STEP 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 0
#endif

#define LEADER 0
#define FOLLOWER 1

/*
 * is_in_role means that the host leads or follows. withdrawal is the step of its unacknowledged withdrawal, and accepted
 * that of the peer's announcement, or zero.
 */
typedef Host {
	bit boot; byte step = 1; bool is_in_role = true; bool has_announced; byte since; byte withdrawal;
	bit peer_boot; bool is_active; byte received; byte accepted
}
typedef Announcement { bit boot; byte step }
typedef Exchange { bit boot; byte step; byte since; byte withdrawal; bit acknowledged_boot; byte acknowledged }

Host hosts[2];
Announcement announcements[2];
Exchange exchanges[2];

bool follower_wakes = true;
bool leader_wakes = true;

#define CAN_ANNOUNCE(host) (hosts[host].is_active && hosts[host].step >= hosts[host].since)

inline leave_role(host) {
	d_step {
		hosts[host].is_in_role ->
		printf("host %d leaves its role in step %d\n", host, hosts[host].step);
		hosts[host].is_in_role = false;
		hosts[host].accepted = 0;
#if defined(NO_WITHDRAWAL_BY_LEADER)
		hosts[LEADER].has_announced = hosts[LEADER].has_announced && host != LEADER;
#elif defined(NO_WITHDRAWAL_BY_FOLLOWER)
		hosts[FOLLOWER].has_announced = hosts[FOLLOWER].has_announced && host != FOLLOWER;
#endif
		hosts[host].withdrawal = (hosts[host].has_announced -> hosts[host].step : hosts[host].withdrawal);
		hosts[host].has_announced = false
	}
}

/* The peer is silent, has another boot, or acknowledges too little. */
inline reset_exchange(host) {
	hosts[host].accepted = 0;
	hosts[host].has_announced = false;
	hosts[host].withdrawal = 0;
	hosts[host].is_active = false;
#ifndef NO_GAP_AT_RESET
	hosts[host].since = hosts[host].step + 1
#endif
}

inline observe_boot(host, sender_boot) {
	if
	:: hosts[host].peer_boot != sender_boot ->
		hosts[host].peer_boot = sender_boot;
		hosts[host].received = 0;
#ifndef NO_RESET_AT_BOOT
		reset_exchange(host)
#endif
	:: else
	fi
}

inline restart_host(host) {
	d_step {
		hosts[host].boot + hosts[1 - host].boot < MAX_RESTARTS && hosts[host].boot == 0 ->
		printf("host %d restarts\n", host);
		reset_exchange(host);
		hosts[host].boot = 1;
		hosts[host].step = 1;
		hosts[host].since = 0;
		hosts[host].received = 0;
		hosts[host].is_in_role = false
	}
}

inline send_announcement(host) {
	d_step {
		hosts[host].is_in_role && CAN_ANNOUNCE(host) ->
		printf("host %d announces in step %d\n", host, hosts[host].step);
		hosts[host].has_announced = true;
		announcements[host].boot = hosts[host].boot;
		announcements[host].step = hosts[host].step
	}
}

#ifdef NO_AGE_CHECK
#define IS_RECENT(host) true
#else
#define IS_RECENT(host) (announcements[1 - host].step >= hosts[host].received)
#endif

inline receive_announcement(host) {
	d_step {
		announcements[1 - host].step != 0 ->
		printf("host %d receives the announcement\n", host);
		observe_boot(host, announcements[1 - host].boot);
		hosts[host].is_in_role = hosts[host].is_in_role || host == FOLLOWER;
		if
		:: hosts[host].is_in_role && hosts[host].is_active && IS_RECENT(host) -> hosts[host].accepted = announcements[1 - host].step
		:: else
		fi
	}
}

inline send_exchange(host) {
	exchanges[host].boot = hosts[host].boot;
	exchanges[host].step = hosts[host].step;
	exchanges[host].since = hosts[host].since;
	exchanges[host].withdrawal = hosts[host].withdrawal;
	exchanges[host].acknowledged_boot = hosts[host].peer_boot;
	exchanges[host].acknowledged = hosts[host].received
}

#define IS_OWN_BOOT(host) (exchanges[1 - host].acknowledged_boot == hosts[host].boot)
#ifdef NO_REPETITION_OF_LAST_STEP
#define IS_ACKNOWLEDGED(host) (hosts[host].withdrawal <= hosts[host].since)
#else
#define IS_ACKNOWLEDGED(host) (hosts[host].withdrawal < hosts[host].since)
#endif

inline receive_exchange(host) {
	printf("host %d receives the exchange of step %d\n", host, exchanges[1 - host].step);
	observe_boot(host, exchanges[1 - host].boot);
	if
	:: exchanges[1 - host].step >= hosts[host].received ->
		if
#ifndef NO_DROP_AT_GAP
		:: exchanges[1 - host].since > hosts[host].received -> hosts[host].accepted = 0
#endif
		:: hosts[host].accepted <= exchanges[1 - host].withdrawal -> hosts[host].accepted = 0
		:: else
		fi;
		hosts[host].received = exchanges[1 - host].step;
		hosts[host].is_active = true;
		if
		:: IS_OWN_BOOT(host) && exchanges[1 - host].acknowledged > hosts[host].since &&
			exchanges[1 - host].acknowledged < hosts[host].step ->
			hosts[host].since = exchanges[1 - host].acknowledged;
			hosts[host].withdrawal = (IS_ACKNOWLEDGED(host) -> 0 : hosts[host].withdrawal)
		:: else
		fi
	:: else
	fi
}

#define HOST_STEPS(host) \
	:: d_step { hosts[host].step < MAX_STEP -> hosts[host].step++ } \
	:: send_announcement(host) :: receive_announcement(host) :: leave_role(host) :: restart_host(host) \
	:: d_step { printf("host %d sends an exchange\n", host); send_exchange(host) } \
	:: d_step { exchanges[1 - host].step != 0 -> receive_exchange(host) } \
	:: d_step { hosts[host].is_active -> printf("host %d resets the exchange\n", host); reset_exchange(host) }

init {
end:
	do
	:: atomic {
		d_step {
			send_exchange(LEADER);
			receive_exchange(FOLLOWER);
			send_exchange(FOLLOWER);
			receive_exchange(LEADER);
			CHECK(follower_wakes, hosts[FOLLOWER].accepted == 0 || hosts[LEADER].is_in_role);
			CHECK(leader_wakes, hosts[LEADER].accepted == 0 || hosts[FOLLOWER].is_in_role)
		};
		break
	}
	HOST_STEPS(LEADER)
	HOST_STEPS(FOLLOWER)
	od
}
