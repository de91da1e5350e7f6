/*
 * Reads that one exchange for each pair of hosts confirms. This design is not built yet. Host 0 leads one group in the odd
 * terms, and rivals lead it in the even ones. There is one read, on host 0 or, with FOLLOWER_READ, on a requester that
 * gets the voters' answers directly. Properties:
 *   fresh_read       the read's index covers every entry that had a result when the read began;
 *   committed_apply  the requester applies only committed entries;
 *   read_ends        once it follows a later leader, it does not wait for an index that this leader lacks.
 *
 * Every withdrawal can arrive at any later time, any number of times, or never. So can one supporting message and one
 * answer of each host, which the next one replaces. Boots are compared only for equality. Other groups appear as
 * withdrawals that do not name this one.
 */
#include "hosts.pml"

#ifndef OLD_VOTERS
#define OLD_VOTERS 7
#endif
#ifndef NEW_VOTERS
#define NEW_VOTERS OLD_VOTERS
#endif
/* The hosts that exchange messages with host 0. The others only vote and store entries. */
#ifndef SUPPORTERS
#define SUPPORTERS 2
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_WITHDRAWALS
#define MAX_WITHDRAWALS 2
#endif

#define MAX_HOSTS 5
#define MEMBERS (OLD_VOTERS | NEW_VOTERS)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define COUNT_BITS(set) (COUNT_HOSTS(set) + COUNT_HOSTS((set) >> 3))
#define HAS_MAJORITY(hosts, voters) (2 * COUNT_BITS((hosts) & (voters)) > COUNT_BITS(voters))

#define OLD 0
#define JOINT 1
#define NEW 2
#define HAS_QUORUM(hosts, stage) \
	(((stage) == NEW || HAS_MAJORITY(hosts, OLD_VOTERS)) && ((stage) == OLD || HAS_MAJORITY(hosts, NEW_VOTERS)))

/* For each boot, group_withdrawals has a bit for each number that names this group. */
typedef Follower { byte term = 1; bit id; bit boot; bool is_supporting; byte last_withdrawal[2]; byte group_withdrawals[2] }
/* What host 0 knows of a follower. term is zero unless the set has the group. A support below floor is ignored. */
typedef Peer { bit boot; byte processed; byte floor; byte term; bit id }
typedef Support { byte term; bit id; bit boot; byte withdrawal }
typedef Answer { byte probe; bit boot; bit leader_boot; byte withdrawal }

Follower followers[MAX_HOSTS];
Peer peers[MAX_HOSTS];
Support supports[MAX_HOSTS];
Answer answers[MAX_HOSTS];

/* Host 0. Each write is a batch of two entries, and a membership has no index here. */
bool is_leading = true;
bit leader_boot;
byte leader_term = 1, first_index = 1, last_index = 1, commit_index, last_probe;
byte membership, committed_membership;
/* The last index with a result, the latest rival, and the voters of the term after leader_term. */
byte result_index, rival_term, rival_voters;

/* The read. The requester gets read_index, read_membership and read_peers from host 0. */
#define IDLE 0
#define BEGUN 1
#define PROBING 2
#define CONFIRMED 3
byte read_stage, required_index, read_probe, read_index, read_membership, confirmed;
bit read_boot;
Peer read_peers[MAX_HOSTS];

bool fresh_read = true;
bool committed_apply = true;
bool read_ends = true;
hidden byte i, hosts;

#define LAST_WITHDRAWAL(host) followers[host].last_withdrawal[followers[host].boot]
#define CAN_WITHDRAW(host) (!followers[host].is_supporting || LAST_WITHDRAWAL(host) < MAX_WITHDRAWALS)

/* The followers. */

inline withdraw_support(host) {
	if
	:: followers[host].is_supporting ->
		followers[host].is_supporting = false;
		LAST_WITHDRAWAL(host)++;
		printf("host %d numbers withdrawal %d of the group\n", host, LAST_WITHDRAWAL(host));
		ADD_HOSTS(followers[host].group_withdrawals[followers[host].boot], BIT(LAST_WITHDRAWAL(host)))
	:: else
	fi
}

inline withdraw_other_group(host) {
	d_step {
		LAST_WITHDRAWAL(host) < MAX_WITHDRAWALS && MAX_WITHDRAWALS > 1 ->
		LAST_WITHDRAWAL(host)++;
		printf("host %d numbers withdrawal %d of another group\n", host, LAST_WITHDRAWAL(host))
	}
}

inline vote_for_rival(host) {
	d_step {
		CONTAINS(MEMBERS, host) && followers[host].term <= leader_term && leader_term < MAX_TERM && CAN_WITHDRAW(host) ->
#ifndef NO_WITHDRAWAL_BEFORE_TERM
		withdraw_support(host);
#endif
		followers[host].term = leader_term + 1;
		printf("host %d votes in term %d\n", host, followers[host].term);
		ADD_HOSTS(rival_voters, (followers[host].id == 0) << host)
	}
}

/* The replica stops and starts again. If it was deleted, it has no term, and an id that is no voter's. */
inline restart_replica(host, is_deleted) {
	d_step {
		CAN_WITHDRAW(host) && followers[host].id == 0 ->
#ifndef NO_WITHDRAWAL_BEFORE_STOP
		withdraw_support(host);
#endif
		printf("the replica of host %d restarts; it was deleted: %d\n", host, is_deleted);
		followers[host].is_supporting = false;
		followers[host].id = is_deleted;
		followers[host].term = (is_deleted -> 0 : followers[host].term)
	}
}

inline restart_follower(host) {
	d_step {
		followers[host].boot == 0 ->
		printf("host %d restarts\n", host);
		followers[host].boot = 1;
		followers[host].is_supporting = false
	}
}

/* A follower that learns of the end of a leadership numbers no withdrawal for it. */
inline forget_leader(host) {
	d_step {
		followers[host].is_supporting && (!is_leading || followers[host].term < leader_term) ->
		printf("host %d learns that its leader has ended\n", host);
		followers[host].is_supporting = false
	}
}

inline release_link(host) {
	d_step {
		!followers[host].is_supporting ->
		printf("host %d releases its link, and numbers from 1 again\n", host);
		LAST_WITHDRAWAL(host) = 0;
		followers[host].group_withdrawals[followers[host].boot] = 0
	}
}

inline send_support(host) {
	d_step {
		followers[host].term == leader_term || followers[host].term < leader_term && CAN_WITHDRAW(host) ->
		if
		:: followers[host].term < leader_term -> withdraw_support(host)
		:: else
		fi;
		printf("host %d supports term %d\n", host, leader_term);
		followers[host].term = leader_term;
		followers[host].is_supporting = true;
		supports[host].term = leader_term;
		supports[host].id = followers[host].id;
		supports[host].boot = followers[host].boot;
		supports[host].withdrawal = LAST_WITHDRAWAL(host)
	}
}

inline answer_probe(host) {
	d_step {
		last_probe > 0 ->
		printf("host %d answers probe %d\n", host, last_probe);
		answers[host].probe = last_probe;
		answers[host].boot = followers[host].boot;
		answers[host].leader_boot = leader_boot;
		answers[host].withdrawal = LAST_WITHDRAWAL(host)
	}
}

/* The support sets of host 0. */

inline remove_group(host, number) {
	peers[host].processed = number;
	peers[host].term = 0;
	peers[host].id = 0
}

/* A delayed message can also bring an earlier boot back. */
inline observe_boot(host, sender_boot) {
	if
	:: peers[host].boot != sender_boot ->
		peers[host].boot = sender_boot;
		peers[host].floor = 0;
		peers[host].processed = 0;
#ifndef NO_EMPTYING_AT_BOOT
		remove_group(host, 0)
#endif
	:: else
	fi
}

/* Host 0 gives up on the withdrawals up to number. */
inline empty_set(host, number) {
	printf("host 0 empties the set of host %d at withdrawal %d\n", host, number);
#ifndef NO_FLOOR_AT_EMPTYING
	peers[host].floor = number;
#endif
#ifdef NO_EMPTYING_AT_GAP
	peers[host].processed = number
#else
	remove_group(host, number)
#endif
}

inline receive_withdrawal(host, sender_boot, number) {
	d_step {
		number <= followers[host].last_withdrawal[sender_boot] &&
		(number > peers[host].processed || sender_boot != peers[host].boot) ->
		printf("withdrawal %d of host %d, boot %d arrives\n", number, host, sender_boot);
		observe_boot(host, sender_boot);
		if
		:: number > peers[host].processed + 1 -> empty_set(host, number - 1)
		:: else
		fi;
		if
		:: CONTAINS(followers[host].group_withdrawals[sender_boot], number) ->
#ifndef NO_FLOOR_AT_WITHDRAWAL
			peers[host].floor = number;
#endif
			remove_group(host, number)
		:: else -> peers[host].processed = number
		fi
	}
}

inline detect_lost_withdrawal(host) {
	d_step {
		answers[host].boot == peers[host].boot && answers[host].withdrawal > peers[host].processed ->
		empty_set(host, answers[host].withdrawal)
	}
}

/* A supporting message need not name the leader's boot: the numbers do not depend on it, and a term has only one. */
inline receive_support(host) {
	d_step {
		supports[host].term != 0 ->
		printf("the support of host %d for term %d arrives\n", host, supports[host].term);
#ifndef NO_BOOT_IN_SUPPORT
		observe_boot(host, supports[host].boot);
#endif
		if
		:: supports[host].withdrawal >= peers[host].floor ->
			peers[host].term = supports[host].term;
			peers[host].id = supports[host].id
		:: else
		fi
	}
}

/* The leaders. */

inline append_batch() {
	d_step {
		is_leading && last_index == first_index && leader_term == 1 ->
		printf("host 0 sends a batch to its origin\n");
		last_index = last_index + 2
	}
}

inline append_membership() {
	d_step {
		is_leading && OLD_VOTERS != NEW_VOTERS && membership == committed_membership && membership != NEW &&
		commit_index >= first_index ->
		membership++;
		printf("host 0 appends membership %d\n", membership)
	}
}

/* A quorum has the log, so an origin can return a result before host 0 knows. */
inline commit_log() {
	d_step {
		is_leading && (result_index < last_index || committed_membership != membership) ->
		hosts = 1;
		for (i : 1 .. MAX_HOSTS - 1) {
			ADD_HOSTS(hosts, (followers[i].term <= leader_term && followers[i].id == 0) << i)
		}
		if
		:: HAS_QUORUM(hosts, membership) ->
			printf("a quorum stores index %d and membership %d\n", last_index, membership);
			result_index = last_index;
			committed_membership = membership
		:: else
		fi
	}
}

inline advance_commit() {
	d_step {
		is_leading && rival_term < leader_term && result_index >= first_index && commit_index < result_index ->
		printf("host 0 commits index %d\n", result_index);
		commit_index = result_index
	}
}

inline elect_rival(rival_membership) {
	d_step {
		rival_term < leader_term && leader_term < MAX_TERM && HAS_QUORUM(rival_voters | !is_leading, rival_membership) ->
		rival_term = leader_term + 1;
		result_index++;
		printf("a rival wins term %d, and commits index %d\n", rival_term, result_index)
	}
}

/* A read on host 0 ends with the leadership. A requester does not learn of that. */
inline end_leadership() {
	is_leading = false;
#ifndef FOLLOWER_READ
	read_stage = IDLE;
	required_index = 0;
	read_probe = 0;
	read_index = 0;
	read_membership = OLD;
	confirmed = 0
#endif
}

inline restart_leader() {
	d_step {
		leader_boot == 0 ->
		printf("host 0 restarts\n");
		end_leadership();
		leader_boot = 1;
		last_probe = 0;
		for (i : 1 .. MAX_HOSTS - 1) {
			peers[i].floor = 0;
			remove_group(i, 0)
		}
		skip
	}
}

/* Hosts outside SUPPORTERS elect it, so a supporter may not have heard of the term. */
inline elect_leader() {
	d_step {
		!is_leading && leader_term + 2 <= MAX_TERM && read_stage < PROBING && OLD_VOTERS == NEW_VOTERS ->
		is_leading = true;
		leader_term = leader_term + 2;
		printf("host 0 wins term %d\n", leader_term);
		rival_voters = 0;
		first_index = result_index + 1;
		last_index = first_index
	}
}

/* The read. */

#ifdef NO_TERM_IN_SET
#define HAS_CURRENT_TERM(host) (peers[host].term != 0)
#else
#define HAS_CURRENT_TERM(host) (peers[host].term == leader_term)
#endif
#ifdef NO_ID_IN_SET
#define IS_IN_SET(host) HAS_CURRENT_TERM(host)
#else
#define IS_IN_SET(host) (HAS_CURRENT_TERM(host) && peers[host].id == 0)
#endif

inline receive_read() {
	d_step {
		read_stage == BEGUN && is_leading ->
		read_stage = PROBING;
#ifdef NO_NEW_PROBE
		last_probe = MAX(last_probe, 1);
#else
		last_probe++;
#endif
		printf("the read arrives at host 0, and needs probe %d\n", last_probe);
		read_probe = last_probe;
		read_boot = leader_boot;
		read_membership = membership;
		read_index = commit_index;
#ifndef NO_FIRST_ENTRY_WAIT
		read_index = MAX(read_index, first_index);
#endif
#ifndef NO_EXPOSED_WAIT
		read_index = (last_index > first_index -> last_index : read_index);
#endif
#ifdef FOLLOWER_READ
		for (i : 1 .. MAX_HOSTS - 1) {
#ifdef NO_SET_FOR_REQUESTER
			read_peers[i].term = leader_term;
#else
			read_peers[i].term = (IS_IN_SET(i) -> leader_term : 0);
#endif
			read_peers[i].boot = read_peers[i].term != 0 && peers[i].boot;
			read_peers[i].processed = (read_peers[i].term != 0 -> peers[i].processed : 0)
		}
#endif
		confirmed = 1
	}
}

#ifdef NO_LEADER_BOOT_IN_ANSWER
#define IS_FOR_READ(host) (read_stage == PROBING && answers[host].probe >= read_probe)
#else
#define IS_FOR_READ(host) (read_stage == PROBING && answers[host].probe >= read_probe && answers[host].leader_boot == read_boot)
#endif

#ifdef NO_WAIT_FOR_WITHDRAWALS
#define IS_PROCESSED(host) true
#else
#define IS_PROCESSED(host) (peers[host].processed >= answers[host].withdrawal)
#endif

inline receive_answer(host) {
	d_step {
		answers[host].probe != 0 ->
		printf("the answer of host %d to probe %d arrives at host 0\n", host, answers[host].probe);
#ifndef NO_BOOT_IN_ANSWER
		observe_boot(host, answers[host].boot);
#endif
#ifndef FOLLOWER_READ
		ADD_HOSTS(confirmed, (IS_FOR_READ(host) && IS_IN_SET(host) && IS_PROCESSED(host)) << host)
#endif
	}
}

/* The numbers after the one that host 0 had processed, up to the answer's. The answer names the group of each. */
#ifdef NO_COMPLETE_WITHDRAWAL_LIST
#define LISTED_NUMBERS(host) BIT(answers[host].withdrawal)
#else
#define LISTED_NUMBERS(host) (2 * BIT(answers[host].withdrawal) - 1)
#endif
#define LATER_NUMBERS(host) (LISTED_NUMBERS(host) & ~(2 * BIT(read_peers[host].processed) - 1))

inline count_answer_at_requester(host) {
	d_step {
		IS_FOR_READ(host) && read_peers[host].term != 0 &&
#ifndef NO_BOOT_FOR_REQUESTER
		read_peers[host].boot == answers[host].boot &&
#endif
#ifndef NO_WITHDRAWAL_CHECK_BY_REQUESTER
		(followers[host].group_withdrawals[answers[host].boot] & LATER_NUMBERS(host)) == 0 &&
#endif
		true ->
		printf("the requester counts the answer of host %d\n", host);
		ADD_HOSTS(confirmed, BIT(host))
	}
}

/* The voters at the read's arrival suffice, and so do those at any later time of that leadership. */
#if defined(NO_CURRENT_VOTERS)
#define IS_CONFIRMED HAS_QUORUM(confirmed, OLD)
#elif defined(NO_OUTGOING_VOTERS)
#define IS_CONFIRMED HAS_QUORUM(confirmed, (read_membership == OLD -> OLD : NEW))
#elif defined(FOLLOWER_READ)
#define IS_CONFIRMED HAS_QUORUM(confirmed, read_membership)
#else
#define IS_CONFIRMED (HAS_QUORUM(confirmed, read_membership) || HAS_QUORUM(confirmed, membership))
#endif

inline confirm_read() {
	d_step {
		read_stage == PROBING && IS_CONFIRMED ->
		printf("the read is confirmed at index %d\n", read_index);
		read_stage = CONFIRMED;
		CHECK(fresh_read, read_index >= required_index);
#ifdef NO_COMMIT_WAIT_BY_REQUESTER
		commit_index = read_index;
#endif
		CHECK(committed_apply, commit_index <= result_index);
#ifndef NO_RETRY_IN_LATER_TERM
		read_index = (rival_term > leader_term -> 0 : read_index);
#endif
		CHECK(read_ends, read_index <= (rival_term > leader_term -> result_index : last_index))
	}
}

#ifdef FOLLOWER_READ
#define REQUESTER_STEPS(host) :: count_answer_at_requester(host)
#else
#define REQUESTER_STEPS(host)
#endif
#ifdef FOLLOWER_RESTART
#define HOST_FAULTS(host) :: restart_follower(host) WITHDRAWAL_STEPS(host, 1)
#elif defined(NO_CONTINUOUS_NUMBERS)
#define HOST_FAULTS(host) :: release_link(host)
#else
#define HOST_FAULTS(host)
#endif
#ifdef REPLICA_RESTART
#define REPLICA_FAULTS(host) :: restart_replica(host, false) :: restart_replica(host, true)
#else
#define REPLICA_FAULTS(host)
#endif
#define WITHDRAWAL_STEPS(host, sender_boot) \
	:: receive_withdrawal(host, sender_boot, 1) :: receive_withdrawal(host, sender_boot, 2) \
	:: receive_withdrawal(host, sender_boot, 3)
#define SUPPORTER_STEPS(host) \
	:: send_support(host) :: receive_support(host) :: answer_probe(host) :: receive_answer(host) \
	:: withdraw_other_group(host) :: detect_lost_withdrawal(host) :: forget_leader(host) \
	WITHDRAWAL_STEPS(host, 0) REQUESTER_STEPS(host) HOST_FAULTS(host) REPLICA_FAULTS(host)

init {
end:
	do
	:: atomic { confirm_read(); break }
	:: d_step { read_stage == IDLE -> printf("the read begins\n"); read_stage = BEGUN; required_index = result_index }
	:: receive_read()
	:: d_step { last_probe == 0 -> printf("host 0 sends probe 1\n"); last_probe = 1 }
#if SUPPORTERS & 2
	SUPPORTER_STEPS(1)
#endif
#if SUPPORTERS & 4
	SUPPORTER_STEPS(2)
#endif
#if SUPPORTERS & 8
	SUPPORTER_STEPS(3)
#endif
	:: vote_for_rival(1) :: vote_for_rival(2) :: vote_for_rival(3) :: vote_for_rival(4)
	:: elect_rival(committed_membership)
	:: elect_rival(membership)
#ifdef EARLY_COMMIT
	:: append_batch()
#endif
	:: append_membership()
	:: commit_log()
	:: advance_commit()
	:: d_step { is_leading -> printf("host 0 steps down\n"); end_leadership() }
	:: elect_leader()
#ifdef LEADER_RESTART
	:: restart_leader()
#endif
	od
}
