package main

// catalogDefects removes the rules of spec/README.md one at a time, and then those that only liveness needs.
var catalogDefects = []defect{
	// Initialization.
	{
		"init ignores initialized peers", "catalog/initialization.go",
		"s.isAnsweredBy(c) && c.incarnation != 0", "false",
	},
	{"init succeeds on an initialized host", "catalog/initialization.go", "finish(ErrClusterExists)", "finish(nil)"},
	{
		"init needs only a majority", "catalog/initialization.go",
		"if len(missingHosts) > 0 {", "if 2*len(missingHosts) >= len(voters) {",
	},
	{"init does not wait for replica ids", "catalog/initialization.go", " || c.answer.EmptyID == 0", ""},
	{
		"init ignores different voter lists", "catalog/initialization.go",
		"c.answer.InitialVoters, voters):", "voters, voters):",
	},
	{"init ignores its own new id", "catalog/initialization.go", "(hasNewID ||", "(hasNewID && false ||"},
	{"init ignores a lost majority", "catalog/initialization.go", "!retainsMajority(earlier, members[1:])", "false"},

	// Incarnations.
	{"incarnation binds before its commit", "loop/identity.go", "catalog.GetCommit() > 0", "true"},
	{
		"incarnation binds from any lineage", "peer/incarnation.go",
		" && envelope.Lineage == lineage", "",
	},
	{"incarnation binds from a candidate", "peer/incarnation.go", "envelope.Kind == wire.KindHeartbeat", "true"},
	{"incarnation binds from any agent", "loop/observation.go", "if m.IsConfirmed {", "if true {"},
	{"incarnation binds despite a dissenting peer", "peer/incarnation.go", "return t.isRunning(p) &&", "return false &&"},
	{"handshake ignores the incarnation", "catalog/identity/handshake.go", "g.Incarnation != r.incarnation", "false"},
	{
		"uninitialized host keeps its ids", "loop/identity.go",
		"stored.State.Incarnation == 0 && r.id != wire.CatalogGroup", "false",
	},

	// Creation and destruction.
	{"created group accepts enrollments", "catalog/catalogstate/state_groups.go", " || record.State != GroupPending ||", " ||"},
	{"enrollment ignores the generation", "catalog/catalogstate/state_groups.go", " || record.Generation != enrollment.Generation", ""},
	{"any replica stores entry 1", "raft/creation.go", " && membership.HasVoter(r.getSelf())", ""},
	{"entry 1 is stored over a log", "raft/creation.go", "r.log.last == 0 && membership", "membership"},
	{"deletion keeps the replica id", "raft/replica.go", "Tombstone: true", "Tombstone: true, Replica: r.state.Replica"},
	{"entry 1 is handed out for ever", "catalog/catalogstate/state_groups.go", "record.Replicas = nil", ""},
	{"destruction commits no final entry", "catalog/operations_group.go", "case isForced ||", "case true ||"},
	{"proposals follow the final entry", "raft/commit.go", " || r.leadership.isDestroying", ""},
	{"destruction is unconditional", "catalog/catalogstate/state.go", "a.matches(&record)", "true"},
	{
		"final entry ignores the lineage", "catalog/operations_group.go",
		" && r.summary.Latest.Lineage == destroy.Lineage", "",
	},
	{"creation is unconditional", "catalog/catalogstate/state_groups.go", "!a.matches(&previous)", "false"},
	{"offered id is deleted with a destroyed log", "catalog/reconcile.go", ", a.listOfferedIDs(r)...", ""},
	{"action ignores the generation", "catalog/catalogstate/state_groups.go", "a.Generation == record.Generation && ", ""},
	{
		"terms restart with the id", "catalog/catalogstate/state_groups.go",
		"max(previous.Term+storage.RecoveryIncrement, previous.MinTerm, a.MinTerm)",
		"min(previous.Term, storage.RecoveryIncrement)",
	},
	{
		"destruction deletes later lineages", "catalog/lifecycle.go",
		"slices.Contains(record.DestroyedLineages, summary.Latest.Lineage)", "len(record.DestroyedLineages) > 0",
	},
	{
		"absence from the catalog deletes a log", "catalog/lifecycle.go",
		"slices.Contains(record.DestroyedLineages, summary.Latest.Lineage)",
		"record.Version != 0 && record.Lineage != summary.Latest.Lineage",
	},
	{
		"destroyed replica stays", "catalog/lifecycle.go",
		"slices.Contains(record.DestroyedLineages, summary.Latest.Lineage)", "false",
	},
	{
		"destroyed leader deletes its successor", "loop/frame_input.go",
		" && envelope.Term >= r.raft.GetMembership().Position.Term", "",
	},
	{"stored group waits for the catalog", "catalog/replicas.go", "if !isPeriodic && ",
		"if !phase.hasAnswer || !isPeriodic && "},
	{"apply target outlasts its lineage", "raft/follower.go", " || r.applyTargetLineage != f.lineage", ""},

	// The fill.
	{"new catalog is not filled", "catalog/catalogstate/state_hosts.go", "s.IsCollectingHostReports = NeedsReconstruction(s.Lineage)", ""},
	{
		"lost host starts no round", "catalog/catalogstate/state_hosts.go",
		"s.putHost(id, record)\n\ts.beginRound()", "s.putHost(id, record)",
	},
	{"declaration covers a later directory", "catalog/catalogstate/state.go", "s.Hosts[a.Host].Version == a.Generation", "true"},
	{"lost host is accepted", "catalog/identity/handshake.go", "!g.IsNew &&", "false &&"},
	{"report precedes the durable binding", "catalog/uplink.go", " && a.host.DurableRevision >= c.requiredRevision", ""},
	{
		"host returns to a lesser catalog", "catalog/agent.go",
		"members.Lineage > known.Lineage", "members.Lineage != known.Lineage && members.Lineage != 0",
	},
	{"report omits tombstones", "catalog/reconcile.go", "membership = tombstoneMembership", ""},
	{"pending record hides a tombstone", "catalog/reconcile.go", " && membership != tombstoneMembership", ""},
	{"report omits the address book", "catalog/client_hosts.go", "a.listKnownHosts()", "slices.Clone(a.listMemberHosts())"},
	{"report omits the memberships", "catalog/client_hosts.go", "a.listKnownHosts()", "a.registry.ListContacts()"},
	{"report omits the previous members", "catalog/agent.go", "a.rememberHosts(members.ListHosts())", ""},
	{"report omits the host table", "catalog/client_hosts.go", "a.rememberHostSet(received.KnownHosts)", ""},
	{"inventory omits its replica's table", "catalog/inventory.go", "a.rememberHosts(a.server.state.ListHosts())", ""},
	{"report omits all earlier catalogs", "catalog/client_hosts.go", "if host != a.self", "if false"},
	{"founded catalog binds before its commit", "catalog/catalog_replica.go", " && isEstablished", " && (isEstablished || true)"},

	// The catalog's members.
	{"catalog does not grow", "catalog/voters.go", "VoterCount: identity.MaxVoterCount", "VoterCount: len(members.Voters)"},
	{"catalog grows without limit", "catalog/voters.go", "VoterCount: identity.MaxVoterCount", "VoterCount: len(candidates)"},
	{"new leader's agent is not woken", "loop/observation.go", "p.IsServingLeader()", "false"},
	{"removed catalog replica never asks", "catalog/catalog_replica.go", "a.isDue(s.lookupAt)", "false"},
}
