package main

var clientDefects = []defect{
	{"worker acts as another", "../scheduler/authorization.go", "callerID == string(worker)", "callerID != \"\""},
	{
		"session needs no right", "../remote/server_authorization.go",
		"return s.authorizeRequest(caller, Request{Group: request.group, Operation: OperationRegisterSession})", "return nil",
	},
	{"retries have no budget", "../remote/client_retry_budget.go", "budget.credit--", "_ = budget"},
	{"dials have no budget", "../remote/client_dialing.go", "c.dialCredit -= repliesPerDial", "_ = reason"},
	{"client keeps its first CA bundle", "../remote/client_connection.go", "config.RootCAs = trust.", "_ = trust."},
}
