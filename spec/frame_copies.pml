/*
 * One host's log with three writes in flight, each of which may have a concurrent copy in a second file. It shows that a
 * frame with a copy is sealed, as commit.pml assumes. Properties:
 *   keeps_sealed     recovery has every frame that was reported as sealed, or reports damage, whichever frames are damaged;
 *   keeps_stored     without damage, recovery has every frame that was reported as stored, or that a start has found;
 *   no_false_damage  recovery reports no damage after kills and power losses alone.
 *
 * Frame numbers start at 1. Copies are never damaged, but any that the log no longer retains may be overwritten.
 * A copy's stage is that of its most advanced instance, since later copies repeat it. The seal file and the progress marker only add
 * proofs, so they are left out. seal.pml covers those, and the frames of earlier boots.
 */
#include "hosts.pml"

#define MAX_FRAMES 5
#define MAX_WRITES 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define INVALID 0
#define UNSYNCED 1
#define SYNCED 2

/* stored_prefix is the last frame that was durable when the write began. */
typedef Frame { byte stage; byte copy_stage; byte stored_prefix; bool is_sealed }

Frame frames[MAX_FRAMES + 1];

/* The process. stored_prefix and sealed_prefix are what it acknowledges. */
bool is_running = true;
byte last_frame, stored_prefix, sealed_prefix;
bool is_damaged, has_restarted, has_ended;

bool keeps_sealed = true;
bool keeps_stored = true;
bool no_false_damage = true;
hidden byte i, proven, first_copied;

inline begin_write(sealed) {
	d_step {
		is_running && last_frame < MAX_FRAMES && last_frame - stored_prefix < MAX_WRITES &&
#ifndef NO_SEALED_PREDECESSORS
		(!sealed || last_frame == stored_prefix || frames[last_frame].is_sealed) &&
#endif
		true ->
		last_frame++;
		printf("the write of frame %d begins; it has a copy: %d\n", last_frame, sealed);
		frames[last_frame].stored_prefix = stored_prefix;
		frames[last_frame].is_sealed = sealed
	}
}

/* Moves a frame or a copy to the page cache, and then to the disk. The kernel can sync the write of a killed process. */
inline advance_write(number, progress, exists) {
	d_step {
		exists && number > stored_prefix && number <= last_frame && (progress == UNSYNCED || progress == INVALID && is_running) ->
		progress++;
		printf("frame %d is in stage %d, and its copy in stage %d\n", number, frames[number].stage, frames[number].copy_stage)
	}
}

#define advance_frame(number) advance_write(number, frames[number].stage, true)
#define advance_copy(number) advance_write(number, frames[number].copy_stage, frames[number].is_sealed)

inline finish_write() {
	d_step {
		is_running && stored_prefix < last_frame && frames[stored_prefix + 1].stage == SYNCED &&
		(!frames[stored_prefix + 1].is_sealed || frames[stored_prefix + 1].copy_stage == SYNCED) ->
		stored_prefix++;
		printf("frame %d is acknowledged\n", stored_prefix);
		sealed_prefix = (frames[stored_prefix].is_sealed -> stored_prefix : sealed_prefix)
	}
}

inline overwrite_copy(number) {
	d_step {
		is_running && frames[number].copy_stage != INVALID &&
#ifdef NO_RETAINED_COPIES
		number < sealed_prefix ->
#else
		number <= frames[sealed_prefix].stored_prefix ->
#endif
		printf("the copy of frame %d is overwritten\n", number);
		frames[number].copy_stage = INVALID
	}
}

inline lose_power() {
	d_step {
		!is_running && !has_ended ->
		printf("the power fails\n");
		for (i : 1 .. MAX_FRAMES) {
			frames[i].stage = (frames[i].stage == SYNCED -> SYNCED : INVALID);
			frames[i].copy_stage = (frames[i].copy_stage == SYNCED -> SYNCED : INVALID)
		}
		skip
	}
}

inline damage_frame(number) {
	d_step {
		!is_running && !has_restarted && !has_ended && frames[number].stage == SYNCED ->
		printf("frame %d is damaged\n", number);
		is_damaged = true;
		frames[number].stage = INVALID
	}
}

/* A start writes again the frames that it takes from their copies, and those that nothing proves durable. A second one checks that. */
inline recover_log() {
	d_step {
		!is_running && !has_ended ->
		last_frame = 0;
		proven = 0;
		first_copied = 0;
		for (i : 1 .. MAX_FRAMES) {
			if
			:: frames[i].stage != INVALID || frames[i].copy_stage != INVALID ->
				proven = MAX(proven, frames[i].stored_prefix);
#ifdef NO_OVERLAP_IN_PROOF
				proven = (frames[i].copy_stage != INVALID -> MAX(proven, i - 1) : proven);
#endif
				first_copied = (last_frame == i - 1 && first_copied == 0 && frames[i].stage == INVALID -> i : first_copied);
				last_frame = (last_frame == i - 1 -> i : last_frame)
			:: else
			fi
		}
		printf("recovery finds %d frames, and proof of %d\n", last_frame, proven);
		CHECK(no_false_damage, last_frame >= proven || is_damaged);
		CHECK(keeps_sealed, last_frame >= sealed_prefix || last_frame < proven);
		CHECK(keeps_stored, last_frame >= stored_prefix || is_damaged);
		for (i : 1 .. last_frame) {
#ifdef NO_REWRITE_OF_OVERLAPPED
			frames[i].stage = (i >= first_copied -> SYNCED : frames[i].stage)
#else
			frames[i].stage = (i > proven || frames[i].stage == INVALID -> SYNCED : frames[i].stage)
#endif
		}
		stored_prefix = last_frame;
		has_ended = has_restarted || is_damaged;
		has_restarted = true
	}
}

#define FOR_EACH_FRAME(action) :: action(1) :: action(2) :: action(3) :: action(4) :: action(5)

init {
end:
	do
	:: begin_write(false) :: begin_write(true)
	FOR_EACH_FRAME(advance_frame)
	FOR_EACH_FRAME(advance_copy)
	:: finish_write()
	FOR_EACH_FRAME(overwrite_copy)
	:: d_step { is_running -> printf("the process ends\n"); is_running = false }
	:: lose_power()
	FOR_EACH_FRAME(damage_frame)
	:: recover_log()
	od
}
