/*
 * InitCluster and the binding of incarnations. The catalog's log has two entries: entry 1, and one group's record.
 * Properties:
 *   one_lineage  two hosts never serve the group from the records of two catalogs;
 *   one_record   a catalog never commits two different records of the group;
 *   can_finish   some entry 1 can still gain a majority, or the coordinator can begin again (with CHECK_PROGRESS);
 *   no_capture   no host binds the incarnation of a retired host.
 *
 * A request and its reply are one step. The sender acts on the replies in a later step, which models their delay.
 * Terms count elections, so entry 1 has term 0.
 */
#include "hosts.pml"

#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_WIPES
#define MAX_WIPES 2
#endif
#define MAX_LINEAGES 2
#define RETIRED_INCARNATION 3

#if defined(DIFFERENT_PEERS)
#define GET_VOTERS(host) (host == 2 -> BIT(2) : ALL_HOSTS)
#elif defined(DISJOINT_PEERS)
#define GET_VOTERS(host) (host == 2 -> BIT(2) : 3)
#elif defined(NON_VOTER)
#define GET_VOTERS(host) 3
#else
#define GET_VOTERS(host) ALL_HOSTS
#endif

mtype = { FOLLOWER, CANDIDATE, LEADER };

/* The durable state of each host. */
byte incarnation[HOST_COUNT];
byte term[HOST_COUNT];
byte lineage[HOST_COUNT];     /* Of entry 1; 0 if the log is empty. */
byte record_term[HOST_COUNT]; /* Of entry 2; 0 if there is none. */
byte voted_hosts;             /* Hosts that have voted in their current term. */
byte group_lineage[HOST_COUNT];

/* The volatile state of each host. */
mtype role[HOST_COUNT] = FOLLOWER;
byte replies[HOST_COUNT];   /* A candidate's votes, or the acknowledgements of a leader's last entry. */
byte answered_hosts[HOST_COUNT]; /* The hosts that have told a coordinator the id of an empty replica. */
byte known_ids[HOST_COUNT];      /* Those of them that still have that id. */
byte replaced_ids[HOST_COUNT];   /* Those of them whose answer differs from the coordinator's entry 1. */

#ifdef OFFERS
byte offering_hosts; /* The hosts that have replaced their ids for the current replica of host 0. */
byte detached_lineage; /* Of the entry 1 on a volume of host 0 that is not mounted. */
#endif

/* The state of each lineage. */
byte voters[MAX_LINEAGES + 1];
byte named_hosts[MAX_LINEAGES + 1]; /* Hosts whose current replica id is in entry 1. */
byte first_term[MAX_LINEAGES + 1];
byte committed_term[MAX_LINEAGES + 1];
byte bound_lineages;

byte lineage_count;
byte wipe_count;
bool one_lineage = true;
bool one_record = true;
bool can_finish = true;
bool no_capture = true;

#ifdef NO_REPLICA_IDS
#define IS_VOTER(host, id) CONTAINS(voters[id], host)
#else
#define IS_VOTER(host, id) CONTAINS(named_hosts[id], host)
#endif
#define ARE_COMPATIBLE(first, second) (!(first) || !(second) || (first) == (second))
#define CAN_EXCHANGE(source, target) \
	(ARE_COMPATIBLE(incarnation[source], incarnation[target]) && ARE_COMPATIBLE(lineage[source], lineage[target]))

/* By default every survey may miss every peer. */
#ifdef PEERS_ANSWER
#define SEES_OTHER_INCARNATION(id) ((SELECT_HOSTS(incarnation, != 0) & SELECT_HOSTS(incarnation, != id)) != 0)
#else
#define SEES_OTHER_INCARNATION(id) false
#endif

inline become_follower(host) {
	role[host] = FOLLOWER;
	replies[host] = 0
}

inline follow_term(host, new_term) {
	if
	:: term[host] < new_term -> REMOVE_HOST(voted_hosts, host)
	:: else
	fi;
	term[host] = new_term;
	become_follower(host)
}

#ifdef NO_SINGLE_COORDINATOR
#define IS_COORDINATOR(host) (!incarnation[host] && CONTAINS(GET_VOTERS(host), host))
#else
#define IS_COORDINATOR(host) (!incarnation[host] && (GET_VOTERS(host) & (2 * BIT(host) - 1)) == BIT(host))
#endif
#ifdef NO_UNANIMITY
#define HAS_ANSWERS(host) IS_MAJORITY(answered_hosts[host] | BIT(host), GET_VOTERS(host))
#else
#define HAS_ANSWERS(host) ((answered_hosts[host] | BIT(host)) == GET_VOTERS(host))
#endif

inline clear_answers(host) {
#ifdef OFFERS
	offering_hosts = (host == 0 -> 0 : offering_hosts);
#endif
	answered_hosts[host] = 0;
	known_ids[host] = 0;
	replaced_ids[host] = 0
}

inline answer_survey(coordinator, host) {
	d_step {
#ifndef NO_INITIALIZED_REFUSAL
		!incarnation[host] &&
#endif
		!lineage[host] &&
#ifndef NO_VOTER_LIST_CHECK
		GET_VOTERS(coordinator) == GET_VOTERS(host) &&
#endif
		IS_COORDINATOR(coordinator) && CONTAINS(GET_VOTERS(coordinator), host) ->
		printf("host %d tells host %d its replica id\n", host, coordinator);
		ADD_HOSTS(answered_hosts[coordinator], BIT(host));
		ADD_HOSTS(known_ids[coordinator], BIT(host));
		ADD_HOSTS(replaced_ids[coordinator], (lineage[coordinator] -> BIT(host) & ~named_hosts[lineage[coordinator]] : 0))
	}
}

inline offer_id(host) {
	d_step {
#ifndef NO_SURVEY_BEFORE_OFFERS
		HAS_ANSWERS(0) &&
#endif
		IS_COORDINATOR(0) && !lineage[0] && !incarnation[host] && !lineage[host] ->
		printf("host %d offers a replica id to host 0\n", host);
#ifndef NO_NEW_ID_FOR_OFFER
		REMOVE_HOST(named_hosts[1], host);
		REMOVE_HOST(named_hosts[2], host);
#endif
		ADD_HOSTS(known_ids[0], BIT(host));
		ADD_HOSTS(offering_hosts, BIT(host))
	}
}

inline begin_log(host) {
	d_step {
#ifdef OFFERS
		offering_hosts == answered_hosts[host] &&
#endif
#ifndef NO_SURVEY
		!SEES_OTHER_INCARNATION(0) &&
#endif
		IS_COORDINATOR(host) && HAS_ANSWERS(host) && !lineage[host] && lineage_count < MAX_LINEAGES ->
		lineage_count++;
		printf("host %d stores entry 1 of the new lineage %d\n", host, lineage_count);
		lineage[host] = lineage_count;
		voters[lineage_count] = GET_VOTERS(host);
		named_hosts[lineage_count] = known_ids[host] | BIT(host)
	}
}

/* The replica that replaces the deleted one has a new id. */
inline delete_replica(host) {
	become_follower(host);
	clear_answers(host);
	lineage[host] = 0;
	record_term[host] = 0;
	REMOVE_HOST(voted_hosts, host);
	REMOVE_HOST(named_hosts[1], host);
	REMOVE_HOST(named_hosts[2], host);
	REMOVE_HOST(known_ids[0], host);
	REMOVE_HOST(known_ids[1], host);
	REMOVE_HOST(known_ids[2], host)
}

#if defined(NO_DISCARD)
#define MAY_DISCARD(host, replaced) false
#elif defined(NO_DISCARD_LIMIT)
#define MAY_DISCARD(host, replaced) ((replaced) != 0)
#else
#define MAY_DISCARD(host, replaced) (!IS_MAJORITY(~(replaced), GET_VOTERS(host)))
#endif

inline discard_log(host) {
	d_step {
		IS_COORDINATOR(host) && HAS_ANSWERS(host) && lineage[host] && MAY_DISCARD(host, replaced_ids[host]) ->
		printf("host %d discards lineage %d\n", host, lineage[host]);
		delete_replica(host)
	}
}

inline delete_abandoned_log(host) {
	d_step {
		!ARE_COMPATIBLE(incarnation[host], lineage[host]) ->
		printf("host %d deletes the abandoned lineage %d\n", host, lineage[host]);
		delete_replica(host)
	}
}

inline start_campaign(host) {
	d_step {
		lineage[host] && IS_VOTER(host, lineage[host]) && term[host] < MAX_TERM ->
		term[host]++;
		printf("host %d campaigns in term %d with lineage %d\n", host, term[host], lineage[host]);
		role[host] = CANDIDATE;
		ADD_HOSTS(voted_hosts, BIT(host));
		replies[host] = BIT(host)
	}
}

inline grant_vote(candidate, host) {
	d_step {
		role[candidate] == CANDIDATE && CAN_EXCHANGE(candidate, host) && IS_VOTER(host, lineage[candidate]) &&
		term[host] + CONTAINS(voted_hosts, host) <= term[candidate] && record_term[host] <= record_term[candidate] ->
		printf("host %d votes for host %d\n", host, candidate);
		follow_term(host, term[candidate]);
		ADD_HOSTS(voted_hosts, BIT(host));
		ADD_HOSTS(replies[candidate], BIT(host))
	}
}

inline win_election(host) {
	d_step {
		role[host] == CANDIDATE && IS_MAJORITY(replies[host], voters[lineage[host]]) ->
		printf("host %d leads lineage %d\n", host, lineage[host]);
		role[host] = LEADER;
		replies[host] = BIT(host);
		first_term[lineage[host]] = (first_term[lineage[host]] -> first_term[lineage[host]] : term[host])
	}
}

inline replicate_log(leader, host) {
	d_step {
		role[leader] == LEADER && CAN_EXCHANGE(leader, host) && term[host] <= term[leader] &&
		incarnation[leader] == incarnation[host] && CONTAINS(voters[lineage[leader]], host) ->
		printf("host %d stores the log of host %d\n", host, leader);
		follow_term(host, term[leader]);
		lineage[host] = lineage[leader];
		record_term[host] = (record_term[leader] -> record_term[leader] : record_term[host]);
		ADD_HOSTS(replies[leader], (IS_VOTER(host, lineage[leader]) -> BIT(host) : 0))
	}
}

/* The first leader's append can arrive at any time, even after its sender was wiped. */
inline deliver_first_entry(host, id) {
	d_step {
#if defined(OFFERS) && !defined(ENTRY_AFTER_WIPE)
		lineage[0] == id &&
#endif
		first_term[id] && IS_VOTER(host, id) && !incarnation[host] && !lineage[host] && term[host] <= first_term[id] ->
		printf("host %d stores a delayed entry 1 of lineage %d\n", host, id);
		follow_term(host, first_term[id]);
		lineage[host] = id
	}
}

#define HAS_COMMIT_QUORUM(host) (role[host] == LEADER && IS_MAJORITY(replies[host], voters[lineage[host]]))

inline bind_as_leader(host) {
	d_step {
#ifndef NO_COMMIT_BEFORE_BIND
		HAS_COMMIT_QUORUM(host) &&
#endif
		role[host] == LEADER && !incarnation[host] ->
		printf("host %d binds its lineage %d\n", host, lineage[host]);
		incarnation[host] = lineage[host];
		bound_lineages = bound_lineages | BIT(lineage[host])
	}
}

/* A frame of any leader that has bound id can arrive at any time. This includes binding through a stored lineage. */
inline bind_from_frame(host, id) {
	d_step {
		!incarnation[host] && CONTAINS(bound_lineages, id) && (lineage[host] == id || !SEES_OTHER_INCARNATION(id)) ->
		printf("host %d binds incarnation %d from a frame\n", host, id);
		incarnation[host] = id
	}
}

#if defined(NO_FRAME_LINEAGE_CHECK)
#define ACCEPTS_RETIRED_FRAME(host) lineage[host]
#elif defined(NO_LEADER_CHECK) || (defined(RETIRED_LEADER) && !defined(NO_PEER_CHECK))
#define ACCEPTS_RETIRED_FRAME(host) !SEES_OTHER_INCARNATION(RETIRED_INCARNATION)
#elif defined(RETIRED_LEADER)
#define ACCEPTS_RETIRED_FRAME(host) true
#else
#define ACCEPTS_RETIRED_FRAME(host) false
#endif

/* A host of an earlier cluster returns while this one is initialized. With RETIRED_LEADER, it leads some group. */
inline receive_retired_frame(host) {
	d_step {
		ACCEPTS_RETIRED_FRAME(host) && !incarnation[host] && SELECT_HOSTS(incarnation, != 0) ->
		printf("host %d binds the retired incarnation\n", host);
		CHECK(no_capture, false)
	}
}

inline propose_record(host) {
	d_step {
		role[host] == LEADER && incarnation[host] == lineage[host] && !record_term[host] ->
		printf("host %d proposes the record\n", host);
		record_term[host] = term[host];
		replies[host] = BIT(host)
	}
}

inline commit_record(host) {
	d_step {
		HAS_COMMIT_QUORUM(host) && record_term[host] == term[host] ->
		printf("host %d commits the record\n", host);
		CHECK(one_record, ARE_COMPATIBLE(committed_term[lineage[host]], term[host]));
		committed_term[lineage[host]] = term[host]
	}
}

inline start_group(host, leader) {
	d_step {
		role[leader] == LEADER && record_term[leader] && committed_term[lineage[leader]] == record_term[leader] &&
		incarnation[host] && incarnation[host] == incarnation[leader] && !group_lineage[host] ->
		printf("host %d serves the group of catalog %d\n", host, lineage[leader]);
		group_lineage[host] = lineage[leader];
		CHECK(one_lineage, SELECT_HOSTS(group_lineage, != 0) == SELECT_HOSTS(group_lineage, == lineage[leader]))
	}
}

inline clear_volume(host) {
	delete_replica(host);
	incarnation[host] = 0;
	term[host] = 0;
	group_lineage[host] = 0
}

inline wipe_host(host) {
	d_step {
#ifndef WIPE_DURING_INIT
		!(incarnation[host] && !incarnation[0] && !lineage[0] && answered_hosts[0]) &&
#endif
		wipe_count < MAX_WIPES ->
		printf("host %d is wiped\n", host);
		wipe_count++;
		clear_volume(host)
	}
}

/* Host 0 starts without the volume that has its entry 1, and gets it back later. */
inline detach_volume() {
	d_step {
		lineage[0] == 1 && IS_VOTER(0, 1) && term[0] == 0 && lineage_count == 1 ->
		printf("host 0 starts on an empty volume\n");
		detached_lineage = lineage[0];
		clear_volume(0)
	}
}

inline attach_volume() {
	d_step {
		detached_lineage ->
		printf("host 0 starts on its first volume\n");
		clear_volume(0);
		lineage[0] = detached_lineage;
		ADD_HOSTS(named_hosts[detached_lineage], BIT(0));
		detached_lineage = 0
	}
}

inline restart_host(host) {
	d_step {
		role[host] != FOLLOWER || answered_hosts[host] ->
		become_follower(host);
		clear_answers(host)
	}
}

#define CAN_GAIN_MAJORITY(id) ((named_hosts[id] & SELECT_HOSTS(lineage, == id)) && \
	IS_MAJORITY(named_hosts[id] & (SELECT_HOSTS(lineage, == id) | SELECT_HOSTS(lineage, == 0)), ALL_HOSTS))
#define CAN_BEGIN_AGAIN (!SELECT_HOSTS(incarnation, != 0) && !lineage[1] && !lineage[2] && \
	(!lineage[0] || MAY_DISCARD(0, (BIT(1) | BIT(2)) & ~named_hosts[lineage[0]])))
#ifdef ORPHANED_ENTRY
#define NEEDS_OPERATOR (wipe_count > 1 && bound_lineages)
#else
#define NEEDS_OPERATOR (wipe_count > 1 && (bound_lineages || lineage[1] || lineage[2] || \
	(lineage[0] && !IS_VOTER(0, lineage[0]))))
#endif

init {
end:
	do
#ifdef CHECK_PROGRESS
	:: d_step { CHECK(can_finish, CAN_GAIN_MAJORITY(1) || CAN_GAIN_MAJORITY(2) || CAN_BEGIN_AGAIN || NEEDS_OPERATOR) }
#endif
	FOR_EACH_HOST(commit_record)
	FOR_EACH_HOST_WITH(start_group, 0)
	FOR_EACH_HOST_WITH(start_group, 1)
	FOR_EACH_HOST_WITH(start_group, 2)
	FOR_EACH_HOST(propose_record)
	FOR_EACH_HOST(bind_as_leader)
	FOR_EACH_HOST(begin_log)
	FOR_EACH_HOST(discard_log)
	FOR_EACH_HOST(delete_abandoned_log)
	FOR_EACH_PAIR(answer_survey)
	FOR_EACH_HOST(win_election)
	FOR_EACH_PAIR(grant_vote)
	FOR_EACH_PAIR(replicate_log)
	FOR_EACH_HOST_WITH(deliver_first_entry, 1)
	FOR_EACH_HOST_WITH(deliver_first_entry, 2)
	FOR_EACH_HOST_WITH(bind_from_frame, 1)
	FOR_EACH_HOST_WITH(bind_from_frame, 2)
	FOR_EACH_HOST(receive_retired_frame)
	FOR_EACH_HOST(start_campaign)
	FOR_EACH_HOST(restart_host)
	FOR_EACH_HOST(wipe_host)
#ifdef OFFERS
	:: offer_id(1)
	:: offer_id(2)
#endif
#ifdef SECOND_VOLUME
	:: detach_volume()
	:: attach_volume()
#endif
	od
}
