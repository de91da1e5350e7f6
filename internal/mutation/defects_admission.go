package main

var admissionDefects = []defect{
	{"refused call stays charged", "admission/quota.go", "q.addBytes(call, -size)", ""},
	{"ended call stays charged", "admission/quota.go", "q.addBytes(call, -request.GetSize(call.Data))", ""},
	{"jobs compete with clients for the quota", "admission/quota.go", "if isFenced {", "if false {"},
	{"quota limit splits a batch", "admission/quota.go", " && !isBatchTail && ", " && "},
	{"intake limit refuses fenced calls", "admission/quota.go", "call.Fence == 0 && ", ""},
	{"intake limit outlasts its backlog", "admission/intake.go", "*i = Intake{}", ""},
	{"intake limits a burst", "admission/intake.go", "case elapsed >= burstDuration:", "case elapsed > 0:"},
	{"window limits the quota during a burst", "admission/window.go", " && now-w.backlogSince >= burstDuration", ""},
	{"window has no limit", "admission/window.go", "return w.usedBytes <= w.getLimit() &&", "return true ||"},
	{"windows keep their ratios", "admission/window.go", "min(1+meanBytes/usedBytes, maxWeight)", "min(1+meanBytes, 1)"},
	{"cut-off host counts as overloaded", "admission/window.go", "!hasBacklog || !isSaturated", "!hasBacklog"},
}
