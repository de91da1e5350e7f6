/*
 * Filling a new catalog from existing hosts. Property: two running hosts never serve one group id with two lineages.
 *
 * The group and each catalog are on one host, which represents a quorum, and can move. A catalog's number is the rank
 * of its identity, and is also the lineage of the group that it creates.
 */
#include "hosts.pml"

#ifndef MAX_CATALOGS
#define MAX_CATALOGS 2
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif
#define UPGRADED_LINEAGE 4

/* With PARTIAL_PEERS, hosts 0 and 1 omit host 2, which is new or, with SHARED_GROUP, in another group with host 1. */
#ifdef PARTIAL_PEERS
#define GET_PEERS(host) (3 | BIT(host))
#else
#define GET_PEERS(host) ALL_HOSTS
#endif
#define GET_KNOWN_HOSTS(host) (GET_PEERS(host) | membership_hosts[host])
#define IS_RUNNING(host) (!CONTAINS(stopped_hosts, host))
#define IS_AVAILABLE(id) ((catalogs[id].members & ~stopped_hosts) != 0)

typedef Catalog {
	byte members;
	byte host_table;
	byte named_hosts;
	byte known_directories; /* Hosts whose current directory has reported in any round. */
	byte reported_hosts;    /* Hosts that have reported in the current round. */
	byte lost_hosts;
	bool is_filled;
	bool has_record
};
Catalog catalogs[MAX_CATALOGS + 1];

/* The durable state of each host. */
byte bound_catalog[HOST_COUNT];
byte catalog_members[HOST_COUNT];
byte table_copy[HOST_COUNT];
byte previous_hosts[HOST_COUNT]; /* Members and host tables of earlier catalogs. */
byte membership_hosts[HOST_COUNT];
byte refused_hosts[HOST_COUNT];
byte group_lineage[HOST_COUNT];
byte tombstone_hosts;

byte entry_in_flight[HOST_COUNT]; /* The catalog that has sent entry 1 to the host's current replica id. */
byte stopped_hosts;
byte informed_hosts; /* Hosts that have fetched a table that contains host 2. */
byte used_identities;
byte fault_count;
byte delayed_reporters; /* Hosts with a report to catalog 1 in flight that lists no group. */
byte formerly_lost_hosts; /* Empty, except with NO_LOSS_EXPIRY. */
bool one_lineage = true;

#if defined(PARTIAL_PEERS) && !defined(EARLY_FAULT)
#define FAULT_LIMIT (informed_hosts == 3 -> MAX_FAULTS : 0)
#else
#define FAULT_LIMIT MAX_FAULTS
#endif
#define MAY_FAIL(hosts) (fault_count + COUNT_HOSTS((hosts) & ~stopped_hosts) <= FAULT_LIMIT)

/* Whether a catalog that is still filling has exempted the host from reporting. */
#define IS_EXEMPT(host) \
	CONTAINS(catalogs[1].lost_hosts | catalogs[MAX_CATALOGS - 1].lost_hosts | catalogs[MAX_CATALOGS].lost_hosts, host)

inline begin_round(id) {
#ifndef NO_ROUND_VERSION
	delayed_reporters = (id == 1 -> 0 : delayed_reporters);
#endif
	catalogs[id].reported_hosts = 0
}

inline record_directory(host, id) {
#ifndef NO_ROUND_AFTER_WIPE
	if
	:: !CONTAINS(catalogs[id].known_directories, host) -> begin_round(id)
	:: else
	fi;
#endif
	ADD_HOSTS(catalogs[id].known_directories, BIT(host));
	ADD_HOSTS(catalogs[id].named_hosts, BIT(host));
	REMOVE_HOST(catalogs[id].lost_hosts, host)
}

inline check_lineages() {
#ifdef LOST_HOST_SERVES
	CHECK(one_lineage, COUNT_HOSTS(SELECT_HOSTS(group_lineage, != 0)) <= 1)
#else
	CHECK(one_lineage, COUNT_HOSTS(SELECT_HOSTS(group_lineage, != 0) & ~stopped_hosts) <= 1)
#endif
}

inline clear_round(id) {
	catalogs[id].named_hosts = 0;
	catalogs[id].known_directories = 0;
	catalogs[id].reported_hosts = 0;
	catalogs[id].lost_hosts = 0
}

inline delete_catalog_replica(host) {
	if
	:: CONTAINS(catalogs[bound_catalog[host]].members, host) ->
		clear_round(bound_catalog[host]);
		catalogs[bound_catalog[host]].members = 0;
		catalogs[bound_catalog[host]].host_table = 0;
		catalogs[bound_catalog[host]].is_filled = false;
		catalogs[bound_catalog[host]].has_record = false
	:: else
	fi
}

/* A report names the host's Peers, so storing them in another set would only add equivalent states. */
#ifdef NO_PEER_NAMES
#define OMIT_PEERS(host, set) ((set) & ~BIT(host))
#else
#define OMIT_PEERS(host, set) ((set) & ~GET_PEERS(host))
#endif

inline copy_replica_table(host) {
#ifndef NO_REPLICA_TABLE
	if
	:: CONTAINS(catalogs[bound_catalog[host]].members, host) ->
		ADD_HOSTS(table_copy[host], OMIT_PEERS(host, catalogs[bound_catalog[host]].host_table))
	:: else
	fi
#else
	skip
#endif
}

inline store_binding(host, id) {
	copy_replica_table(host);
	delete_catalog_replica(host);
#ifdef NO_CUMULATIVE_NAMES
	previous_hosts[host] = 0;
#endif
#ifndef NO_CATALOG_MEMBER_NAMES
	ADD_HOSTS(previous_hosts[host], catalog_members[host]);
#endif
	ADD_HOSTS(previous_hosts[host], table_copy[host]);
	table_copy[host] = 0;
	catalog_members[host] = OMIT_PEERS(host, catalogs[id].members);
#ifndef NO_LESSER_CATALOG_CHECK
	entry_in_flight[host] = 0;
#endif
	bound_catalog[host] = id
}

/* An operator's command passes whatever the survey finds, which includes every automatic founding. */
#ifdef AUTOMATIC_ONLY
#define PASSES_SURVEY(host, responders) (IS_MAJORITY(responders, GET_KNOWN_HOSTS(host)) && \
	((responders) & (SELECT_HOSTS(bound_catalog, != 0) | stopped_hosts | (BIT(host) - 1))) == 0)
#else
#define PASSES_SURVEY(host, responders) ((responders) == BIT(host))
#endif

inline found_after_survey(host, id, responders) {
	d_step {
		IS_RUNNING(host) && !CONTAINS(used_identities, id) && id > bound_catalog[host] &&
		IS_SUBSET(responders, GET_KNOWN_HOSTS(host)) && PASSES_SURVEY(host, responders) ->
		printf("host %d founds catalog %d; responder mask %d\n", host, id, responders);
		used_identities = used_identities | BIT(id);
		catalogs[id].members = BIT(host);
		catalogs[id].named_hosts = BIT(host);
#ifdef NO_ROUND_AFTER_FIRST_REPORT
		catalogs[id].known_directories = ALL_HOSTS;
#endif
		store_binding(host, id)
	}
}

inline found_catalog(host, id) {
	if
	:: found_after_survey(host, id, BIT(host))
#ifdef AUTOMATIC_ONLY
	:: found_after_survey(host, id, (BIT(host) | 2))
	:: found_after_survey(host, id, (BIT(host) | 4))
	:: found_after_survey(host, id, ALL_HOSTS)
#endif
	fi
}

inline bind_catalog(host, id) {
	d_step {
		IS_RUNNING(host) && CONTAINS(used_identities, id) && id > bound_catalog[host] ->
		printf("host %d binds to catalog %d\n", host, id);
		store_binding(host, id)
	}
}

#ifdef NO_BIND_BEFORE_REPORT
#define MAY_REPORT(host, id) (bound_catalog[host] <= id)
#else
#define MAY_REPORT(host, id) (bound_catalog[host] == id)
#endif

inline send_report(host, id) {
	d_step {
		IS_RUNNING(host) && IS_AVAILABLE(id) && MAY_REPORT(host, id) ->
		printf("host %d reports to catalog %d\n", host, id);
		ADD_HOSTS(catalogs[id].host_table, BIT(host));
		catalogs[id].has_record = catalogs[id].has_record || group_lineage[host] || CONTAINS(tombstone_hosts, host);
		if
		:: catalogs[id].has_record ->
			/* This catalog can no longer create the group, so its remaining rounds have no effect. */
			catalogs[id].is_filled = true;
			clear_round(id)
		:: !catalogs[id].has_record && !catalogs[id].is_filled ->
			record_directory(host, id);
			ADD_HOSTS(catalogs[id].named_hosts, previous_hosts[host]);
#ifndef NO_PEER_NAMES
			ADD_HOSTS(catalogs[id].named_hosts, GET_PEERS(host));
#endif
#ifndef NO_MEMBERSHIP_NAMES
			ADD_HOSTS(catalogs[id].named_hosts, membership_hosts[host]);
#endif
#if defined(LOST_HOST_CONNECTS) && !defined(NO_REFUSAL_BY_HOSTS)
			ADD_HOSTS(refused_hosts[host], catalogs[id].lost_hosts);
#endif
			ADD_HOSTS(catalogs[id].reported_hosts, BIT(host))
		:: else
		fi
	}
}

#define IS_FILLING_FROM(host, id) \
	(IS_RUNNING(host) && IS_AVAILABLE(id) && bound_catalog[host] == id && !catalogs[id].is_filled)

/* A registration from before the round only tells the catalog of a new directory. */
inline send_outdated_report(host, id) {
	d_step {
		IS_FILLING_FROM(host, id) && !CONTAINS(catalogs[id].known_directories, host) ->
		printf("catalog %d records the new directory of host %d\n", id, host);
		record_directory(host, id)
	}
}

inline delay_report(host) {
	d_step {
		IS_FILLING_FROM(host, 1) && CONTAINS(catalogs[1].known_directories, host) &&
		!group_lineage[host] && !CONTAINS(tombstone_hosts, host) ->
		printf("host %d sends a report that is delayed\n", host);
		ADD_HOSTS(delayed_reporters, BIT(host))
	}
}

inline deliver_report(host) {
	d_step {
		CONTAINS(delayed_reporters, host) && IS_AVAILABLE(1) && !catalogs[1].is_filled ->
		printf("the delayed report of host %d arrives\n", host);
		ADD_HOSTS(catalogs[1].host_table, BIT(host));
		ADD_HOSTS(catalogs[1].named_hosts, GET_PEERS(host));
		ADD_HOSTS(catalogs[1].reported_hosts, BIT(host))
	}
}

/* The operator has stopped the host, and declares it lost or gives it up in a recovery. */
inline declare_lost(host, id) {
	d_step {
		CONTAINS(catalogs[id].named_hosts & ~catalogs[id].lost_hosts & ~catalogs[id].members, host) &&
		IS_AVAILABLE(id) && MAY_FAIL(BIT(host)) ->
		printf("catalog %d records host %d as lost\n", id, host);
		fault_count = fault_count + IS_RUNNING(host);
		ADD_HOSTS(stopped_hosts, BIT(host));
#ifndef NO_ROUND_AFTER_LOSS
		begin_round(id);
#endif
#ifdef NO_LOSS_EXPIRY
		ADD_HOSTS(formerly_lost_hosts, BIT(host));
#endif
		ADD_HOSTS(catalogs[id].lost_hosts, BIT(host))
	}
}

#define GET_EXEMPT_HOSTS(id) (catalogs[id].lost_hosts | (id > 1 -> formerly_lost_hosts : 0))

inline finish_fill(id) {
	d_step {
#ifndef NO_WAIT_FOR_REPORTS
		IS_SUBSET(catalogs[id].named_hosts, catalogs[id].reported_hosts | GET_EXEMPT_HOSTS(id)) &&
#endif
		IS_AVAILABLE(id) && !catalogs[id].is_filled ->
		printf("catalog %d is filled\n", id);
		catalogs[id].is_filled = true;
		clear_round(id)
	}
}

inline fetch_table(host, id) {
	d_step {
		IS_RUNNING(host) && IS_AVAILABLE(id) && bound_catalog[host] == id && CONTAINS(catalogs[id].host_table, host) ->
		printf("host %d fetches the table of catalog %d\n", host, id);
#ifndef NO_TABLE_COPY
		table_copy[host] = OMIT_PEERS(host, catalogs[id].host_table);
#endif
#if defined(PARTIAL_PEERS) && MAX_FAULTS > 0
		ADD_HOSTS(informed_hosts, (CONTAINS(catalogs[id].host_table, 2) -> BIT(host) & 3 : 0));
#endif
		catalog_members[host] = OMIT_PEERS(host, catalogs[id].members)
	}
}

inline create_group(host, id) {
	d_step {
#ifndef OLD_CATALOG_REUSE
		!IS_EXEMPT(host) &&
#endif
		IS_AVAILABLE(id) && catalogs[id].is_filled && !catalogs[id].has_record &&
		bound_catalog[host] == id && CONTAINS(catalogs[id].host_table, host) && !group_lineage[host] ->
		printf("catalog %d creates the group on host %d\n", id, host);
		catalogs[id].has_record = true;
		entry_in_flight[host] = id
	}
}

inline store_first_entry(host) {
	d_step {
		IS_RUNNING(host) && entry_in_flight[host] && !group_lineage[host] ->
		printf("host %d stores entry 1 of lineage %d\n", host, entry_in_flight[host]);
		group_lineage[host] = entry_in_flight[host];
		entry_in_flight[host] = 0;
		check_lineages()
	}
}

/* A membership change, which does not involve the catalog. */
inline move_group(source, target) {
	d_step {
#ifdef LOST_HOST_CONNECTS
		!CONTAINS(refused_hosts[target], source) &&
#else
		IS_RUNNING(source) &&
#endif
#ifndef EXEMPT_HOST_JOINS
		!IS_EXEMPT(target) &&
#endif
		IS_RUNNING(target) && group_lineage[source] && !group_lineage[target] ->
		printf("the group moves from host %d to host %d\n", source, target);
		group_lineage[target] = group_lineage[source];
		group_lineage[source] = 0;
		entry_in_flight[target] = 0;
		REMOVE_HOST(tombstone_hosts, target);
#ifndef NO_TOMBSTONES
		ADD_HOSTS(tombstone_hosts, BIT(source));
#endif
		check_lineages()
	}
}

inline move_catalog(source, target) {
	d_step {
#ifndef OLD_CATALOG_REUSE
		!IS_EXEMPT(target) &&
#endif
		IS_RUNNING(source) && IS_RUNNING(target) && bound_catalog[source] == bound_catalog[target] &&
		CONTAINS(catalogs[bound_catalog[source]].members, source) &&
		IS_SUBSET(BIT(source) | BIT(target), catalogs[bound_catalog[source]].host_table) ->
		printf("catalog %d moves from host %d to host %d\n", bound_catalog[source], source, target);
		catalogs[bound_catalog[source]].members = BIT(target);
		catalog_members[source] = OMIT_PEERS(source, BIT(target))
	}
}

inline wipe_host(host) {
	d_step {
		MAY_FAIL(BIT(host)) ->
		printf("host %d is wiped\n", host);
		fault_count = fault_count + IS_RUNNING(host);
		delete_catalog_replica(host);
		bound_catalog[host] = 0;
		catalog_members[host] = 0;
		table_copy[host] = 0;
		previous_hosts[host] = 0;
		membership_hosts[host] = 0;
		refused_hosts[host] = 0;
		group_lineage[host] = 0;
		entry_in_flight[host] = 0;
		REMOVE_HOST(tombstone_hosts, host);
		REMOVE_HOST(stopped_hosts, host);
		REMOVE_HOST(catalogs[1].known_directories, host);
		REMOVE_HOST(catalogs[MAX_CATALOGS - 1].known_directories, host);
		REMOVE_HOST(catalogs[MAX_CATALOGS].known_directories, host)
	}
}

#define CATALOG_ACTIONS(id) \
	FOR_EACH_HOST_WITH(found_catalog, id) FOR_EACH_HOST_WITH(bind_catalog, id) FOR_EACH_HOST_WITH(send_report, id) \
	FOR_EACH_HOST_WITH(fetch_table, id) FOR_EACH_HOST_WITH(create_group, id) \
	FOR_EACH_HOST_WITH(send_outdated_report, id) FOR_EACH_HOST_WITH(declare_lost, id) :: finish_fill(id)

init {
#ifdef SHARED_GROUP
	membership_hosts[1] = BIT(2);
#endif
	if
	:: printf("the group does not exist\n")
	:: group_lineage[0] = UPGRADED_LINEAGE; printf("the group is on host 0\n")
#if !defined(PARTIAL_PEERS) || defined(SHARED_GROUP) || defined(UNKNOWN_HOST)
	:: group_lineage[2] = UPGRADED_LINEAGE; printf("the group is on host 2\n")
#endif
	fi;
end:
	do
	CATALOG_ACTIONS(1)
#if MAX_CATALOGS >= 2
	CATALOG_ACTIONS(2)
#endif
#if MAX_CATALOGS >= 3
	CATALOG_ACTIONS(3)
#endif
	FOR_EACH_HOST(store_first_entry)
	FOR_EACH_PAIR(move_group)
	FOR_EACH_PAIR(move_catalog)
	FOR_EACH_HOST(wipe_host)
#ifdef DELAYED_REPORTS
	FOR_EACH_HOST(delay_report)
	FOR_EACH_HOST(deliver_report)
#endif
	od
}
