//go:build linux

package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

func (r *replica) runJob(ctx context.Context, term *termraft.Term) error {
	event := r.addState(record.Event{Kind: record.JobStart, Call: r.node.lastID.Add(1), Term: term.Number()})
	select {
	case <-r.started:
	case <-ctx.Done():
		return nil
	}
	r.writeEvent(event)
	event.Kind = record.JobEnd
	defer r.writeEvent(event)
	r.observers.jobTerm.Store(term.Number())
	defer r.observers.jobTerm.Store(0)
	if previous := r.previousTerm.Swap(term); previous != nil {
		r.node.runUnlessQuiet(func() { r.useEndedTerm(previous) })
	}
	term.Go("child", func(ctx context.Context) error { return r.runChild(ctx, term, event) })
	// The last iteration runs after the cancellation, and no call uses ctx, so only the fence protects the calls.
	for isLast, version := false, uint64(0); !isLast; {
		r.node.jobGate.waitUntilOpen()
		select {
		case <-ctx.Done():
			isLast = true
		case <-time.After(rand.N(2 * r.node.CallInterval)):
		}
		r.node.runUnlessQuiet(func() { r.makeJobCall(term) })
		if latest := term.MinAppVersion(); latest != version && r.isOnAllHosts() {
			version = latest
			r.node.writeEvent(record.Event{Kind: record.MinAppVersion, Value: version})
		}
		switch draw := rand.IntN(1000); {
		case r.node.isQuiet.Load():
		case draw == 0:
			return injectJobFailure(ctx)
		case draw == 1:
			term.Go("failing child", injectJobFailure)
		}
	}
	return nil
}

func injectJobFailure(context.Context) error {
	if rand.IntN(2) == 0 {
		panic("injected job panic")
	}
	return errors.New("injected job failure")
}

// runChild outlasts its cancellation, and often its parent, so that a premature next run would overlap it.
func (r *replica) runChild(ctx context.Context, term *termraft.Term, run record.Event) error {
	<-ctx.Done()
	time.Sleep(rand.N(r.node.ElectionTimeout >> (2 + rand.IntN(4))))
	r.node.runUnlessQuiet(func() { r.proposeFenced(context.Background(), term, 0) })
	run.Kind = record.ChildEnd
	r.writeEvent(run)
	return nil
}

// useEndedTerm acts through the handle of an earlier run, while the replica leads again. Nothing may take effect.
func (r *replica) useEndedTerm(term *termraft.Term) {
	r.proposeFenced(context.Background(), term, 0)
	term.Go("late child", func(context.Context) error {
		r.node.writeEvent(record.Event{Kind: record.Defect, Rule: "P3 child", Text: "an ended Term started a child"})
		return nil
	})
	operations := []record.Operation{record.AddMember, record.RemoveMember, record.ReplaceMember}
	_ = r.changeMembersFenced(term, Command{
		Operation: operations[rand.IntN(len(operations))], Target: 1 + rand.N[termraft.HostID](2),
		Replacement: 3 + rand.N[termraft.HostID](3),
	})
}

// changeMembersFenced makes the membership call of command through term.
func (r *replica) changeMembersFenced(term *termraft.Term, command Command) error {
	ctx, call := context.Background(), record.Event{Operation: record.TermAddMember}
	change := func() error { return term.AddMember(ctx, command.Target) }
	switch command.Operation {
	case record.RemoveMember:
		call.Operation, change = record.TermRemoveMember, func() error { return term.RemoveMember(ctx, command.Target) }
	case record.ReplaceMember:
		call.Operation = record.TermReplaceMember
		change = func() error { return term.ReplaceMember(ctx, command.Target, command.Replacement) }
	}
	setFence(&call, term)
	return r.recordCall(call, change)
}

func (r *replica) makeJobCall(term *termraft.Term) {
	ctx, cancel := r.drawContext()
	defer cancel()
	switch sizeLimit := int(r.node.payloadLimit.Load()); rand.IntN(5) {
	case 0:
		r.proposePipeline(term, sizeLimit)
	case 1:
		r.proposeBatch(ctx, term, sizeLimit)
	case 2:
		call := record.Event{Operation: record.TermBarrier}
		setFence(&call, term)
		_ = r.recordCall(call, func() error { return term.Barrier(ctx) })
	default:
		r.proposeFenced(ctx, term, sizeLimit)
	}
}
