package termraft

import (
	"errors"
	"fmt"
	"slices"
)

// GroupConfig configures one replica. A program passes the same value on every start.
type GroupConfig struct {
	ID GroupID
	// InitialVoters creates the group unless the catalog has it, or has had it. That needs an initialized cluster (see
	// [Host.InitCluster]), and all of them running with the same list; until then [Status].Err says what is missing.
	// It creates no group once the catalog has been rebuilt or recovered, because that may have forgotten one.
	// It is empty on a host that joins later through [Group.AddMember].
	InitialVoters []HostID
	// VoterCount, if positive, makes a group that InitialVoters creates a managed one; see [Placement]. It has no
	// effect on a group that exists.
	VoterCount int
	// StateMachine must be in its initial state. The host restores the latest snapshot into it and replays the log.
	// A [PersistentStateMachine] resumes from its database instead.
	StateMachine StateMachine
	Jobs         []Job
	// OnDeleted, if set, is called when the host has deleted this replica: it has moved away, its group was destroyed,
	// or [Host.DeleteGroup] was called. The state machine and the jobs have returned, so the program can release their
	// resources. The group does not start here again before the call has returned.
	//
	// A deletion stays recorded until then, also across a crash, which may repeat the call. If the group has not run
	// since [Open], the host asks [Config].OnUnknownGroup for it. Otherwise its next run stops at once, and makes the call.
	// There is no call for a [PersistentStateMachine] whose database has the label of another group or cluster.
	OnDeleted func()
}

func (c *GroupConfig) validate() error {
	switch {
	case c.ID == 0:
		return errors.New("GroupConfig.ID is 0; it must be positive")
	case c.VoterCount < 0:
		return fmt.Errorf("GroupConfig.VoterCount is %d; it must not be negative", c.VoterCount)
	case c.StateMachine == nil:
		return fmt.Errorf("GroupConfig.StateMachine of group %d is nil", c.ID)
	}
	if err := checkVoters("GroupConfig.InitialVoters", c.InitialVoters); err != nil {
		return err
	}
	for i, job := range c.Jobs {
		if job.Name == "" || slices.ContainsFunc(c.Jobs[:i], func(other Job) bool { return other.Name == job.Name }) {
			return fmt.Errorf("GroupConfig.Jobs[%d].Name is %q; names must be set and distinct", i, job.Name)
		}
		if job.Run == nil {
			return fmt.Errorf("GroupConfig.Jobs[%d].Run of job %q is nil", i, job.Name)
		}
	}
	return checkExtensions(c.StateMachine)
}

func checkVoters(name string, voters []HostID) error {
	for i, voter := range voters {
		if voter == 0 || slices.Contains(voters[:i], voter) {
			return fmt.Errorf("%s is %v; host ids must be positive and distinct", name, voters)
		}
	}
	return nil
}
