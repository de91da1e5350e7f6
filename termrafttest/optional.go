package termrafttest

import "github.com/lorimer-scheduling/termraft"

// addOptionalInterfaces returns r with those optional interfaces of its state machine that the cluster passes on.
func (r *replica[M]) addOptionalInterfaces() termraft.StateMachine {
	applier, isApplier := termraft.StateMachine(r.machine).(termraft.BatchApplier)
	hasher, isHasher := termraft.StateMachine(r.machine).(termraft.StateHasher)
	batches := &batchReplica[M]{replica: r, applier: applier}
	hashes := lockedHasher{lock: r.lock, hasher: hasher}
	switch {
	case r.database != nil:
		return addDatabaseInterfaces(batches, hashes)
	case isApplier && isHasher:
		return &struct {
			*batchReplica[M]
			lockedHasher
		}{batches, hashes}
	case isApplier:
		return batches
	case isHasher:
		return &struct {
			*replica[M]
			lockedHasher
		}{r, hashes}
	}
	return r
}

func addDatabaseInterfaces[M termraft.StateMachine](batches *batchReplica[M], hashes lockedHasher) termraft.StateMachine {
	persistent, isPersistent := termraft.StateMachine(batches.machine).(termraft.PersistentStateMachine)
	if !isPersistent {
		batches.history.cluster.reportViolation("%T is no termraft.PersistentStateMachine", batches.machine)
		return nil // which the host refuses
	}
	if batches.applier == nil {
		batches.applier = entryApplier[M]{batches.replica}
	}
	database := &databaseReplica[M]{batchReplica: batches, persistent: persistent}
	stager, isStager := termraft.StateMachine(batches.machine).(termraft.StagedRestorer)
	staging := &stagingReplica[M]{databaseReplica: database, StagedRestorer: stager}
	switch {
	case isStager && hashes.hasher != nil:
		return &struct {
			*stagingReplica[M]
			lockedHasher
		}{staging, hashes}
	case isStager:
		return staging
	case hashes.hasher != nil:
		return &struct {
			*databaseReplica[M]
			lockedHasher
		}{database, hashes}
	}
	return database
}

type lockedHasher struct {
	lock   chan struct{} // of the replica
	hasher termraft.StateHasher
}

// HashState implements termraft.StateHasher.
func (h lockedHasher) HashState() uint64 {
	h.lock <- struct{}{}
	defer func() { <-h.lock }()
	return h.hasher.HashState()
}

type batchReplica[M termraft.StateMachine] struct {
	*replica[M]
	applier termraft.BatchApplier
}

// ApplyBatch implements termraft.BatchApplier. It passes on copies, and zeroes them afterwards, so that a state machine
// which retains Data differs from its replay.
func (r *batchReplica[M]) ApplyBatch(entries []termraft.Entry, values []any) error {
	copies := cloneEntries(entries)
	err := r.applyChecked(copies, func() error { return r.applier.ApplyBatch(copies, values) })
	for _, entry := range copies {
		clear(entry.Data)
	}
	return err
}
