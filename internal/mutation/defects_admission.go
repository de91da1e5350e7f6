package main

var admissionDefects = []defect{
	{"refused call stays charged", "admission/quota.go", "q.addBytes(call, -size)", ""},
	{"ended call stays charged", "admission/quota.go", "q.addBytes(call, -request.GetSize(call.Data))", ""},
	{"jobs compete with clients for the quota", "admission/quota.go", "q.checkLimits(priority, caller, size)\n", "q.checkLimits(priority&0, caller, size)\n"},
	{"quota limit splits a batch", "admission/quota.go", " && !isBatchTail", ""},
	{"high calls have no reserved memory", "admission/quota.go", "priority.IsHigh() && fits(", "false && fits("},
	{"limit refuses all callers alike", "admission/share.go", "ownBytes < totalBytes &&", "false &&"},
	{"intake limit outlasts its backlog", "admission/intake.go", "i.wasBinding = now < i.overloadedUntil &&", "i.wasBinding = i.overloadedUntil != 0 &&"},
	{"queued commits limit nothing", "admission/commit_queue.go", "if !q.isLimited {\n", "if true {\n"},
	{"commit limit follows a stall", "admission/commit_queue.go", " || q.latency < q.onsetLatency {", " {"},
	{"intake limits a burst", "admission/intake.go", " && now-t.since >= minDuration", ""},
	{"window limits the quota during a burst", "admission/window.go", " && now-w.backlogSince >= burstDuration", ""},
	{"ceiling follows the flood", "admission/ceiling.go", "c.limitBytes > minCeilingBytes {", "false {"},
	{"ceiling throttles the usual load", "admission/ceiling.go", "c.rate < minRateMultiple*c.calmRate", "false"},
	{"high calls wait for the ceiling", "proposal/window.go", "hasHighPriority(call) || !isAtCeiling", "!isAtCeiling"},
	{"small proposal passes a held one", "proposal/window.go", "isHeld[priority] || !isAllowed", "!isAllowed"},
	{"small commit frees large proposals", "admission/host_window.go", "if isLarge {\n\t\treturn &w.large", "if false {\n\t\treturn &w.large"},
	{"queue of other origins counts as the links", "admission/commit_queue.go", "q.logBytesPerSecond*q.meanLatency.Seconds()", "0"},
	{"window has no limit", "admission/window.go", "return w.usedBytes <= w.getLimit() &&", "return true ||"},
	{"windows keep their ratios", "admission/window.go", "min(1+meanBytes/usedBytes, maxWeight)", "min(1+meanBytes, 1)"},
	{"cut-off host counts as overloaded", "admission/window.go", "!hasBacklog || !isSaturated", "!hasBacklog"},
}
