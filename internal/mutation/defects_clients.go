package main

var clientDefects = []defect{
	{"worker acts as another", "../scheduler/authorization.go", "callerID == string(worker)", "callerID != \"\""},
	{
		"session needs no right", "../remote/server_authorization.go",
		"return s.authorizeRequest(caller, Request{Group: request.group, Operation: OperationRegisterSession})", "return nil",
	},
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
