/*
 * One host's log with two writes in flight, seals, kills, power losses and damaged frames. This design is not built yet.
 * It shows what commit.pml assumes of a disk. Properties:
 *   keeps_sealed     recovery has every frame that was reported as sealed, or reports damage;
 *   keeps_stored     the same for a frame that was reported as stored, unless a power loss and damage coincide;
 *   no_false_damage  recovery reports no damage after kills and power losses alone;
 *   contiguous_log   each recovered frame was written after the frame that precedes it.
 *
 * Frame numbers start at 1. A power loss keeps any subset of the writes in flight, and can tear a seal's block.
 */
#include "hosts.pml"

#define MAX_FRAMES 4
#ifndef MAX_BOOTS
#define MAX_BOOTS 3
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 2
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define INVALID 0
#define UNSYNCED 1
#define SYNCED 2

/* stored_prefix is the field of the header that proves earlier frames durable. previous_boot names the predecessor. */
typedef Frame { byte stage; byte boot; byte previous_boot; byte stored_prefix }

Frame frames[MAX_FRAMES + 1];
/* The durable content of the two blocks, the write in flight to one of them, and the seal that is never synced. */
byte seals[2];
byte pending_seal, pending_block, unsynced_seal;

/* The process. stored_prefix and sealed_prefix are what it acknowledges. */
byte boot = 1;
bool is_running = true;
byte last_frame, stored_prefix, sealed_prefix;
bool has_lost_power, is_damaged;

bool keeps_sealed = true;
bool keeps_stored = true;
bool no_false_damage = true;
bool contiguous_log = true;
hidden byte i, proven;

inline erase_frame(number) {
	frames[number].stage = INVALID;
	frames[number].boot = 0;
	frames[number].previous_boot = 0;
	frames[number].stored_prefix = 0
}

inline start_write() {
	d_step {
		is_running && last_frame < MAX_FRAMES && last_frame - stored_prefix < MAX_WRITES ->
		last_frame++;
		printf("the write of frame %d starts\n", last_frame);
		frames[last_frame].stage = UNSYNCED;
		frames[last_frame].boot = boot;
		frames[last_frame].previous_boot = frames[last_frame - 1].boot;
#ifdef NO_STORED_PREFIX_FIELD
		frames[last_frame].stored_prefix = last_frame - 1
#else
		frames[last_frame].stored_prefix = stored_prefix
#endif
	}
}

/* The kernel can also finish a write of a killed process. */
inline finish_write(number) {
	d_step {
		frames[number].stage == UNSYNCED ->
		printf("frame %d is synced\n", number);
		frames[number].stage = SYNCED;
#ifdef NO_ORDERED_ACKNOWLEDGEMENT
		stored_prefix = (is_running -> MAX(stored_prefix, number) : stored_prefix);
#endif
		do
		:: is_running && stored_prefix < last_frame && frames[stored_prefix + 1].stage == SYNCED -> stored_prefix++
		:: else -> break
		od;
#ifndef NO_UNSYNCED_SEAL
		unsynced_seal = (is_running -> stored_prefix : unsynced_seal);
#endif
		skip
	}
}

inline start_seal(number) {
	d_step {
		is_running && pending_seal == 0 && number > sealed_prefix && number <= last_frame &&
#if defined(NO_SYNC_BEFORE_SEAL)
		number <= stored_prefix + 1 ->
#elif defined(NO_ORDERED_SEAL)
		frames[number].stage == SYNCED ->
#else
		number <= stored_prefix ->
#endif
		printf("the write of seal %d starts\n", number);
		pending_seal = number;
#ifndef NO_ALTERNATE_BLOCKS
		pending_block = seals[1] < seals[0]
#endif
	}
}

inline sync_seal() {
	seals[pending_block] = (pending_seal != 0 -> pending_seal : seals[pending_block]);
	pending_seal = 0;
	pending_block = 0
}

inline finish_seal() {
	d_step {
		pending_seal != 0 ->
		printf("seal %d is synced\n", pending_seal);
		sealed_prefix = (is_running -> pending_seal : sealed_prefix);
		sync_seal()
	}
}

inline lose_power(is_seal_torn, keeps_unsynced_seal) {
	d_step {
		!is_running ->
		printf("the power fails; a seal in flight is torn: %d\n", is_seal_torn);
		has_lost_power = true;
		for (i : 1 .. MAX_FRAMES) {
			if
			:: frames[i].stage == UNSYNCED -> erase_frame(i)
			:: else
			fi
		}
		seals[pending_block] = (pending_seal != 0 && is_seal_torn -> 0 : seals[pending_block]);
		pending_seal = 0;
		pending_block = 0;
		unsynced_seal = (keeps_unsynced_seal -> unsynced_seal : 0)
	}
}

inline damage_frame(number) {
	d_step {
		!is_running && frames[number].stage == SYNCED ->
		printf("frame %d is damaged\n", number);
		is_damaged = true;
		erase_frame(number)
	}
}

/* A host that finds damage takes new replica ids, which ends the run. */
inline recover_log() {
	d_step {
		!is_running ->
#ifndef NO_SYNC_AT_START
		for (i : 1 .. MAX_FRAMES) {
			frames[i].stage = (frames[i].stage == UNSYNCED -> SYNCED : frames[i].stage)
		}
#endif
#ifndef NO_SEAL_SYNC_AT_START
		sync_seal();
#endif
		last_frame = 0;
		proven = MAX(MAX(seals[0], seals[1]), unsynced_seal);
		for (i : 1 .. MAX_FRAMES) {
			proven = MAX(proven, frames[i].stored_prefix);
			if
			:: last_frame == i - 1 && frames[i].stage != INVALID &&
#ifndef NO_PREDECESSOR_CHECK
				frames[i].previous_boot == frames[i - 1].boot &&
#endif
				true ->
				CHECK(contiguous_log, frames[i].boot >= frames[i - 1].boot);
				last_frame = i
			:: else
			fi
		}
		printf("recovery finds %d frames, and proof of %d\n", last_frame, proven);
		if
		:: proven > last_frame ->
			CHECK(keeps_stored, is_damaged || last_frame >= stored_prefix);
			CHECK(no_false_damage, is_damaged)
		:: else ->
			CHECK(keeps_sealed, last_frame >= sealed_prefix);
			CHECK(keeps_stored, last_frame >= stored_prefix || is_damaged && has_lost_power);
			if
			:: boot < MAX_BOOTS ->
				boot++;
				is_running = true;
				is_damaged = false;
				has_lost_power = false;
				stored_prefix = last_frame;
				unsynced_seal = last_frame;
#ifdef NO_SEAL_AT_START
				sealed_prefix = last_frame
#else
				sealed_prefix = MAX(MAX(seals[0], seals[1]), pending_seal)
#endif
			:: else
			fi
		fi
	}
}

#define FOR_EACH_FRAME(action) :: action(1) :: action(2) :: action(3) :: action(4)

init {
end:
	do
	:: start_write()
	FOR_EACH_FRAME(finish_write)
	FOR_EACH_FRAME(start_seal)
	:: finish_seal()
	:: d_step { is_running -> printf("the process ends\n"); is_running = false }
	:: lose_power(false, false) :: lose_power(false, true) :: lose_power(true, false) :: lose_power(true, true)
	FOR_EACH_FRAME(damage_frame)
	:: recover_log()
	od
}
