package termraft

// Stats holds a host's counters, which start at zero in [Open], and its gauges.
type Stats struct {
	// Groups counts the running replicas, and Leaders those that lead.
	Groups, Leaders int
	// LeaderChanges counts the elections that this host has won.
	LeaderChanges uint64
	// PendingBytes is the size of the calls in progress, and LogMemoryBytes that of the entries held in memory.
	PendingBytes, LogMemoryBytes int64
	// DiskBytes is the size of the write-ahead log.
	DiskBytes int64
	// DiskErr is set while writes fail or stall.
	DiskErr error

	LoopSteps, Syncs                  uint64
	SnapshotsSaved, SnapshotsReceived uint64
	// IdentityResets counts the times that the host found its data lost, damaged, rolled back or copied.
	IdentityResets uint64
	// StuckJobs counts the runs that ignore their cancellation now, and JobFailures all runs that have failed.
	StuckJobs   int
	JobFailures uint64

	ConnectedPeers                          int
	BytesSent, BytesReceived, FramesDropped uint64
}

// Stats returns the host's counters and gauges. It never blocks.
func (h *Host) Stats() Stats {
	s, network := h.engine.Stats, h.engine.Transport.Stats()
	stats := Stats{
		Groups: int(h.ledger.GroupCount.Load()), Leaders: int(s.Leaders.Load()), LeaderChanges: s.ElectionsWon.Load(),
		PendingBytes: h.ledger.Bytes.Load(), LogMemoryBytes: s.MemoryBytes.Load(),
		DiskBytes: h.engine.Storage.Log.DiskBytes(), LoopSteps: s.Steps.Load(), Syncs: s.Syncs.Load(),
		SnapshotsSaved: s.SnapshotsSaved.Load(), SnapshotsReceived: s.SnapshotsReceived.Load(),
		IdentityResets: s.IdentityResets.Load(),
		StuckJobs:      int(h.jobCounters.Stuck.Load()), JobFailures: h.jobCounters.Failures.Load(),
		ConnectedPeers: network.ConnectedPeers, FramesDropped: network.FramesDropped,
		BytesSent: network.BytesSent, BytesReceived: network.BytesReceived,
	}
	if err := s.DiskErr.Load(); err != nil {
		stats.DiskErr = *err
	}
	return stats
}
