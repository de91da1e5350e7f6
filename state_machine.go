package termraft

import (
	"unsafe"

	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// BatchApplier is an optional interface of a [StateMachine]. The host then calls ApplyBatch instead of Apply, with the
// entries that are ready, so that they can share a lock or a transaction. It also saves the copy of each entry's Data.
type BatchApplier interface {
	// ApplyBatch applies entries in order, and stores the result of entries[i] in values[i], which starts as nil. The
	// state must not depend on how the log is divided into batches, which differs between replicas. An error or a
	// panic halts this replica.
	//
	// The two slices and each Data are valid only during the call. Data is the log's own memory: never modify it, and
	// clone what the state or a value keeps.
	ApplyBatch(entries []Entry, values []any) error
}

type stateMachineAdapter struct{ StateMachine }

// Apply implements apply.StateMachine.
func (a stateMachineAdapter) Apply(position wire.Position, data []byte) any {
	return a.StateMachine.Apply(Entry{Index: position.Index, Term: position.Term, Data: data})
}

// findExtensions returns the optional interfaces that machine implements.
func findExtensions(machine StateMachine) (extensions apply.Extensions) {
	if applier, isApplier := machine.(BatchApplier); isApplier {
		extensions.BatchApplier = batchAdapter{applier}
	}
	return extensions
}

type batchAdapter struct{ applier BatchApplier }

// ApplyBatch implements apply.BatchApplier. The conversion compiles only while the two Entry types have equal fields.
func (a batchAdapter) ApplyBatch(entries []apply.Entry, values []any) error {
	return a.applier.ApplyBatch(unsafe.Slice((*Entry)(unsafe.SliceData(entries)), len(entries)), values)
}
