package termrafttest

import "github.com/lorimer-scheduling/termraft"

// addOptionalInterfaces returns r with those optional interfaces of its state machine that the cluster passes on.
func (r *replica[M]) addOptionalInterfaces() termraft.StateMachine {
	applier, isApplier := termraft.StateMachine(r.machine).(termraft.BatchApplier)
	if isApplier {
		return &batchReplica[M]{replica: r, applier: applier}
	}
	return r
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
