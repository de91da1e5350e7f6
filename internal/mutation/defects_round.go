package main

var roundDefects = []defect{
	{"lone call is held", "hold/hold.go", "max(callCount-1, 0)", "callCount"},
	{"distance lengthens the interval", "hold/hold.go", "min(max(2*load.RoundTrip, minPacketInterval), MaxInterval)", "max(2*load.RoundTrip, minPacketInterval)"},
	{"round's own frames lengthen the interval", "hold/hold.go", "(queueDelay - usualQueueDelay)", "queueDelay"},
	{"pause counts as a lasting queue", "hold/queue.go", "min(mean-m.floor, maxQueueSample)", "mean - m.floor"},
	{"slow write holds frames", "engine/round.go", "case r.writeCount > 0 && r.writeTime < r.interval:", "case r.writeCount > 0:"},
	{"round writes twice", "engine/round.go", "Write: r.isWriteEarly(now)", "Write: false"},
	{"round without frames ends the spacing of writes", "engine/round.go", "!demand.HasSentData", "false"},
	{"held calls outlast their round", "engine/inbox.go", "len(b.filling.input.Submissions) > 0", "false"},
}

var congestionDefects = []defect{
	{"congested host omits every heartbeat", "loop/congestion.go", "&& isNextTickInTime", "&& (isNextTickInTime || true)"},
	{"omitted heartbeats count as a list of groups", "loop/congestion.go", "t.ticks[0].step = t.ticks[1].step", ""},
	{"transfer waits for the next heartbeats", "raft/leader.go", "!r.isSteady() || l.heartbeatAt == 0", "l.heartbeatAt == 0"},
}
