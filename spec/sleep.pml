/*
 * One sleeping group on its leader's host and one follower's host. This design is not built yet. In any state, the two
 * hosts can complete their periodic exchanges without further faults, and then these properties must hold:
 *   follower_wakes  the follower sleeps only if its leader still leads in that term;
 *   leader_wakes    the leader sleeps only if the follower still follows it, or its host is suspected;
 *   keeps_sleeping  another group's withdrawal wakes neither, unless a withdrawal is lost.
 *
 * An awake leader sends heartbeats, and an awake follower has an election timer, so plain Raft takes over from there.
 * Messages are delayed and lost as in support.pml. Both directions have the same protocol: the leader's sleep message is
 * its announcement, and the follower's supporting message is the other.
 */
#include "hosts.pml"

#ifndef MAX_WITHDRAWALS
#define MAX_WITHDRAWALS 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif

#define LEADER 0
#define FOLLOWER 1

/* is_active means that the host leads or follows. has_announced means that it owes its peer a withdrawal. */
typedef Host {
	bit boot; bool is_active = true; bool has_announced; byte last_withdrawal[2]; byte group_withdrawals[2];
	bool is_asleep; bool suspects_peer; bit peer_boot; byte processed; byte floor
}
typedef Announcement { bool is_sent; bit boot; byte withdrawal }

Host hosts[2];
Announcement announcements[2];
byte withdrawal_count;

bool follower_wakes = true;
bool leader_wakes = true;
bool keeps_sleeping = true;
hidden byte was_asleep;

#define LAST_WITHDRAWAL(host) hosts[host].last_withdrawal[hosts[host].boot]

inline withdraw_group(host) {
	if
	:: hosts[host].has_announced ->
		hosts[host].has_announced = false;
		withdrawal_count++;
		LAST_WITHDRAWAL(host)++;
		ADD_HOSTS(hosts[host].group_withdrawals[hosts[host].boot], BIT(LAST_WITHDRAWAL(host)))
	:: else
	fi
}

inline withdraw_other_group(host) {
	d_step {
		withdrawal_count < MAX_WITHDRAWALS ->
		printf("host %d withdraws another group\n", host);
		withdrawal_count++;
		LAST_WITHDRAWAL(host)++
	}
}

inline end_leadership() {
	d_step {
		hosts[LEADER].is_active && withdrawal_count < MAX_WITHDRAWALS ->
		printf("the leadership ends\n");
#if defined(NO_WITHDRAWAL_WITHOUT_SUPPORT)
		hosts[LEADER].has_announced = hosts[LEADER].is_asleep;
#elif defined(NO_WITHDRAWAL_BY_LEADER)
		hosts[LEADER].has_announced = false;
#endif
		withdraw_group(LEADER);
		hosts[LEADER].is_active = false;
		hosts[LEADER].is_asleep = false
	}
}

/* The follower keeps its term, since the other voters refuse its pre-votes. */
inline expire_leader() {
	d_step {
		hosts[FOLLOWER].is_active && !hosts[FOLLOWER].is_asleep && withdrawal_count < MAX_WITHDRAWALS ->
		printf("the follower's election timer expires\n");
#ifndef NO_WITHDRAWAL_AT_TIMEOUT
		withdraw_group(FOLLOWER);
#endif
		hosts[FOLLOWER].is_active = false
	}
}

inline restart_host(host) {
	d_step {
		hosts[host].boot == 0 && hosts[1 - host].boot < MAX_RESTARTS ->
		printf("host %d restarts\n", host);
		hosts[host].boot = 1;
		hosts[host].is_active = false;
		hosts[host].has_announced = false;
		hosts[host].is_asleep = false;
		hosts[host].suspects_peer = false;
		hosts[host].processed = 0;
		hosts[host].floor = 0
	}
}

inline send_announcement(host) {
	d_step {
		hosts[host].is_active && (host == FOLLOWER || !hosts[host].is_asleep) ->
		printf("host %d sends its announcement\n", host);
		hosts[host].has_announced = true;
		announcements[host].is_sent = true;
		announcements[host].boot = hosts[host].boot;
		announcements[host].withdrawal = LAST_WITHDRAWAL(host)
	}
}

inline observe_boot(host, sender_boot) {
	if
	:: hosts[host].peer_boot != sender_boot ->
		hosts[host].peer_boot = sender_boot;
		hosts[host].processed = 0;
		hosts[host].floor = 0;
#ifndef NO_WAKE_AT_BOOT
		hosts[host].is_asleep = false
#endif
	:: else
	fi
}

inline receive_announcement(host) {
	d_step {
		announcements[1 - host].is_sent ->
		printf("host %d receives the announcement\n", host);
#ifndef NO_BOOT_IN_ANNOUNCEMENT
		observe_boot(host, announcements[1 - host].boot);
#endif
		if
#ifndef NO_FLOOR
		:: announcements[1 - host].withdrawal < hosts[host].floor
#endif
#ifndef NO_SUSPICION_CHECK
		:: host == FOLLOWER && hosts[host].suspects_peer
#endif
		:: else ->
			hosts[host].is_active = hosts[host].is_active || host == FOLLOWER;
			hosts[host].is_asleep = hosts[host].is_active && (host == FOLLOWER || hosts[host].has_announced)
		fi
	}
}

inline skip_withdrawals(host, number) {
	if
	:: number > hosts[host].processed ->
		printf("host %d has lost the withdrawals up to %d\n", host, number);
		hosts[host].processed = number;
		hosts[host].floor = number;
#ifndef NO_WAKE_AT_GAP
		hosts[host].is_asleep = false
#endif
	:: else
	fi
}

#if defined(NO_WAKE_BY_FOLLOWER)
#define WAKES_GROUP(host, names_group) ((names_group) && host == FOLLOWER)
#elif defined(NO_GROUP_IN_WITHDRAWAL)
#define WAKES_GROUP(host, names_group) true
#else
#define WAKES_GROUP(host, names_group) (names_group)
#endif

inline receive_withdrawal(host, sender_boot, number) {
	d_step {
		number <= hosts[1 - host].last_withdrawal[sender_boot] &&
		(number > hosts[host].processed || sender_boot != hosts[host].peer_boot) ->
		printf("host %d receives withdrawal %d of boot %d\n", host, number, sender_boot);
		observe_boot(host, sender_boot);
		skip_withdrawals(host, number - 1);
		hosts[host].processed = number;
		was_asleep = hosts[host].is_asleep;
		if
		:: WAKES_GROUP(host, CONTAINS(hosts[1 - host].group_withdrawals[sender_boot], number)) ->
			hosts[host].floor = number;
			hosts[host].is_asleep = false
		:: else
		fi;
		CHECK(keeps_sleeping,
			hosts[host].is_asleep == was_asleep || CONTAINS(hosts[1 - host].group_withdrawals[sender_boot], number))
	}
}

inline suspect_peer(host) {
	printf("host %d suspects its peer\n", host);
#ifndef NO_WAKE_AT_SUSPICION
	hosts[host].is_asleep = hosts[host].is_asleep && hosts[host].suspects_peer;
#endif
	hosts[host].suspects_peer = true
}

/* Otherwise one host that is down would keep all its groups awake. */
inline sleep_without_follower() {
	d_step {
		hosts[LEADER].is_active && hosts[LEADER].suspects_peer ->
		printf("the leader sleeps with the support of the other voters\n");
		hosts[LEADER].is_asleep = true
	}
}

inline receive_exchange(host) {
	printf("host %d receives the exchange\n", host);
#ifndef NO_WAKE_AT_RETURN
	hosts[host].is_asleep = hosts[host].is_asleep && !hosts[host].suspects_peer;
#endif
	hosts[host].suspects_peer = false;
	observe_boot(host, hosts[1 - host].boot);
#ifndef NO_NUMBER_IN_EXCHANGE
	skip_withdrawals(host, LAST_WITHDRAWAL(1 - host))
#endif
}

#define WITHDRAWAL_STEPS(host, sender_boot) \
	:: receive_withdrawal(host, sender_boot, 1) :: receive_withdrawal(host, sender_boot, 2) \
	:: receive_withdrawal(host, sender_boot, 3) :: receive_withdrawal(host, sender_boot, 4)
#define HOST_STEPS(host) \
	:: send_announcement(host) :: receive_announcement(host) :: withdraw_other_group(host) :: restart_host(host) \
	:: d_step { suspect_peer(host) } :: d_step { receive_exchange(host) } \
	WITHDRAWAL_STEPS(host, 0) WITHDRAWAL_STEPS(host, 1)

init {
	do
	:: d_step {
		receive_exchange(LEADER);
		receive_exchange(FOLLOWER);
		CHECK(follower_wakes, !hosts[FOLLOWER].is_asleep || hosts[LEADER].is_active);
		CHECK(leader_wakes, !hosts[LEADER].is_asleep || hosts[FOLLOWER].is_active)
	}
	:: d_step {
		printf("the leader's host is silent from here on\n");
		suspect_peer(FOLLOWER);
		CHECK(follower_wakes, !hosts[FOLLOWER].is_asleep)
	}
	HOST_STEPS(LEADER)
	HOST_STEPS(FOLLOWER)
	:: end_leadership()
	:: expire_leader()
	:: sleep_without_follower()
	od
}
