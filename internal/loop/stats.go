package loop

import (
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/leadership"
)

// Stats holds the host's counters and gauges. Any goroutine may read them.
type Stats struct {
	Steps, Syncs, ElectionsWon, SnapshotsSaved, SnapshotsReceived, IdentityResets, Suspicions atomic.Uint64
	// UnsealedSyncs counts those of Syncs that took one synced write.
	UnsealedSyncs atomic.Uint64
	// OverlappingSyncs counts the writes that started while another was in flight.
	OverlappingSyncs atomic.Uint64
	// SnapshotsStreamed counts the received snapshots that came from a view.
	SnapshotsStreamed atomic.Uint64
	// BusyNanoseconds is the time spent in steps. The driver adds to it.
	BusyNanoseconds atomic.Uint64
	// CommitLatency runs from a call on this host to its commit, and SyncLatency from the start of a write to its end.
	CommitLatency, SyncLatency health.Histogram
	// MemoryBytes is the size of the entries in memory, and InflightBytes that of the unacknowledged appends.
	Leaders, MemoryBytes, InflightBytes atomic.Int64
	// BatchBytes is the size of the entries on the fast path, which MemoryBytes leaves out.
	BatchBytes atomic.Int64
	// QueriedReads is the number of read requests that wait for the answers of other hosts.
	QueriedReads atomic.Int64
	// DelegatedProposals is proposal.Host.CountDelegated, and WindowCeilingBytes is admission.HostLoad.GetCeiling.
	DelegatedProposals, WindowCeilingBytes atomic.Int64
	// SleepingReplicas counts those without a Tick, and Withdrawals those that a peer has yet to acknowledge.
	SleepingReplicas, Withdrawals atomic.Int64
	// WaitingInWindows counts the elections, rejoins and handovers that wait for a slot.
	WaitingInWindows atomic.Int64
	// Handovers counts, on a draining host, the leaderships that another replica could take over.
	Handovers atomic.Int64
	// IsWriting says that something has yet to become durable, and IsDraining that SetDraining is in effect.
	IsWriting, IsDraining atomic.Bool
	DiskErr               atomic.Pointer[error]
	// Impairment and FrozenPermille are those of the latest tick.
	Impairment     atomic.Pointer[leadership.Impairment]
	FrozenPermille atomic.Int64
	// These come from the latest SpaceReport. IsDiskFull says that the host refuses commands.
	DiskCapacityBytes, DiskAvailableBytes atomic.Int64
	IsDiskFull                            atomic.Bool
}

// GetStats returns the host's statistics.
func (l *Loop) GetStats() *Stats { return &l.stats }

func (l *Loop) publishStats() {
	e := &l.environment
	s := &l.stats
	s.Steps.Store(l.stepCount)
	s.ElectionsWon.Store(e.ElectionsWon)
	s.MemoryBytes.Store(int64(e.MemoryBytes))
	s.BatchBytes.Store(int64(e.CountBatchBytes()))
	s.IsWriting.Store(l.disk.isWriting())
	hasNewLeaderCount := s.Leaders.Swap(int64(e.LeaderCount)) != int64(e.LeaderCount)
	hasTicked := l.timers.ticks[0].time == e.Now
	hasHandedOverAll := e.LeaderCount == 0 && !e.LeadsCatalog && s.Handovers.Load() > 0
	if l.priority.IsDraining && (hasNewLeaderCount || hasTicked || hasHandedOverAll) {
		l.countHandovers()
	}
	if hasTicked {
		l.logElections()
		s.QueriedReads.Store(int64(e.CountQueriedReads()))
		s.DelegatedProposals.Store(int64(l.calls.CountDelegated()))
		s.WindowCeilingBytes.Store(int64(l.calls.Load.GetCeiling()))
		inflightBytes, withdrawalCount := 0, 0
		for _, link := range e.RecentLinks {
			inflightBytes += link.GetInflightBytes()
			withdrawalCount += link.CountWithdrawals()
		}
		s.SleepingReplicas.Store(int64(l.sleepers.count))
		s.WaitingInWindows.Store(int64(l.countWaitingInWindows()))
		s.Withdrawals.Store(int64(withdrawalCount))
		s.InflightBytes.Store(int64(inflightBytes))
	}
}
