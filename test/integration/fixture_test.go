package termraft_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type (
	hostID  = termraft.HostID
	groupID = termraft.GroupID
)

const (
	electionTimeout = termraft.DefaultElectionTimeout
	callBound       = 2 * electionTimeout
	recoveryBound   = 5 * time.Second
)

// options configures a fixture. The zero value gives three hosts with one group, no balancing and virtual time.
type options struct {
	hostCount, voterCount, groupCount int
	electionTimeout                   time.Duration
	newJobs                           func(*machine) []termraft.Job
	configure                         func(*termraft.Config)
	seed                              uint64
	isRealTime                        bool
	// expectsStuckJob makes the cluster's report of a stuck job required instead of fatal.
	expectsStuckJob bool
	// disablesRelays is for a test whose cut links must stay visible to Raft.
	disablesRelays bool
}

// fixture is a cluster that also checks that each term has one leader and that no payload is applied twice.
type fixture struct {
	*termrafttest.Cluster[*machine]
	t       *testing.T
	options options
	ledger  ledger
	logs    logBuffer
	// prepare, if set, is called on each new state machine.
	prepare atomic.Pointer[func(*machine)]
	leaders sync.Map // from [2]uint64{group, term} to *termraft.Term
}

// runCluster runs test in parallel with other tests.
func runCluster(t *testing.T, o options, test func(t *testing.T, c *fixture)) {
	t.Parallel()
	runClusterAlone(t, o, test)
}

func runClusterAlone(t *testing.T, o options, test func(t *testing.T, c *fixture)) {
	if o.isRealTime {
		test(t, newFixture(t, o))
	} else {
		synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, o)) })
	}
}

// runCases runs test on a new cluster for each of cases.
func runCases[T any](t *testing.T, o options, cases map[string]T, test func(t *testing.T, c *fixture, value T)) {
	t.Parallel()
	for name, value := range cases {
		t.Run(name, func(t *testing.T) { runCluster(t, o, func(t *testing.T, c *fixture) { test(t, c, value) }) })
	}
}

// clocks maps subtest names to options.isRealTime.
var clocks = map[string]bool{"virtual time": false, "real time": true}

// stuckJobFilter counts the reports of stuck jobs, and passes all other failures on.
type stuckJobFilter struct {
	*testing.T
	count atomic.Int64
}

func (f *stuckJobFilter) Errorf(format string, arguments ...any) {
	if text := fmt.Sprintf(format, arguments...); strings.Contains(text, "a job outlives its term") {
		f.count.Add(1)
	} else {
		f.Error(text)
	}
}

func newFixture(t *testing.T, o options) *fixture {
	c := &fixture{t: t, options: o, ledger: ledger{t: t, positions: make(map[string]position)}}
	if o.configure != nil && !o.isRealTime {
		// Close does not wait for a connection whose Write ignores it, as those of limitBandwidth do.
		t.Cleanup(func() { time.Sleep(10 * time.Second) })
	}
	var reporter termrafttest.TB = t
	if o.expectsStuckJob {
		filter := &stuckJobFilter{T: t}
		reporter = filter
		t.Cleanup(func() { expectTrue(t, filter.count.Load() > 0, "no stuck job was reported") })
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the hosts logged:\n%.6000s", c.logs.String())
		}
	})
	c.Cluster = termrafttest.NewCluster(reporter, termrafttest.Config[*machine]{
		HostCount: o.hostCount, VoterCount: o.voterCount, GroupCount: o.groupCount, ElectionTimeout: o.electionTimeout,
		Seed: o.seed, FormatState: (*machine).formatState, NewStateMachine: c.newMachine, NewJobs: c.newJobs,
		ConfigureHost: func(config *termraft.Config) {
			config.DisableLeaderBalancing, config.Logger = true, slog.New(slog.NewTextHandler(&c.logs, nil))
			config.DisableRelays = o.disablesRelays
			if o.configure != nil {
				o.configure(config)
			}
		},
	})
	return c
}

func (c *fixture) newMachine() *machine {
	m := &machine{ledger: &c.ledger}
	if prepare := c.prepare.Load(); prepare != nil {
		(*prepare)(m)
	}
	return m
}

func (c *fixture) newJobs(m *machine) []termraft.Job {
	jobs := makeJobs("leader check", func(_ context.Context, term *termraft.Term) error {
		key := [2]uint64{uint64(term.Group().ID()), term.Number()}
		if _, isKnown := c.leaders.LoadOrStore(key, term); isKnown {
			c.t.Errorf("term %d of group %d has started twice", key[1], key[0])
		}
		return nil
	})
	if c.options.newJobs != nil {
		jobs = append(jobs, c.options.newJobs(m)...)
	}
	return jobs
}

func makeJobs(name string, run func(context.Context, *termraft.Term) error) []termraft.Job {
	return []termraft.Job{{Name: name, Run: run}}
}

// withJob returns options under which every replica has run as its job.
func withJob(run func(context.Context, *termraft.Term) error) options {
	return options{newJobs: func(*machine) []termraft.Job { return makeJobs("subject", run) }}
}

// startPrepared starts a host whose state machines have been passed to prepare.
func (c *fixture) startPrepared(host hostID, prepare func(*machine)) {
	c.prepare.Store(&prepare)
	defer c.prepare.Store(nil)
	c.StartHost(host)
}

// getReplica and the methods below concern group 1.
func (c *fixture) getReplica(host hostID) *termraft.Group { return c.GetGroup(host, 1) }

func (c *fixture) getStatus(host hostID) termraft.Status { return c.getReplica(host).Status() }

// setLeader makes host the leader, lets all replicas catch up, and returns the leader's replica.
func (c *fixture) setLeader(host hostID) *termraft.Group {
	c.t.Helper()
	c.SetLeader(1, host)
	c.WaitForReplicas(1)
	return c.getReplica(host)
}

func (c *fixture) getTerm(host hostID) *termraft.Term {
	c.t.Helper()
	term, isLeader := c.getReplica(host).CurrentTerm()
	if !isLeader {
		c.t.Fatalf("host %d has no current term: %+v", host, c.getStatus(host))
	}
	return term
}

// commit commits count new payloads of at least size bytes.
func (c *fixture) commit(count, size int) {
	c.t.Helper()
	leader := c.getReplica(c.WaitForLeader(1))
	futures := make([]*termraft.Future, count)
	for i := range futures {
		futures[i] = leader.ProposeAsync(newPayload(size))
	}
	for _, future := range futures {
		_, err := future.Wait()
		requireNoError(c.t, err)
	}
}

// waitForVoters waits until the members of group 1 are exactly voters, and all of them vote and know it.
func (c *fixture) waitForVoters(voters ...hostID) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("the voters are %v", voters), func() bool {
		return !slices.ContainsFunc(voters, func(host hostID) bool {
			replica := c.getReplica(host)
			if replica == nil {
				return false
			}
			status := replica.Status()
			return status.Recovering || status.Role == termraft.Learner ||
				!slices.EqualFunc(status.Members, voters, func(member termraft.Member, voter hostID) bool {
					return member.Voter && member.HostID == voter
				})
		})
	})
}

// expectSameState checks that hosts reach the state of the leader of group 1, which must be idle.
func (c *fixture) expectSameState(hosts ...hostID) {
	c.t.Helper()
	c.WaitForReplicas(1)
	expected := c.GetStateMachine(c.WaitForLeader(1), 1).formatState()
	for _, host := range hosts {
		expectEqual(c.t, fmt.Sprintf("state of host %d", host), c.GetStateMachine(host, 1).formatState(), expected)
	}
}

// expectRecovery checks that every group commits, through host, within recoveryBound.
func (c *fixture) expectRecovery(host hostID) {
	c.t.Helper()
	startedAt := time.Now()
	var groups sync.WaitGroup
	for _, group := range c.GetHost(host).Groups() {
		groups.Go(func() {
			for {
				_, err := group.Propose(c.t.Context(), newPayload(0))
				if err == nil {
					return
				}
				if time.Since(startedAt) > 6*recoveryBound {
					c.t.Errorf("group %d does not commit: %v; %+v", group.ID(), err, group.Status())
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	groups.Wait()
	c.expectWithin("recovery", startedAt, recoveryBound)
}

// expectWithin checks a time bound. Only virtual time is exact enough for that.
func (c *fixture) expectWithin(description string, startedAt time.Time, bound time.Duration) {
	c.t.Helper()
	if elapsed := time.Since(startedAt); elapsed > bound && !c.options.isRealTime {
		c.t.Errorf("%s took %v, expected at most %v", description, elapsed, bound)
	}
}

// waitWithin waits for condition and checks that it held within bound.
func (c *fixture) waitWithin(bound time.Duration, description string, condition func() bool) {
	c.t.Helper()
	startedAt := time.Now()
	c.WaitUntil(description, condition)
	c.expectWithin("waiting until "+description, startedAt, bound)
}

// sumStats adds up one statistic of the running hosts.
func (c *fixture) sumStats(get func(termraft.Stats) uint64) (sum uint64) {
	for _, id := range c.GetHostIDs() {
		if host := c.GetHost(id); host != nil {
			sum += get(host.Stats())
		}
	}
	return sum
}

func (c *fixture) countElections() uint64 {
	return c.sumStats(func(s termraft.Stats) uint64 { return s.LeaderChanges })
}

// waitForLeaders waits until every group has a leader.
func (c *fixture) waitForLeaders() {
	c.t.Helper()
	c.expectRecovery(1)
}

func (c *fixture) expectLog(parts ...string) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("a log line contains %q", parts), func() bool { return c.logs.hasLine(parts...) })
}

// newGate returns a function that blocks until the gate is opened, which the end of the test also does.
func newGate(t *testing.T) (wait, open func()) {
	gate := make(chan struct{})
	open = sync.OnceFunc(func() { close(gate) })
	t.Cleanup(open)
	return func() { <-gate }, open
}

// blockApply blocks the state machine of a replica at its next entry, until release is called.
func (c *fixture) blockApply(host hostID, group groupID) (release func()) {
	wait, open := newGate(c.t)
	c.GetStateMachine(host, group).setHook(stepApply, func() error {
		wait()
		return nil
	})
	return open
}

func newTimeout(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

// hasLine reports whether one line contains all of parts.
func (b *logBuffer) hasLine(parts ...string) bool {
	return slices.ContainsFunc(strings.Split(b.String(), "\n"), func(line string) bool {
		return containsAll(line, parts)
	})
}

var errInjected = errors.New("injected failure")

// openWindow commits a burst through the leader, so that its admission window has room for one of count proposals.
func (c *fixture) openWindow(count int) {
	c.t.Helper()
	c.commit(count, 0)
	c.WaitForReplicas(1)
}
