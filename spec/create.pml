/*
 * Creation, destruction and reuse of one group id, with one linearizable catalog. Properties:
 *   one_lineage      a lineage commits nothing after a later one has committed;
 *   no_data_loss     each quorum that commits includes a replica with the lineage's earlier commits;
 *   safe_deletion    a host deletes only a lineage for which DestroyGroup was called;
 *   no_resurrection  a destroyed record changes only once for each Create call, and otherwise never;
 *   fresh_replicas   a new record names no replica id that stored a log before the record became pending.
 *
 * A record's version is (generation, record_state), and its lineage is its generation. A message that was sent can be
 * delivered at any later time, any number of times.
 */
#include "hosts.pml"

#ifndef MAX_GENERATIONS
#define MAX_GENERATIONS 2
#endif
#ifndef MAX_WIPES
#define MAX_WIPES 1
#endif
#define GET_NAMED_ID(lineage, host) named_ids[((lineage) - 1) * HOST_COUNT + (host)]

mtype = { PENDING, CREATED, DESTROYED };

/* The catalog. */
mtype record_state = PENDING;
byte generation = 1;
byte enrolled_id[HOST_COUNT];
byte enrolled_voters[HOST_COUNT];
byte record_voters[MAX_GENERATIONS + 1];
byte named_ids[MAX_GENERATIONS * HOST_COUNT];
bool has_membership_report;

/* The durable state of each host. */
byte replica_id[HOST_COUNT] = 1;
byte initial_voters[HOST_COUNT] = ALL_HOSTS;
byte stored_lineage[HOST_COUNT];
byte data_hosts;
byte final_entry_hosts;

/* One Enroll message that the network retains. The others are delivered immediately. */
byte delayed_host;
byte delayed_id;
byte delayed_voters;
byte delayed_generation;

/* Bit masks of generations. */
byte destroy_messages; /* Destroy actions, which name a pending record. */
byte finalized_lineages;
byte destroyed_lineages;
byte committed_lineages;

byte last_used_id[HOST_COUNT];
byte stale_id_limit[HOST_COUNT];
byte wipe_count;
bool one_lineage = true;
bool no_data_loss = true;
bool safe_deletion = true;
bool no_resurrection = true;
bool fresh_replicas = true;

inline name_replica(member, voters) {
	if
	:: CONTAINS(voters, member) ->
#ifndef NO_SINGLE_CREATION
		CHECK(fresh_replicas, enrolled_id[member] > stale_id_limit[member]);
#endif
		GET_NAMED_ID(generation, member) = enrolled_id[member]
	:: else
	fi;
	stale_id_limit[member] = 0;
	enrolled_id[member] = 0;
	enrolled_voters[member] = 0
}

inline apply_enrollment(host, id, voters) {
	printf("host %d enrols replica %d with voter mask %d\n", host, id, voters);
	enrolled_id[host] = id;
	enrolled_voters[host] = voters;
	if
	:: IS_SUBSET(voters, SELECT_HOSTS(enrolled_voters, == voters)) ->
		printf("the catalog creates lineage %d\n", generation);
		record_state = CREATED;
		record_voters[generation] = voters;
		name_replica(0, voters);
		name_replica(1, voters);
		name_replica(2, voters)
	:: else
	fi
}

inline enroll_replica(host) {
	d_step {
		!stored_lineage[host] && record_state == PENDING ->
		apply_enrollment(host, replica_id[host], initial_voters[host])
	}
}

inline delay_enrollment(host) {
	d_step {
		!stored_lineage[host] && !delayed_id && record_state == PENDING ->
		delayed_host = host;
		delayed_id = replica_id[host];
		delayed_voters = initial_voters[host];
		delayed_generation = generation
	}
}

inline deliver_enrollment() {
	d_step {
		delayed_id && record_state == PENDING ->
		printf("an Enroll of generation %d arrives\n", delayed_generation);
		apply_enrollment(delayed_host, delayed_id, delayed_voters)
	}
}

inline clear_log(host) {
	stored_lineage[host] = 0;
	REMOVE_HOST(data_hosts, host);
	REMOVE_HOST(final_entry_hosts, host)
}

inline store_first_entry(host, lineage) {
	d_step {
#ifndef NO_REPLICA_ID_CHECK
		GET_NAMED_ID(lineage, host) == replica_id[host] &&
#endif
#ifndef NO_HANDOUT_LIMIT
		!has_membership_report &&
#endif
#ifndef NO_EMPTY_LOG_CHECK
		!stored_lineage[host] &&
#endif
		CONTAINS(record_voters[lineage], host) ->
		printf("host %d stores entry 1 of lineage %d\n", host, lineage);
		last_used_id[host] = replica_id[host];
		clear_log(host);
		stored_lineage[host] = lineage
	}
}

#define CAN_COMMIT(quorum, lineage) (IS_MAJORITY(quorum, record_voters[lineage]) && \
	IS_SUBSET(quorum, SELECT_HOSTS(stored_lineage, == lineage) & ~final_entry_hosts))

/* Every minimal quorum of the modelled voter lists is the list without one host. */
#define GET_QUORUM(absent_host, lineage) (record_voters[lineage] & ~BIT(absent_host))

inline commit_data(absent_host, lineage) {
	d_step {
		CAN_COMMIT(GET_QUORUM(absent_host, lineage), lineage) ->
		printf("lineage %d commits on host mask %d\n", lineage, GET_QUORUM(absent_host, lineage));
		CHECK(one_lineage, committed_lineages < BIT(lineage + 1));
		CHECK(no_data_loss, !CONTAINS(committed_lineages, lineage) || (data_hosts & GET_QUORUM(absent_host, lineage)));
		committed_lineages = committed_lineages | BIT(lineage);
		ADD_HOSTS(data_hosts, GET_QUORUM(absent_host, lineage))
	}
}

inline commit_final_entry(absent_host, lineage) {
	d_step {
		CAN_COMMIT(GET_QUORUM(absent_host, lineage), lineage) ->
		printf("lineage %d ends DestroyGroup's first step\n", lineage);
#ifndef NO_FINAL_ENTRY
		ADD_HOSTS(final_entry_hosts, GET_QUORUM(absent_host, lineage));
#endif
		finalized_lineages = finalized_lineages | BIT(lineage)
	}
}

inline clear_enrollments() {
#ifndef NO_ENROLL_VERSION
	/* No later version accepts the retained message. */
	delayed_host = 0;
	delayed_id = 0;
	delayed_voters = 0;
	delayed_generation = 0;
#endif
	name_replica(0, 0);
	name_replica(1, 0);
	name_replica(2, 0)
}

inline destroy_record() {
	printf("the catalog destroys generation %d\n", generation);
	clear_enrollments();
	destroyed_lineages = destroyed_lineages | (record_state == CREATED -> BIT(generation) : 0);
	record_state = DESTROYED
}

/* A member reports the committed final entry. */
inline apply_final_report(lineage) {
	d_step {
#ifndef NO_DESTROY_LINEAGE
		lineage == generation &&
#endif
		CONTAINS(finalized_lineages, lineage) && record_state == CREATED ->
		destroy_record()
	}
}

/* A record without a lineage accepts the report of any lineage that it does not list as destroyed. */
inline apply_delayed_report(lineage) {
	d_step {
#ifdef NO_SINGLE_CREATION
		false &&
#elif !defined(NO_DESTROYED_LIST)
		!CONTAINS(destroyed_lineages, lineage) &&
#endif
		CONTAINS(finalized_lineages, lineage) && record_state == DESTROYED ->
		printf("the catalog accepts a report of lineage %d\n", lineage);
		CHECK(no_resurrection, false)
	}
}

inline send_destroy() {
	d_step {
		record_state == PENDING && !destroy_messages ->
		printf("DestroyGroup finds generation %d pending\n", generation);
		destroy_messages = BIT(generation)
	}
}

inline apply_destroy() {
	d_step {
#ifndef NO_DESTROY_VERSION
		CONTAINS(destroy_messages, generation) && record_state == PENDING &&
#endif
		destroy_messages && record_state != DESTROYED ->
		destroy_record()
	}
}

/* Applies the Create message that named the record with named_generation and named_state. */
inline apply_create(named_generation, named_state) {
	d_step {
#ifdef NO_CREATE_VERSION
		named_generation <= generation &&
#else
		named_generation == generation &&
#endif
#ifdef NO_SINGLE_CREATION
		record_state == CREATED &&
#else
		record_state == named_state &&
#endif
		generation < MAX_GENERATIONS ->
		printf("a Create for generation %d makes the record pending\n", named_generation);
		CHECK(no_resurrection, named_generation == generation || record_state != DESTROYED);
		clear_enrollments();
		generation++;
		record_state = PENDING;
		stale_id_limit[0] = last_used_id[0];
		stale_id_limit[1] = last_used_id[1];
		stale_id_limit[2] = last_used_id[2]
	}
}

inline delete_replica(host) {
	d_step {
#ifndef NO_DELETE_LINEAGE
		CONTAINS(destroyed_lineages, stored_lineage[host]) &&
#endif
		stored_lineage[host] && destroyed_lineages ->
		printf("host %d deletes its replica\n", host);
		CHECK(safe_deletion, CONTAINS(finalized_lineages, stored_lineage[host]));
#ifdef NO_NEW_ID_AFTER_DELETE
		last_used_id[host] = 0;
		stale_id_limit[host] = 0;
#else
		replica_id[host]++;
#endif
		clear_log(host)
	}
}

inline wipe_host(host) {
	d_step {
		wipe_count < MAX_WIPES ->
		printf("host %d is wiped\n", host);
		wipe_count++;
		replica_id[host]++;
		clear_log(host)
	}
}

/* A block-level rollback to the empty replica keeps its id. The restart discards replies that were in flight. */
inline roll_back_host(host) {
	d_step {
#ifndef EARLY_ROLLBACK
		has_membership_report &&
#endif
		stored_lineage[host] ->
		printf("host %d is rolled back\n", host);
		clear_log(host)
	}
}

#define LINEAGE_ACTIONS(lineage) \
	FOR_EACH_HOST_WITH(store_first_entry, lineage) FOR_EACH_HOST_WITH(commit_data, lineage) \
	FOR_EACH_HOST_WITH(commit_final_entry, lineage) :: apply_final_report(lineage) :: apply_delayed_report(lineage) \
	:: apply_create(lineage, DESTROYED) :: apply_create(lineage, PENDING)

init {
end:
	do
	:: d_step { initial_voters[2] == ALL_HOSTS -> initial_voters[2] = BIT(2) }
	:: d_step { initial_voters[2] != ALL_HOSTS -> initial_voters[2] = ALL_HOSTS }
	FOR_EACH_HOST(enroll_replica)
	LINEAGE_ACTIONS(1)
#if MAX_GENERATIONS >= 2
	LINEAGE_ACTIONS(2)
#endif
#if MAX_GENERATIONS >= 3
	LINEAGE_ACTIONS(3)
#endif
	:: send_destroy()
	:: apply_destroy()
	:: deliver_enrollment()
	FOR_EACH_HOST(delay_enrollment)
	FOR_EACH_HOST(delete_replica)
	FOR_EACH_HOST(wipe_host)
#ifdef ROLLBACK
	:: d_step { committed_lineages -> has_membership_report = true }
	FOR_EACH_HOST(roll_back_host)
#endif
	od
}
