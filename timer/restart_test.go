package timer

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

const testKey, tickPrefix, tickInterval = "lease", "tick ", 4 * time.Second

// timerMachine sets a timer of one tick for each command that is no tick.
type timerMachine struct {
	table atomic.Pointer[Table]
	// replacesTable makes Restore decode into a new table.
	replacesTable bool
	probeCount    atomic.Int64
}

func (m *timerMachine) Apply(entry termraft.Entry) any {
	if tick, isTick := bytes.CutPrefix(entry.Data, []byte(tickPrefix)); isTick {
		if m.table.Load().ApplyTick(tick); len(tick) == probeBytes {
			m.probeCount.Add(1)
		}
	} else {
		m.table.Load().SetTimer(string(entry.Data), 1)
	}
	return nil
}

func (m *timerMachine) Snapshot() (io.WriterTo, error) {
	data, err := m.table.Load().MarshalBinary()
	return bytes.NewReader(data), err
}

func (m *timerMachine) Restore(input io.Reader) error {
	data, err := io.ReadAll(input)
	if err != nil {
		return err
	}
	if m.replacesTable {
		m.table.Store(NewTable())
	}
	return m.table.Load().UnmarshalBinary(data)
}

// startClusterWithTimer returns three hosts whose group 1 has the timer of testKey, which is due after two ticks.
func startClusterWithTimer(t *testing.T, replacesTable bool) *termrafttest.Cluster[*timerMachine] {
	c := termrafttest.NewCluster(t, termrafttest.Config[*timerMachine]{
		NewStateMachine: func() *timerMachine {
			m := &timerMachine{replacesTable: replacesTable}
			m.table.Store(NewTable())
			return m
		},
		NewJobs: func(m *timerMachine) []termraft.Job {
			return []termraft.Job{m.table.Load().NewJob(tickInterval, tickPrefix)}
		},
	})
	c.Propose(1, []byte(testKey))
	c.WaitForReplicas(1)
	return c
}

func hasTimer(c *termrafttest.Cluster[*timerMachine]) bool {
	c.WaitForReplicas(1)
	return c.GetStateMachine(c.WaitForLeader(1), 1).table.Load().HasTimer(testKey)
}

// See journal/bugs/timer-never-fires.md.
func TestTimerFiresWhileHostsRestartInTurn(t *testing.T) {
	const restartCount = 24
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithTimer(t, false)
		for index := range termraft.HostID(restartCount) {
			c.RestartHost(index%3 + 1)
			time.Sleep(time.Second)
		}
		if hasTimer(c) {
			t.Errorf("the timer has not fired after %d restarts, one a second, expected it after %v", restartCount, 2*tickInterval)
		}
	})
}

// See journal/bugs/timer-never-fires.md.
func TestTimerFiresWhileAllHostsRestartFromSnapshots(t *testing.T) {
	knownissue.ExpectFailure(t, "the timer has not fired", func(t *testing.T) {
		const roundCount = 10
		synctest.Test(t, func(t *testing.T) {
			c := startClusterWithTimer(t, false)
			for range roundCount {
				time.Sleep(tickInterval / 3)
				c.WaitForReplicas(1)
				restartFromSnapshots(t, c)
			}
			if hasTimer(c) {
				t.Errorf("the timer has not fired after %d restarts of all hosts, expected it after %v", roundCount, 2*tickInterval)
			}
		})
	})
}

func restartFromSnapshots(t *testing.T, c *termrafttest.Cluster[*timerMachine]) {
	for _, host := range c.GetHostIDs() {
		_, err := c.GetGroup(host, 1).Snapshot(t.Context())
		require.NoError(t, err)
		c.RestartHost(host)
		c.WaitForReplicas(1)
	}
}

// See journal/bugs/timer-never-fires.md.
func TestTimerFiresAfterRestoreHasReplacedItsTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithTimer(t, true)
		restartFromSnapshots(t, c)
		if time.Sleep(5 * tickInterval); hasTimer(c) {
			t.Errorf("the timer has not fired %v after the last restart, expected it within %v", 5*tickInterval, 2*tickInterval)
		}
	})
}

// All hosts are in one process, so the job must not continue with the table of a follower, which may stop.
func TestJobFindsTheReplacedTableOfItsOwnReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithTimer(t, true)
		restartFromSnapshots(t, c)
		for _, leader := range c.GetHostIDs() {
			c.SetLeader(1, leader)
			for _, follower := range []termraft.HostID{leader%3 + 1, (leader+1)%3 + 1} {
				time.Sleep(3 * tickInterval)
				c.StopHost(follower)
				c.Propose(1, []byte(testKey))
				table := c.GetStateMachine(leader, 1).table.Load()
				if time.Sleep(tickInterval - time.Second); !table.HasTimer(testKey) {
					t.Errorf("the timer of host %d has fired before %v", leader, tickInterval)
				}
				if time.Sleep(2 * tickInterval); table.HasTimer(testKey) {
					t.Errorf("the timer of host %d has not fired while host %d is down", leader, follower)
				}
				c.StartHost(follower)
			}
		}
	})
}

func TestJobProposesNoProbeIfRestoreReusesItsTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithTimer(t, false)
		restartFromSnapshots(t, c)
		c.ForceStepDown(1)
		c.WaitUntil("the timer has fired", func() bool { return !hasTimer(c) })
		if count := c.GetStateMachine(c.WaitForLeader(1), 1).probeCount.Load(); count != 0 {
			t.Errorf("the leader has applied %d probes, expected none", count)
		}
	})
}

// Records of progress must not shorten a timer, however often they are replayed.
func TestRestartsDoNotFireATimerEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithTimer(t, false)
		c.WaitUntil("the first timer has fired", func() bool { return !hasTimer(c) })
		time.Sleep(tickInterval)
		setAt := time.Now()
		c.Propose(1, []byte(testKey))
		for index := termraft.HostID(0); hasTimer(c); index++ {
			if time.Since(setAt) > 10*tickInterval {
				t.Fatalf("the timer has not fired after %v", time.Since(setAt))
			}
			c.RestartHost(index%3 + 1)
			time.Sleep(tickInterval / 10)
		}
		if elapsed := time.Since(setAt); elapsed < tickInterval {
			t.Errorf("the timer has fired after %v, expected at least %v", elapsed, tickInterval)
		}
	})
}
