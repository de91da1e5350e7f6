package wire

import (
	"math"
	"time"
)

// Timing lets two hosts measure the round trip of one lane without synchronized clocks. All its values are
// microseconds.
type Timing struct {
	// SentAt is the sender's monotonic time.
	SentAt uint64
	// Echo is the latest SentAt that the sender has received on this lane, or zero, and Held the time since it arrived.
	Echo, Held uint64
}

func (t *Timing) appendTo(buffer []byte) []byte {
	return AppendUvarint(AppendUvarint(AppendUvarint(buffer, t.SentAt), t.Echo), t.Held)
}

func decodeTiming(d *Decoder) Timing {
	return Timing{SentAt: d.ReadUvarint(), Echo: d.ReadUvarint(), Held: d.ReadUvarint()}
}

// Priority says how good a choice of leader a host or a replica is. It never affects a vote.
type Priority int8

// The priorities, from the best to the worst.
const (
	PriorityNormal     Priority = -iota
	PriorityRecovering          // has failed recently: keeps its groups, but is given none while there is a better host
	PrioritySlow                // hands its groups to any better host
	PriorityIneligible          // hands its groups over, and leads only if no other replica can
)

// HostReport is what a host tells its peers for the choice of leaders.
type HostReport struct {
	Priority Priority
	// Load is the total weight of the groups that the host leads. A host that was slow adds an offset, so that it gets fewer.
	Load int
	// RoundTrip is the host's mean round trip to a majority, and WriteTime the mean duration of its log writes.
	RoundTrip, WriteTime time.Duration
	// LeastRoundTrip is its shortest recent round trip to a majority.
	LeastRoundTrip time.Duration
	// Silence is the longest recent one of its median link.
	Silence time.Duration
}

// ServiceReport is the part of a host's report that only its heartbeat frames carry. Its durations are microseconds.
type ServiceReport struct {
	IsPresent bool
	// FrameWait is the mean time for which the frames of the host's median peer wait for its loop, or half of the
	// recent lateness of its timers if that is more.
	FrameWait uint64
	// HighApplyTime is the time for one entry that nine in ten of its active state machines stay below.
	HighApplyTime uint64
	// WithheldPermille is the part of the groups that a host which was slow does not take yet.
	WithheldPermille uint64
	// ElectionTimeout is that of the host, which sets the interval of its heartbeats. It is zero before protocol version 7.
	ElectionTimeout uint64
	// HasManyGroups says that the host defers the elections and rejoins of groups for which no call is known to wait.
	HasManyGroups bool
}

func (r *HostReport) appendTo(buffer []byte) []byte {
	buffer = AppendUvarint(append(buffer, byte(-r.Priority)), uint64(r.Load))
	for _, duration := range [...]time.Duration{r.LeastRoundTrip, r.RoundTrip, r.WriteTime, r.Silence} {
		buffer = AppendUvarint(buffer, uint64(duration.Microseconds()))
	}
	return buffer
}

func decodeHostReport(d *Decoder) HostReport {
	return HostReport{
		Priority: -Priority(min(d.ReadUint8(), byte(-PriorityIneligible))), Load: int(min(d.ReadUvarint(), math.MaxInt32)),
		LeastRoundTrip: decodeMicroseconds(d), RoundTrip: decodeMicroseconds(d), WriteTime: decodeMicroseconds(d),
		Silence: decodeMicroseconds(d),
	}
}

func decodeMicroseconds(d *Decoder) time.Duration {
	return time.Duration(min(d.ReadUvarint(), math.MaxInt32)) * time.Microsecond
}
