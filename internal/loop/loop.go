// Package loop owns all protocol state of one host: its replicas, their timers, and the calls that wait on them.
//
// The package is pure. A driver collects an Input, calls Loop.Step on one goroutine, and carries out the Output. Step
// does no I/O, runs no user code and never blocks, so the production runtime and the simulator drive the same code.
//
// The loop connects packages that are tested without it: raft (one replica's protocol), proposal (its calls), peer
// (other hosts), transfer (incoming snapshots) and replay. A proposal passes through handleSubmission (submission.go),
// then proposal.Tracker.Flush and dispatchApply (apply.go), which flushReplica (replica.go) calls in that order.
//
// Periodic work has three levels. A tick (timer.go) comes every heartbeat interval, or every third on an idle host
// (idle.go). A round is the one to three ticks in which every replica sends its heartbeats. Housekeeping
// (housekeeping.go) serves a replica with work in progress after every tick, and any other less often (traffic.go).
package loop

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/peer"
	"github.com/lorimer-scheduling/termraft/internal/proposal"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/replay"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/transfer"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Config configures a Loop.
type Config struct {
	// Ledger is that of the volume which the SpaceReports describe, or nil.
	Ledger *reserve.Ledger

	Host wire.HostID
	// HeldFences lists the hosts whose fences have no effect before a StoreRegistry without HoldsFences.
	HeldFences []wire.HostID
	// GetRestoredDirectory returns the id that a restore gives to the directory of a host. Only a restored host needs it.
	GetRestoredDirectory func(wire.HostID) wire.DirectoryID
	// AdmissionDelay is the time for which peers may hold back their first frames, because the host has a new address.
	AdmissionDelay time.Duration
	// IsRejoining makes the loop begin with new replica ids, which an adoption can take back.
	IsRejoining bool
	// AdoptionErr, unless nil, says why the host takes part in no group.
	AdoptionErr error
	// HasNewHistory says that the stored host state has a history id which is not on disk yet.
	HasNewHistory bool
	// ReplacedLineages maps a group that has not resumed its database since a recovery to the lineage that it had before.
	ReplacedLineages map[wire.GroupID]uint64
	// ConfiguredPeers lists the contacts whose answers decide which cluster an empty host joins.
	ConfiguredPeers []wire.HostID
	// Contacts lists the hosts that are asked about a rollback at the start, besides the members of the stored groups.
	Contacts         []wire.HostID
	ElectionTimeout  time.Duration
	AppVersion       uint64
	DisableBalancing bool
	Random           *rand.Rand
	Limits           Limits
	// SealsEveryWrite is termraft.Config.SealEveryWrite.
	SealsEveryWrite bool
	// TakeApplyTimes, unless nil, describes the runs of the state machines since its previous call. It must not block.
	TakeApplyTimes func() health.ApplyTimes
	// TakeCPUUsage, unless nil, describes the work of the process since its previous call. It must not block.
	TakeCPUUsage func() health.CPUUsage
	// GroupsPerTick is the group count for which a round of heartbeats takes one more tick. Zero selects the default.
	GroupsPerTick int
}

// Limits holds the loop's sizes, in bytes.
type Limits struct {
	raft.Limits
	BatchBytes       int // no further replica is added to a write batch of this size
	ChunkBytes       int // snapshot payload in one message
	SnapshotLogBytes int // least log growth between two snapshots of a group
	RetainedLogBytes int // least log growth after which a lagging follower no longer holds back compaction
	// These bound the compactable log that a group keeps for the readers of its change stream.
	StreamRetention      time.Duration
	StreamRetentionBytes int
}

// GetDefaultLimits returns the production limits for a host that may hold memoryBytes of entries.
func GetDefaultLimits(memoryBytes, snapshotLogBytes int) Limits {
	batchBytes := min(max(memoryBytes/4, 1<<20), 4<<20) // the buffers of the log and of the connections follow it
	return Limits{
		Limits: raft.Limits{
			AppendBytes: batchBytes / 16, GroupWindowBytes: 4 << 20, FrameBytes: batchBytes / 8, MemoryBytes: memoryBytes,
			// A host that catches up holds several copies of each link's window.
			LinkWindowBytes:  min(max(memoryBytes/4, 1<<20), 16<<20),
			QueriedReadCount: 64 << 10,
		},
		BatchBytes: batchBytes, ChunkBytes: 1 << 20,
		SnapshotLogBytes: snapshotLogBytes, RetainedLogBytes: 64 << 20,
	}
}

// Frame is an encoded frame from or to a peer.
type Frame = peer.Frame

// Submission is a call on one group.
type Submission struct {
	Group   *task.Group
	Request *request.Request
}

// Input is everything that has happened since the previous step. Step keeps no reference to its slices or frames.
type Input struct {
	Events      []Event
	Applied     []*task.Group // whose AppliedIndex has advanced
	Frames      []Frame
	Submissions []Submission
	Holds       Holds
	// DisableEarlyCommit is that of raft.Environment.
	DisableEarlyCommit bool
	// MaxWritesInFlight, if above 1, lets a write start before the previous ones have their results.
	MaxWritesInFlight int
}

// Output is the work that a step has made due. It is valid until the next step, except for Write and Tasks, which are
// valid until their completions are passed in.
type Output struct {
	Frames []Frame
	// Write, if its Batch is set, must be written until it succeeds or is withdrawn, with a WriteResult for every try.
	Write Write
	// WriteCount is the number of writes in flight.
	WriteCount int
	Applies    []task.ApplyBatch
	Tasks      []task.Task
	// Changed lists the groups that have a new View.
	Changed      []*task.Group
	LogRecords   []LogRecord
	Observations Observations
	Suspicions   []Suspicion
	GroupPeers   []GroupPeer
	// Demand is set unless the step has held its frames.
	Demand Demand
	// IsWriteHeld says that only Holds.Write has kept the step from starting a write.
	IsWriteHeld bool
}

// Write is one batch for the write-ahead log.
type Write struct {
	Number uint64 // never regresses; names the batch in its WriteResult
	Batch  *wal.Batch
	// MayOverlap says that a later write may follow before the result, so that the driver should try wal.Log.BeginWrite.
	MayOverlap bool
	// WithdrawalCount is the number of withdrawals that the loop knows of. If the driver has reported more, it drops the write.
	WithdrawalCount uint64

	canWithdraw bool
}

// LogRecord is a message for the host's log.
type LogRecord struct {
	Level      slog.Level
	Message    string
	Group      wire.GroupID // or zero
	Peer       wire.HostID  // or zero
	Err        error
	Attributes []slog.Attr
}

// Loop is the state of one host.
type Loop struct {
	config      Config
	environment raft.Environment
	stepCount   uint64
	holds       holdState

	// replicas holds every stored group that is not in tombstones, running the started ones, and dirty those that the current step must flush.
	replicas       map[wire.GroupID]*replica
	tombstones     map[wire.GroupID]wire.HardState
	running, dirty []*replica
	// proposing lists the replicas on the fast path that have new commands of this host.
	proposing []*replica
	// awake holds the running replicas that do not sleep, and until the next tick some that have stopped.
	awake    []*replica
	windows  [windowCount]window
	sleepers sleepers
	slots    []slot // see raft.Replica.GetSlot

	peers        *peer.Table
	calls        proposal.Host
	cluster      clusterState
	disk         disk
	timers       timers
	reads        readScheduler
	longReads    readScheduler
	replays      replay.Scheduler
	saves        saveScheduler
	condition    conditionMonitor
	receiver     *transfer.Receiver
	sender       *transfer.Sender
	fetches      map[wire.GroupID]*fetchSpace
	monitor      health.Monitor
	priority     leadership.PriorityTracker
	balancer     leadership.Balancer
	housekeeping housekeeping
	stats        Stats
	electionLog  electionLog

	output         Output
	applyItems     []task.ApplyItem
	peakApplyItems int // since the last tick
	// The remaining fields are scratch space.
	activeLinks   []*health.Link
	expiredTimers []*replica
	peerLoads     []int
	envelope      wire.Envelope
	decoder       wire.Decoder
}

// New returns the loop of a host that has recovered and migrated stored. now is a positive monotonic time.
func New(config Config, stored *wire.StoredHost, now time.Duration) *Loop {
	l := &Loop{config: config, replicas: make(map[wire.GroupID]*replica, len(stored.Groups))}
	l.environment = raft.Environment{
		Host: config.Host, ElectionTimeout: config.ElectionTimeout, Limits: config.Limits.Limits,
		Random: config.Random, Now: now, TicksPerRound: 1, ApplyRecord: l.applyRecord, PrefetchRecords: l.prefetchRecords,
	}
	boot := wire.BootID(l.environment.DrawID())
	l.environment.Boot = boot
	l.timers = timers{tickAt: now, noticeAt: raft.Never, linkCheckAt: raft.Never, exchangeAt: raft.Never}
	l.monitor = health.NewMonitor(now, config.ElectionTimeout)
	l.priority = leadership.PriorityTracker{ElectionTimeout: config.ElectionTimeout, IgnoresSlowness: config.DisableBalancing}
	for i := range stored.Groups {
		l.addReplica(&stored.Groups[i])
	}
	l.recoverIdentity(stored, boot)
	l.cluster.hasJoined = l.peers.GetIncarnation() != 0
	l.replays = replay.Scheduler{
		BudgetBytes:  config.Limits.GroupWindowBytes + config.Limits.MemoryBytes/16,
		MaxReadBytes: maxActiveReads * config.Limits.AppendBytes,
	}
	l.receiver = transfer.NewReceiver(&l.environment, config.Limits.ChunkBytes, l.startTask)
	l.sender = transfer.NewSender(&l.environment, config.Limits.ChunkBytes, l.startTask)
	l.receiver.AdmitWrite = l.admitWrite
	l.fetches = map[wire.GroupID]*fetchSpace{}
	if config.Ledger == nil {
		l.config.Ledger = &reserve.Ledger{}
	}
	l.calls = proposal.Host{
		Environment: &l.environment, Peers: l.peers, Monitor: &l.monitor,
		CommitLatency:  &l.stats.CommitLatency,
		PublishView:    func(id wire.GroupID) { l.publishView(l.replicas[id], false) },
		EnsureSnapshot: l.ensureSnapshot,
	}
	return l
}

// Step processes input at the monotonic time now, and returns the work that is due.
func (l *Loop) Step(now time.Duration, input *Input) *Output {
	l.beginStep(now)
	l.setHolds(input.Holds)
	l.disk.maxWriteCount = input.MaxWritesInFlight
	l.environment.DisableEarlyCommit = input.DisableEarlyCommit
	for _, event := range input.Events {
		event.handle(l)
	}
	for _, group := range input.Applied {
		if r := l.findRunning(group); r != nil {
			l.markDirtyByTraffic(r)
		}
	}
	for i := range input.Frames {
		l.handleFrame(&input.Frames[i])
	}
	l.prefetchSubmissions(input.Submissions)
	for _, submission := range input.Submissions {
		l.handleSubmission(submission)
	}
	// Timers run last, so that no timeout expires for a peer whose frame has already arrived.
	l.runTimers()
	l.dispatchCommands()
	l.flushReplicas()
	l.environment.CheckFastQuorums()
	l.flushReplicas()
	for l.calls.GrantTurns() {
		l.flushReplicas()
	}
	l.finishInitialization()
	l.summarizeHost()
	l.startTasks()
	l.finishBatches()
	l.startWrite()
	l.finishFrames()
	l.reportDemand()
	l.advanceTickForWork()
	l.publishStats()
	return &l.output
}

func (l *Loop) beginStep(now time.Duration) {
	e := &l.environment
	o := &l.output
	if now-e.Now > pauseThreshold.ToDuration(e.ElectionTimeout) {
		// The process was paused, so the peers' silence means nothing until their frames have been read.
		e.ResumeAt = now + 2*e.GetHeartbeatInterval()
	}
	if l.stepCount > 0 { // the first step follows the recovery, which is no delay
		l.monitor.RecordStep(now, max(l.GetDeadline(), e.Now))
	}
	e.Now = now
	l.stepCount++
	e.Step = l.stepCount
	if l.stepCount > 1 {
		o.LogRecords = o.LogRecords[:0] // the first step also returns the log records of recovery
	}
	o.Frames = Reuse(o.Frames)
	o.Applies = Reuse(o.Applies)
	o.Tasks = Reuse(o.Tasks)
	o.Changed = Reuse(o.Changed)
	o.Write = Write{}
	o.Observations = Observations{}
	o.Suspicions = o.Suspicions[:0]
	o.GroupPeers = o.GroupPeers[:0]
	clear(l.applyItems)
	l.peakApplyItems = max(l.peakApplyItems, len(l.applyItems))
	l.applyItems = l.applyItems[:0]
}

// A burst leaves at most this capacity behind in a reused slice. Apply items are large, so they have a lower bound.
const maxReusedElements, maxReusedApplyItems = 64 << 10, 4 << 10

// Reuse empties elements and drops their references.
func Reuse[T any](elements []T) []T {
	if cap(elements) > maxReusedElements && len(elements) < cap(elements)/16 {
		return nil
	}
	clear(elements)
	return elements[:0]
}

// shrinkApplyItems frees the array of apply items if no step since the last tick has needed a sixteenth of it.
func (l *Loop) shrinkApplyItems() {
	if cap(l.applyItems) > max(maxReusedApplyItems, 16*l.peakApplyItems) && len(l.applyItems) == 0 {
		l.applyItems = nil
	}
	l.peakApplyItems = 0
}

func (l *Loop) addLogRecord(record LogRecord) {
	l.output.LogRecords = append(l.output.LogRecords, record)
}

func (l *Loop) markDirty(r *replica) {
	l.requestHousekeeping(r)
	l.queueFlush(r)
}

func (l *Loop) queueFlush(r *replica) {
	if !r.isDirty {
		r.isDirty = true
		l.dirty = append(l.dirty, r)
	}
}

// flushReplicas flushes the dirty replicas, including those that a flush makes dirty or unblocks.
func (l *Loop) flushReplicas() {
	e := &l.environment
	for i := 0; i < len(l.dirty) || len(e.FlushDue) > 0; i++ {
		for _, id := range e.FlushDue {
			l.markDirtyByTraffic(l.findReplica(id))
		}
		e.FlushDue = e.FlushDue[:0]
		if i < len(l.dirty) {
			r := l.dirty[i]
			r.isDirty = false
			l.flushReplica(r)
		}
	}
	l.timers.hasWork = l.timers.hasWork || len(l.dirty) > 0
	l.dirty = l.dirty[:0]
}

// listReplicas returns all stored replicas in ascending order of group.
func (l *Loop) listReplicas() []*replica {
	l.expandTombstones()
	replicas := make([]*replica, 0, len(l.replicas))
	for _, r := range l.replicas {
		replicas = append(replicas, r)
	}
	slices.SortFunc(replicas, func(a, b *replica) int { return cmp.Compare(a.id, b.id) })
	return replicas
}
