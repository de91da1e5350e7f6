package health

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// maxSchedulingDelay bounds the lateness that raises timeouts. A longer pause is a failure, not jitter.
	maxSchedulingDelay = timing.ET / 2
	// maxBaseWriteTime is for a disk that is short of bandwidth, whose writes get longer with the work that is
	// admitted.
	maxBaseWriteTime = timing.ET / 4
	// A write that takes minSlowWriteTime, with about the size of one that took maxFastWriteTime, is not slow for its size.
	maxFastWriteTime, minSlowWriteTime = timing.ET / 256, timing.ET / 16
	// maxUnawaitedProbeDelay omits the later probes of a peer that no call awaits. Heartbeats detect its failure about
	// as soon.
	maxUnawaitedProbeDelay = timing.ET / 2
	// reconnectTimeout is the least timeout of a probe on a lane that may need a new connection.
	reconnectTimeout = timing.ET / 2
	// maxProbeInterval bounds the delay with which a host notices that a suspected peer has returned.
	maxProbeInterval = timing.ET / 10
)
