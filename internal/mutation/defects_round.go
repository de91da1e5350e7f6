package main

var roundDefects = []defect{
	{"lone call is held", "hold/hold.go", "max(callCount-1, 0)", "callCount"},
	{"distance lengthens the interval", "hold/hold.go", "min(2*roundCost, MaxInterval)", "2 * roundCost"},
	{"slow write holds frames without a bound", "engine/round.go", " || now >= r.getWriteDeadline()", ""},
	{"round writes twice", "engine/round.go", "Write: r.hasWritten && r.isTimed()", "Write: false"},
	{"round without work delays the next", "engine/round.go", "!demand.HasSentData && !r.hasWritten", "false"},
	{"held calls outlast their round", "engine/inbox.go", "isStepDue || len(b.filling.input.Submissions) > 0", "isStepDue"},
}
