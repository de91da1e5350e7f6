package termraft

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/job"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Group is this host's replica of one group, from [Host.StartGroup] to [Group.Stop].
type Group struct {
	host       *Host
	handle     *task.Group
	mailbox    apply.Mailbox
	supervisor *job.Supervisor
	// refusal is the result of every ProposeAsync that congestion refuses, so that overload costs no allocation.
	refusal Future

	// promotionTerm is the term whose promotion job is running, or zero.
	promotionTerm atomic.Uint64

	machine machineIdentity
	// isFromCallback says that Config.OnUnknownGroup has started the replica, and no StartGroup call has claimed it.
	isFromCallback atomic.Bool
	// isStopRequested says that the program has stopped the replica, and hasSnapshot that it had a snapshot then.
	isStopRequested, hasSnapshot atomic.Bool

	stopOnce sync.Once
	// machineDone is closed when the stopped group's state machine has returned, and done when its jobs have too.
	machineDone, done chan struct{}
}

func newGroup(h *Host, config *GroupConfig) *Group {
	voters := convertIDs[wire.HostID](config.InitialVoters)
	slices.Sort(voters)
	g := &Group{
		host: h, handle: task.NewGroup(wire.GroupID(config.ID), voters),
		machineDone: make(chan struct{}), done: make(chan struct{}), machine: identifyMachine(config.StateMachine),
	}
	g.refusal.group = g
	g.refusal.request.Abort(ErrOverloaded)
	g.handle.Quota.Host = &h.quota
	g.handle.Driver = (*groupDriver)(g)
	g.mailbox.Machine = apply.Machine{
		Group: g.handle, StateMachine: stateMachineAdapter{config.StateMachine},
		Storage: h.engine.Storage, Sink: h.engine,
	}
	var jobs []job.Job
	for _, spec := range config.Jobs {
		jobs = append(jobs, job.Job{Name: spec.Name, Run: func(run *job.Run) error {
			return spec.Run(run.Context, &Term{group: g, run: run})
		}})
	}
	g.supervisor = job.NewSupervisor(job.Config{
		Jobs: jobs, ElectionTimeout: h.config.ElectionTimeout, Replica: (*groupDriver)(g), Counters: &h.jobCounters,
		Label: fmt.Sprintf("host %d group %d", h.config.HostID, config.ID),
	})
	return g
}

// ID returns the group's id.
func (g *Group) ID() GroupID { return GroupID(g.handle.ID) }

// StepDown hands leadership to the best follower, and returns once another term has a leader. It fails with
// [ErrNotLeader] if this replica does not lead. Proposals made meanwhile wait and commit.
func (g *Group) StepDown(ctx context.Context) error {
	future, view := g.newFuture(request.KindStepDown), g.handle.GetView()
	future.request.Fence = view.Term
	if !view.IsLeader {
		future.request.Abort(ErrTermEnded)
	}
	_, err := g.call(ctx, future)
	return err
}

// TransferLeadership makes the voter on target the leader. It works on any replica, and has the time bound of
// [Group.Propose]. Leader balancing does not undo it.
func (g *Group) TransferLeadership(ctx context.Context, target HostID) error {
	future := g.newFuture(request.KindTransfer)
	future.request.Argument = uint64(target)
	if target == 0 {
		future.request.Abort(fmt.Errorf("%w: target is 0", ErrInvalidChange))
	}
	_, err := g.call(ctx, future)
	return err
}

// Snapshot stores a snapshot of everything that this replica has applied, and returns its index. Only ctx bounds it.
// The host also takes snapshots by itself.
func (g *Group) Snapshot(ctx context.Context) (index uint64, err error) {
	result, err := g.callUnclassified(ctx, g.newFuture(request.KindSnapshot))
	return result.Index, err
}

// Stop stops this replica and keeps its data. A leader hands over first. Calls in progress end with [ErrClosed].
//
// Stop returns once the state machine and the jobs have returned; only then can the group be started again. If ctx is
// done first, the stop continues in the background. A job must therefore not wait for its own group's Stop.
//
// If the replica has no snapshot, Stop first takes one, for at most half an election timeout. The next start then begins
// with Restore, so it may use the same state machine. Without a snapshot, [Host.StartGroup] needs a new one.
func (g *Group) Stop(ctx context.Context) error {
	g.ensureSnapshot(ctx)
	return g.stopAndWait(ctx)
}

func (g *Group) ensureSnapshot(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, g.host.config.ElectionTimeout/2)
	defer cancel()
	future := g.newFuture(request.KindSnapshot)
	future.request.Argument = 1
	if result, _ := g.callUnclassified(ctx, future); result.Index > 0 {
		g.hasSnapshot.Store(true)
	}
}

// stopForTakeover stops the replica. A restore may take any time, but a job that ignores its cancellation is given up.
func (g *Group) stopForTakeover() {
	g.ensureSnapshot(context.Background())
	g.isStopRequested.Store(true)
	g.beginStop()
	select {
	case <-g.machineDone:
		runBounded(3*g.host.config.getGracePeriod(), g.stopAndWait)
	case <-g.host.closed:
	}
}

func (g *Group) stopAndWait(ctx context.Context) error {
	g.isStopRequested.Store(true)
	g.beginStop()
	select {
	case <-g.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *Group) beginStop() {
	g.stopOnce.Do(func() {
		stop := &g.newFuture(request.KindStop).request
		g.post(stop)
		go func() {
			<-stop.GetDoneChannel()
			g.host.pool.WaitDrained(&g.mailbox)
			close(g.machineDone)
			g.supervisor.Refresh()
			g.supervisor.Wait()
			g.host.unregisterGroup(g)
			close(g.done)
		}()
	})
}

// groupDriver holds the methods through which the engine and the supervisor reach a Group.
type groupDriver Group

func getGroup(handle *task.Group) *Group {
	driver, _ := handle.Driver.(*groupDriver)
	return (*Group)(driver)
}

// getMailbox returns the queue in which the apply pool collects the entries of handle's group.
func getMailbox(handle *task.Group) *apply.Mailbox { return &getGroup(handle).mailbox }

// HandleView implements task.Driver.
func (d *groupDriver) HandleView() {
	d.supervisor.Refresh()
	(*Group)(d).startPromotion()
	if d.handle.IsStopped.Load() {
		(*Group)(d).beginStop() // the loop stops a destroyed group by itself
	}
}

// GetServingTerm implements job.Replica.
func (d *groupDriver) GetServingTerm() uint64 {
	if view := d.handle.GetView(); view.IsServing {
		return view.Term
	}
	return 0
}

// HandleFailure implements job.Replica.
func (d *groupDriver) HandleFailure(message string, err error) {
	d.host.engine.Log(loop.LogRecord{Level: slog.LevelWarn, Message: message, Group: d.handle.ID, Err: err})
}

// SetJobsFaulty implements job.Replica.
func (d *groupDriver) SetJobsFaulty(isFaulty bool) { d.handle.JobsFaulty.Store(isFaulty) }

// AvoidLeadership implements job.Replica.
func (d *groupDriver) AvoidLeadership(duration time.Duration) {
	d.handle.JobsFailingUntil.Store(int64(d.host.engine.GetTime() + duration))
}

type stateMachineAdapter struct{ StateMachine }

// Apply implements apply.StateMachine.
func (a stateMachineAdapter) Apply(position wire.Position, data []byte) any {
	return a.StateMachine.Apply(Entry{Index: position.Index, Term: position.Term, Data: data})
}
