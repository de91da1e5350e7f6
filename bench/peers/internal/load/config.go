//go:build linux

// Package load is the part of the harness that runs inside every host process: the request generator, the replicated
// state machine and the accounting of results. It is identical for all systems under test.
package load

import "time"

const (
	// HostCount is the number of host processes. Every group has one replica on each.
	HostCount = 5
	// ElectionTimeout is configured in every peer, and equals termraft's default.
	ElectionTimeout = time.Second
	// NoHost is the value of Config.KilledHost in a run without a kill.
	NoHost = -1
)

// Config describes one run. Hosts and groups are identified by indexes that start at 0; group 0 is the hottest.
type Config struct {
	GroupCount   int
	PayloadBytes int
	// LargePayloadBytes, if positive, replaces the load of the last group with one such payload per second, on average.
	LargePayloadBytes int
	// HeapBytes is the size of the pointers that each host keeps alive, as the application around a library would.
	HeapBytes int
	// ForcesCollection starts one garbage collection on every host, after a quarter of Duration.
	ForcesCollection bool
	// VolumeName selects the emulated volume that each host gets. If it is empty, the real disk sets the timing.
	VolumeName string
	// StateBytes is the size that each snapshot of termraft has besides its Digest.
	StateBytes int
	// Rate is the number of proposals per second over all hosts, in an open loop.
	Rate float64
	// Window, if positive, selects a closed loop with this many outstanding proposals per host that has load.
	Window int
	// ZipfExponent gives group g the weight 1/(g+1)^ZipfExponent.
	ZipfExponent float64
	// ReadsPerWrite adds linearizable reads to an open loop, spread evenly over all replicas.
	ReadsPerWrite float64
	// Forward spreads each group's proposals over all replicas, instead of submitting them on its home host.
	Forward bool
	// HasOneLeader makes host 0 the home host of every group.
	HasOneLeader bool
	// DisableRetries abandons a request after its first failed attempt.
	DisableRetries bool
	// ChurnGroupCount is the number of hottest groups that change leader three times per second.
	ChurnGroupCount int
	// KilledHost is killed during the run and therefore generates no load, or is NoHost.
	KilledHost int
	// MinimumSleep bounds the rate of the generator's wake-ups. The lateness that it causes counts as latency.
	MinimumSleep time.Duration
	WarmUp       time.Duration
	Duration     time.Duration
	Seed         uint64
}

// GetHomeHost returns the host that leads group at the start of a run.
func (c Config) GetHomeHost(group int) int {
	if c.HasOneLeader {
		return 0
	}
	return group % HostCount
}

// IsIdle reports whether the run has no requests.
func (c Config) IsIdle() bool { return c.Rate == 0 && c.Window == 0 }

// NeedsForwarding reports whether proposals can be submitted on a replica that is not the leader.
func (c Config) NeedsForwarding() bool {
	return c.Forward || c.ChurnGroupCount > 0 || c.KilledHost != NoHost
}

func (c Config) isLargeGroup(group int) bool {
	return c.LargePayloadBytes > 0 && group == c.GroupCount-1
}

// getProposalShare returns the fraction of group's proposals that host submits.
func (c Config) getProposalShare(host, group int) float64 {
	home := c.GetHomeHost(group)
	if c.Forward || home == c.KilledHost {
		return c.getEvenShare(host)
	}
	if host == home {
		return 1
	}
	return 0
}

// getEvenShare returns host's fraction of a load that is spread evenly over the hosts that are not killed.
func (c Config) getEvenShare(host int) float64 {
	switch c.KilledHost {
	case NoHost:
		return 1.0 / HostCount
	case host:
		return 0
	default:
		return 1.0 / (HostCount - 1)
	}
}

// Request is one proposal or read. It is passed by value, so the harness allocates nothing per request.
type Request struct {
	// ID identifies a proposal: the submitting host in the top byte, and that host's sequence number below it.
	ID uint64
	// Intended is the scheduled submission time, relative to the end of the warm-up.
	Intended time.Duration
	// MinimumCount is, for a read, the number of the group's proposals acknowledged on any host before it began.
	MinimumCount uint64
	Group        int32
	IsRead       bool
	// retryCount is the number of earlier attempts, up to maxDoublingCount.
	retryCount uint8
}

// System is the adapter of one system under test, on one host.
type System interface {
	// Submit starts one attempt. The adapter reports its result to Tracker.Acknowledge or Tracker.Fail. Calls are
	// serialized, and time spent blocked in Submit counts as latency of the requests behind it.
	Submit(request Request)
	// IsLeader reports whether this host leads group.
	IsLeader(group int) bool
	// TransferLeadership asks this host to hand group over to the host target. It does not block.
	TransferLeadership(group, target int)
}
