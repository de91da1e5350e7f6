/*
 * Host 0 rebuilds the catalog or, with RECOVER, leads a recovered group. Any host may be silent, or run without its
 * volume. The operator names any hosts as lost. Each copy of the catalog has some prefix of two commands, and host 0 may
 * crash while it imports one. Properties:
 *   no_unnamed_loss  the step takes effect only with the data of every host that was not named;
 *   no_takeover      it does not replace a catalog or a group whose majority was not named;
 *   keeps_newest     a host discards its copy only for a catalog with the newest copy of those hosts.
 */
#include "hosts.pml"

byte silent_hosts, unmounted_hosts, lost_hosts;
/* The old catalog, or the running group, has these voters. */
byte voters;
byte copy_version[HOST_COUNT];

/* counted_hosts have answered, and heard_hosts have done so from their own volume. */
byte counted_hosts, heard_hosts, newest_version;
bool has_begun, is_bound;
byte imported_version;

bool no_unnamed_loss = true;
bool no_takeover = true;
bool keeps_newest = true;

inline change_link(host) {
	d_step { host != 0 -> printf("host %d is cut off or reconnected\n", host); silent_hosts = silent_hosts ^ BIT(host) }
}

inline change_volume(host) {
	d_step { host != 0 -> printf("host %d changes its volume\n", host); unmounted_hosts = unmounted_hosts ^ BIT(host) }
}

inline collect_answer(host) {
	d_step {
		!has_begun && !CONTAINS(silent_hosts | lost_hosts | counted_hosts, host) ->
		printf("host %d answers\n", host);
		if
		:: CONTAINS(unmounted_hosts, host) ->
#ifdef NO_EMPTY_CHECK
			ADD_HOSTS(counted_hosts, BIT(host));
#endif
			skip
		:: else ->
			ADD_HOSTS(counted_hosts, BIT(host));
			ADD_HOSTS(heard_hosts, BIT(host));
#ifdef NO_NEWEST_COPY
			newest_version = (host == 0 -> copy_version[0] : newest_version)
#else
			newest_version = (copy_version[host] > newest_version -> copy_version[host] : newest_version)
#endif
		fi
	}
}

#ifdef NO_WAIT_FOR_ANSWERS
#define IS_COMPLETE CONTAINS(counted_hosts, 0)
#else
#define IS_COMPLETE ((counted_hosts | lost_hosts) == ALL_HOSTS)
#endif

#if defined(NO_MAJORITY_CHECK)
#define IS_CONTRADICTED false
#elif defined(RECOVER)
#define IS_CONTRADICTED ((heard_hosts & voters) != 0)
#else
#define IS_CONTRADICTED IS_MAJORITY(heard_hosts, voters)
#endif

#ifdef NO_IMPORT_BEFORE_BIND
#define IS_IMPORTED true
#else
#define IS_IMPORTED (imported_version == newest_version)
#endif

#define IS_KEPT(host) (CONTAINS(lost_hosts, host) || copy_version[host] <= imported_version)

init {
	byte i;
	select(voters : 1 .. ALL_HOSTS);
	select(i : 0 .. 3);
	lost_hosts = 2 * i;
	for (i : 0 .. HOST_COUNT - 1) {
		if
		:: copy_version[i] = 0
#ifndef RECOVER
		:: copy_version[i] = 1
		:: copy_version[i] = 2
#endif
		fi
	}
end:
	do
	FOR_EACH_HOST(change_link)
	FOR_EACH_HOST(change_volume)
	FOR_EACH_HOST(collect_answer)
	:: d_step {
		!has_begun && IS_COMPLETE && !IS_CONTRADICTED -> printf("host 0 proceeds\n");
		has_begun = true;
		CHECK(no_unnamed_loss, (heard_hosts | lost_hosts) == ALL_HOSTS);
		CHECK(no_takeover, !IS_MAJORITY(~lost_hosts, voters))
	}
	:: d_step { has_begun && imported_version < newest_version -> printf("a part is imported\n"); imported_version++ }
	:: d_step {
		has_begun && !is_bound -> printf("host 0 crashes, and the operator repeats the call\n");
		has_begun = false;
		imported_version = 0;
		counted_hosts = 0;
		heard_hosts = 0;
		newest_version = 0;
#ifdef NO_SAVED_COPY
		CHECK(keeps_newest, copy_version[0] == 0)
#endif
	}
	:: d_step {
		has_begun && !is_bound && IS_IMPORTED -> printf("the hosts bind to the new catalog, and discard their copies\n");
		is_bound = true;
		CHECK(keeps_newest, IS_KEPT(0) && IS_KEPT(1) && IS_KEPT(2))
	}
	od
}
