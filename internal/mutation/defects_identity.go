package main

// identityDefects removes the rules for directories, clones, copies and rebuilds.
var identityDefects = []defect{
	{"empty run outdates the real directory", "peer/output.go", "p.state.FindEcho(p.directory)", "p.state.Watermark"},
	{"empty run erases the real watermark", "wire/peer_state.go", " && s.Watermark.Boot != 0 {", " && false {"},
	{"echo of another directory counts", "peer/rollback.go", "if t.isEchoMisdirected(info) {", "if false {"},

	{"clone at a new address is admitted", "catalog/identity/process.go", `if conflictingProcess.Address != "" && `, `if false && `},
	{"clone at the same address is admitted", "catalog/identity/process.go", "if isKnown { //", "if false { //"},
	{"copy is not detected", "catalog/identity/copy.go", "if hasLeftPeers {", "if false {"},
	{"copy keeps announced addresses", "catalog/identity/copy.go", `peer.Announced = ""`, ""},
	{"copy uses the catalog's addresses", "catalog/identity/copy.go", `peer.Registered = ""`, ""},
	{"empty host confirms a copy", "catalog/identity/handshake.go", "!g.IsCopy && !g.IsNew", "!g.IsCopy"},
	{"empty host does not join a copy", "catalog/identity/copy.go", " || r.content.IsNew && g.IsCopy", ""},

	{"rebuild takes silence for loss", "catalog/rebuild.go", "rebuildDelayTimeouts) || err != nil", "rebuildDelayTimeouts)"},
	{"inventory counts an empty directory", "catalog/inventory.go", "IsEmpty: a.stored.IsNew, ", ""},
	{"rebuild ignores a majority", "catalog/rebuild.go", "if hasCatalogMajority(answers) {", "if false {"},
	{"rebuild counts a vote with a new id", "catalog/rebuild.go", "answers[voter.Host].Replica != voter.Replica", "answers[voter.Host].Replica == 0"},
	{"rebuild uses the caller's copy", "catalog/rebuild.go", "version.IsNewerThan(newest) || version == newest", "version.IsNewerThan(newest)"},
	{"rebuild imports nothing", "catalog/catalogstate/state.go", "s.applyImport(c.Import)", ""},
	{"rebuild announces before the import", "catalog/catalog_replica.go", " && !a.isRebuildUnfinished()", ""},
	{"rebuild forgets the saved copy", "catalog/rebuild_bootstrap.go", "cmp.Or(a.stored.SavedCatalog, &identity.SavedCatalog{})", "cmp.Or(&identity.SavedCatalog{})"},
}

// wholeHostTests selects the tests that must catch wholeHostDefects.
const wholeHostTests = "^Test(Recovered|Recovery|Emptied|EmptyHost|Cop(y|ies)Of|CopyThat|CopyWith|OutdatedCopy|Moved|MajorityThat|Rebuilt|Repeated|ChangeStreamShares|DatabaseOfA|UnconfirmedStream)"

// wholeHostDefects needs what the simulator lacks: offline recoveries, hosts with different Peers, and change streams.
var wholeHostDefects = []defect{
	{"stream is usable without a check", "loop/snapshot_source.go", "case !r.group.HasHash:", "case true:"},
	{"change stream shares the log's buffers", "host/entry_reader.go", "wire.CloneData(entries)", ""},
	{"database of a copied cluster is resumed", "loop/database.go", " && d.history != task.HistoryForeign", ""},
	{"database keeps the label of an earlier history", "loop/database.go", " || d.history != task.HistoryOwn", ""},
	{"label precedes its history id", "loop/database.go", "isHistoryDurable && ", "(isHistoryDurable || true) && "},
	{"peer's history id is not stored", "catalog/identity/history.go", "if g.Incarnation != 0 {", "if false {"},
	{"empty host takes no history id", "catalog/identity/history.go", "r.content.History.ID = g.HistoryID", ""},
	{"recovery takes silence for loss", "catalog/recovery.go", "case stored == nil || ", "case true || "},
	{"recovery ignores a later membership", "catalog/inventory.go", ", Advanced: a.listAdvancedGroups(a.omitGivenUpGroups(asked.Recovered))", ""},
	{"recovered catalog is announced at once", "catalog/rebuild_bootstrap.go", "(awaitsInventory || ", "(awaitsInventory && false || "},
	{"recovered catalog replaces a running one", "catalog/recovery.go", "if isOutdated {", "if false {"},
	{"recovery ignores a running lost host", "catalog/inventory.go", "a.votesInAny(asked.Replaced)", "false"},
	{"recovery shows its fence at once", "peer/fence.go", "if p.state.Watermark.IsRevocation() && ", "if false && "},
	{"refused copy keeps trying", "catalog/identity/clone.go", "if r.hasNewAddress && ", "if false && "},
	{"copy ignores a clone among its Peers", "catalog/identity/clone.go", "if g.IsClone && g.Address", "if false && g.Address"},
	{"another cluster's host keeps a moved one out", "catalog/identity/reachability.go", " && r.CheckAdmission(host, &answer) == nil", ""},
	{"repeated restore is another directory", "storage/restore.go", "deriveFirstBoot(r.options.ClusterID, r.options.HostID)}", "{ID: wire.BootID(r.options.Random.Uint64())}}"},
	{"moved directory starts with its ids", "loop/identity.go", "if l.config.IsRejoining && ", "if false && "},
	{"moved directory joins without a command", "catalog/identity/adoption.go", "case hasMoved:", "case false:"},
	{"moved sole voter serves without a command", "loop/identity.go", "l.peers.AwaitAdoption()", ""},
	{"moved directory dials without a command", "catalog/identity/addresses.go", "if r.adoptionErr != nil {", "if false {"},
	{"moved directory answers without a command", "catalog/identity/handshake.go", "if r.adoptionErr != nil {", "if false {"},
	{"drill keeps the cluster id", "wal/cluster_id.go", "= clusterID, formatVersion", "= r.metadata.clusterID, formatVersion"},
	{"second cluster serves beside a larger one", "catalog/agent.go", "a.haltBesideSecondCluster()\n\ta.sep", "a.sep"},
	{
		"restart ends the halt of a second cluster", "catalog/identity/foreign.go",
		"if c.ExpectingHosts == nil {", "if len(r.foreignHosts) == 0 || c.ExpectingHosts == nil {",
	},
	{"captured host ignores most of its Peers", "catalog/identity/foreign.go", "2*configuredCount", "0*configuredCount"},
	{"second adopted copy joins a moved cluster", "catalog/identity/handshake.go", "r.recordMove(host, &g)", ""},
	{"copy of a moved cluster joins it", "catalog/identity/branch.go", "if !c.IsCopy || c.IsNew", "if true || c.IsNew"},
	{"copy's watermarks outdate its original", "peer/rollback.go", "own.directory = wire.DirectoryID(t.environment.DrawID()) | 1", ""},
	{"adoption keeps the copy's directory id", "storage/adopt.go", "stored.State.Directory = stored.State.AdoptedDirectory", ""},
	{"copy that has had a leader joins its original", "catalog/agent.go", "a.separateCopy()", ""},
	{"emptied machine makes its moved volume a clone", "catalog/identity/process.go", "answer.DirectoryToken == g.DirectoryToken", "true"},
	{"restored host does not wait for every voter", "storage/restore.go", "IsRestoreUnchecked: true", "IsRestoreUnchecked: false"},
	{"majority with new ids is promoted at once", "raft/membership.go", " || !r.hasQuorumSinceReplacement()", ""},
	{"empty host joins half of its Peers", "peer/incarnation.go", "2*configuredMemberCount > ", "2*configuredMemberCount >= "},
	{"empty host joins a sole voter", "peer/incarnation.go", "&& memberCount > 1", "&& memberCount > 0"},
	{"empty host ignores lost Peers", "catalog/identity/addresses.go", "peer.State == catalogstate.HostLost && ", "false && "},
	{"empty host ignores an invitation", "catalog/joining.go", " && m.Survey.IsInvitation", " && false"},
	{"recovery invites no learner", "catalog/invitation.go", "\ta.inviteRecoveredLearners()", ""},
	{"init does not wait for contact", "catalog/initialization.go", " && a.hasWaitedForContact()", ""},
	{"copy passes on the catalog's addresses", "catalog/tree.go", " && !a.registry.MayLeadToOriginal(host, address)", ""},
	{"copy keeps a stored override", "catalog/identity/copy.go", "if peer.IsOverrideCopied {", "if false {"},
}
