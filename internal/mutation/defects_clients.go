package main

var clientDefects = []defect{
	{"worker acts as another", "../scheduler/authorization.go", "callerID == string(worker)", "callerID != \"\""},
	{
		"session needs no right", "../remote/server_authorization.go",
		"return s.authorizeRequest(caller, Request{Group: request.group, Operation: OperationRegisterSession})", "return nil",
	},
	{
		"watch needs no right", "../remote/server_authorization.go",
		"return s.authorizeRequest(caller, Request{Group: request.group, Operation: OperationWatch, Keys: watch.keys})", "_ = watch\nreturn nil",
	},
	{"watch spends no credit", "../remote/server_watch.go", "w.credit-size,", "w.credit-0*size,"},
	{"host runs abandoned reads", "../remote/server_output.go", "if query.read.isAbandoned() {", "if false {"},
	{"watch lists an outdated state", "watch/listing.go", " || h.history.position.Index < barrierIndex", ""},
	{"watch skips evicted events", "watch/history.go", "case compareCursors(cursor, h.floor) < 0:", "case false:"},
	{"retries have no budget", "../remote/client_retry_budget.go", "budget.credit--", "_ = budget"},
	{"dials have no budget", "../remote/client_dialing.go", "c.dialCredit -= repliesPerDial", "_ = reason"},
	{"worker keeps its seed", "../remote/client_connection.go", "c.closeLookupConnection(connection, now)", ""},
	{"worker keeps a follower", "../remote/client_connection.go", "c.closeReplacedConnections(connection, now)", ""},
	{
		"workers dial the first voter", "../remote/client_discovery.go",
		"_, index := range rand.Perm(len(replicas))", "index := range replicas",
	},
	{"silent connection keeps its slot", "transport/handshake_slots.go", "silent.abort()", "_ = silent"},
	{"peer keeps its handshake slot", "transport/accept.go", "\t\tslots.releaseSlot(conn)\n", ""},
	{"client keeps its first CA bundle", "../remote/client_tls.go", "config.RootCAs = trust.", "_ = trust."},
}
