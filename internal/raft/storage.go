package raft

import (
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// MaxWritesInFlight bounds a host's unfinished writes. They complete in order, and at most one has hard states.
const MaxWritesInFlight = 3

// writeSlot identifies a write in flight. TakeBatchWrite ends the encoding of a write, and HandleBatchesWritten its completion.
type writeSlot uint8

func (s writeSlot) getNext() writeSlot { return (s + 1) % MaxWritesInFlight }

// Write is what a replica has to store. Entries is valid until the next call on the replica.
type Write struct {
	State    wire.HardState
	HasState bool
	Entries  []wire.Entry
	Commit   uint64
	// HasCommit says that Commit must be stored even if Entries is empty.
	HasCommit bool
}

// HasWrite reports whether TakeWrite would return anything.
func (r *Replica) HasWrite() bool {
	return r.stateDirty || r.commitDirty || r.log.submitted < r.log.last
}

// HasOnlyEntriesToWrite reports whether TakeWrite would return neither a hard state nor a commit index that is due by itself.
func (r *Replica) HasOnlyEntriesToWrite() bool { return !r.stateDirty && !r.commitDirty }

// TakeWrite returns the changes since the previous write. After InstallSnapshot has
// discarded the log, the caller stores the snapshot in the same batch, before the entries.
func (r *Replica) TakeWrite() Write { return r.TakeWriteUpTo(r.log.last) }

// TakeWriteUpTo is TakeWrite as if the entries after last, which must not precede the first unwritten one, had yet to
// arrive. The caller must store no snapshot or base with it.
func (r *Replica) TakeWriteUpTo(last uint64) Write {
	entries := r.log.getUnwritten()
	write := Write{
		State: r.state, HasState: r.stateDirty, Commit: r.commit, HasCommit: r.commitDirty,
		Entries: entries[:len(entries)-int(r.log.last-last)],
	}
	r.commitDirty = r.commitDirty && last < r.log.last
	if last < r.log.last {
		write.Commit = min(r.commit, last)
	}
	slot := r.environment.encodingSlot
	if r.stateDirty {
		r.stateDirty, r.stateWriting, r.stateSlot = false, true, slot
	}
	r.log.submitted, r.log.writeEnds[slot] = last, last
	return write
}

// FindUnwrittenEntry returns the first entry of the next TakeWrite with more than minBytes of data, or nil. It is valid
// until the next call on the replica.
func (r *Replica) FindUnwrittenEntry(minBytes int) *wire.Entry {
	if r.log.tailBytes > minBytes {
		entries := r.log.getUnwritten()
		for i := range entries {
			if len(entries[i].Data) > minBytes {
				return &entries[i]
			}
		}
	}
	return nil
}

func (l *log) getUnwritten() []wire.Entry { return l.getTail(max(l.submitted, l.base.Index) + 1) }

// HandleWritten records that the replica's part of the oldest write in flight is durable. It reports whether a Flush is due.
func (r *Replica) HandleWritten() bool {
	slot := r.environment.oldestSlot
	r.stateWriting = r.stateWriting && r.stateSlot != slot
	r.log.durable = max(r.log.durable, r.log.writeEnds[slot])
	if r.leadership != nil {
		return r.recordOwnMatch()
	}
	if r.following.leader == nil {
		return true
	}
	r.flushFollower()
	return false
}

// GetEntries returns the entries from first to the end of the log, or nil if first is not in memory.
// They are valid until the next call on the replica.
func (r *Replica) GetEntries(first uint64) []wire.Entry {
	if first < r.log.getFirstInMemory() || first > r.log.last {
		return nil
	}
	return r.log.getTail(first)
}

// GetCommittedEntries is GetEntries for a committed index in memory. It returns at least one entry, and further
// committed ones within maxBytes.
func (r *Replica) GetCommittedEntries(first uint64, maxBytes int) []wire.Entry {
	entries, _ := limitEntries(r.log.getTail(first)[:r.commit+1-first], maxBytes)
	return entries
}

// GetFirstInMemory returns the lowest index that GetEntries can serve.
func (r *Replica) GetFirstInMemory() uint64 { return r.log.getFirstInMemory() }

// Evict drops the durable entries up to index from memory. While memory is plentiful, a leader keeps those that it
// has yet to send to a responsive follower.
func (r *Replica) Evict(index uint64) {
	limit := r.environment.Limits.MemoryBytes
	if r.leadership != nil && r.log.tailBytes < limit/8 && r.environment.MemoryBytes < limit/2 {
		for _, f := range r.leadership.followers {
			if f.mode != modeSnapshot && r.isResponsive(f) {
				index = min(index, f.next-1)
			}
		}
	}
	r.log.evict(index)
}

// ExceedsEvictionThreshold reports whether entries should be evicted as soon as possible, not at the next housekeeping. The
// host's threshold concerns only the replicas that hold more than an equal share of it, so that one with a blocked state
// machine does not take the others off the fast path.
func (r *Replica) ExceedsEvictionThreshold() bool {
	e := r.environment
	hostBytes := e.Limits.MemoryBytes / 8
	return r.log.tailBytes > e.Limits.GroupWindowBytes || e.MemoryBytes > hostBytes && r.log.tailBytes > hostBytes/max(e.GroupCount, 1)
}

// Shrink frees the log's memory that has not been needed since the previous call.
func (r *Replica) Shrink() { r.log.tail.Shrink() }

// ReleaseMemory drops all durable entries of a stopped replica from memory.
func (r *Replica) ReleaseMemory() {
	r.log.evict(r.log.last)
	r.log.tail.ShrinkNow()
}

// DescribeSnapshot returns the description, without a payload, of a snapshot at the committed index.
func (r *Replica) DescribeSnapshot(index uint64) wire.Snapshot {
	return wire.Snapshot{
		Position: wire.Position{Index: index, Term: r.log.getTerm(index)}, Membership: r.log.getMembershipAt(index),
	}
}

// GetSnapshot returns the latest durable snapshot.
func (r *Replica) GetSnapshot() *wire.Snapshot { return &r.snapshot }

// SetSnapshot records that snapshot is durable.
func (r *Replica) SetSnapshot(snapshot *wire.Snapshot) {
	r.snapshot = *snapshot
	r.offers.isConfirmed, r.offers.isReleased = false, false
}

// InstallSnapshot takes a snapshot that another replica made. It reports whether the log conflicted with the snapshot,
// or ended before it, and was discarded. Otherwise the caller must not store the snapshot if the replica is halted.
func (r *Replica) InstallSnapshot(snapshot *wire.Snapshot) (discardedLog bool) {
	r.leaveFastPath()
	if r.haltErr != nil || !r.assertCompatible(snapshot.Position) {
		return false
	}
	index := snapshot.Position.Index
	if index > r.commit && !r.log.contains(snapshot.Position) {
		// A leader of an old term can hold a log that a later leader's snapshot contradicts.
		r.Resign()
		r.becomeFollower()
		r.log.replace(snapshot, r.commit)
		r.refreshMembership()
		r.following.verified = min(r.following.verified, r.commit)
		r.adoptOfferedStart(snapshot)
		discardedLog = true
	}
	if r.leadership == nil {
		r.commit = max(r.commit, index)
	}
	return discardedLog
}

// IsForeignSnapshot reports whether snapshot belongs to another lineage than the log. A replica that was empty at the
// start of a transfer may have joined one since.
func (r *Replica) IsForeignSnapshot(snapshot *wire.Snapshot) bool {
	return r.log.last > 0 && snapshot.Membership.Lineage != r.membership.Lineage
}

// CanCompact reports whether no follower that is making progress still needs the entries up to index.
func (r *Replica) CanCompact(index uint64) bool {
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			hasProgressed := r.environment.Now-f.progressAt < compactionHoldTimeout.ToDuration(r.environment.ElectionTimeout)
			if f.match < index && r.isResponsive(f) && hasProgressed {
				return false
			}
		}
	}
	return true
}

// Compact forgets the entries up to index, which the latest durable snapshot must cover. It keeps the entry of a
// recovery that has not led yet, because the terms around it are the durable record of that.
func (r *Replica) Compact(index uint64) {
	if recovered := r.GetRecoveredPosition(); recovered.Index != 0 {
		index = min(index, recovered.Index)
	}
	if index > r.log.base.Index {
		r.log.compact(index)
	}
}

// RecordProgress notes that host is fetching the snapshot, which holds back compaction like an acknowledgement.
func (r *Replica) RecordProgress(host wire.HostID) {
	if r.leadership != nil {
		if f := r.leadership.findFollower(host); f != nil {
			f.progressAt = r.environment.Now
		}
	}
}

// ExpectsOffers reports whether a leader may offer the replica a snapshot again, as far as this host knows.
func (r *Replica) ExpectsOffers() bool { return !r.IsRemoved() && !r.discovery.hint.IsDestroyed }
