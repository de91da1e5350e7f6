package termraft

import (
	"context"
	"fmt"
	"reflect"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/job"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Group is this host's replica of one group, from [Host.StartGroup] to [Group.Stop].
//
// A call that can change the group is fenced like [Term.Propose] if its handle is from [Term.Group], or if its context
// derives from a job's context or a [Term.Context] of this group. Those calls are the proposals, session calls,
// membership changes, step-downs and leadership transfers.
type Group struct {
	*groupState
	// run fences the calls of a handle from Term.Group, and is nil in any other handle.
	run     *job.Run
	options CallOptions
}

// groupState is what all handles of one replica share.
type groupState struct {
	// root is the handle from Host.StartGroup. Calls in progress refer to it, so that other handles can stay on the stack.
	root       *Group
	host       *Host
	handle     *task.Group
	replica    *host.Replica
	supervisor *job.Supervisor
	machine    StateMachine
	// refusal is the result of every ProposeAsync that congestion refuses, so that overload costs no allocation.
	refusal Future

	// promotionTerm is the term whose promotion job is running, or zero.
	promotionTerm atomic.Uint64
	// restoreCount is the current StateEpoch.
	restoreCount atomic.Uint64
}

func newGroup(h *Host, config *GroupConfig) *Group {
	g := &Group{groupState: &groupState{host: h, machine: config.StateMachine}}
	var jobs []job.Job
	for _, spec := range config.Jobs {
		jobs = append(jobs, job.Job{Name: spec.Name, Run: func(run *job.Run) error {
			return spec.Run(run.Context, g.newTerm(run))
		}})
	}
	if user, isUser := config.StateMachine.(DiskUser); isUser {
		user.SetDisk(h.disk)
	}
	extensions := findExtensions(config.StateMachine)
	if extensions.Stager != nil {
		extensions.Stager = restoreCountingStager{extensions.Stager, &g.restoreCount}
	}
	machine := &restoreCountingMachine{stateMachineAdapter{StateMachine: config.StateMachine}, &g.restoreCount}
	g.createReplica(&host.ReplicaConfig{
		ID: wire.GroupID(config.ID), InitialVoters: convertIDs[wire.HostID](config.InitialVoters), Jobs: jobs,
		VoterCount: config.VoterCount, OnDeleted: config.OnDeleted,
		StateMachine: machine, EventSource: findEventSource(config.StateMachine), Extensions: extensions,
		Machine: host.IdentifyMachine(reflect.ValueOf(config.StateMachine)),
	})
	if g.replica.Events != nil {
		machine.emitter = &g.replica.Events.Emitter
	}
	return g
}

func (h *Host) newCatalogReplica(state *catalogstate.State) *host.Replica {
	g := &Group{groupState: &groupState{host: h}}
	g.createReplica(&host.ReplicaConfig{
		ID: wire.CatalogGroup, StateMachine: state, Extensions: apply.Extensions{Hasher: state},
	})
	return g.replica
}

func (g *Group) createReplica(config *host.ReplicaConfig) {
	g.root, g.refusal.group = g, g
	g.refusal.request.Abort(ErrOverloaded)
	g.replica = g.host.core.NewReplica(config, (*groupOwner)(g))
	g.handle = g.replica.Handle
	g.supervisor = g.replica.Supervisor
}

// ID returns the group's id.
func (g *Group) ID() GroupID { return GroupID(g.handle.ID) }

// GetStateMachine returns the [GroupConfig].StateMachine with which this replica was started.
func (g *Group) GetStateMachine() StateMachine { return g.machine }

// StepDown hands leadership to the best follower, and returns once another term has a leader. It fails with
// [ErrNotLeader] if this replica does not lead. Proposals made meanwhile wait and commit.
func (g *Group) StepDown(ctx context.Context) error {
	call, view := g.newRequest(request.KindStepDown), g.handle.GetView()
	call.Fence = view.Term
	if !view.IsLeader {
		call.Abort(ErrTermEnded)
	}
	_, err := g.call(ctx, g.fenceByHandle(call))
	return err
}

// TransferLeadership makes the voter on target the leader. It works on any replica, and has the time bound of
// [Group.Propose]. Leader balancing does not undo it. It fails with [ErrInvalidChange] if target is draining or has no
// working disk, and stays so for half an election timeout.
func (g *Group) TransferLeadership(ctx context.Context, target HostID) error {
	call := g.fenceByHandle(g.newRequest(request.KindTransfer))
	call.Argument = uint64(target)
	if target == 0 {
		call.Abort(fmt.Errorf("%w: target is 0", ErrInvalidChange))
	}
	_, err := g.call(ctx, call)
	return err
}

// Snapshot stores a snapshot of everything that this replica has applied, and returns its index. Only ctx bounds it.
// With a [StateHasher], it waits up to three election timeouts for a majority to confirm the hash, and fails rather than
// replace a snapshot while a voter disputes it. The host also takes snapshots by itself.
func (g *Group) Snapshot(ctx context.Context) (index uint64, err error) {
	result := g.callUnclassified(ctx, g.newRequest(request.KindSnapshot))
	return result.Index, result.Err
}

// Stop stops this replica and keeps its data. A leader hands over first. Calls in progress end with [ErrClosed].
//
// Stop returns once the state machine and the jobs have returned; only then can the group be started again. If ctx is
// done first, the stop continues in the background. A job must therefore not wait for its own group's Stop.
//
// If the replica has no snapshot, Stop first takes one, for at most half an election timeout. The next start then begins
// with Restore, so it may use the same state machine. Without a snapshot, [Host.StartGroup] needs a new one.
// A [PersistentStateMachine] needs that snapshot only for a backup while the group is stopped on all hosts. If it is
// large, call [Group.Snapshot] first.
func (g *Group) Stop(ctx context.Context) error {
	return g.replica.Stop(ctx)
}

// groupOwner holds the method through which a host.Replica reaches its Group.
type groupOwner Group

// HandleView implements host.Owner.
func (o *groupOwner) HandleView() { (*Group)(o).startPromotion() }

func getGroup(replica *host.Replica) *Group {
	owner, _ := replica.Owner.(*groupOwner)
	return (*Group)(owner)
}

func listGroups(replicas []*host.Replica) []*Group {
	var groups []*Group
	for _, replica := range replicas {
		groups = append(groups, getGroup(replica))
	}
	return groups
}
