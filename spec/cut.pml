/*
 * A backup of groups that exchange messages. This design is not built yet. Property of a completed backup:
 *   consistent_cut  no message is received without having been sent, and none has left an outbox without being received.
 *
 * A hold stops receipts and removals from the outbox, and each group is released once it has pinned a view. RECEIPT_HOLD is
 * the alternative: it stops only receipts, but lasts until all groups have pinned theirs. Messages flow in a ring. Group 2
 * can be created at any time unless FIXED_GROUPS, and a hold entry can be committed twice.
 */
#include "hosts.pml"

#ifndef MAX_MESSAGES
#define MAX_MESSAGES 1
#endif

#define NEXT(group) (((group) + 1) % HOST_COUNT)
#define PREVIOUS(group) (((group) + 2) % HOST_COUNT)

/* hold names the entry that began the hold in force, or is zero. */
typedef Group { byte sent; byte removed; byte received; byte hold }

/* The committed state, that of a lagging replica, and the pinned view. */
Group groups[HOST_COUNT];
Group lagging;
Group views[HOST_COUNT];
byte hold_count[HOST_COUNT];
#ifdef FIXED_GROUPS
byte existing = ALL_HOSTS;
#else
byte existing = 3;
#endif

/* The backup. holds has the result of each group's hold entry. */
byte listed = 3, pinned, released;
byte holds[HOST_COUNT];
bool may_pin;

bool consistent_cut = true;
hidden byte i;

inline copy_state(target, source) {
	target.sent = source.sent;
	target.removed = source.removed;
	target.received = source.received;
	target.hold = source.hold
}

inline send_message(group) {
	d_step {
		CONTAINS(existing, group) && CONTAINS(existing, NEXT(group)) && groups[group].sent < MAX_MESSAGES ->
		printf("group %d sends a message\n", group);
		groups[group].sent++
	}
}

inline apply_message(group) {
	d_step {
#ifndef NO_HOLD_OF_RECEIPTS
		groups[group].hold == 0 &&
#endif
		groups[group].received < groups[PREVIOUS(group)].sent ->
		printf("group %d applies a message\n", group);
		groups[group].received++
	}
}

inline remove_message(group) {
	d_step {
#if !defined(NO_HOLD_OF_REMOVALS) && !defined(RECEIPT_HOLD)
		groups[group].hold == 0 &&
#endif
		groups[group].removed < groups[NEXT(group)].received ->
		printf("group %d removes a message from its outbox\n", group);
		groups[group].removed++
	}
}

/* The entry of group 0 has a delayed duplicate. */
inline apply_hold(group) {
	d_step {
		CONTAINS(listed, group) && groups[group].hold == 0 && hold_count[group] < 1 + (group == 0) ->
		printf("group %d applies a hold\n", group);
		hold_count[group]++;
#ifdef NO_HOLD_INDEX
		groups[group].hold = 1;
#else
		groups[group].hold = hold_count[group];
#endif
		holds[group] = 1
	}
}

inline expire_hold(group) {
	d_step { groups[group].hold != 0 -> printf("the hold of group %d expires\n", group); groups[group].hold = 0 }
}

/* Each source then passes a ReadBarrier. */
inline list_groups_again() {
	d_step {
#ifndef NO_WAIT_FOR_HOLDS
		SELECT_HOSTS(holds, != 0) == listed &&
#endif
		!may_pin && pinned == 0 ->
		printf("the backup lists the groups again\n");
#ifndef NO_BARRIER_AFTER_HOLDS
		copy_state(lagging, groups[0]);
#endif
#ifdef NO_SECOND_LISTING
		may_pin = true
#else
		may_pin = listed == existing;
		listed = existing
#endif
	}
}

/* A group pins again if its source fails. */
inline pin_view(group, source) {
	d_step {
		may_pin && holds[group] != 0 &&
#ifndef NO_HOLD_IN_VIEW
		source.hold == holds[group] &&
#endif
		true ->
		printf("group %d pins a view\n", group);
		ADD_HOSTS(pinned, BIT(group));
		copy_state(views[group], source)
	}
}

/* With RECEIPT_HOLD, the backup fails unless the release entry finds the same hold in force. */
inline release_hold(group) {
	d_step {
		CONTAINS(pinned & ~released, group) &&
#if defined(RECEIPT_HOLD) && !defined(NO_WAIT_FOR_VIEWS)
		pinned == listed &&
#endif
#if defined(RECEIPT_HOLD) && !defined(NO_FAILURE_AT_EXPIRY)
		groups[group].hold == holds[group] &&
#endif
		true ->
		printf("group %d is released\n", group);
#if defined(RECEIPT_HOLD) && !defined(NO_FINAL_VIEWS)
		may_pin = pinned != listed;
#endif
		ADD_HOSTS(released, BIT(group));
		groups[group].hold = 0
	}
}

/* A group that the backup lacks has an empty view. */
inline complete_backup() {
	d_step {
		released == listed ->
		printf("the backup completes\n");
		for (i : 0 .. HOST_COUNT - 1) {
			CHECK(consistent_cut, views[NEXT(i)].received <= views[i].sent);
			CHECK(consistent_cut, views[i].removed <= views[NEXT(i)].received)
		}
		skip
	}
}

#define PIN_CURRENT_VIEW(group) pin_view(group, groups[group])

init {
	do
	:: complete_backup()
	FOR_EACH_HOST(send_message)
	FOR_EACH_HOST(apply_message)
	FOR_EACH_HOST(remove_message)
	FOR_EACH_HOST(apply_hold)
	:: d_step { existing != ALL_HOSTS -> printf("group 2 is created\n"); existing = ALL_HOSTS }
	:: list_groups_again()
	FOR_EACH_HOST(PIN_CURRENT_VIEW)
	:: d_step { printf("a replica of group 0 catches up\n"); copy_state(lagging, groups[0]) }
	:: pin_view(0, lagging)
	FOR_EACH_HOST(release_hold)
	FOR_EACH_HOST(expire_hold)
	od
}
