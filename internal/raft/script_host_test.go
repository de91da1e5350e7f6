package raft

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// scriptDisk is what a scripted host has synced.
type scriptDisk struct {
	state    wire.HardState
	snapshot wire.Snapshot // the log is always compacted up to it
	entries  []wire.Entry
	commit   uint64
}

// getEntries returns the entries from first to last.
func (d *scriptDisk) getEntries(first, last uint64) []wire.Entry {
	base := d.snapshot.Position.Index
	return d.entries[first-base-1 : last-base]
}

// storeWrite never modifies the array of entries, so a copy of the disk is an independent image.
func (d *scriptDisk) storeWrite(write *scriptWrite) {
	if write.HasState {
		d.state = write.State
	}
	if write.snapshot != nil {
		d.snapshot = *write.snapshot
		d.entries = nil
	}
	if len(write.Entries) > 0 {
		d.entries = slices.Concat(d.getEntries(d.snapshot.Position.Index+1, write.Entries[0].Index-1), write.Entries)
	}
	if len(write.Entries) > 0 || write.HasCommit {
		d.commit = write.Commit
	}
	for _, record := range write.records {
		d.storeWrite(&scriptWrite{Write: Write{Entries: record.Entries, Commit: record.Commit}})
	}
}

func (d *scriptDisk) recoverGroup() *wire.StoredGroup {
	base := d.snapshot.Position
	stored := &wire.StoredGroup{
		ID: 1, HardState: d.state, Snapshot: d.snapshot, Base: base,
		LastIndex: base.Index + uint64(len(d.entries)), CommitIndex: d.commit,
	}
	for i, entry := range d.entries {
		if i == 0 || entry.Term != d.entries[i-1].Term {
			stored.TermStarts = append(stored.TermStarts, entry.Position())
		}
		if entry.Kind == wire.EntryMembership {
			stored.Memberships = append(stored.Memberships, decodeEntryMembership(&entry))
		}
	}
	return stored
}

func decodeEntryMembership(entry *wire.Entry) *wire.Membership {
	decoder := wire.NewDecoder(entry.Data)
	return wire.DecodeMembership(&decoder)
}

type scriptWrite struct {
	Write
	snapshot *wire.Snapshot // replaces the log
	records  []wire.Record  // of batches
}

// scriptHost does for one replica what the event loop does, but only when a script says so.
type scriptHost struct {
	id          wire.HostID
	environment *Environment
	replica     *Replica
	disk, image scriptDisk
	installed   *wire.Snapshot // waits for the next write
	writing     *scriptWrite
	usesBatches bool
}

// restart drops everything that has not been synced, and starts a replica from the disk.
func (h *scriptHost) restart(now time.Duration, limits Limits, random *rand.Rand) {
	h.environment = &Environment{
		Host: h.id, ElectionTimeout: time.Second, Limits: limits, Random: random, TicksPerRound: 1, Now: now,
		GroupCount: 1, DisableEarlyCommit: true,
	}
	if h.usesBatches {
		h.environment.Boot = wire.BootID(1 + h.id) // no entry is the host's own
		h.environment.ApplyRecord = func(record BypassedRecord) { record.ReleasedCount.Add(1) }
	}
	h.installed = nil
	h.writing = nil
	h.replica = NewReplica(h.environment, h.disk.recoverGroup())
	h.replica.Start()
}

func (h *scriptHost) flushReplica() {
	r := h.replica
	r.TakeBypassed()
	r.Flush()
	h.environment.ReportCommits()
	h.environment.SealBatches()
	if h.usesBatches {
		bypass := BypassNone
		if r.applied == r.commit {
			bypass = BypassAll
		}
		r.EnterFastPath(bypass)
	}
}

func (h *scriptHost) hasWrite() bool { return h.replica.HasWrite() || h.environment.HasBatchWrite() }

func (h *scriptHost) startWrite() {
	if h.writing == nil && (h.hasWrite() || h.installed != nil) {
		h.writing = &scriptWrite{Write: h.replica.TakeWrite(), snapshot: h.installed}
		h.writing.Entries = slices.Clone(h.writing.Entries)
		h.installed = nil
		h.environment.TakeBatchWrite(math.MaxInt, func(encoded []byte) {
			decoder := wire.NewDecoder(slices.Clone(encoded))
			h.writing.records = append(h.writing.records, wire.DecodeRecord(&decoder))
		})
	}
}

// syncWrite completes the write in flight, or a new one. It reports whether there was any.
func (h *scriptHost) syncWrite() bool {
	h.startWrite()
	if h.writing == nil {
		return false
	}
	h.disk.storeWrite(h.writing)
	h.writing = nil
	h.replica.SetSnapshot(&h.disk.snapshot)
	h.replica.HandleWritten()
	h.environment.HandleBatchesWritten()
	return true
}

// applyEntries applies all committed entries, and replays from the disk those that are not in memory.
func (h *scriptHost) applyEntries() {
	r := h.replica
	first := max(r.applied, r.GetBase().Index) + 1
	last := min(r.GetCommit(), r.GetFirstInMemory()-1)
	if first > last || r.ObserveEntries(h.disk.getEntries(first, last)) {
		r.applied = r.GetCommit()
	}
}

// readLog serves the replica's disk reads, and reports whether there were any.
func (h *scriptHost) readLog(isFailing bool) bool {
	reads := h.replica.logReads
	h.replica.logReads = nil
	for _, read := range reads {
		var entries []wire.Entry
		if !isFailing && h.replica.IsLogReadAwaited(read) {
			entries = h.disk.getEntries(read.First, read.Last)
		}
		h.replica.HandleLogRead(read, entries)
	}
	return len(reads) > 0
}

// compactLog stores a snapshot at the applied index, and drops the entries up to it.
func (h *scriptHost) compactLog() {
	r := h.replica
	h.disk.entries = h.disk.entries[r.applied-h.disk.snapshot.Position.Index:]
	h.disk.snapshot = r.DescribeSnapshot(r.applied)
	r.SetSnapshot(&h.disk.snapshot)
	r.Compact(r.applied)
}
