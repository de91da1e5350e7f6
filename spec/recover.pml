/*
 * A needless recovery on host 0, which has missed that the group and the catalog have moved to hosts that it does not
 * know. Its recovered catalog has the higher identity, and fills itself from reports. Properties:
 *   one_lineage    the recovered replica never leads;
 *   no_false_halt  the running group is never told that it is superseded.
 *
 * One host represents the quorum of the running group, and host 1 leads the running catalog.
 */
#include "hosts.pml"

mtype = { RUNNING, RECOVERED };

byte group_host;

/* The recovered catalog. bound_hosts have learned of it. */
mtype recorded_lineage;
byte named_hosts = BIT(0);
byte reported_hosts;
byte bound_hosts = BIT(0);
bool has_waited;

bool one_lineage = true;
bool no_false_halt = true;

#ifdef NO_FORMER_MEMBER_CONTACT
#define IS_CONTACT_DUE false
#else
#define IS_CONTACT_DUE (!CONTAINS(reported_hosts, 1))
#endif

/* A host learns of the recovered catalog from any contact with one that has. */
inline bind_catalog(host) {
	d_step {
		CONTAINS(named_hosts, host) || CONTAINS(bound_hosts, 1) || host == 1 && IS_CONTACT_DUE ->
		printf("host %d binds to the recovered catalog\n", host);
		ADD_HOSTS(bound_hosts, BIT(host))
	}
}

inline send_report(host) {
	d_step {
		CONTAINS(bound_hosts & ~reported_hosts, host) ->
		printf("host %d reports\n", host);
		ADD_HOSTS(reported_hosts, BIT(host));
		ADD_HOSTS(named_hosts, (host == 0 -> BIT(0) : ALL_HOSTS));
		if
		:: host == 0 && recorded_lineage == 0 -> recorded_lineage = RECOVERED
#ifdef NO_DISPROOF
		:: host == group_host && recorded_lineage == 0 -> recorded_lineage = RUNNING
#else
		:: host == group_host -> recorded_lineage = RUNNING
#endif
		:: else
		fi;
		CHECK(no_false_halt, !CONTAINS(reported_hosts, group_host) || recorded_lineage == RUNNING)
	}
}

/* The wait is assumed to outlast the leader's contact and its report. */
inline finish_wait() {
	d_step {
#ifndef LATE_CONTACT
		!IS_CONTACT_DUE ->
#endif
		printf("the wait for contact has ended\n");
		has_waited = true
	}
}

inline lead_recovered_group() {
	d_step {
#ifndef NO_WAIT_FOR_CONTACT
		has_waited &&
#endif
#ifndef NO_WAIT_FOR_FILL
		IS_SUBSET(named_hosts, reported_hosts) &&
#endif
		recorded_lineage == RECOVERED ->
		printf("the recovered replica leads\n");
		CHECK(one_lineage, false)
	}
}

init {
	select(group_host : 1 .. 2);
end:
	do
	FOR_EACH_HOST(bind_catalog)
	FOR_EACH_HOST(send_report)
	:: finish_wait()
	:: lead_recovered_group()
	od
}
