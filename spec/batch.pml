/*
 * Batches, their reports and the follower's fast path, for one group: the leader of term 1, the leader of term 2, and
 * one follower. Only the follower has a disk that lags, and crashes. Properties:
 *   complete_leader  the leader of term 2 has every entry that term 1 commits;
 *   durable_match    whatever the follower has acknowledged in its stored term is on its disk;
 *   current_id       the follower acknowledges nothing for a replica id that it has replaced;
 *   contiguous_log   each entry that is written follows its predecessor in its leader's log;
 *   ordered_apply    the state machine gets each index once and in order;
 *   committed_apply  it gets only committed entries;
 *   readable_entry   an entry that bypasses the log in memory is on the disk.
 *
 * An origin that commits on the followers' acknowledgements is commit_entry, which needs no live leader, and a commit
 * report. origin.pml shows what that means to elections and reads.
 *
 * A message that was sent can be delivered at any later time, any number of times. A batch has one record of one entry,
 * and its number is that entry's position. A report that excludes the record has no effect on the group.
 */
#include "hosts.pml"

#ifndef MAX_INDEX
#define MAX_INDEX 2
#endif
#ifndef MAX_BATCHES
#define MAX_BATCHES 2
#endif

#define MIN(a, slot) ((a) < (slot) -> (a) : (slot))
#define MAX(a, slot) ((a) > (slot) -> (a) : (slot))

/* Every log is a prefix of a leader's, so its last position describes it. Index 0 has term 1, and is committed. */
#define GET_TERM(leader_term, index) ((leader_term) == 2 && (index) > fork_index -> 2 : 1)
#define HAS_ENTRY(log, leader_term, index) \
	(log.last >= (index) && GET_TERM(log.last_term, index) == GET_TERM(leader_term, index))

#define UNUSED 0
#define QUEUED 1
#define WRITING 2
#define DURABLE 3

typedef Log { byte term = 1; byte last; byte last_term = 1 }
typedef Batch { byte stage; byte term; byte index; bool is_deferred; bool is_committed }

/* The leaders, by term. fork_index is the last entry of term 1 that the leader of term 2 has. */
byte leader_commit[3];
byte match[3];
byte fork_index;
bool is_elected;
bool is_elected_by_others;

/* The follower's replica, its disk, and its disk after the write in flight. */
Log replica;
Log disk;
Log written;
byte submitted;
byte durable;
byte applied;
bool has_granted_vote;
bool has_new_id;
bool is_writing;
bool is_replica_writing;

/* The fast path. hot_term is zero unless the replica is on it. batches is in the order of arrival. */
byte hot_term;
byte hot_last;
byte bypassed;
bool can_bypass;
Batch batches[MAX_BATCHES];
byte batch_count;

bool complete_leader = true;
bool durable_match = true;
bool current_id = true;
bool contiguous_log = true;
bool ordered_apply = true;
bool committed_apply = true;
bool readable_entry = true;
hidden byte i, j;

/* A leader has sent all its entries from the start of its term. */
#define IS_SENT(leader_term, index) ((index) <= MAX_INDEX && ((leader_term) == 1 || is_elected))
#define IS_COMMITTED_BY(leader_term, entry_term, index) \
	(leader_commit[leader_term] >= (index) && GET_TERM(leader_term, index) == (entry_term))

inline copy_log(target, source) {
	target.term = source.term;
	target.last = source.last;
	target.last_term = source.last_term
}

/* The leaders. */

/* The quorum of term 1 includes the follower or the next leader. */
inline commit_entry(leader_term, entry_index) {
	d_step {
		entry_index > leader_commit[leader_term] && IS_SENT(leader_term, entry_index) &&
		GET_TERM(leader_term, entry_index) == leader_term &&
		(leader_term == 2 || fork_index >= entry_index || match[1] >= entry_index && !is_elected_by_others) ->
		printf("term %d commits index %d\n", leader_term, entry_index);
		leader_commit[leader_term] = entry_index;
		CHECK(complete_leader, !is_elected || leader_commit[1] <= fork_index)
	}
}

/* The quorum of term 2 includes the follower, or consists of other voters, which follow plain Raft. */
inline elect_leader(is_follower_needed) {
	d_step {
		!is_elected &&
		(is_follower_needed -> has_granted_vote && disk.term == 2 : leader_commit[1] <= fork_index) ->
		printf("term 2 begins after index %d\n", fork_index);
		is_elected_by_others = !is_follower_needed;
		has_granted_vote = false;
		is_elected = true;
		CHECK(complete_leader, leader_commit[1] <= fork_index)
	}
}

/* The follower's replica. */

inline acknowledge_entry(leader_term, entry_index) {
	printf("the follower acknowledges index %d in term %d\n", entry_index, leader_term);
	CHECK(current_id, !has_new_id);
	CHECK(durable_match, disk.term >= leader_term && HAS_ENTRY(disk, leader_term, entry_index));
	match[leader_term] = MAX(match[leader_term], entry_index)
}

inline apply_entry(entry_term, entry_index) {
	printf("the follower applies index %d of term %d\n", entry_index, entry_term);
	CHECK(ordered_apply, entry_index == applied + 1);
	CHECK(committed_apply, IS_COMMITTED_BY(1, entry_term, entry_index) || IS_COMMITTED_BY(2, entry_term, entry_index));
	applied++
}

/* Moves the deferred records up to limit into the log, and all later ones too if the replica must write any. */
inline expand_records(limit) {
	if
	:: bypassed > replica.last -> replica.last = bypassed; submitted = bypassed; durable = bypassed
	:: else
	fi;
	bypassed = 0;
	for (j : 0 .. MAX_BATCHES - 1) {
		if
		:: batches[j].is_deferred && (batches[j].index <= limit
#ifndef NO_TAKEOVER_OF_LATER_RECORDS
			|| submitted < replica.last
#endif
			) ->
			batches[j].is_deferred = false;
			can_bypass = false;
			replica.last = batches[j].index;
			replica.last_term = batches[j].term;
			if
#ifdef NO_QUEUED_STAGE
			:: batches[j].stage == QUEUED -> submitted = replica.last
#endif
#ifdef NO_WRITING_STAGE
			:: batches[j].stage == WRITING -> submitted = replica.last; durable = replica.last
#else
			:: batches[j].stage == WRITING -> submitted = replica.last; is_replica_writing = true
#endif
			:: batches[j].stage == DURABLE -> submitted = replica.last; durable = replica.last
			:: else
			fi
		:: else
		fi
	}
	if
	:: limit > MAX_INDEX || submitted < replica.last -> hot_term = 0; hot_last = 0; can_bypass = false
	:: else
	fi
}

inline leave_fast_path() { expand_records(MAX_INDEX + 1) }

inline enter_fast_path() {
	d_step {
		hot_term != 0 ||
#ifndef NO_SUBMITTED_LOG
		submitted == replica.last && written.term == replica.term &&
#endif
#ifndef NO_VOTER_CHECK
		!has_new_id &&
#endif
#ifndef NO_LAST_TERM_CHECK
		replica.last_term == replica.term &&
#endif
		true ->
		printf("the replica is on the fast path\n");
		hot_last = (hot_term == 0 -> replica.last : hot_last);
		hot_term = (hot_term == 0 -> replica.term : hot_term);
#ifdef NO_APPLIED_LOG
		can_bypass = true
#else
		can_bypass = applied >= replica.last
#endif
	}
}

inline follow_commit(commit_index) {
	expand_records(commit_index);
	do
	:: replica.last_term == replica.term && applied < MIN(commit_index, replica.last) ->
		apply_entry(GET_TERM(replica.last_term, applied + 1), (applied + 1))
	:: else -> break
	od;
	skip
}

/* Handles an Append of one entry, whose term the replica has. */
inline append_entry(leader_term, entry_index) {
#ifndef NO_TAKEOVER_BEFORE_APPEND
	leave_fast_path();
#endif
	if
	:: HAS_ENTRY(replica, leader_term, entry_index - 1) && !HAS_ENTRY(replica, leader_term, entry_index) ->
		submitted = MIN(submitted, entry_index - 1);
		durable = MIN(durable, entry_index - 1);
		replica.last = entry_index;
		replica.last_term = GET_TERM(leader_term, entry_index)
	:: else
	fi
}

inline receive_append(leader_term, entry_index) {
	d_step {
		IS_SENT(leader_term, entry_index) && replica.term == leader_term ->
		printf("an Append of index %d arrives in term %d\n", entry_index, leader_term);
		append_entry(leader_term, entry_index)
	}
}

inline send_append_response() {
	d_step {
		!has_new_id && disk.term == replica.term && replica.last_term == replica.term &&
		durable > match[replica.term] ->
		acknowledge_entry(replica.term, durable)
	}
}

inline receive_heartbeat(leader_term, entry_index) {
	d_step {
		entry_index <= leader_commit[leader_term] && replica.term == leader_term ->
		printf("commit index %d arrives in term %d\n", entry_index, leader_term);
		follow_commit(entry_index)
	}
}

/* Any other message of term 2 is this one without the vote, which the candidate may lose. */
inline receive_vote_request() {
	d_step {
		printf("the follower moves to term 2\n");
#ifndef NO_TAKEOVER_BEFORE_VOTE
		leave_fast_path();
#endif
		replica.term = 2;
		has_granted_vote = !is_elected && replica.last <= fork_index
	}
}

inline replace_id() {
	d_step {
		!has_new_id ->
		printf("the replica takes a new id\n");
#ifndef NO_TAKEOVER_BEFORE_NEW_ID
		leave_fast_path();
#endif
		has_new_id = true
	}
}

/* The follower's batches. */

inline receive_batch(leader_term, entry_index) {
	d_step {
		IS_SENT(leader_term, entry_index) && GET_TERM(leader_term, entry_index - 1) == leader_term &&
		batch_count < MAX_BATCHES ->
		printf("a batch with index %d of term %d arrives\n", entry_index, leader_term);
		if
		:: (hot_term != 0
#ifndef NO_RECORD_TERM_CHECK
			&& hot_term == leader_term
#endif
#ifndef NO_RECORD_INDEX_CHECK
			&& hot_last + 1 == entry_index
#endif
			) ->
			batches[batch_count].is_deferred = true;
			hot_last = entry_index
		:: else ->
			if
			:: replica.term == leader_term && !has_new_id -> append_entry(leader_term, entry_index)
			:: else
			fi
		fi;
		batches[batch_count].stage = QUEUED;
		batches[batch_count].term = leader_term;
		batches[batch_count].index = entry_index;
		batch_count++
	}
}

inline commit_record(slot) {
	if
	:: (batches[slot].is_committed && can_bypass && batches[slot].is_deferred
#ifndef NO_BYPASS_ORDER
		&& (batches[slot].index == MAX(replica.last, bypassed) + 1 || batches[slot].stage != DURABLE)
#endif
		) ->
		if
#ifndef NO_DURABLE_BYPASS
		:: batches[slot].stage == DURABLE ->
#else
		:: batches[slot].index == applied + 1 ->
#endif
			CHECK(readable_entry, HAS_ENTRY(disk, batches[slot].term, batches[slot].index));
			apply_entry(batches[slot].term, batches[slot].index);
			bypassed = batches[slot].index;
			batches[slot].is_deferred = false;
			batches[slot].is_committed = false
		:: else
		fi
	:: else ->
		if
		:: batches[slot].is_committed && replica.term == batches[slot].term -> follow_commit(batches[slot].index)
		:: else
		fi;
		batches[slot].is_committed = false
	fi
}

inline receive_commit_report(slot) {
	d_step {
		slot < batch_count && (leader_commit[batches[slot].term] >= batches[slot].index
#ifdef NO_COMMIT_EXCLUSION
		|| true
#endif
#ifdef NO_LEADERSHIP_CHECK
		|| leader_commit[2] >= batches[slot].index
#endif
		) ->
		printf("a commit report includes index %d of term %d\n", batches[slot].index, batches[slot].term);
		batches[slot].is_committed = true;
		commit_record(slot)
	}
}

inline clear_newest_batch() {
	batch_count--;
	batches[batch_count].stage = UNUSED;
	batches[batch_count].term = 0;
	batches[batch_count].index = 0;
	batches[batch_count].is_deferred = false;
	batches[batch_count].is_committed = false
}

/* Frees the oldest batch, which has finished or expired. */
inline drop_batch() {
	d_step {
		batches[0].stage == QUEUED || batches[0].stage == DURABLE ->
		printf("the follower drops its oldest batch\n");
#ifndef NO_TAKEOVER_AT_EXPIRY
		if
		:: batches[0].is_deferred -> leave_fast_path()
		:: else
		fi;
#endif
		for (i : 1 .. batch_count - 1) {
			batches[i - 1].stage = batches[i].stage;
			batches[i - 1].term = batches[i].term;
			batches[i - 1].index = batches[i].index;
			batches[i - 1].is_deferred = batches[i].is_deferred;
			batches[i - 1].is_committed = batches[i].is_committed
		}
		clear_newest_batch()
	}
}

/* The follower's disk. A write is atomic. Its size limit may leave out the replica, or the later batches. */

inline write_entries(entry_term, first_index, last_index) {
	CHECK(contiguous_log, HAS_ENTRY(written, entry_term, first_index - 1));
	written.last = last_index;
	written.last_term = entry_term
}

inline start_write(batch_limit, includes_replica) {
	d_step {
		!is_writing && batch_limit <= batch_count ->
		printf("a write starts with %d batches and %d replicas\n", batch_limit, includes_replica);
		is_writing = true;
		is_replica_writing = includes_replica;
		written.term = (includes_replica -> replica.term : written.term);
		if
		:: includes_replica && submitted < replica.last ->
			write_entries(replica.last_term, submitted + 1, replica.last);
			submitted = replica.last
		:: else
		fi;
		for (i : 0 .. MAX_BATCHES - 1) {
			if
			:: i < batch_limit && batches[i].stage == QUEUED ->
				batches[i].stage = WRITING;
				if
#ifndef NO_WRITE_EXCLUSION
				:: !batches[i].is_deferred
#endif
				:: else -> write_entries(batches[i].term, batches[i].index, batches[i].index)
				fi
			:: else
			fi
		}
		skip
	}
}

inline store_write() {
	copy_log(disk, written);
	CHECK(durable_match, HAS_ENTRY(disk, disk.term, match[disk.term]))
}

inline finish_write() {
	d_step {
		is_writing ->
		printf("the write completes\n");
		store_write();
		durable = (is_replica_writing -> submitted : durable);
		is_writing = false;
		is_replica_writing = false;
		for (i : 0 .. MAX_BATCHES - 1) {
			if
			:: batches[i].stage == WRITING ->
				batches[i].stage = DURABLE;
				if
#ifndef NO_DURABLE_EXCLUSION
				:: !batches[i].is_deferred
#endif
				:: else -> acknowledge_entry(batches[i].term, batches[i].index)
				fi;
				commit_record(i)
#ifdef NO_WAIT_FOR_OWN_WRITE
			:: batches[i].stage == QUEUED && batches[i].is_deferred ->
				acknowledge_entry(batches[i].term, batches[i].index)
#endif
			:: else
			fi
		}
		skip
	}
}

inline crash_follower(is_write_stored) {
	d_step {
		printf("the follower crashes; its last write is stored: %d\n", is_write_stored);
		if
		:: is_write_stored -> store_write()
		:: else -> copy_log(written, disk)
		fi;
		copy_log(replica, disk);
		submitted = disk.last;
		durable = disk.last;
		applied = 0;
		has_granted_vote = false;
		is_writing = false;
		is_replica_writing = false;
		hot_term = 0;
		hot_last = 0;
		bypassed = 0;
		can_bypass = false;
		do
		:: batch_count > 0 -> clear_newest_batch()
		:: else -> break
		od;
		skip
	}
}

#define FOR_EACH_POSITION(action) \
	:: action(1, 1) :: action(1, 2) :: action(1, 3) :: action(2, 1) :: action(2, 2) :: action(2, 3)

init {
	select(fork_index : 0 .. MAX_INDEX - 1);
end:
	do
	:: elect_leader(false)
	:: elect_leader(true)
	FOR_EACH_POSITION(commit_entry)
	:: enter_fast_path()
	FOR_EACH_POSITION(receive_batch)
	:: finish_write()
	:: start_write(0, true)
	:: start_write(1, false) :: start_write(1, true) :: receive_commit_report(0)
	:: start_write(2, false) :: start_write(2, true) :: receive_commit_report(1)
#if MAX_BATCHES >= 3
	:: start_write(3, false) :: start_write(3, true) :: receive_commit_report(2)
#endif
	FOR_EACH_POSITION(receive_heartbeat)
	FOR_EACH_POSITION(receive_append)
	:: send_append_response()
	:: drop_batch()
	:: receive_vote_request()
	:: crash_follower(false)
	:: crash_follower(true)
#ifdef NEW_ID
	:: replace_id()
#endif
	od
}
