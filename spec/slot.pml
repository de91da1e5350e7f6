/*
 * One slot that moves between three groups, any of which can be restored at any time. This design is not built yet.
 * Properties:
 *   one_owner     at most one group serves the slot;
 *   has_owner     one does, once no move or round is in progress;
 *   newest_copy   a round chooses the newest copy that still exists;
 *   keeps_copy    without a restore, some group has the slot's state;
 *   applied_once  with CLIENT, the slot's state never gets one call twice.
 *
 * A group is its committed state, and each step is one of its entries. outbox.pml shows that a move's messages arrive once
 * and in order, so they are one step here. After a restore, a round collects every group's report, and decides who keeps
 * the slot. A recovery is a restore here.
 */
#include "hosts.pml"

#ifndef MAX_MOVES
#define MAX_MOVES 2
#endif
#ifndef MAX_RESTORES
#define MAX_RESTORES 1
#endif
#ifndef MAX_BACKUPS
#define MAX_BACKUPS 1
#endif
#ifndef MAX_ROUNDS
#define MAX_ROUNDS MAX_RESTORES
#endif

#define ABSENT 0
#define FROZEN 1
#define OWNED 2

/* An epoch is the number of the last round that assigned the slot, then the number of moves since. */
#define MAKE_EPOCH(round) (8 * (round) + 1)

/* activation is the true order of the copies, which only the properties read. */
typedef Copy { byte stage; byte epoch; bool has_call; byte activation }
typedef Move { Copy copy; byte destination; byte round }

Copy copies[HOST_COUNT];
/* The last move of each group, which can outlive a restore, and the groups whose move has been activated. */
Move moves[HOST_COUNT];
byte acknowledged;
/* The last round that each group has entered. A paused group neither freezes nor activates a slot. */
byte rounds[HOST_COUNT];
byte paused;

Copy backups[2];
byte backup_groups[2], backup_rounds[2];
byte backup_count, move_count, restore_count, activation_count;

/* The current round: its missing reports, and the best copy so far. restored holds the groups that need a later round. */
byte round_count, awaited, restored;
Copy best;
byte newest_activation;
/* Each round's decision, which can be committed at any later time. */
byte winners[4], decided_rounds;

/* The client. Each attempt has its own sequence number, and can commit at its group at any later time, repeatedly. */
#define MAX_ATTEMPTS 3
#define UNSEEN 0
#define APPLIED 1
#define REFUSED 2
#define EVICTED 3
byte attempt_count;
byte attempt_groups[MAX_ATTEMPTS];
byte results[MAX_ATTEMPTS];
byte backup_results[MAX_ATTEMPTS];
bool may_follow = true;

bool one_owner = true;
bool has_owner = true;
bool newest_copy = true;
bool keeps_copy = true;
bool applied_once = true;
hidden byte i, owner_count, copy_count, is_moving;

inline assign_copy(target, source) {
	target.stage = source.stage;
	target.epoch = source.epoch;
	target.has_call = source.has_call;
	target.activation = source.activation
}

inline delete_copy(target) {
	target.stage = ABSENT;
	target.epoch = 0;
	target.has_call = false;
	target.activation = 0
}

inline activate_copy(group, new_epoch) {
	copies[group].stage = OWNED;
	copies[group].epoch = new_epoch;
	activation_count++;
	copies[group].activation = activation_count
}

#ifdef NO_FREEZE
#define IS_SERVING(group) (copies[group].stage != ABSENT)
#else
#define IS_SERVING(group) (copies[group].stage == OWNED)
#endif

/* Moves. */

inline freeze_slot(group, target_group) {
	d_step {
#ifndef NO_PAUSE_OF_FREEZES
		!CONTAINS(paused, group) &&
#endif
		copies[group].stage == OWNED && move_count < MAX_MOVES ->
		printf("group %d freezes the slot for group %d\n", group, target_group);
		move_count++;
		copies[group].stage = FROZEN;
#ifndef NO_EPOCH_IN_ACKNOWLEDGEMENT
		REMOVE_HOST(acknowledged, group);
#endif
		assign_copy(moves[group].copy, copies[group]);
		moves[group].destination = target_group;
		moves[group].round = rounds[group]
	}
}

#ifdef NO_ROUND_IN_MOVE
#define IS_DELIVERABLE(group) (moves[group].copy.stage == FROZEN)
#else
#define IS_DELIVERABLE(group) (moves[group].copy.stage == FROZEN && moves[group].round >= rounds[moves[group].destination])
#endif

inline deliver_move(source_group) {
	d_step {
#ifndef NO_PAUSE_OF_ACTIVATIONS
		!CONTAINS(paused, moves[source_group].destination) &&
#endif
		IS_DELIVERABLE(source_group) ->
		i = moves[source_group].destination;
		printf("group %d activates the slot from group %d\n", i, source_group);
		assign_copy(copies[i], moves[source_group].copy);
#ifdef NO_NEW_EPOCH
		activate_copy(i, copies[i].epoch);
#else
		activate_copy(i, copies[i].epoch + 1);
#endif
		ADD_HOSTS(acknowledged, (copies[source_group].activation == moves[source_group].copy.activation) << source_group);
		delete_copy(moves[source_group].copy);
		moves[source_group].destination = 0;
		moves[source_group].round = 0
	}
}

inline finish_move(group) {
	d_step {
		CONTAINS(acknowledged, group) && copies[group].stage == FROZEN && !CONTAINS(paused, group) ->
		printf("group %d deletes its copy\n", group);
		REMOVE_HOST(acknowledged, group);
		delete_copy(copies[group])
	}
}

/* Restores and rounds. */

inline back_up_group(group) {
	d_step {
		backup_count < MAX_BACKUPS && restore_count < MAX_RESTORES ->
		printf("backup %d has group %d\n", backup_count, group);
		assign_copy(backups[backup_count], copies[group]);
#ifndef NO_FREEZE_AT_RESTORE
		backups[backup_count].stage = (copies[group].stage == ABSENT -> ABSENT : FROZEN);
#endif
		backup_groups[backup_count] = group;
		backup_rounds[backup_count] = rounds[group];
		backup_count++;
		for (i : 0 .. MAX_ATTEMPTS - 1) {
			backup_results[i] = (attempt_groups[i] == group -> results[i] : UNSEEN)
		}
		skip
	}
}

inline restore_group(group, backup) {
	d_step {
		backup < backup_count && restore_count < MAX_RESTORES && group == backup_groups[backup] ->
		printf("group %d is restored from backup %d\n", group, backup);
		restore_count++;
		assign_copy(copies[group], backups[backup]);
		rounds[group] = backup_rounds[backup];
		ADD_HOSTS(restored, BIT(group));
		ADD_HOSTS(paused, BIT(group));
		REMOVE_HOST(acknowledged, group);
		for (i : 0 .. attempt_count - 1) {
#ifdef NO_EVICTION_AT_RESTORE
			results[i] = (attempt_groups[i] == group -> backup_results[i] : results[i])
#else
			results[i] = (attempt_groups[i] == group -> EVICTED : results[i])
#endif
		}
		skip
	}
}

/* A round can replace one that has not finished. */
inline start_round() {
	d_step {
		paused != 0 && round_count < MAX_ROUNDS ->
		round_count++;
		printf("round %d starts\n", round_count);
		awaited = ALL_HOSTS;
		delete_copy(best);
		newest_activation = 0
	}
}

#ifdef NO_REPORT_OF_FROZEN_COPY
#define GET_RANK(slot_copy) (slot_copy.stage == OWNED -> slot_copy.epoch : 0)
#else
#define GET_RANK(slot_copy) slot_copy.epoch
#endif

inline report_copy(group) {
	d_step {
		CONTAINS(awaited, group) ->
		printf("group %d reports stage %d, epoch %d\n", group, copies[group].stage, copies[group].epoch);
		REMOVE_HOST(awaited, group);
		REMOVE_HOST(restored, group);
		ADD_HOSTS(paused, BIT(group));
		rounds[group] = round_count;
		newest_activation = (copies[group].activation > newest_activation -> copies[group].activation : newest_activation);
		if
		:: GET_RANK(copies[group]) > GET_RANK(best) -> assign_copy(best, copies[group]); winners[round_count] = group
		:: else
		fi
	}
}

/* Without any copy, an operator accepts the loss, and group 0 gets an empty slot. */
inline decide_round() {
	d_step {
#ifndef NO_WAIT_FOR_ALL_REPORTS
		awaited == 0 &&
#endif
		round_count > 0 && !CONTAINS(decided_rounds, round_count) ->
		printf("round %d chooses group %d\n", round_count, winners[round_count]);
		CHECK(newest_copy, best.activation == newest_activation);
		ADD_HOSTS(decided_rounds, BIT(round_count));
		delete_copy(best);
		newest_activation = 0
	}
}

inline apply_decision(group, decided_round) {
	d_step {
#ifndef NO_LINEAGE_IN_DECISION
		!CONTAINS(restored, group) &&
#endif
#ifndef NO_ROUND_IN_DECISION
		rounds[group] == decided_round &&
#endif
		CONTAINS(paused, group) && CONTAINS(decided_rounds, decided_round) ->
		printf("group %d applies the decision of round %d\n", group, decided_round);
		REMOVE_HOST(paused, group);
		if
		:: copies[group].stage == OWNED
		:: copies[group].stage != OWNED && winners[decided_round] == group ->
#ifdef NO_ROUND_IN_EPOCH
			activate_copy(group, copies[group].epoch + 1)
#else
			activate_copy(group, MAKE_EPOCH(decided_round))
#endif
		:: else -> delete_copy(copies[group])
		fi
	}
}

/* The client. */

inline start_attempt(group) {
	d_step {
#ifndef NO_SAME_GROUP_AFTER_UNKNOWN
		may_follow &&
#endif
		attempt_count < MAX_ATTEMPTS ->
		printf("the client sends attempt %d to group %d\n", attempt_count, group);
		attempt_groups[attempt_count] = group;
		attempt_count++;
		may_follow = false
	}
}

#if defined(NO_SESSION_CHECK_FIRST)
#define IS_REFUSED(attempt) (results[attempt] == REFUSED || results[attempt] != EVICTED && !IS_SERVING(attempt_groups[attempt]))
#elif defined(NO_UNKNOWN_AFTER_EVICTION)
#define IS_REFUSED(attempt) (results[attempt] == REFUSED || results[attempt] != APPLIED && !IS_SERVING(attempt_groups[attempt]))
#else
#define IS_REFUSED(attempt) (results[attempt] == REFUSED || results[attempt] == UNSEEN && !IS_SERVING(attempt_groups[attempt]))
#endif

inline apply_attempt(attempt) {
	d_step {
		attempt < attempt_count ->
		if
		:: IS_REFUSED(attempt) ->
			printf("group %d refuses attempt %d\n", attempt_groups[attempt], attempt);
#ifndef NO_STORED_REFUSAL
			results[attempt] = (results[attempt] == UNSEEN -> REFUSED : results[attempt]);
#endif
			may_follow = may_follow || attempt == attempt_count - 1
		:: results[attempt] == UNSEEN && IS_SERVING(attempt_groups[attempt]) ->
			printf("group %d applies attempt %d\n", attempt_groups[attempt], attempt);
			CHECK(applied_once, !copies[attempt_groups[attempt]].has_call);
			copies[attempt_groups[attempt]].has_call = true;
			results[attempt] = APPLIED
		:: else
		fi
	}
}

inline evict_session(attempt) {
	d_step { attempt < attempt_count -> printf("the session of attempt %d is evicted\n", attempt); results[attempt] = EVICTED }
}

inline check_owners() {
	d_step {
		owner_count = 0;
		copy_count = 0;
		is_moving = paused != 0;
		for (i : 0 .. HOST_COUNT - 1) {
			owner_count = owner_count + IS_SERVING(i);
			copy_count = copy_count + (copies[i].stage != ABSENT);
			is_moving = is_moving || IS_DELIVERABLE(i)
		}
		CHECK(one_owner, owner_count <= 1);
		CHECK(has_owner, owner_count == 1 || is_moving);
		CHECK(keeps_copy, copy_count > 0 || restore_count > 0)
	}
}

init {
	d_step { activate_copy(0, MAKE_EPOCH(0)) }
	do
	:: check_owners()
	FOR_EACH_PAIR(freeze_slot)
	FOR_EACH_HOST(deliver_move)
	FOR_EACH_HOST(finish_move)
	FOR_EACH_HOST(back_up_group)
	FOR_EACH_HOST_WITH(restore_group, 0)
	FOR_EACH_HOST_WITH(restore_group, 1)
	:: start_round()
	FOR_EACH_HOST(report_copy)
	:: decide_round()
	FOR_EACH_HOST_WITH(apply_decision, 1)
	FOR_EACH_HOST_WITH(apply_decision, 2)
	FOR_EACH_HOST_WITH(apply_decision, 3)
#ifdef CLIENT
	FOR_EACH_HOST(start_attempt)
	FOR_EACH_HOST(apply_attempt)
	FOR_EACH_HOST(evict_session)
#endif
	od
}
