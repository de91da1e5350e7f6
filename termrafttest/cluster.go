// Package termrafttest runs a termraft cluster inside a test, on an in-memory network and in-memory disks, so that a
// service's state machines and leader jobs can be tested under faults. It works in real time and under
// [testing/synctest], where a minute of faults takes milliseconds.
//
// The cluster fails the test if a job outlives its term, if replicas diverge, or if a snapshot does not restore to the
// state that it was taken of.
package termrafttest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// TB is the part of [testing.TB] that a [Cluster] uses.
type TB interface {
	Helper()
	Cleanup(function func())
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
	Fatalf(format string, arguments ...any)
}

// Config configures a [Cluster] whose state machines have type M. Exactly one of NewStateMachine, NewReplica and
// NewDatabaseDisk is required.
type Config[M termraft.StateMachine] struct {
	// HostCount is the number of hosts, whose ids start at 1. The default is 3.
	HostCount int
	// VoterCount makes only the first hosts initial voters. The others run the groups too, and wait for
	// [termraft.Group.AddMember]. The default is HostCount.
	VoterCount int
	// GroupCount is the number of groups, whose ids start at 1. The default is 1.
	GroupCount int
	// ElectionTimeout defaults to [termraft.DefaultElectionTimeout].
	ElectionTimeout time.Duration

	// NewStateMachine returns a state machine in its initial state. It is called for every start of a replica, and for
	// the replays of [Cluster.CheckReplicas].
	NewStateMachine func() M
	// NewReplica is NewStateMachine for a test that needs the host or the group, such as one of mixed versions. The
	// replays pass host 0.
	NewReplica func(host termraft.HostID, group termraft.GroupID) M
	// NewDatabaseDisk returns an empty disk for the database of one host, whose state machines then run as
	// [termraft.PersistentStateMachine]s. The database outlasts a restart, and a crash drops its unsynced writes. After
	// each SyncState, the cluster checks what a power loss would leave.
	NewDatabaseDisk func() DatabaseDisk[M]
	// CheckEveryStep also checks a power loss after each batch of entries, and before each read of a Restore. It is off
	// by default because it opens a clone of the database each time; turn it on in a test with few entries.
	CheckEveryStep bool
	// NewJobs returns the leader jobs of the replica that owns machine.
	NewJobs func(machine M) []termraft.Job
	// FormatState returns a text that is equal for two machines exactly if their states are. The default is the content
	// of a snapshot, which must then be deterministic, and which cannot show that the snapshot omits a field.
	FormatState func(machine M) string
	// ConfigureHost may change a host's configuration before each start.
	ConfigureHost func(config *termraft.Config)
	// Seed selects the unsynced data that survives [Cluster.CrashHost]. With zero, none does.
	Seed uint64
}

// Cluster is a set of hosts in one process. Its methods are safe for concurrent use, but those that start, stop or wait
// fail the test through Fatalf, and belong on the test's goroutine.
type Cluster[M termraft.StateMachine] struct {
	t       TB
	config  Config[M]
	network *memnet.Network
	// crashedHosts counts the crashed hosts whose goroutines are still ending.
	crashedHosts sync.WaitGroup
	closeOnce    sync.Once
	stepCount    atomic.Uint64 // seeds the power losses of CheckEveryStep

	mutex     sync.Mutex
	nodes     []node[M]
	histories map[termraft.GroupID]*history[M]
	random    *rand.Rand
	isClosed  bool
}

// node is what outlasts a host's restarts.
type node[M termraft.StateMachine] struct {
	// databaseDisk and database, which is that of the latest start, are nil without Config.NewDatabaseDisk.
	databaseDisk DatabaseDisk[M]
	database     *openDatabase[M]

	disk    *vfs.Memory
	process *process // nil while the host is down
	hook    vfs.Hook
	// stall, if not nil, blocks disk writes until it is closed.
	stall chan struct{}
}

// NewCluster starts the hosts and their groups, initializes the cluster, and does not wait for leaders. The end of the
// test closes the cluster.
func NewCluster[M termraft.StateMachine](t TB, config Config[M]) *Cluster[M] {
	t.Helper()
	config.HostCount, config.GroupCount = cmp.Or(config.HostCount, 3), cmp.Or(config.GroupCount, 1)
	config.VoterCount = cmp.Or(config.VoterCount, config.HostCount)
	config.ElectionTimeout = cmp.Or(config.ElectionTimeout, termraft.DefaultElectionTimeout)
	if newMachine := config.NewStateMachine; newMachine != nil && config.NewReplica == nil {
		config.NewStateMachine = nil
		config.NewReplica = func(termraft.HostID, termraft.GroupID) M { return newMachine() }
	}
	switch {
	case config.NewReplica == nil && config.NewDatabaseDisk == nil:
		t.Fatalf("termrafttest: Config.NewStateMachine is nil")
	case config.NewStateMachine != nil || config.NewReplica != nil && config.NewDatabaseDisk != nil:
		t.Fatalf("termrafttest: Config sets more than one of NewStateMachine, NewReplica and NewDatabaseDisk")
	case config.HostCount < 0:
		t.Fatalf("termrafttest: Config.HostCount is %d; it must be positive", config.HostCount)
	case config.GroupCount < 0:
		t.Fatalf("termrafttest: Config.GroupCount is %d; it must be positive", config.GroupCount)
	case config.VoterCount < 0 || config.VoterCount > config.HostCount:
		t.Fatalf("termrafttest: Config.VoterCount is %d; it must be between 1 and %d", config.VoterCount, config.HostCount)
	}
	c := &Cluster[M]{
		t: t, config: config, network: memnet.New(), nodes: make([]node[M], config.HostCount),
		histories: make(map[termraft.GroupID]*history[M]),
	}
	if config.Seed != 0 {
		c.random = rand.New(rand.NewPCG(config.Seed, 0))
	}
	for i := range c.nodes {
		c.nodes[i].disk = vfs.NewMemory()
	}
	t.Cleanup(c.Close)
	for _, id := range c.GetHostIDs() {
		c.resetDatabaseDisk(id)
		c.StartHost(id)
	}
	ctx, cancel := context.WithTimeout(context.Background(), max(time.Minute, 10*config.ElectionTimeout))
	defer cancel()
	if err := c.GetHost(1).InitCluster(ctx); err != nil && !errors.Is(err, termraft.ErrClusterExists) {
		t.Fatalf("termrafttest: %v", err) // ConfigureHost may have supplied the disks of an existing cluster
	}
	return c
}

// GetHostIDs returns the ids of all hosts, running or not, in ascending order.
func (c *Cluster[M]) GetHostIDs() []termraft.HostID {
	ids := make([]termraft.HostID, c.config.HostCount)
	for i := range ids {
		ids[i] = termraft.HostID(i + 1)
	}
	return ids
}

// lockNode locks c.mutex and returns the node of host id.
func (c *Cluster[M]) lockNode(id termraft.HostID) *node[M] {
	if id == 0 || id > termraft.HostID(len(c.nodes)) {
		c.t.Fatalf("termrafttest: host id is %d; it must be between 1 and %d", id, len(c.nodes))
	}
	c.mutex.Lock()
	return &c.nodes[id-1]
}

// GetHost returns a host, or nil while it is down.
func (c *Cluster[M]) GetHost(id termraft.HostID) *termraft.Host {
	n := c.lockNode(id)
	defer c.mutex.Unlock()
	if n.process == nil {
		return nil
	}
	return n.process.host
}

// GetGroup returns a host's replica of a group, or nil while it is not running.
func (c *Cluster[M]) GetGroup(host termraft.HostID, group termraft.GroupID) *termraft.Group {
	if running := c.GetHost(host); running != nil {
		replica, _ := running.Group(group)
		return replica
	}
	return nil
}

// GetStateMachine returns the state machine with which a host last started a group.
func (c *Cluster[M]) GetStateMachine(host termraft.HostID, group termraft.GroupID) M {
	c.t.Helper()
	machine, isFound := c.getHistory(group).findStateMachine(host)
	if !isFound {
		c.t.Fatalf("termrafttest: host %d has never started group %d", host, group)
	}
	return machine
}

// NewGroupConfig returns a checked configuration with a new state machine, for a test that calls
// [termraft.Host.StartGroup] itself or sets [termraft.Config].OnUnknownGroup.
func (c *Cluster[M]) NewGroupConfig(host termraft.HostID, group termraft.GroupID) termraft.GroupConfig {
	database := c.lockNode(host).database
	c.mutex.Unlock()
	var machine M
	if database == nil {
		machine = c.config.NewReplica(host, group)
	} else {
		c.getHistory(group).retireReplicas(database) // the new run changes their state
		machine = database.NewStateMachine(group)
	}
	checked := c.getHistory(group).addReplica(host, machine, database)
	config := termraft.GroupConfig{ID: group, StateMachine: checked.addOptionalInterfaces()}
	if voters := c.GetHostIDs()[:c.config.VoterCount]; host <= voters[len(voters)-1] {
		config.InitialVoters = voters
	}
	if c.config.NewJobs != nil {
		config.Jobs = c.config.NewJobs(machine)
	}
	return config
}

// Close ends all faults, closes the hosts and calls [Cluster.CheckReplicas]. Only the first call has an effect.
func (c *Cluster[M]) Close() {
	c.closeOnce.Do(func() {
		c.HealNetwork()
		var hosts sync.WaitGroup
		for _, id := range c.GetHostIDs() {
			c.RepairDisk(id)
			hosts.Go(func() { c.StopHost(id) })
		}
		hosts.Wait()
		c.crashedHosts.Wait()
		time.Sleep(time.Second) // so that the replay differs if Apply reads the clock
		c.CheckReplicas()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isClosed = true
	})
}

// writeOutput calls one of the test's output methods, unless the test may have ended.
func (c *Cluster[M]) writeOutput(write func(string, ...any), format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		write(format, arguments...)
	}
}

func (c *Cluster[M]) reportViolation(format string, arguments ...any) {
	c.writeOutput(c.t.Errorf, "termrafttest: "+format, arguments...)
}

// writerFunc adapts a function to io.Writer.
type writerFunc func(data []byte)

func (f writerFunc) Write(data []byte) (int, error) {
	f(data)
	return len(data), nil
}

// stuckJobMessage is what a host logs for a run that has outlived its term by three election timeouts.
const stuckJobMessage = "leader job ignores cancellation"

// stuckJobHandler passes on only the log records of stuck jobs.
type stuckJobHandler struct{ report func(details string) }

func (h stuckJobHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}
func (h stuckJobHandler) WithAttrs([]slog.Attr) slog.Handler { return h }
func (h stuckJobHandler) WithGroup(string) slog.Handler      { return h }

func (h stuckJobHandler) Handle(_ context.Context, record slog.Record) error {
	if record.Message == stuckJobMessage {
		details := ""
		for attribute := range record.Attrs {
			details += " " + attribute.String()
		}
		h.report(details)
	}
	return nil
}
