/*
 * One host runs on its own volume, on empty ones and on an outdated image, and one peer stores its watermarks. The
 * peer may have stored one before it told directories apart, and may store a recovery's fence. Properties:
 *   no_false_reset  a directory that has lost nothing, and was not given up, keeps its replica ids;
 *   detects_loss    any other takes new ids at its first contact.
 */
#include "hosts.pml"

/* Directory 0 stands for all directories in the peer's table. */
#define DIRECTORY_COUNT 3
#define MAX_SEQUENCE 3
#define MAX_GENERATION 4
#define FENCE_GENERATION 8

byte generation[DIRECTORY_COUNT + 1], sequence[DIRECTORY_COUNT + 1];
/* must_reset says that the directory has lost something that the peer has seen, or that it was given up. */
bool must_reset[DIRECTORY_COUNT + 1];
byte mounted = 1, created_count = 1;
bool has_new_ids = true;
/* The image is of directory 1. */
byte image_generation, image_sequence, seen_sequence;

bool is_stored[DIRECTORY_COUNT + 1];
byte stored_generation[DIRECTORY_COUNT + 1], stored_sequence[DIRECTORY_COUNT + 1];
byte stored_directory[DIRECTORY_COUNT + 1];
bool is_upgraded, has_fenced;

bool no_false_reset = true;
bool detects_loss = true;

#ifdef NO_DIRECTORY_ID
#define SLOT 0
#else
#define SLOT (is_upgraded -> mounted : 0)
#endif

#ifdef NO_FALLBACK
#define ECHO SLOT
#else
#define ECHO (is_stored[SLOT] -> SLOT : 0)
#endif

#define IS_INCLUDED(slot) (!is_stored[slot] || stored_generation[slot] < generation[mounted] || \
	stored_generation[slot] == generation[mounted] && stored_directory[slot] == mounted && \
	stored_sequence[slot] <= sequence[mounted])

/* Every boot meets the peer before it writes. */
inline exchange_frames() {
	if
	:: IS_INCLUDED(ECHO) -> CHECK(detects_loss, !must_reset[mounted])
	:: else ->
		CHECK(no_false_reset, must_reset[mounted] || has_new_ids);
		generation[mounted] = 1 + (stored_generation[ECHO] > generation[mounted] ->
			stored_generation[ECHO] : generation[mounted]);
		must_reset[mounted] = false
	fi;
#ifdef NO_EARLIER_WATERMARKS
	for (i : 1 .. DIRECTORY_COUNT) { is_stored[i] = false }
#endif
	is_stored[SLOT] = true;
	stored_generation[SLOT] = generation[mounted];
	stored_sequence[SLOT] = sequence[mounted];
	stored_directory[SLOT] = mounted;
	seen_sequence = (mounted == 1 -> sequence[1] : seen_sequence)
}

#define IS_BOUNDED(directory) (generation[directory] % FENCE_GENERATION < MAX_GENERATION)

inline mount_volume(index) {
	d_step {
		is_upgraded && index < created_count && IS_BOUNDED(index + 1) ->
		printf("the host starts on directory %d\n", index + 1);
		mounted = index + 1;
		has_new_ids = false;
		exchange_frames()
	}
}

init {
	byte i;
	d_step { exchange_frames() };
end:
	do
	FOR_EACH_HOST(mount_volume)
	:: d_step { !is_upgraded -> printf("the hosts are upgraded\n"); is_upgraded = true }
	:: d_step {
		sequence[mounted] < MAX_SEQUENCE && !must_reset[mounted] && IS_BOUNDED(mounted) ->
		printf("the host writes\n");
		sequence[mounted]++;
		exchange_frames()
	}
	:: d_step {
		is_upgraded && created_count < DIRECTORY_COUNT ->
		printf("the host starts on an empty directory\n");
		created_count++;
		mounted = created_count;
		has_new_ids = true;
		exchange_frames()
	}
	:: d_step {
		mounted == 1 && !must_reset[1] -> printf("an image is taken\n");
		image_generation = generation[1];
		image_sequence = sequence[1]
	}
	:: d_step {
		is_upgraded && image_sequence < seen_sequence && image_generation == generation[1] && IS_BOUNDED(1) ->
		printf("the host starts on the image\n");
		sequence[1] = image_sequence;
		must_reset[1] = true;
		mounted = 1;
		has_new_ids = false;
		exchange_frames()
	}
	:: d_step {
		!has_fenced && is_upgraded -> printf("a recovery gives the host up\n");
		has_fenced = true;
		for (i : 1 .. DIRECTORY_COUNT) {
			must_reset[i] = i <= created_count;
#ifndef NO_FENCE_OF_ALL
			is_stored[i] = false
#endif
		}
		is_stored[0] = true;
		stored_generation[0] = FENCE_GENERATION;
		stored_directory[0] = 0
	}
	od
}
