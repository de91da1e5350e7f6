/*
 * One group has three voters. An image of each volume may be taken at any time, and started at a new address. Any two
 * directories that can vote may commit, since every other may be down, so no rollback has a witness. Properties:
 *   keeps_entries   a quorum with an original has every entry that such a quorum has committed;
 *   is_separate     what the copies have committed among themselves never reaches an original;
 *   no_false_reset  a copy's watermarks do not outdate its original.
 */
#include "hosts.pml"

#define MAX_INDEX 3

byte committed_index, original_index[HOST_COUNT], copy_index[HOST_COUNT];
byte existing_copies;
/* joined_copies have met an original, and old_id_copies have their original's replica id. */
byte joined_copies, old_id_copies;
/* diverged_copies have had a leader among the copies. The membership lists promoted_copies instead of their originals. */
byte diverged_copies, promoted_copies;

bool keeps_entries = true;
bool is_separate = true;
bool no_false_reset = true;

#define ORIGINAL_VOTES(host) (!CONTAINS(promoted_copies, host))
#define COPY_VOTES(host) (CONTAINS(joined_copies, host) && \
	(CONTAINS(promoted_copies, host) || CONTAINS(old_id_copies, host)))
#define INDEX(is_copy, host) (is_copy -> copy_index[host] : original_index[host])
#define VOTES(is_copy, host) (is_copy -> COPY_VOTES(host) : ORIGINAL_VOTES(host))

inline take_image(host) {
	d_step {
		!CONTAINS(existing_copies, host) -> printf("an image of host %d starts\n", host);
		copy_index[host] = original_index[host];
		ADD_HOSTS(existing_copies, BIT(host));
		ADD_HOSTS(old_id_copies, BIT(host))
	}
}

#ifdef NO_SEPARATION
#define IS_REFUSED(host) false
#else
#define IS_REFUSED(host) CONTAINS(diverged_copies, host)
#endif

inline meet_original(host) {
	d_step {
		CONTAINS(existing_copies & ~joined_copies, host) && !IS_REFUSED(host) ->
		printf("copy %d meets an original\n", host);
		CHECK(is_separate, !CONTAINS(diverged_copies, host));
		ADD_HOSTS(joined_copies, BIT(host));
#ifndef NO_NEW_IDS
		REMOVE_HOST(old_id_copies, host);
#endif
#ifdef NO_NEW_DIRECTORY
		CHECK(no_false_reset, !ORIGINAL_VOTES(host))
#endif
	}
}

inline commit_among_copies(first, second) {
	d_step {
		IS_SUBSET(BIT(first) | BIT(second), old_id_copies & ~joined_copies) ->
		printf("copies %d and %d commit\n", first, second);
		ADD_HOSTS(diverged_copies, BIT(first) | BIT(second))
	}
}

/* The quorum may also promote the copy of the third host, which has caught up. */
inline commit_with(first, second, is_first_copy, is_second_copy) {
	atomic {
		committed_index < MAX_INDEX && VOTES(is_first_copy, first) && VOTES(is_second_copy, second) ->
		printf("hosts %d (copy: %d) and %d (copy: %d) commit\n", first, is_first_copy, second, is_second_copy);
		CHECK(keeps_entries, INDEX(is_first_copy, first) == committed_index || INDEX(is_second_copy, second) == committed_index);
		committed_index++;
		if
		:: is_first_copy -> copy_index[first] = committed_index
		:: else -> original_index[first] = committed_index
		fi;
		if
		:: is_second_copy -> copy_index[second] = committed_index
		:: else -> original_index[second] = committed_index
		fi;
		if
		:: CONTAINS(joined_copies & ~old_id_copies, 3 - first - second) ->
			ADD_HOSTS(promoted_copies, BIT(3 - first - second));
			copy_index[3 - first - second] = committed_index
		:: skip
		fi
	}
}

inline commit_entry(first, second) {
	if
	:: commit_with(first, second, false, false)
	:: commit_with(first, second, true, false)
	:: commit_with(first, second, true, true)
	fi
}

init {
end:
	do
	FOR_EACH_HOST(take_image)
	FOR_EACH_HOST(meet_original)
	FOR_EACH_PAIR(commit_among_copies)
	FOR_EACH_PAIR(commit_entry)
	od
}
