/*
 * Hosts 0 to 2 run at their original addresses. Copies of their volumes start at new ones, and so does an empty host,
 * which joins the copies. Any process may be down, and the copied catalog keeps handing out the original addresses.
 * The copies are adopted. With CLONE, they are given an original's address instead. With UNADOPTED, they have that address,
 * and no command has run on them. Properties:
 *   is_separate  no original accepts a connection from a copy;
 *   one_process  a peer does not accept a clone while the original answers.
 */
#include "hosts.pml"

byte running_originals = ALL_HOSTS;
/* ignoring_copies have stored that they ignore the stored addresses. registered_copies have stored their own. */
byte running_copies, ignoring_copies, registered_copies;
/* The empty host has the id of host 2. is_new holds until it has reached the catalog. */
bool is_empty, is_new;

bool is_separate = true;
bool one_process = true;

inline toggle_original(host) {
	d_step { printf("original %d starts or stops\n", host); running_originals = running_originals ^ BIT(host) }
}

inline toggle_copy(host) {
	d_step {
		printf("copy %d starts or stops\n", host);
		running_copies = running_copies ^ BIT(host);
#ifdef NO_DURABLE_SUSPICION
		REMOVE_HOST(ignoring_copies, host);
#endif
#if !defined(NO_COPY_DETECTION) && !defined(CLONE) && !defined(UNADOPTED)
		if
		:: !CONTAINS(registered_copies, host) && !(host == 2 && is_empty) -> ADD_HOSTS(ignoring_copies, BIT(host))
		:: else
		fi;
#endif
		ADD_HOSTS(registered_copies, BIT(host))
	}
}

#define IS_NEW(host) (host == 2 && is_new)
#ifdef NO_NEW_HOST_CHECK
#define CAN_CONFIRM(host) (!CONTAINS(ignoring_copies, host))
#else
#define CAN_CONFIRM(host) (!CONTAINS(ignoring_copies, host) && !IS_NEW(host))
#endif

/* host receives the handshake of peer. */
inline exchange_handshake(host, peer) {
	d_step {
		CONTAINS(running_copies, host) && CONTAINS(running_copies, peer) ->
		printf("copy %d receives the handshake of copy %d\n", host, peer);
		if
		:: CAN_CONFIRM(peer) -> REMOVE_HOST(ignoring_copies, host)
#ifndef NO_INHERITANCE
		:: IS_NEW(host) && CONTAINS(ignoring_copies, peer) -> ADD_HOSTS(ignoring_copies, BIT(host))
#endif
		:: else
		fi;
		is_new = is_new && host != 2
	}
}

#if defined(UNADOPTED) && !defined(NO_ADOPTION_WAIT)
#define MAY_DIAL false
#else
#define MAY_DIAL true
#endif

inline dial_original(host, peer) {
	d_step {
		MAY_DIAL && CONTAINS(running_copies & ~ignoring_copies, host) && !IS_NEW(host) && CONTAINS(running_originals, peer) ->
		printf("copy %d dials original %d\n", host, peer);
		if
#ifndef NO_PROBE
		:: CONTAINS(running_originals, host) -> printf("original %d answers, so the copy is refused\n", host)
#endif
		:: else ->
#ifdef CLONE
			CHECK(one_process, !CONTAINS(running_originals, host))
#else
			CHECK(is_separate, false)
#endif
		fi
	}
}

init {
	if
	:: is_empty = true; is_new = true
	:: skip
	fi;
end:
	do
	FOR_EACH_HOST(toggle_original)
	FOR_EACH_HOST(toggle_copy)
	FOR_EACH_PAIR(exchange_handshake)
	FOR_EACH_PAIR(dial_original)
	od
}
