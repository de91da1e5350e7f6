/*
 * Messages from one group to another, and restores of either alone or of both. This design is not built yet. Properties:
 *   exact_delivery   the destination applies a message only directly after the one that its source sent before it;
 *   no_silent_loss   a message leaves the outbox only after that very message was applied;
 *   reports_restore  once all entries have committed, a pair that has not stopped agrees on its messages;
 *   no_false_stop    a pair stops only after one of its groups was restored alone;
 *   no_deadlock      full outboxes do not block each other.
 *
 * A group is its committed state, and each step is one of its entries. Any leader's job can propose the delivery or the
 * acknowledgement in flight, at any later time and any number of times. A recovery is a restore here.
 */
#include "hosts.pml"

#define MAX_MESSAGES 3
#define OUTBOX_LIMIT 2
#ifndef MAX_RESTORES
#define MAX_RESTORES 2
#endif

#define SOURCE 0
#define DESTINATION 1

/*
 * Messages have unique ids, and messages is the set that a group has sent or applied. peer_lineage is zero until the
 * first contact. With REPLIES, the destination answers each message through its own outbox, which holds reply_count.
 */
typedef Group { byte lineage = 1; byte peer_lineage; byte messages; byte removed_count; byte reply_count; bool is_stopped }
/* The size of messages is the sequence number. Only the properties read its elements. */
typedef Packet { byte lineages[2]; byte messages }

Group groups[2];
Group backups[2];
Packet delivery, acknowledgement;
byte message_count, applied_ids, last_lineage = 1;
bool must_announce[2];
bool is_restored_alone;

bool exact_delivery = true;
bool no_silent_loss = true;
bool reports_restore = true;
bool no_false_stop = true;
bool no_deadlock = true;
hidden byte i, prefix;

#define DROP_LAST(set) ((set) >= 4 -> (set) - 4 : ((set) >= 2 -> (set) - 2 : 0))
#define SENT_COUNT COUNT_HOSTS(groups[SOURCE].messages)

inline compute_sent_prefix(count) {
	prefix = groups[SOURCE].messages;
	do
	:: COUNT_HOSTS(prefix) > count -> prefix = DROP_LAST(prefix)
	:: else -> break
	od;
	skip
}

inline copy_state(target, source) {
	target.lineage = source.lineage;
	target.peer_lineage = source.peer_lineage;
	target.messages = source.messages;
	target.removed_count = source.removed_count;
	target.reply_count = source.reply_count;
	target.is_stopped = source.is_stopped
}

inline stop_pair(group) {
	printf("group %d stops the pair\n", group);
	groups[group].is_stopped = true;
	CHECK(no_false_stop, is_restored_alone)
}

inline send_message() {
	d_step {
		message_count < MAX_MESSAGES && SENT_COUNT - groups[SOURCE].removed_count < OUTBOX_LIMIT ->
		printf("the source sends message %d\n", message_count);
		ADD_HOSTS(groups[SOURCE].messages, BIT(message_count));
		message_count++
	}
}

inline start_delivery(sequence) {
	d_step {
		!groups[SOURCE].is_stopped && sequence > groups[SOURCE].removed_count && sequence <= SENT_COUNT ->
		printf("a job reads sequence number %d from the outbox\n", sequence);
		compute_sent_prefix(sequence);
		delivery.messages = prefix;
		delivery.lineages[SOURCE] = groups[SOURCE].lineage
	}
}

#define DIFFERS(known_lineage, other) ((known_lineage) != 0 && (known_lineage) != (other))
#ifdef NO_EXEMPTION_FROM_LIMIT
#define CAN_APPLY_MESSAGE (groups[DESTINATION].reply_count < 1)
#define CAN_APPLY_REPLY (SENT_COUNT - groups[SOURCE].removed_count < OUTBOX_LIMIT)
#else
#define CAN_APPLY_MESSAGE true
#define CAN_APPLY_REPLY true
#endif

inline apply_delivery() {
	d_step {
		delivery.messages != 0 && !groups[DESTINATION].is_stopped && CAN_APPLY_MESSAGE ->
		printf("the destination commits sequence number %d\n", COUNT_HOSTS(delivery.messages));
		if
#ifndef NO_SOURCE_LINEAGE
		:: DIFFERS(groups[DESTINATION].peer_lineage, delivery.lineages[SOURCE]) -> stop_pair(DESTINATION)
#endif
		:: else ->
			groups[DESTINATION].peer_lineage = delivery.lineages[SOURCE];
			if
#ifndef NO_DUPLICATE_CHECK
			:: COUNT_HOSTS(delivery.messages) <= COUNT_HOSTS(groups[DESTINATION].messages)
#endif
#ifndef NO_GAP_CHECK
			:: COUNT_HOSTS(delivery.messages) > COUNT_HOSTS(groups[DESTINATION].messages) + 1
#endif
			:: else ->
				CHECK(exact_delivery, groups[DESTINATION].messages == DROP_LAST(delivery.messages));
				groups[DESTINATION].messages = delivery.messages;
#ifdef REPLIES
				groups[DESTINATION].reply_count++;
#endif
				applied_ids = applied_ids | delivery.messages
			fi;
			acknowledgement.messages = groups[DESTINATION].messages;
			acknowledgement.lineages[SOURCE] = delivery.lineages[SOURCE];
			acknowledgement.lineages[DESTINATION] = groups[DESTINATION].lineage
		fi
	}
}

inline apply_acknowledgement() {
	d_step {
		COUNT_HOSTS(acknowledgement.messages) > groups[SOURCE].removed_count && !groups[SOURCE].is_stopped &&
#ifndef NO_LINEAGE_IN_ACKNOWLEDGEMENT
		acknowledgement.lineages[SOURCE] == groups[SOURCE].lineage &&
#endif
		COUNT_HOSTS(acknowledgement.messages) <= SENT_COUNT ->
		printf("the source commits the acknowledgement of %d\n", COUNT_HOSTS(acknowledgement.messages));
		if
#ifndef NO_DESTINATION_LINEAGE
		:: DIFFERS(groups[SOURCE].peer_lineage, acknowledgement.lineages[DESTINATION]) -> stop_pair(SOURCE)
#endif
		:: else ->
			groups[SOURCE].peer_lineage = acknowledgement.lineages[DESTINATION];
			groups[SOURCE].removed_count = COUNT_HOSTS(acknowledgement.messages);
			compute_sent_prefix(groups[SOURCE].removed_count);
			CHECK(no_silent_loss, IS_SUBSET(prefix, applied_ids))
		fi
	}
}

inline restore_group(group) {
	d_step {
		last_lineage <= MAX_RESTORES ->
		printf("group %d is restored alone\n", group);
		copy_state(groups[group], backups[group]);
		last_lineage++;
		groups[group].lineage = last_lineage;
#ifndef NO_ANNOUNCEMENT
		must_announce[group] = true;
#endif
		is_restored_alone = true
	}
}

/* The restored group tells every group, since it may have forgotten the pair. */
inline announce_lineage(group) {
	d_step {
		must_announce[group] ->
		printf("group %d commits the other's new lineage\n", 1 - group);
		must_announce[group] = false;
		if
		:: DIFFERS(groups[1 - group].peer_lineage, groups[group].lineage) -> stop_pair(1 - group)
		:: else
		fi;
#ifndef NO_BINDING_AT_ANNOUNCEMENT
		groups[1 - group].peer_lineage = groups[group].lineage;
#endif
#ifndef NO_LINEAGE_IN_REPLY
		if
		:: DIFFERS(groups[group].peer_lineage, groups[1 - group].lineage) -> stop_pair(group)
		:: else
		fi;
		groups[group].peer_lineage = groups[1 - group].lineage
#endif
	}
}

/* The new cluster receives nothing from the old one, and all its groups have new lineages. */
inline restore_cluster() {
	d_step {
		last_lineage <= MAX_RESTORES ->
		printf("the cluster is restored\n");
		last_lineage++;
		for (i : 0 .. 1) {
			copy_state(groups[i], backups[i]);
			groups[i].lineage = last_lineage;
#if defined(NO_EXACT_TRANSLATION)
			groups[i].peer_lineage = last_lineage;
#elif !defined(NO_TRANSLATION)
			groups[i].peer_lineage = (backups[i].peer_lineage == backups[1 - i].lineage -> last_lineage : backups[i].peer_lineage);
#endif
			must_announce[i] = true;
			delivery.lineages[i] = 0;
			acknowledgement.lineages[i] = 0
		}
		delivery.messages = 0;
		acknowledgement.messages = 0
	}
}

inline check_pair() {
	d_step {
		!must_announce[SOURCE] && !must_announce[DESTINATION] && !groups[SOURCE].is_stopped && !groups[DESTINATION].is_stopped ->
		compute_sent_prefix(COUNT_HOSTS(groups[DESTINATION].messages));
		CHECK(reports_restore, prefix == groups[DESTINATION].messages && groups[SOURCE].removed_count <= COUNT_HOSTS(prefix));
		CHECK(no_deadlock, CAN_APPLY_MESSAGE || CAN_APPLY_REPLY || groups[SOURCE].removed_count < COUNT_HOSTS(prefix))
	}
}

init {
end:
	do
	:: check_pair()
	:: send_message()
	:: start_delivery(1) :: start_delivery(2) :: start_delivery(3)
	:: apply_delivery()
	:: apply_acknowledgement()
	:: d_step {
		groups[DESTINATION].reply_count > 0 && CAN_APPLY_REPLY ->
		printf("the source applies a reply\n");
		groups[DESTINATION].reply_count--
	}
	:: d_step {
		last_lineage <= MAX_RESTORES ->
		printf("a consistent backup is taken\n");
		copy_state(backups[SOURCE], groups[SOURCE]);
		copy_state(backups[DESTINATION], groups[DESTINATION])
	}
	:: restore_group(SOURCE) :: restore_group(DESTINATION)
	:: announce_lineage(SOURCE) :: announce_lineage(DESTINATION)
	:: restore_cluster()
	od
}
