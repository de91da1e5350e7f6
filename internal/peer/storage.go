package peer

import (
	"github.com/lorimer-scheduling/termraft/internal/wal"
)

// SetRegistry makes the next write store data as wire.HostState.Registry.
func (t *Table) SetRegistry(data []byte, revision uint64) {
	t.identity.state.Registry = data
	t.identity.revision = revision
	t.identity.isRegistryDirty = true
}

// FinalizeProtocol6 makes the write of the last SetRegistry store wire.HostState.IsProtocol6Finalized.
func (t *Table) FinalizeProtocol6() { t.identity.state.IsProtocol6Finalized = true }

// FinalizeProtocol7 does the same for wire.HostState.IsProtocol7Finalized.
func (t *Table) FinalizeProtocol7() { t.identity.state.IsProtocol7Finalized = true }

// GetDurableRevision returns the revision of the last SetRegistry that is on disk.
func (t *Table) GetDurableRevision() uint64 { return t.identity.durableRevision }

// HasWrite reports whether a batch is due, even if no replica has anything to store.
func (t *Table) HasWrite() bool {
	return t.identity.isDirty || t.identity.isRegistryDirty || t.identity.isPeerWriteDue
}

// HasIdentityChange reports whether the next batch stores a new boot, generation or incarnation.
func (t *Table) HasIdentityChange() bool { return t.identity.isDirty }

// HasDirtyPeers reports whether a peer's watermark or application version has yet to be stored.
func (t *Table) HasDirtyPeers() bool { return len(t.identity.dirtyPeers) > 0 }

// EncodeWrite adds the host's and the peers' changed states to batch. No other such batch may be in flight. It
// includes AssignSequence.
func (t *Table) EncodeWrite(batch *wal.Batch) (sequence uint64) {
	own := &t.identity
	own.isWriting = own.isDirty
	own.isDirty = false
	if own.isWriting || own.isRegistryDirty {
		own.isRegistryDirty = false
		own.submittedRevision = own.revision
		own.hasSubmittedFinalization = own.state.IsProtocol6Finalized
		batch.PutHostState(own.state)
	}
	sequence = t.AssignSequence(batch)
	for _, p := range own.dirtyPeers {
		p.isStateDirty = false
		batch.PutPeerState(p.buildStoredState())
	}
	own.dirtyPeers = own.dirtyPeers[:0]
	own.isPeerWriteDue = false
	return sequence
}

// AssignSequence sets and returns the sequence of batch, which must have all its records except peer states.
func (t *Table) AssignSequence(batch *wal.Batch) uint64 {
	own := &t.identity
	if batch.Len() > 0 {
		own.submitted++
	}
	batch.SetSequence(own.submitted)
	return own.submitted
}

// RecordDurableSequence records that the batch with sequence is durable.
func (t *Table) RecordDurableSequence(sequence uint64) {
	t.identity.durable = max(t.identity.durable, sequence)
}

// HandleWritten records that the batch of the last EncodeWrite is durable.
func (t *Table) HandleWritten() {
	own := &t.identity
	own.durableRevision = own.submittedRevision
	own.isWriting = false
	t.environment.IsProtocol6Finalized = own.hasSubmittedFinalization
}

// WithdrawWrite makes the states of the last EncodeWrite due again. That batch must not have changed the identity.
func (t *Table) WithdrawWrite() {
	own := &t.identity
	own.isRegistryDirty = true
	own.hasSubmittedFinalization = t.environment.IsProtocol6Finalized
	t.restoreReleasedPeers()
	for _, p := range t.ListPeers() {
		if p.state.Watermark.Boot != 0 || p.state.AppVersion != 0 {
			t.markStateDirty(p)
		}
	}
}
