//go:build linux

package node

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

var errorClasses = map[error]record.ErrorClass{
	termraft.ErrNotLeader:        record.ClassNotLeader,
	termraft.ErrOutcomeUnknown:   record.ClassUnknown,
	termraft.ErrApplyTimeout:     record.ClassApplyTimeout,
	termraft.ErrValueUnavailable: record.ClassValueUnavailable,
	termraft.ErrTooLarge:         record.ClassTooLarge,
	termraft.ErrOverloaded:       record.ClassOverloaded,
	termraft.ErrClientEvicted:    record.ClassClientEvicted,
	termraft.ErrSequenceReused:   record.ClassSequenceReused,
}

// beginCall records that a call is about to be made, and returns the event for endCall.
func (r *replica) beginCall(call record.Event) record.Event {
	call.Kind = record.Begin
	call.Call = r.node.lastID.Add(1)
	call.MaxEntryBytes = r.node.MaxEntryBytes
	call.LocalTerm = r.group.Status().Term
	r.writeEvent(call)
	call.Start = record.GetTime()
	return call
}

// endCall records a call's result, and the local state after it. call.Time is the time of the return, if set.
func (r *replica) endCall(call record.Event, result termraft.Result, err error) {
	if call.Time == 0 {
		call.Time = record.GetTime()
	}
	call = addResult(r.addState(call), result, err)
	call.HasNewTerm = call.Class&record.ClassOverloaded != 0 && r.group.Status().Term > call.LocalTerm
	r.writeEvent(call)
}

// addResult returns the End event of call.
func addResult(call record.Event, result termraft.Result, err error) record.Event {
	call.Kind = record.End
	if call.Entry != 0 {
		call.Outcome, call.Index, call.Term = result.Outcome.String(), result.Index, result.Term
		call.Value, _ = result.Value.(uint64)
	}
	if err != nil {
		call.Text = err.Error()
	}
	for sentinel, class := range errorClasses {
		if errors.Is(err, sentinel) {
			call.Class |= class
		}
	}
	if termraft.IsRetryable(err) {
		call.Class |= record.ClassRetryable
	}
	return call
}

// recordCall records a call that has only an error for a result.
func (r *replica) recordCall(call record.Event, run func() error) error {
	call = r.beginCall(call)
	err := run()
	r.endCall(call, termraft.Result{}, err)
	return err
}

// recordProposal records a blocking proposal, and then overwrites the payload, which the library must have copied.
func (r *replica) recordProposal(call record.Event, propose func([]byte) (termraft.Result, error)) error {
	payload := NewPayload(call.Entry, call.Bytes)
	call = r.beginCall(call)
	result, err := propose(payload)
	r.endCall(call, result, err)
	clear(payload)
	return err
}

// writeBackup stores a backup of this group alone at path, and returns its position.
func (r *replica) writeBackup(path string) (termraft.BackupGroup, error) {
	file, err := os.Create(path)
	if err != nil {
		return termraft.BackupGroup{}, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), storageTimeout)
	defer cancel()
	info, err := r.node.host.Backup(ctx, file, termraft.BackupOptions{Groups: []termraft.GroupID{r.groupID}})
	if err := errors.Join(err, file.Close()); err != nil {
		return termraft.BackupGroup{}, err
	}
	return info.Groups[0], nil
}

// executeOperation makes one library call for the controller.
func (r *replica) executeOperation(command Command, reply *Reply) error {
	ctx, call := context.Background(), record.Event{Operation: command.Operation}
	switch command.Operation {
	case record.Propose:
		call = r.newProposal(record.Propose, 0)
		call.Bytes = max(call.Bytes, command.Bytes)
		return r.recordProposal(call, func(payload []byte) (termraft.Result, error) {
			return r.group.Propose(ctx, payload)
		})
	case record.ProposeOnce:
		call.Entry, call.Bytes = command.Entry, command.Bytes
		call.IsSessionInvalid = command.IsSessionInvalid
		return r.recordProposal(call, func(payload []byte) (termraft.Result, error) {
			return r.group.ProposeOnce(ctx, command.Client, command.Sequence, payload)
		})
	}
	if term, isLeader := r.group.CurrentTerm(); isLeader && command.IsFenced {
		return r.changeMembersFenced(term, command)
	}
	return r.recordCall(call, func() (err error) {
		switch command.Operation {
		case record.ReadBarrier:
			return r.group.ReadBarrier(ctx)
		case record.RegisterClient:
			reply.Client, err = r.group.RegisterClient(ctx, max(1, command.Window))
			return err
		case record.AddMember:
			return r.group.AddMember(ctx, command.Target)
		case record.AddNonVoter:
			return r.group.AddNonVoter(ctx, command.Target)
		case record.RemoveMember:
			return r.group.RemoveMember(ctx, command.Target)
		case record.ReplaceMember:
			return r.group.ReplaceMember(ctx, command.Target, command.Replacement)
		case record.StepDown:
			return r.group.StepDown(ctx)
		case record.Transfer:
			return r.group.TransferLeadership(ctx, command.Target)
		case record.CheckSafeToStop:
			return r.node.host.CheckSafeToStop(ctx)
		case record.Close:
			return r.node.host.Close()
		}
		panic(fmt.Sprintf("unknown Command.Operation %q", command.Operation))
	})
}
