package raft

import (
	"unsafe"

	"github.com/lorimer-scheduling/termraft/internal/prefetch"
)

// CommittedRecord is a committed record of the replica with Slot, for which CallCount calls of this host wait.
type CommittedRecord struct{ Slot, CallCount int }

// PrefetchFields starts loading the fields of r that a command on the fast path uses.
func (r *Replica) PrefetchFields() {
	prefetch.LoadPrefix(r, unsafe.Offsetof(r.log)+unsafe.Offsetof(r.log.lastTerm))
}

// PrefetchFastPath starts loading what DeferEntry uses beyond those.
func (r *Replica) PrefetchFastPath() {
	if l := r.leadership; l != nil {
		prefetch.LoadPrefix(l, unsafe.Offsetof(l.sealing))
		prefetch.LoadValue(r.getHotState())
	}
}

// PrefetchReferences starts loading what the fields of r point to.
func (r *Replica) PrefetchReferences() {
	prefetch.LoadValue(r.membership)
	prefetch.LoadValue(r.leadership)
	prefetch.LoadSlice(r.links)
	if r.isOnFastPath {
		prefetch.LoadValue(r.getHotState())
	}
}

// PrefetchMembers follows PrefetchReferences.
func (r *Replica) PrefetchMembers() {
	prefetch.LoadSlice(r.membership.Voters)
	if r.leadership != nil {
		prefetch.LoadSlice(r.leadership.followers)
	}
}

// PrefetchFollowers follows PrefetchMembers.
func (r *Replica) PrefetchFollowers() {
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			prefetch.LoadValue(f)
		}
	}
}

// prefetchCommitted precedes the pass of commitRecords over b.
func (e *Environment) prefetchCommitted(b *receivedBatch) {
	x := &e.receiver
	x.committed = x.committed[:0]
	for i := range b.records {
		if record := &b.records[i]; record.commit == commitKnown && record.batch != nil {
			prefetch.LoadValue(&x.hotStates[record.slot])
			x.committed = append(x.committed, CommittedRecord{Slot: int(record.slot), CallCount: int(record.ownEnd - record.ownStart)})
		}
	}
	if len(x.committed) > 1 && e.PrefetchRecords != nil {
		e.PrefetchRecords(x.committed)
	}
}
