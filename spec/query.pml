/*
 * One read by a query, as in internal/raft/read_query.go. Host 0 leads term 1, and a rival may win term 2. The requester
 * asks the leader and the other voters at once, and they answer in any order. Properties:
 *   fresh_read       the read's index covers every entry that had a result when the read began;
 *   committed_apply  the requester applies only committed entries;
 *   read_ends        once a later leader has committed, the read waits for no index that this leader lacks.
 *
 * An answer can be lost, delayed or duplicated. The requester may know only the old membership.
 */
#include "hosts.pml"

#ifndef OLD_VOTERS
#define OLD_VOTERS 7
#endif
#ifndef NEW_VOTERS
#define NEW_VOTERS OLD_VOTERS
#endif
#ifndef REQUESTER
#define REQUESTER 1
#endif

#define MAX_HOSTS 5
#define MEMBERS (OLD_VOTERS | NEW_VOTERS)
#define COUNT_BITS(set) (COUNT_HOSTS(set) + COUNT_HOSTS((set) >> 3))
#define HAS_MAJORITY(hosts, voters) (2 * COUNT_BITS((hosts) & (voters)) > COUNT_BITS(voters))

#define OLD 0
#define JOINT 1
#define NEW 2
#define HAS_QUORUM(hosts, stage) \
	(((stage) == NEW || HAS_MAJORITY(hosts, OLD_VOTERS)) && ((stage) == OLD || HAS_MAJORITY(hosts, NEW_VOTERS)))
#define GET_VOTERS(stage) ((stage) == OLD -> OLD_VOTERS : NEW_VOTERS)

/* Sets of hosts: those in term 2, those whose vote the rival has, and those with a new replica id. */
byte later_hosts, rival_voters, wiped_hosts;
/* Host 0. Entry 1 had a result in an earlier term, and entry 2 begins term 1. A membership has no index here. */
byte last_index = 2, commit_index, membership, committed_membership;
byte result_index = 1;
bool has_rival;

/* The query. answers holds the hosts that have confirmed it, and counted those whose answer has arrived. */
bool has_begun;
byte required_index, query_membership, answers, counted, confirmed_count, read_index, leader_commit;

bool fresh_read = true;
bool committed_apply = true;
bool read_ends = true;

inline vote_for_rival(host) {
	d_step {
		CONTAINS(MEMBERS & ~later_hosts & ~wiped_hosts, host) ->
		printf("host %d votes in term 2\n", host);
		ADD_HOSTS(later_hosts, BIT(host));
		ADD_HOSTS(rival_voters, BIT(host))
	}
}

/* The new replica follows host 0 again. */
inline wipe_host(host) {
	d_step {
		CONTAINS(MEMBERS, host) && host != REQUESTER && wiped_hosts == 0 ->
		printf("host %d is wiped\n", host);
		wiped_hosts = BIT(host);
		REMOVE_HOST(later_hosts, host)
	}
}

inline elect_rival(stage) {
	d_step {
		!has_rival && HAS_QUORUM(rival_voters, stage) ->
		printf("the rival wins term 2, and commits an entry\n");
		has_rival = true;
		result_index++
	}
}

#define IS_LEADING (!CONTAINS(later_hosts, 0))

/* A quorum has the log, so an origin can return a result before host 0 knows. */
inline store_log() {
	d_step {
		IS_LEADING && !has_rival && HAS_QUORUM(~later_hosts & ~wiped_hosts, membership) ->
		printf("a quorum stores index %d and membership %d\n", last_index, membership);
		result_index = last_index;
		committed_membership = membership
	}
}

#ifdef NO_FIRST_ENTRY_WAIT
#define HAS_FIRST_COMMIT true
#else
#define HAS_FIRST_COMMIT (commit_index >= 2)
#endif
#ifdef NO_MEMBERSHIP_CHECK
#define HAS_SAME_MEMBERSHIP true
#else
#define HAS_SAME_MEMBERSHIP (membership == query_membership)
#endif
#ifdef NO_TERM_CHECK
#define IS_IN_TERM(host) true
#else
#define IS_IN_TERM(host) (!CONTAINS(later_hosts, host))
#endif
#ifdef NO_ID_CHECK
#define HAS_LISTED_ID(host) true
#else
#define HAS_LISTED_ID(host) (!CONTAINS(wiped_hosts, host))
#endif

inline begin_read(stage) {
	d_step {
		!has_begun && stage <= committed_membership && IS_IN_TERM(REQUESTER) ->
		printf("the read begins in membership %d\n", stage);
		has_begun = true;
		required_index = result_index;
		query_membership = stage;
#ifdef NO_NEW_QUERY
		answers = GET_VOTERS(stage) & ~1;
#endif
		if
		:: REQUESTER != 0 ->
			counted = BIT(REQUESTER);
#ifdef NO_VOTER_CHECK
			confirmed_count = 1
#else
			confirmed_count = CONTAINS(GET_VOTERS(stage), REQUESTER)
#endif
		:: else
		fi
	}
}

inline answer_as_leader() {
	d_step {
		has_begun && !CONTAINS(answers, 0) && IS_LEADING && HAS_FIRST_COMMIT && HAS_SAME_MEMBERSHIP ->
		printf("host 0 answers\n");
		ADD_HOSTS(answers, 1);
		leader_commit = commit_index;
#ifdef NO_EXPOSED_WAIT
		read_index = commit_index
#else
		read_index = (last_index > 2 -> last_index : commit_index)
#endif
	}
}

inline answer_as_follower(host) {
	d_step {
		has_begun && CONTAINS(GET_VOTERS(query_membership), host) && IS_IN_TERM(host) && HAS_LISTED_ID(host) ->
		ADD_HOSTS(answers, BIT(host))
	}
}

#ifdef NO_DUPLICATE_CHECK
#define IS_NEW_ANSWER(host) (confirmed_count < MAX_HOSTS)
#else
#define IS_NEW_ANSWER(host) (!CONTAINS(counted, host))
#endif

inline count_answer(host) {
	d_step {
		CONTAINS(answers, host) && IS_NEW_ANSWER(host) ->
		printf("the answer of host %d arrives\n", host);
		ADD_HOSTS(counted, BIT(host));
		confirmed_count++
	}
}

inline confirm_read() {
	d_step {
		CONTAINS(counted, 0) && 2 * confirmed_count > COUNT_BITS(GET_VOTERS(query_membership)) ->
		printf("the read is confirmed at index %d\n", read_index);
#ifdef NO_COMMIT_WAIT
		leader_commit = read_index;
#endif
		CHECK(committed_apply, leader_commit <= result_index);
#ifndef NO_LIMIT_IN_LATER_TERM
		read_index = (has_rival && read_index > result_index -> result_index : read_index);
#endif
		CHECK(fresh_read, read_index >= required_index);
		CHECK(read_ends, read_index <= (has_rival -> result_index : last_index))
	}
}

#define FOLLOWER_STEPS(host) :: vote_for_rival(host) :: wipe_host(host) :: answer_as_follower(host) :: count_answer(host)

init {
end:
	do
	:: atomic { confirm_read(); break }
	:: begin_read(OLD) :: begin_read(NEW)
	:: answer_as_leader() :: count_answer(0) :: vote_for_rival(0)
	FOLLOWER_STEPS(1) FOLLOWER_STEPS(2) FOLLOWER_STEPS(3) FOLLOWER_STEPS(4)
	:: elect_rival(committed_membership) :: elect_rival(membership)
	:: store_log()
	:: d_step { IS_LEADING && commit_index == 2 && last_index == 2 -> printf("host 0 sends a batch\n"); last_index = 4 }
	:: d_step { IS_LEADING && !has_rival && result_index >= 2 -> commit_index = result_index }
	:: d_step {
		IS_LEADING && OLD_VOTERS != NEW_VOTERS && membership == committed_membership && membership != NEW && commit_index >= 2 ->
		membership++
	}
	od
}
