package termraft

import (
	"fmt"
	"io"
	"sync/atomic"
)

// StateEpoch identifies the interval between two calls of a replica's [StateMachine].Restore.
type StateEpoch uint64

// GetStateEpoch returns the argument for [Group.CheckStateEpoch]. Call it before the read barrier.
func (g *Group) GetStateEpoch() StateEpoch { return StateEpoch(g.restoreCount.Load()) }

// CheckStateEpoch returns an error if the replica has stopped, or has begun a restore since epoch. Call it after
// reading the state machine, and repeat the read after an error: [GroupConfig].OnDeleted or the restore may have replaced
// the state that the barrier confirmed with an empty or an older one.
func (g *Group) CheckStateEpoch(epoch StateEpoch) error {
	switch {
	case g.handle.IsStopped.Load():
		return fmt.Errorf("%w: the replica of group %d has stopped during the read", ErrClosed, g.ID())
	case g.GetStateEpoch() != epoch:
		return fmt.Errorf("termraft: the replica of group %d has begun a restore during the read", g.ID())
	}
	return nil
}

// restoreCountingMachine advances the StateEpoch before each restore.
type restoreCountingMachine struct {
	stateMachineAdapter
	restoreCount *atomic.Uint64
}

// Restore implements apply.StateMachine.
func (m *restoreCountingMachine) Restore(reader io.Reader) error {
	m.restoreCount.Add(1)
	return m.stateMachineAdapter.Restore(reader)
}

// restoreCountingStager advances the StateEpoch before each switch to a staged state.
type restoreCountingStager struct {
	StagedRestorer
	restoreCount *atomic.Uint64
}

// CommitStaged implements StagedRestorer.
func (s restoreCountingStager) CommitStaged(id uint64) error {
	s.restoreCount.Add(1)
	return s.StagedRestorer.CommitStaged(id)
}
