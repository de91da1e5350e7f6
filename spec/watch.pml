/*
 * One watch that moves between two replicas, which restart from databases, install snapshots and are restored. This
 * design is not built yet. Properties:
 *   exact_events   the client's state is always that of its cursor, so no event is skipped, repeated or reordered;
 *   fresh_state    a first state or a reset has every entry that was committed when its request arrived;
 *   visible_event  a read on the serving replica has the changes of every event that it has sent;
 *   watch_resumes  a replica that has the whole current history does not wait for a cursor;
 *   needed_reset   a replica that is only behind a cursor sends no reset.
 *
 * Each entry has two events, and a position counts events, so an odd position lies inside an entry. MATCHING_EVENTS has
 * a bit for each event of the watched prefix. A restore begins branch 1 after fork_index, in a higher term. It has a new
 * lineage unless SAME_LINEAGE. Replicas of branch 0 can keep serving.
 */
#include "hosts.pml"

#ifndef MAX_INDEX
#define MAX_INDEX 3
#endif
#ifndef MATCHING_EVENTS
#define MATCHING_EVENTS 223
#endif

/* The entries up to this index change the state without events. */
#ifndef ENABLING_INDEX
#define ENABLING_INDEX 0
#endif

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define GET_INDEX(position) (((position) + 1) / 2)
#define GET_BRANCH(branch, index) ((branch) == 1 && (index) > fork_index)
#ifdef REUSED_TERM
#define GET_TERM(branch, index) 0
#else
#define GET_TERM(branch, index) GET_BRANCH(branch, index)
#endif
#if defined(SAME_LINEAGE) || defined(NO_LINEAGE_IN_CURSOR)
#define GET_LINEAGE(branch) 0
#else
#define GET_LINEAGE(branch) (branch)
#endif

/* A state is the set of its events. Those of branch 1 use the upper byte. */
#define GET_PREFIX(position) ((BIT(position) - 1) & MATCHING_EVENTS)
#define GET_SHARED(branch) ((branch) == 1 -> GET_PREFIX(2 * fork_index) : 255)
#define GET_STATE(branch, position) \
	(GET_PREFIX(position) & GET_SHARED(branch) | (GET_PREFIX(position) & ~GET_SHARED(branch)) << 8)

/* A replica has the events of the entries after evicted, up to published. complete_after is the limit that it knows. */
typedef Replica { bit branch; byte applied; byte published; byte evicted; byte complete_after }
typedef Cursor { bit lineage; bit term; byte position }

#define NONE 0
#define EVENT 1
#define PROGRESS 2
#define FIRST_CHUNK 3
#define LAST_CHUNK 4
/* Only the properties read branch. */
typedef Message { byte kind; Cursor cursor; int content; bit branch }

bit current_branch;
byte fork_index, commit_index[2];
Replica replicas[2];

/* The request on its server. */
#define CLOSED 0
#define OPENING 1
#define AT_BARRIER 2
#define AT_VIEW 3
#define SENDING_STATE 4
#define STREAMING 5
byte stage, barrier_index;
bit server, view_branch;
int view;
Cursor server_cursor;
Message message;

bool has_cursor;
Cursor cursor;
int client_state;

bool exact_events = true;
bool fresh_state = true;
bool visible_event = true;
bool watch_resumes = true;
bool needed_reset = true;

#define SERVER replicas[server]

inline set_cursor(target, new_lineage, new_term, new_position) {
	target.lineage = new_lineage;
	target.term = new_term;
	target.position = new_position
}

inline move_server_cursor(new_position) {
	server_cursor.position = new_position;
	server_cursor.lineage = GET_LINEAGE(SERVER.branch);
	server_cursor.term = GET_TERM(SERVER.branch, GET_INDEX(server_cursor.position))
}

inline send_message(message_kind, message_content, message_branch) {
	printf("replica %d sends kind %d at position %d\n", server, message_kind, server_cursor.position);
	message.kind = message_kind;
	message.content = message_content;
	message.branch = message_branch;
	set_cursor(message.cursor, server_cursor.lineage, server_cursor.term, server_cursor.position)
}

inline clear_message() {
	message.kind = NONE;
	message.content = 0;
	message.branch = 0;
	set_cursor(message.cursor, 0, 0, 0)
}

/* A failure, a timeout or the byte limit ends the request. The client may still read the message in flight. */
inline close_request() {
	stage = CLOSED;
	barrier_index = 0;
	server = 0;
	view = 0;
	view_branch = 0;
	set_cursor(server_cursor, 0, 0, 0)
}

/* The group. */

inline commit_entry() {
	d_step {
		commit_index[current_branch] < MAX_INDEX ->
		commit_index[current_branch]++;
		printf("index %d commits\n", commit_index[current_branch])
	}
}

/* The first leader of branch 1 commits one entry. */
inline restore_group(index) {
	d_step {
		current_branch == 0 && index <= commit_index[0] && index < MAX_INDEX ->
		printf("the group is restored at index %d\n", index);
		current_branch = 1;
		fork_index = index;
		commit_index[1] = index + 1
	}
}

inline apply_entry(r) {
	d_step {
		replicas[r].applied < commit_index[replicas[r].branch] && replicas[r].published >= replicas[r].applied ->
		replicas[r].applied++;
		printf("replica %d stores the changes of index %d\n", r, replicas[r].applied)
	}
}

inline publish_events(r) {
	d_step {
#ifdef NO_WAIT_FOR_CHANGES
		replicas[r].published < commit_index[replicas[r].branch] ->
#else
		replicas[r].published < replicas[r].applied ->
#endif
		replicas[r].published++;
		printf("replica %d publishes the events of index %d\n", r, replicas[r].published)
	}
}

inline evict_events(r) {
	d_step {
		replicas[r].evicted < replicas[r].published ->
		replicas[r].evicted++;
		replicas[r].complete_after = replicas[r].evicted;
		printf("replica %d evicts the events of index %d\n", r, replicas[r].complete_after)
	}
}

inline load_state(r, index, knows_limit) {
	replicas[r].applied = index;
	replicas[r].published = index;
	replicas[r].complete_after = (knows_limit -> index : MIN(index, replicas[r].complete_after));
	replicas[r].evicted = index
}

/* The database can be at any applied index. A replica that joins branch 1 can begin at any committed one. */
inline restart_replica(r, index, new_branch) {
	d_step {
		(new_branch == replicas[r].branch -> index <= replicas[r].applied :
			new_branch == current_branch && index <= commit_index[new_branch]) ->
		printf("replica %d starts at index %d of branch %d\n", r, index, new_branch);
		if
#ifdef NO_CLOSE_AT_RESTORE
		:: server == r && new_branch == replicas[r].branch -> close_request()
#else
		:: server == r -> close_request()
#endif
		:: else
		fi;
		replicas[r].branch = new_branch;
#ifdef NO_LIMIT_AFTER_RESTART
		load_state(r, index, false)
#else
		load_state(r, index, true)
#endif
	}
}

inline install_snapshot(r, index) {
	d_step {
		index > replicas[r].applied && index <= commit_index[replicas[r].branch] ->
		printf("replica %d installs a snapshot at index %d\n", r, index);
#ifdef NO_LIMIT_AFTER_SNAPSHOT
		load_state(r, index, false)
#else
		load_state(r, index, true)
#endif
	}
}

/* The server. */

#ifdef NO_ORDINAL_IN_LIMIT
#define HAS_EVENTS (GET_INDEX(server_cursor.position) >= SERVER.complete_after)
#else
#define HAS_EVENTS (server_cursor.position >= 2 * SERVER.complete_after)
#endif
#define IS_BEHIND (SERVER.published < GET_INDEX(server_cursor.position))
#ifdef NO_LATER_TERM_CHECK
#define HAS_LATER_TERM false
#else
#define HAS_LATER_TERM (GET_TERM(SERVER.branch, SERVER.published) > server_cursor.term)
#endif
#ifdef NO_TERM_IN_CURSOR
#define HAS_OTHER_TERM false
#else
#define HAS_OTHER_TERM (GET_TERM(SERVER.branch, GET_INDEX(server_cursor.position)) != server_cursor.term)
#endif
#define IS_FOREIGN (server_cursor.lineage != GET_LINEAGE(SERVER.branch) || (IS_BEHIND -> HAS_LATER_TERM : HAS_OTHER_TERM))

/* Only the current branch has a quorum. On another, the request fails. */
inline begin_reset() {
	printf("replica %d begins a ReadBarrier\n", server);
	stage = AT_BARRIER;
	barrier_index = commit_index[current_branch];
	set_cursor(server_cursor, 0, 0, 0);
	if
	:: SERVER.branch != current_branch -> close_request()
	:: else
	fi
}

inline validate_cursor() {
	d_step {
		stage == OPENING ->
		if
		:: !has_cursor || IS_FOREIGN || !HAS_EVENTS -> begin_reset()
		:: else ->
			if
			:: IS_BEHIND ->
#ifdef NO_WAIT_FOR_CURSOR
				begin_reset();
#endif
				CHECK(needed_reset, stage != AT_BARRIER);
				CHECK(watch_resumes, SERVER.branch != current_branch || SERVER.published < commit_index[current_branch])
			:: else -> stage = STREAMING
			fi
		fi
	}
}

inline pin_view() {
	d_step {
		stage == AT_BARRIER &&
#ifndef NO_BARRIER
		SERVER.applied >= barrier_index &&
#endif
#ifndef NO_WAIT_FOR_ENABLING
		SERVER.applied >= ENABLING_INDEX &&
#endif
		true ->
		printf("replica %d pins a view at index %d\n", server, SERVER.applied);
		CHECK(fresh_state, SERVER.applied >= barrier_index);
		stage = AT_VIEW;
		barrier_index = 0;
		view = GET_STATE(SERVER.branch, 2 * SERVER.applied);
		view_branch = SERVER.branch;
#ifdef NO_CURSOR_FROM_VIEW
		move_server_cursor(2 * SERVER.published)
#else
		move_server_cursor(2 * SERVER.applied)
#endif
	}
}

#define FIRST_CHUNK_KEYS 21845

inline send_state() {
	d_step {
		message.kind == NONE && (stage == AT_VIEW || stage == SENDING_STATE) ->
		if
		:: stage == AT_VIEW -> send_message(FIRST_CHUNK, view & FIRST_CHUNK_KEYS, view_branch)
		:: else -> send_message(LAST_CHUNK, view & ~FIRST_CHUNK_KEYS, view_branch); view = 0; view_branch = 0
		fi;
		stage++
	}
}

inline send_next_event() {
	d_step {
		stage == STREAMING && message.kind == NONE && server_cursor.position < 2 * SERVER.published ->
		if
#ifndef NO_LIMIT_CHECK_IN_STREAM
		:: !HAS_EVENTS -> begin_reset()
#endif
		:: else ->
			move_server_cursor(server_cursor.position + 1);
			if
			:: CONTAINS(MATCHING_EVENTS, server_cursor.position - 1) &&
				server_cursor.position > 2 * SERVER.evicted && server_cursor.position > 2 * ENABLING_INDEX ->
				CHECK(visible_event, server_cursor.position <= 2 * SERVER.applied);
				send_message(EVENT,
					BIT(server_cursor.position - 1 + 8 * GET_BRANCH(SERVER.branch, GET_INDEX(server_cursor.position))),
					SERVER.branch)
			:: else
			fi
		fi
	}
}

inline send_progress() {
	d_step {
		stage == STREAMING && message.kind == NONE ->
#ifdef NO_ORDERED_PROGRESS
		move_server_cursor(2 * SERVER.applied);
#endif
		send_message(PROGRESS, 0, SERVER.branch)
	}
}

/* The client. */

inline open_request(r) {
	d_step {
		stage == CLOSED ->
		printf("the client asks replica %d\n", r);
#ifndef NO_DISCARD_OF_OLD_REQUEST
		clear_message();
#endif
		stage = OPENING;
		server = r;
#ifdef NO_ORDINAL_IN_CURSOR
		set_cursor(server_cursor, cursor.lineage, cursor.term, 2 * GET_INDEX(cursor.position))
#else
		set_cursor(server_cursor, cursor.lineage, cursor.term, cursor.position)
#endif
	}
}

inline receive_message() {
	d_step {
		message.kind != NONE ->
		printf("the client receives kind %d at position %d\n", message.kind, message.cursor.position);
		CHECK(exact_events, message.kind != EVENT || (client_state & message.content) == 0);
		client_state = (message.kind == FIRST_CHUNK -> 0 : client_state) | message.content;
		if
#if defined(NO_CURSOR_DROP_AT_RESET)
		:: message.kind == FIRST_CHUNK
#elif !defined(NO_CURSOR_AFTER_LAST_CHUNK)
		:: message.kind == FIRST_CHUNK -> has_cursor = false; set_cursor(cursor, 0, 0, 0)
#endif
		:: else ->
			has_cursor = true;
			set_cursor(cursor, message.cursor.lineage, message.cursor.term, message.cursor.position)
		fi;
		CHECK(exact_events, message.kind == FIRST_CHUNK || client_state == GET_STATE(message.branch, cursor.position));
		clear_message()
	}
}

#define INDEX_STEPS(r, index) \
	:: restart_replica(r, index, 0) :: restart_replica(r, index, 1) :: install_snapshot(r, index)
#define REPLICA_STEPS(r) \
	:: open_request(r) :: apply_entry(r) :: publish_events(r) :: evict_events(r) \
	INDEX_STEPS(r, 0) INDEX_STEPS(r, 1) INDEX_STEPS(r, 2) INDEX_STEPS(r, 3) INDEX_STEPS(r, 4)

init {
	do
	:: receive_message()
	:: validate_cursor()
	:: pin_view()
	:: send_state()
	:: send_next_event()
	:: send_progress()
	:: commit_entry()
	REPLICA_STEPS(0)
	REPLICA_STEPS(1)
	:: d_step { stage != CLOSED -> printf("the request ends\n"); close_request() }
	:: restore_group(0) :: restore_group(1) :: restore_group(2) :: restore_group(3)
	od
}
