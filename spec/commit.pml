/*
 * Commit after one synced write. An entry commits once a fast quorum, which is all voters, has stored it or a
 * majority has sealed it, and the hosts in FAULTY_HOSTS lose their unsealed writes any number of times. Properties:
 *   complete_leader  the leader of each later term has every committed entry;
 *   one_leader       no term has two leaders.
 *
 * seal.pml shows that a disk with two writes in flight behaves as it does here. A leader and an origin outlive their
 * hosts' processes, get each acknowledgement at once and never forget it, which only permits more commits. A leader's
 * own disk is one more follower.
 */
#include "hosts.pml"

#ifndef OLD_VOTERS
#define OLD_VOTERS 7
#endif
#ifndef NEW_VOTERS
#define NEW_VOTERS OLD_VOTERS
#endif
#ifndef FAULTY_HOSTS
#define FAULTY_HOSTS 1
#endif
/* Any other host seals in the step in which it stores. It loses nothing, so that only permits more commits. */
#ifndef LATE_SEAL_HOSTS
#define LATE_SEAL_HOSTS FAULTY_HOSTS
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_ENTRIES
#define MAX_ENTRIES 3
#endif

#define MEMBERS (OLD_VOTERS | NEW_VOTERS)
#define MAX_HOSTS 5
#define COUNT_BITS(set) (COUNT_HOSTS(set) + COUNT_HOSTS((set) >> 3))

#define OLD 0
#define JOINT 1
#define NEW 2
#ifndef FIRST_MEMBERSHIP
#define FIRST_MEMBERSHIP OLD
#endif

/* Entries are numbered in the order of their creation. A log is a set of them, and prefix is the log that ends here. */
typedef Entry { byte term; byte prefix; byte membership; byte stored_by; byte sealed_by; bool has_origin }
typedef Disk { byte term; byte log; byte snapshot }

Entry entries[6];
/* decided holds the committed entries that their own term has committed. */
byte entry_count, committed, decided, elected_terms;
Disk stored[MAX_HOSTS];
Disk sealed[MAX_HOSTS];
/* The snapshot for which each host has deleted its log's files. */
byte compacted[MAX_HOSTS];
#ifdef UPGRADE
byte upgraded, finalized;
#else
byte upgraded = MEMBERS, finalized = MEMBERS;
#endif

bool complete_leader = true;
bool one_leader = true;
/* The arguments of a step, which are zero between steps. */
byte host, argument;
hidden byte i, j, is_origin, half, voters, majority, stored_count, sealed_count, has_quorum, last, new_term;

#define GET_LAST(log) ((log) >= 32 -> 5 : ((log) >= 16 -> 4 : ((log) >= 8 -> 3 : ((log) >= 4 -> 2 : (log) / 2))))
#define GET_RANK(log) ((log) == 0 -> 0 : 8 * entries[GET_LAST(log)].term + COUNT_BITS(log))

inline seal_disk(h) {
	sealed[h].term = stored[h].term;
	sealed[h].log = stored[h].log;
	sealed[h].snapshot = stored[h].snapshot
}

#ifdef NO_SEALED_INDEX_RESET
#define IS_SEALED(h, entry) (COUNT_BITS(entries[entry].prefix) <= COUNT_BITS(sealed[h].log))
#else
#define IS_SEALED(h, entry) (CONTAINS(sealed[h].log, entry))
#endif
#ifdef NO_WAIT_FOR_FINALIZATION
#define REPORTS_STORED(h) true
#else
#define REPORTS_STORED(h) CONTAINS(finalized, h)
#endif

/* The frame copy of the previous release counts as a seal. */
inline acknowledge_log() {
	if
	:: !CONTAINS(LATE_SEAL_HOSTS & upgraded, host) -> seal_disk(host)
	:: else
	fi;
	for (i : 0 .. MAX_ENTRIES - 1) {
		if
		:: CONTAINS(stored[host].log & ~decided, i) && entries[i].term == stored[host].term ->
			ADD_HOSTS(entries[i].sealed_by, IS_SEALED(host, i) << host);
			ADD_HOSTS(entries[i].stored_by, entries[i].sealed_by | REPORTS_STORED(host) << host)
		:: else
		fi
	}
	skip
}

inline append_entry(entry_term, previous_log, entry_membership) {
	printf("term %d appends entry %d with membership %d\n", entry_term, entry_count, entry_membership);
	entries[entry_count].term = entry_term;
	entries[entry_count].prefix = previous_log | BIT(entry_count);
	entries[entry_count].membership = entry_membership;
	entry_count++
}

/* Appends a command, or the next membership if is_change, after the entry argument if that is its leader's last. */
inline propose_entry(is_change) {
	last = argument;
	for (i : argument .. MAX_ENTRIES - 1) {
		last = (entries[i].term == entries[argument].term -> i : last)
	}
	if
	:: argument < entry_count && last == argument && entry_count < MAX_ENTRIES &&
		(!is_change || OLD_VOTERS != NEW_VOTERS && entries[last].membership != NEW && CONTAINS(committed, last)) ->
		entries[entry_count].has_origin =
#ifndef NO_STABLE_MEMBERSHIP
			!is_change && entries[last].membership != JOINT && (CONTAINS(committed, last) || entries[last].has_origin) &&
#endif
			true;
		append_entry(entries[last].term, entries[last].prefix, entries[last].membership + is_change)
	:: else
	fi
}

#define IS_VOTE_MAJORITY(set) (2 * COUNT_BITS(argument & (set)) > COUNT_BITS(set))

/* The host with the newest log wins the votes of the set argument, in the first term that none of them has. */
inline elect_leader() {
	new_term = 1;
	for (i : 0 .. MAX_HOSTS - 1) {
		new_term = (CONTAINS(argument, i) && stored[i].term >= new_term -> stored[i].term + 1 : new_term);
		host = (CONTAINS(argument, i) &&
			(!CONTAINS(argument, host) || GET_RANK(stored[i].log) > GET_RANK(stored[host].log)) -> i : host)
	}
	half = (stored[host].log == 0 -> FIRST_MEMBERSHIP : entries[GET_LAST(stored[host].log)].membership);
	has_quorum = new_term <= MAX_TERM &&
		(half == NEW || IS_VOTE_MAJORITY(OLD_VOTERS)) && (half == OLD || IS_VOTE_MAJORITY(NEW_VOTERS));
	if
	:: has_quorum ->
		printf("host %d wins term %d with the votes of set %d\n", host, new_term, argument);
		CHECK(one_leader, !CONTAINS(elected_terms, new_term));
		ADD_HOSTS(elected_terms, BIT(new_term));
		for (i : 0 .. MAX_HOSTS - 1) {
			if
			:: CONTAINS(argument, i) ->
				stored[i].term = new_term;
#ifdef NO_SEALED_VOTE
				sealed[i].term = (CONTAINS(LATE_SEAL_HOSTS, i) -> sealed[i].term : new_term)
#else
				seal_disk(i)
#endif
			:: else
			fi
		}
		append_entry(new_term, stored[host].log, half)
	:: else
	fi
}

/* host learns the term of the entry argument from its leader. */
inline raise_term() {
	if
	:: entries[argument].term > stored[host].term ->
		printf("host %d stores term %d\n", host, entries[argument].term);
		stored[host].term = entries[argument].term;
#ifndef UNSEALED_TERM
		seal_disk(host)
#endif
	:: else
	fi
}

/* The leader of the entry argument sends host its log up to an entry, which may have an earlier term. */
inline store_entries(entry) {
	d_step {
		CONTAINS(entries[argument].prefix & ~stored[host].log, entry) &&
		(entry == argument || entries[entry].term < entries[argument].term) ->
		raise_term();
		printf("host %d stores the log up to entry %d\n", host, entry);
		stored[host].log = entries[entry].prefix
	}
}

/* host saves or installs a snapshot at the entry argument, and acknowledges it like entries. */
inline store_snapshot() {
	d_step {
		CONTAINS(FAULTY_HOSTS, host) && CONTAINS(committed & ~stored[host].snapshot, argument) &&
		entries[argument].term <= stored[host].term ->
		printf("host %d stores a snapshot at entry %d\n", host, argument);
		stored[host].snapshot = entries[argument].prefix;
		stored[host].log = (CONTAINS(stored[host].log, argument) -> stored[host].log : entries[argument].prefix)
	}
}

inline compact_log() {
	printf("host %d compacts its log\n", host);
#ifdef NO_SEAL_BEFORE_COMPACTION
	compacted[host] = stored[host].snapshot
#else
	compacted[host] = sealed[host].snapshot
#endif
}

inline lose_unsealed_tail() {
	d_step {
		CONTAINS(FAULTY_HOSTS, host) ->
		printf("host %d loses its unsealed writes\n", host);
		sealed[host].log = (IS_SUBSET(compacted[host], sealed[host].snapshot) -> sealed[host].log : sealed[host].snapshot);
		compacted[host] = compacted[host] & sealed[host].snapshot;
		stored[host].term = sealed[host].term;
		stored[host].log = sealed[host].log;
		stored[host].snapshot = sealed[host].snapshot
	}
}

/* Upgrades host, or tells it of the finalization. */
inline advance_upgrade() {
	printf("host %d is upgraded; it learns of the finalization: %d\n", host, upgraded == MEMBERS);
	ADD_HOSTS(finalized, (upgraded == MEMBERS) << host);
	ADD_HOSTS(upgraded, BIT(host))
}

/* Whether some host takes every acknowledgement for a sealed one, as the previous release does. */
#if defined(NO_FAST_QUORUM)
#define USES_PLAIN_MAJORITY (!is_origin)
#elif defined(NO_FAST_QUORUM_AT_ORIGIN)
#define USES_PLAIN_MAJORITY is_origin
#elif defined(NO_COUNT_BEFORE_FINALIZATION)
#define USES_PLAIN_MAJORITY (finalized != MEMBERS)
#else
#define USES_PLAIN_MAJORITY (upgraded != MEMBERS)
#endif

/* An origin knows one set of voters, and may count the leader's own report. */
inline commit_entry(entry) {
	has_quorum = !is_origin || entries[entry].has_origin;
	for (half : 0 .. 1) {
		voters = (entries[entry].membership + (half || is_origin) >= NEW -> NEW_VOTERS : OLD_VOTERS);
		majority = COUNT_BITS(voters) / 2 + 1;
		stored_count = COUNT_BITS(entries[entry].stored_by & voters);
		sealed_count = COUNT_BITS(entries[entry].sealed_by & voters);
		has_quorum = has_quorum && (stored_count == COUNT_BITS(voters) && stored_count > 1 || sealed_count >= majority ||
#if defined(NO_SEPARATE_COUNTS)
			stored_count >= majority && sealed_count >= majority - 1 ||
#elif defined(NO_FAST_QUORUM_OF_ALL)
			stored_count >= COUNT_BITS(voters) - majority + 2 ||
#elif defined(NO_FAST_QUORUM_IN_HALF)
			stored_count >= majority && entries[entry].membership == JOINT && half == NO_FAST_QUORUM_IN_HALF ||
#elif defined(NO_SEAL_BY_SOLE_VOTER)
			stored_count == COUNT_BITS(voters) ||
#endif
			stored_count >= majority && USES_PLAIN_MAJORITY)
	}
	if
	:: has_quorum ->
		printf("entry %d commits; at an origin: %d\n", entry, is_origin);
		committed = committed | entries[entry].prefix;
		decided = decided | BIT(entry);
		entries[entry].stored_by = 0;
		entries[entry].sealed_by = 0
	:: else
	fi
}

inline commit_entries() {
	for (i : 0 .. entry_count - 1) {
		if
		:: CONTAINS(entries[i].stored_by, host) -> for (is_origin : 0 .. 1) { commit_entry(i) }
		:: else
		fi
	}
	skip
}

inline check_leaders() {
	for (i : 0 .. entry_count - 1) {
		for (j : 0 .. entry_count - 1) {
			CHECK(complete_leader, !CONTAINS(decided & ~entries[j].prefix, i) || entries[j].term <= entries[i].term)
		}
	}
	skip
}

init {
end:
	do
	:: atomic {
		if
		:: do
			:: BIT(host + 1) <= MEMBERS -> host++
			:: break
			od;
			select(argument : 0 .. entry_count - 1);
			if
			:: entries[argument].term >= stored[host].term && !IS_SUBSET(entries[argument].prefix, stored[host].log) ->
				if
				:: store_entries(0) :: store_entries(1) :: store_entries(2)
				:: store_entries(3) :: store_entries(4) :: store_entries(5)
				fi
			:: d_step { CONTAINS(FAULTY_HOSTS, host) && entries[argument].term > stored[host].term -> raise_term() }
#ifdef SNAPSHOTS
			:: store_snapshot()
			:: d_step { argument == 0 && CONTAINS(FAULTY_HOSTS, host) -> compact_log() }
#endif
			:: argument == 0 && CONTAINS(LATE_SEAL_HOSTS, host) ->
				if
				:: d_step { printf("host %d seals\n", host); seal_disk(host) }
				:: lose_unsealed_tail()
				fi
			:: d_step { argument == 0 && !CONTAINS(finalized, host) -> advance_upgrade() }
			:: else -> goto reset_arguments
			fi;
			d_step { acknowledge_log(); commit_entries(); check_leaders() }
		:: entry_count < MAX_ENTRIES ->
			select(argument : 1 .. MEMBERS);
			skip;
			d_step { elect_leader(); check_leaders() }
		:: entry_count < MAX_ENTRIES ->
			select(argument : 0 .. entry_count - 1);
			if
			:: d_step { propose_entry(false) }
			:: d_step { propose_entry(true) }
			fi
		fi;
reset_arguments:
		host = 0;
		argument = 0
	}
	od
}
