/*
 * The life of one host's replica of one group id, through moves, interrupted moves, a destruction and a second creation.
 * The agent decides from a record that may be stale, and the loop handles its event any time later. Properties:
 *   keeps_voter      the host never loses the log or the replica id of a voter of a live group;
 *   no_stale_state   no run continues with the state that a deleted log has left in the program's database;
 *   nothing_stays    once the record is current and nothing is due, a host that is no member stores nothing.
 */
#include "hosts.pml"

#ifndef MAX_INDEX
#define MAX_INDEX 5
#endif

mtype = { PENDING, CREATED, DESTROYED, NONE, STOP, DELETE_DESTROYED, DELETE_MOVED };

/* The group, whose lineage is 1 or 2. index is that of its last membership, which alone can be uncommitted. */
mtype phase = CREATED;
byte lineage = 1;
byte index = 1;
bool is_member, is_voter, is_move_recorded, is_addition_uncommitted, has_departed;

/* The agent's copy of the catalog's record. Every lineage below first_live_lineage is destroyed. */
mtype record_phase = CREATED;
byte record_lineage = 1;
byte record_index = 1;
byte first_live_lineage = 1;
bool record_needs_host, record_has_departed;

/* The host. is_stored is false for a tombstone, and log_lineage is zero for an empty log. */
bool is_stored, is_running, is_unreported, has_stale_state;
byte log_lineage, log_index;

/* The event on its way to the loop. */
mtype event = NONE;
byte event_lineage, event_index;

bool keeps_voter = true;
bool no_stale_state = true;
bool nothing_stays = true;

#define IS_LIVE (phase == CREATED)
#define HAS_MOVED_AWAY (record_phase == CREATED && record_has_departed && !record_needs_host)
#define MUST_DELETE_DESTROYED (log_lineage != 0 && log_lineage < first_live_lineage)
#define MUST_DELETE_MOVED (HAS_MOVED_AWAY && log_lineage == record_lineage && log_index <= record_index)
#ifdef NO_EMPTY_STOP
#define MUST_STOP false
#else
#define MUST_STOP (is_stored && log_lineage == 0 && (HAS_MOVED_AWAY || record_phase == DESTROYED))
#endif

inline record_move() {
	d_step { IS_LIVE && !is_member && !is_move_recorded -> printf("the catalog records a move\n"); is_move_recorded = true }
}

inline append_addition() {
	d_step {
		IS_LIVE && is_move_recorded && !is_member && !is_addition_uncommitted ->
		printf("a leader appends the addition\n");
		is_addition_uncommitted = true
	}
}

inline commit_addition() {
	d_step {
		is_addition_uncommitted && index < MAX_INDEX ->
		printf("the host is a learner\n");
		index++; is_member = true; has_departed = false; is_addition_uncommitted = false; is_move_recorded = false
	}
}

/* The addition, if there was one, is overwritten. */
inline supersede_move() {
	d_step {
		is_move_recorded && index < MAX_INDEX ->
		printf("another membership ends the move\n");
		index++; is_addition_uncommitted = false; is_move_recorded = false;
#ifndef NO_DEPARTED_DESTINATION
		has_departed = true
#endif
	}
}

inline promote_host() {
	d_step {
#ifndef EARLY_PROMOTION
		log_index == index &&
#endif
		is_member && !is_voter && log_lineage == lineage ->
		printf("the host is a voter\n");
		is_voter = true
	}
}

inline remove_host() {
	d_step {
		is_member && index < MAX_INDEX ->
		printf("the host is removed\n");
		index++; is_member = false; is_voter = false; has_departed = true
	}
}

inline destroy_group() {
	d_step {
		IS_LIVE && lineage == 1 ->
		printf("the group is destroyed\n");
		phase = DESTROYED; lineage = 2; index = 1;
		is_member = false; is_voter = false; has_departed = false; is_move_recorded = false; is_addition_uncommitted = false
	}
}

inline request_group() { d_step { phase == DESTROYED -> printf("the id is requested again\n"); phase = PENDING } }

/* The enrollment creates the group, with the id of the empty replica as a voter's. */
inline enroll_host() {
	d_step {
		phase == PENDING && record_phase == PENDING && log_lineage == 0 ->
		printf("the host enrolls\n");
		is_stored = true; phase = CREATED; is_member = true; is_voter = true
	}
}

inline fetch_record() {
	d_step {
		printf("the agent fetches the record\n");
		record_phase = phase; record_lineage = lineage; record_index = index; first_live_lineage = lineage;
		record_needs_host = is_member || is_move_recorded; record_has_departed = has_departed
	}
}

inline decide_action() {
	d_step {
		event == NONE && (MUST_DELETE_DESTROYED || MUST_DELETE_MOVED || MUST_STOP) ->
		event = (MUST_DELETE_DESTROYED -> DELETE_DESTROYED : (MUST_DELETE_MOVED -> DELETE_MOVED : STOP));
		printf("the agent decides %e\n", event);
		event_lineage = log_lineage; event_index = record_index
	}
}

/* A duplicate of an event is a second event, because a stale summary repeats a decision. */
inline handle_event(is_duplicated) {
	d_step {
		event != NONE ->
		if
		::
#ifndef NO_LINEAGE_RECHECK
		   log_lineage == event_lineage &&
#endif
#ifndef NO_POSITION_RECHECK
		   (event != DELETE_MOVED || log_index <= event_index) &&
#endif
		   is_stored ->
			printf("the loop carries out %e\n", event);
#ifdef NO_KEPT_ID
			CHECK(keeps_voter, !is_voter);
#else
			CHECK(keeps_voter, !is_voter || log_lineage != lineage);
#endif
			has_stale_state = has_stale_state || log_lineage != 0;
			is_unreported = true; is_stored = false; is_running = false; log_lineage = 0; log_index = 0
		:: else
		fi;
		if
		:: !is_duplicated -> event = NONE; event_lineage = 0; event_index = 0
		:: else
		fi
	}
}

/* A leader's contact, or the record, starts the replica. A run that finds an unreported deletion only reports it. */
inline start_replica() {
	d_step {
#ifndef NO_REFUSED_RUN
		!is_unreported &&
#endif
		!is_running && (is_member || is_addition_uncommitted) ->
		printf("the replica starts\n");
		CHECK(no_stale_state, !has_stale_state);
		is_running = true; is_stored = true
	}
}

inline replicate_log() {
	d_step {
		is_running && is_member && (log_lineage == 0 || log_lineage == lineage) && log_index < index ->
		log_lineage = lineage; log_index++;
		printf("the log has membership %d\n", log_index)
	}
}

inline report_deletion() {
	d_step { is_unreported && !is_running -> printf("OnDeleted returns\n"); has_stale_state = false; is_unreported = false }
}

inline restart_host() {
	d_step {
		printf("the host restarts\n");
#ifdef NO_DURABLE_DELETION
		is_unreported = false;
#endif
		is_running = false; event = NONE; event_lineage = 0; event_index = 0
	}
}

inline check_settled_state() {
	d_step {
		record_phase == phase && record_lineage == lineage && record_index == index && phase != PENDING &&
		!is_member && !is_move_recorded && !record_needs_host && !(MUST_DELETE_DESTROYED || MUST_DELETE_MOVED || MUST_STOP) ->
		CHECK(nothing_stays, !is_stored)
	}
}

init {
end:
	do
	:: record_move()
	:: append_addition()
	:: commit_addition()
	:: supersede_move()
	:: promote_host()
	:: remove_host()
	:: destroy_group()
	:: request_group()
	:: enroll_host()
	:: fetch_record()
	:: decide_action()
	:: handle_event(false)
	:: handle_event(true)
	:: start_replica()
	:: replicate_log()
	:: report_deletion()
	:: restart_host()
	:: check_settled_state()
	od
}
