package termraft

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// Impairment is why a host that runs and answers is a worse choice than its peers. It is empty for a healthy host.
type Impairment string

// The impairments.
const (
	// ImpairmentSlow says that the host's links, disk, event loop or state machines are much slower than those of its peers.
	ImpairmentSlow = Impairment(leadership.ImpairmentSlow)
	// ImpairmentFreezing says that the process has recently been paused, or has waited for a core, a fifth of the time.
	ImpairmentFreezing = Impairment(leadership.ImpairmentFreezing)
	// ImpairmentRestarting says that several runs in a row have ended soon after their start, and this one is still young.
	ImpairmentRestarting = Impairment(leadership.ImpairmentRestarting)
)

// Stats holds a host's counters, which start at zero in [Open], and its gauges.
type Stats struct {
	// Groups counts the running replicas, and Leaders those that lead.
	Groups, Leaders int
	// LeaderChanges counts the elections that this host has won.
	LeaderChanges uint64
	// Suspicions counts the times that a peer has stopped answering this host for several round trips.
	Suspicions uint64
	// Draining says that [Host.Drain] is in effect.
	Draining bool
	// Impairment is the host's own verdict on its health. FrozenShare, from 0 to 1, is the part of about the last ten
	// seconds that the process has lost in pauses of 60 ms or more.
	Impairment  Impairment
	FrozenShare float64

	// Committed, NotLeader and Unknown count, by outcome, the valid proposals made on this host. Refused counts the
	// calls that this host did not admit, with [ErrOverloaded].
	Committed, NotLeader, Unknown, Refused uint64
	// CommitLatency runs from a proposal on this host to its commit. SyncLatency is the time to write and sync a batch.
	CommitLatency, SyncLatency Histogram
	// ApplyLatency is the time that a state machine takes for the entries that it is given at once, usually one.
	ApplyLatency Histogram
	// LoopBusyTime is the event loop's working time. The loop is saturated if it rises as fast as the clock.
	LoopBusyTime time.Duration
	// Congested says that a group admits less than its share of [Config].MaxPendingBytes, because it cannot keep up.
	Congested bool
	// PendingBytes is the size of the calls in progress, and LogMemoryBytes that of the entries held in memory.
	PendingBytes, LogMemoryBytes int64
	// WindowCeilingBytes is the size of the ordinary proposals that each group may have in flight during a flood, or else zero.
	WindowCeilingBytes int64
	// DelegatedProposals counts those of hosts with a full disk whose commit this host has yet to learn, or to report as their leader.
	DelegatedProposals int64
	// BatchMemoryBytes is the size of the further entries that are held in shared batches, at most about an eighth of the log memory.
	BatchMemoryBytes int64
	// QueriedReads is the number of read requests that wait for the answers of other hosts. Concurrent reads of a group share one.
	QueriedReads int64
	// SleepingGroups is the number of idle groups that cost this host no heartbeat and no timer. PendingWithdrawals counts
	// the notices of changes in such groups that peers have yet to acknowledge.
	SleepingGroups, PendingWithdrawals int64
	// DeferredGroupTasks counts the elections, rejoins and handovers of idle groups that wait for their turn.
	DeferredGroupTasks int64
	// BlockedCallers is the number of goroutines that wait for a proposal or a read barrier.
	BlockedCallers int64
	// SessionValueBytes is the used part of [Config].MaxSessionValueBytes. SessionValuesEvicted counts the values that
	// this limit has dropped.
	SessionValueBytes    int64
	SessionValuesEvicted uint64
	// Watchers counts the open watches. EventBytes is the used part of [Config].MaxEventBytes, and WatchStateBytes the size of
	// the listed states that watchers have not read.
	Watchers, EventBytes, WatchStateBytes int64
	// EventsEmitted counts the calls of [Entry.EmitEvent], WatchResets the states that were listed for watchers, and
	// WatchOverruns the watchers whose next event was dropped before they read it.
	EventsEmitted, WatchResets, WatchOverruns uint64
	// DiskBytes is the size of the write-ahead log.
	DiskBytes int64
	// DiskCapacityBytes is the size of the volume, and DiskAvailableBytes the part that commands may still use. Both are
	// zero if [Config].FS cannot measure the volume.
	DiskCapacityBytes, DiskAvailableBytes int64
	// DiskFull says that the host has no space for commands; see [ErrDiskFull].
	DiskFull bool
	// DiskErr is set while writes fail or stall.
	DiskErr error

	LoopSteps, Syncs                  uint64
	SnapshotsSaved, SnapshotsReceived uint64
	// SnapshotsStreamed counts the received snapshots that no source has had to store.
	SnapshotsStreamed uint64
	// BackgroundBytes have been transferred within the I/O budget, and BackgroundWaitTime has been spent waiting for it.
	// BackgroundWaiters operations wait now. BackgroundPieceBytes is what one may write between two syncs.
	BackgroundBytes                         int64
	BackgroundWaitTime                      time.Duration
	BackgroundWaiters, BackgroundPieceBytes int
	// UnsealedSyncs counts those of Syncs that wrote their batch only once. See [Config].SealEveryWrite.
	UnsealedSyncs uint64
	// OverlappingSyncs counts the batches that were started while an earlier one was being written.
	OverlappingSyncs uint64
	// DiskReservedBytes of the data directory's volume are reserved for transfers and databases, and not written yet.
	DiskReservedBytes int64
	// IdentityResets counts the times that the host found its data lost, damaged, rolled back or copied.
	IdentityResets uint64
	// StuckJobs counts the runs that ignore their cancellation now, and JobFailures all runs that have failed.
	StuckJobs   int
	JobFailures uint64

	ConnectedPeers                          int
	BytesSent, BytesReceived, FramesDropped uint64
	// FramesRetransmitted counts the frames repeated on a new connection. UnacknowledgedBytes are kept for that now.
	FramesRetransmitted uint64
	UnacknowledgedBytes int
	// LossyLinks is the number of peers whose direct link loses packets or flaps.
	LossyLinks int

	// LogRecordsPending counts the records that wait in the handler of Config.Logger. LogRecordsDropped counts those that
	// were dropped because 256 were waiting.
	LogRecordsPending int
	LogRecordsDropped uint64

	Certificate CertificateStatus
}

// Stats returns the host's counters and gauges. It never blocks.
func (h *Host) Stats() Stats {
	s, network := h.engine.Stats, h.engine.Transport.Stats()
	budget := h.engine.Storage.GetBudget().GetStats()
	stats := Stats{
		Groups: int(h.quota.GroupCount.Load()), Leaders: int(s.Leaders.Load()), LeaderChanges: s.ElectionsWon.Load(),
		PendingBytes: h.quota.Bytes.Load(), BlockedCallers: h.quota.BlockedCount.Load(), LogMemoryBytes: s.MemoryBytes.Load(),
		BatchMemoryBytes: s.BatchBytes.Load(),
		QueriedReads:     s.QueriedReads.Load(), SleepingGroups: s.SleepingReplicas.Load(), PendingWithdrawals: s.Withdrawals.Load(),
		DeferredGroupTasks: s.WaitingInWindows.Load(),
		DiskBytes:          h.engine.Storage.Log.DiskBytes(), LoopSteps: s.Steps.Load(), Syncs: s.Syncs.Load(),
		UnsealedSyncs: s.UnsealedSyncs.Load(), OverlappingSyncs: s.OverlappingSyncs.Load(),
		SnapshotsSaved: s.SnapshotsSaved.Load(), SnapshotsReceived: s.SnapshotsReceived.Load(),
		SnapshotsStreamed: s.SnapshotsStreamed.Load(),
		BackgroundBytes:   budget.TransferredBytes, BackgroundWaitTime: budget.WaitTime,
		BackgroundWaiters: budget.WaitingCount, BackgroundPieceBytes: budget.PieceBytes,
		Committed: h.quota.Outcomes[request.Committed].Load(), NotLeader: h.quota.Outcomes[request.NotLeader].Load(),
		Unknown: h.quota.Outcomes[request.Unknown].Load(), Refused: h.quota.Refusals.Load(),
		CommitLatency: readHistogram(&s.CommitLatency), SyncLatency: readHistogram(&s.SyncLatency),
		ApplyLatency: readHistogram(h.core.GetApplyLatency()),
		LoopBusyTime: time.Duration(s.BusyNanoseconds.Load()), Draining: s.IsDraining.Load(),
		Congested:      h.quota.IsLimiting(),
		IdentityResets: s.IdentityResets.Load(), Suspicions: s.Suspicions.Load(),
		StuckJobs: int(h.jobCounters.Stuck.Load()), JobFailures: h.jobCounters.Failures.Load(),
		ConnectedPeers: network.ConnectedPeers, FramesDropped: network.FramesDropped,
		FramesRetransmitted: network.FramesRetransmitted, UnacknowledgedBytes: network.UnacknowledgedBytes,
		LossyLinks: network.LossyLinks, BytesSent: network.BytesSent, BytesReceived: network.BytesReceived,
		DiskCapacityBytes: s.DiskCapacityBytes.Load(), DiskAvailableBytes: s.DiskAvailableBytes.Load(),
		DiskFull:    s.IsDiskFull.Load(),
		Certificate: h.getCertificateStatus(),
	}
	if impairment := s.Impairment.Load(); impairment != nil {
		stats.Impairment = Impairment(*impairment)
	}
	_, stats.DiskReservedBytes = h.engine.Storage.GetLedger().GetBalance()
	stats.SessionValueBytes, stats.SessionValuesEvicted = h.core.SessionValues.GetUsage()
	logStats := guard.GetLogStats(h.config.Logger)
	stats.LogRecordsPending, stats.LogRecordsDropped = logStats.PendingCount, logStats.DroppedCount
	stats.WindowCeilingBytes, stats.DelegatedProposals = s.WindowCeilingBytes.Load(), s.DelegatedProposals.Load()
	events := h.core.EventBudget.GetUsage()
	stats.Watchers, stats.EventBytes, stats.WatchStateBytes = events.WatcherCount, events.EventBytes, events.StateBytes
	stats.EventsEmitted, stats.WatchResets, stats.WatchOverruns = events.EventCount, events.ListingCount, events.OverrunCount
	stats.FrozenShare = float64(s.FrozenPermille.Load()) / 1000
	if err := s.DiskErr.Load(); err != nil {
		stats.DiskErr = *err
	}
	return stats
}

// GroupStats holds the load of one replica. Its counters start at zero in [Host.StartGroup].
type GroupStats struct {
	// AppliedEntries and AppliedBytes include the entries that are replayed at the start, and the library's own.
	AppliedEntries, AppliedBytes uint64
	// ApplyTime is the time spent applying entries. The state machine is saturated if it rises as fast as the clock.
	ApplyTime time.Duration
	// ApplyUtilization, from 0 to 1, is the part of about the last second that was spent so.
	ApplyUtilization float64
}

// Stats returns the replica's counters. It does not wait for the state machine.
func (g *Group) Stats() GroupStats {
	load := g.replica.GetLoad()
	return GroupStats{
		AppliedEntries: load.EntryCount, AppliedBytes: load.EntryBytes, ApplyTime: load.ApplyTime,
		ApplyUtilization: g.replica.GetApplyUtilization(),
	}
}
