package host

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
	"github.com/lorimer-scheduling/termraft/internal/watch"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Owner is the public API's handle on a Replica.
type Owner interface {
	// HandleView is called after the replica has got a new view. It must not block.
	HandleView()
}

// ReplicaConfig configures a Replica.
type ReplicaConfig struct {
	ID            wire.GroupID
	InitialVoters []wire.HostID
	VoterCount    int
	StateMachine  apply.StateMachine
	Extensions    apply.Extensions
	EventSource   *watch.Source // or nil
	// Machine identifies the program's state machine, which StateMachine adapts.
	Machine   MachineIdentity
	Jobs      []job.Job
	OnDeleted func() // or nil
}

// Replica is one run of this host's replica of a group. Its exported fields are set by Host.NewReplica.
type Replica struct {
	Handle     *task.Group
	Supervisor *job.Supervisor
	Owner      Owner
	Events     *watch.Hub // nil without ReplicaConfig.EventSource

	host         *Host
	mailbox      apply.Mailbox
	entryLookups entryLookups

	machine MachineIdentity
	// hasUsedMachine says that the state machine has state from the previous run, which a restore must replace.
	hasUsedMachine bool
	// isStopRequested says that the program has stopped the replica, and hasSnapshot that it had a snapshot then.
	isStopRequested, hasSnapshot atomic.Bool
	onDeleted                    func()

	stopOnce sync.Once
	// machineDone is closed when the stopped group's state machine has returned, and done when its jobs have too.
	machineDone, done chan struct{}
}

// NewReplica returns a replica that has not been started.
func (h *Host) NewReplica(config *ReplicaConfig, owner Owner) *Replica {
	r := &Replica{
		Handle: task.NewGroup(config.ID, slices.Sorted(slices.Values(config.InitialVoters))), Owner: owner,
		host: h, machine: config.Machine, machineDone: make(chan struct{}), done: make(chan struct{}),
	}
	r.onDeleted = config.OnDeleted
	if config.OnDeleted != nil && config.Extensions.Labeler != nil {
		r.onDeleted = r.protectForeignDatabase(config.OnDeleted)
	}
	r.Handle.VoterCount = config.VoterCount
	r.Handle.HasDatabase = config.Extensions.Database != nil
	r.Handle.HasLabel = config.Extensions.Labeler != nil
	r.Handle.HasHash = config.Extensions.Hasher != nil
	r.Handle.Stager = config.Extensions.Stager
	r.Handle.Quota.Host = &h.Quota
	r.Handle.Driver = (*replicaDriver)(r)
	if config.EventSource != nil {
		r.Events = r.newEventHub(*config.EventSource)
	}
	r.mailbox.Machine = apply.Machine{
		Group: r.Handle, StateMachine: config.StateMachine, Extensions: config.Extensions, Events: r.Events,
		Storage: h.Engine.Storage, Sink: h.Engine, AppVersion: h.config.AppVersion, ClusterID: h.config.ClusterID,
		Histories: h.Registry, MeasuresHashes: true,
	}
	r.mailbox.Machine.SetValueCache(&h.SessionValues)
	r.Supervisor = job.NewSupervisor(job.Config{
		Group: job.GroupName{ClusterID: h.config.ClusterID, ID: config.ID},
		Jobs:  config.Jobs, ElectionTimeout: h.config.ElectionTimeout, Replica: (*replicaDriver)(r),
		Counters: &h.JobCounters, Label: fmt.Sprintf("host %d group %d", h.config.HostID, config.ID),
	})
	return r
}

// protectForeignDatabase keeps onDeleted from erasing the data of another group or cluster.
func (r *Replica) protectForeignDatabase(onDeleted func()) func() {
	return func() {
		if err := r.mailbox.Machine.CheckOwner(); err != nil {
			r.host.Engine.Log(loop.LogRecord{
				Level: slog.LevelError, Message: "not calling GroupConfig.OnDeleted", Group: r.Handle.ID, Err: err,
			})
			return
		}
		onDeleted()
	}
}

// Stop is StopAndWait, but first takes a snapshot if the replica has none. A database gets one too, because no
// backup can read it once the replica has stopped.
func (r *Replica) Stop(ctx context.Context) error {
	r.Handle.IsFromCallback.Store(false)
	r.ensureSnapshot(ctx)
	return r.StopAndWait(ctx)
}

func (r *Replica) ensureSnapshot(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, finalSnapshotTimeout.ToDuration(r.host.config.ElectionTimeout))
	defer cancel()
	if ctx.Err() == nil && r.beginCall(request.KindSnapshot, 1).waitForResult(ctx).Index > 0 {
		r.hasSnapshot.Store(true)
	}
}

// stopForTakeover stops the replica. A restore may take any time, but a job that ignores its cancellation is given up.
func (r *Replica) stopForTakeover() {
	if !r.Handle.HasDatabase {
		r.ensureSnapshot(context.Background())
	}
	r.isStopRequested.Store(true)
	r.beginStop()
	select {
	case <-r.machineDone:
		runBounded(3*r.host.config.getGracePeriod(), r.StopAndWait)
	case <-r.host.closed:
	}
}

// StopAndWait stops the replica, and waits until its state machine and jobs have returned, or ctx is done.
func (r *Replica) StopAndWait(ctx context.Context) error {
	r.Handle.IsFromCallback.Store(false)
	r.isStopRequested.Store(true)
	r.beginStop()
	select {
	case <-r.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *Replica) beginStop() {
	r.stopOnce.Do(func() {
		stop := &request.Request{Kind: request.KindStop, StartedAt: r.host.Engine.GetTime()}
		r.Post(stop)
		go func() {
			<-stop.GetDoneChannel()
			r.host.pool.WaitDrained(&r.mailbox)
			r.mailbox.Machine.ReleaseValues()
			if r.Events != nil {
				r.Events.Close()
			}
			close(r.machineDone)
			r.Supervisor.Refresh()
			r.Supervisor.Wait()
			r.host.unregisterReplica(r)
			close(r.done)
		}()
	})
}

// replicaDriver holds the methods through which the engine and the supervisor reach a Replica.
type replicaDriver Replica

func getReplica(handle *task.Group) *Replica {
	driver, _ := handle.Driver.(*replicaDriver)
	return (*Replica)(driver)
}

// getMailbox returns the queue in which the apply pool collects the entries of handle's group.
func getMailbox(handle *task.Group) *apply.Mailbox { return &getReplica(handle).mailbox }

// HandleView implements task.Driver.
func (d *replicaDriver) HandleView() {
	d.Supervisor.Refresh()
	d.Owner.HandleView()
	if d.Events != nil {
		d.Events.RefreshStatus()
	}
	if d.Handle.IsStopped.Load() {
		(*Replica)(d).beginStop() // the loop stops a destroyed group by itself
	}
}

// GetServingTerm implements job.Replica.
func (d *replicaDriver) GetServingTerm() uint64 {
	if view := d.Handle.GetView(); view.IsServing {
		return view.Term
	}
	return 0
}

// HandleFailure implements job.Replica.
func (d *replicaDriver) HandleFailure(message string, err error) {
	d.host.Engine.Log(loop.LogRecord{Level: slog.LevelWarn, Message: message, Group: d.Handle.ID, Err: err})
}

// SetJobsFaulty implements job.Replica.
func (d *replicaDriver) SetJobsFaulty(isFaulty bool) {
	d.Handle.JobsFaulty.Store(isFaulty)
	d.host.Engine.PostEvent(loop.WakeGroup{Group: d.Handle})
}

// AvoidLeadership implements job.Replica.
func (d *replicaDriver) AvoidLeadership(duration time.Duration) {
	d.Handle.JobsFailingUntil.Store(int64(d.host.Engine.GetTime() + duration))
	d.host.Engine.PostEvent(loop.WakeGroup{Group: d.Handle})
}
