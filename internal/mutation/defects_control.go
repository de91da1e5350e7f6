package main

var controlDefects = []defect{
	{"earlier history has no last index", "catalog/identity/history.go", " && appliedIndex <= own.LastIndexes[group]", ""},
	{"destroyed record is never refreshed", "catalog/replicas.go", " && a.now >= r.lookupAt", " && false"},
	{"lost host founds the rebuilt catalog", "catalog/rebuild.go", "answers[bootstrapHost] == nil || ", ""},
	{"forwarder accepts any caller", "catalog/callers.go", " && m.Depth > len(a.listOwnForwarders())", ""},
	{"forwarder accepts a lower id", "catalog/callers.go", "from > a.self && ", ""},
	{"forwarded request of an excluded host is served", "catalog/callers.go", "r.Host != c.host &&", "false &&"},
	{"queue of requests has no bound", "catalog/callers.go", "s.requestCount >= maxQueuedRequests", "false"},
	{"wait notice counts as a failure", "catalog/uplink.go", " && u.wait == nil", ""},
	{"host passes over forwarders at once", "catalog/route.go", "r.routeIndex >= a.countPermittedServers()", "false"},
	{"operator's call waits for forwarders", "catalog/route.go", "a.hasOperatorCall() || ", ""},
	{"many callers retry like a few", "catalog/uplink.go", "minSharedServerBackoff.ToDuration(a.config.ElectionTimeout) << min(max(a.client.failureCount-1, 0), 4)", "a.config.ElectionTimeout / 2"},
	{"report of silent hosts stays at the previous server", "catalog/poll.go", "len(p.sent.Silent) > 0", "false"},
	{"listing misses a change of availability", "catalog/catalogstate/state_placement.go", "s.storeHost(id, record)", "s.Hosts[id] = record"},
	{"forwarded answer loses the known hosts", "catalog/message.go", "m.KnownHosts, false", "nil, false"},
	{"catalog delta hides a destroyed group", "catalog/catalog_delta.go", "a.replicas.byID[id] != nil", "id == 0"},
	{"catalog replica is deleted before the rollback check", "catalog/catalog_replica.go", "if a.host.IsVerified {", "if true {"},
	{"catalog delta covers changes from before a restart", "catalog/catalog_delta.go", " || since < c.catalogDeltaLog.since", ""},
	{"host is dead without a recent probe", "catalog/placement_monitor.go", " && h.streakCount > silentProbeCount", ""},
}
