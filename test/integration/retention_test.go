package termraft_test

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/lorimer-scheduling/termraft"
)

// measureLiveBytes is meaningful only while no other test runs.
func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestFinishedChildrenKeepNoMemory(t *testing.T) {
	runClusterAlone(t, options{hostCount: 1}, func(t *testing.T, c *fixture) {
		const childCount = 20_000
		c.setLeader(1)
		term := c.getTerm(1)
		bytesBefore := measureLiveBytes()
		for range childCount {
			term.Go("child", func(context.Context) error { return nil })
			synctest.Wait()
		}
		bytesPerChild := (measureLiveBytes() - bytesBefore) / childCount
		expectTrue(t, bytesPerChild < 32, "each finished child keeps %d bytes", bytesPerChild)
	})
}

func TestEndedGroupReleasesItsStateMachine(t *testing.T) {
	type endFunction = func(context.Context, *termraft.Host, *termraft.Group) error
	runCases(t, options{hostCount: 1}, map[string]endFunction{
		"Stop": func(ctx context.Context, _ *termraft.Host, group *termraft.Group) error { return group.Stop(ctx) },
		"DeleteGroup": func(ctx context.Context, host *termraft.Host, group *termraft.Group) error {
			return host.DeleteGroup(ctx, group.ID())
		},
		"DestroyGroup": func(ctx context.Context, host *termraft.Host, group *termraft.Group) error {
			return host.DestroyGroup(ctx, group.ID())
		},
	}, func(t *testing.T, c *fixture, endGroup endFunction) {
		stateMachine := &machine{}
		reference := weak.Make(stateMachine)
		group, err := c.GetHost(1).StartGroup(termraft.GroupConfig{
			ID: 2, InitialVoters: []hostID{1}, StateMachine: stateMachine,
			Jobs: makeJobs("failing", func(context.Context, *termraft.Term) error { return errInjected }),
		})
		requireNoError(t, err)
		c.waitForLeaders()
		time.Sleep(5 * electionTimeout)
		requireNoError(t, endGroup(t.Context(), c.GetHost(1), group))
		time.Sleep(electionTimeout)
		runtime.GC()
		expectTrue(t, reference.Value() == nil, "the host still references the state machine")
	})
}

// The logs have 64 MiB in all, and the state machines are slower than the disk.
func TestReplayHoldsFewEntriesInMemory(t *testing.T) {
	const groupCount, entryBytes = 128, 512 << 10
	o := options{hostCount: 1, groupCount: groupCount, configure: func(config *termraft.Config) {
		config.MaxPendingBytes = 4 << 20
		config.SnapshotLogBytes = 1 << 30
	}}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.waitForLeaders()
		for _, group := range c.GetHost(1).Groups() {
			_, err := group.Propose(t.Context(), newPayload(entryBytes))
			requireNoError(t, err)
		}
		c.StopHost(1)
		var activeCount atomic.Int64
		var isLimitExceeded atomic.Bool
		c.startPrepared(1, func(m *machine) {
			m.setHook(stepApply, func() error {
				if m.getState().EntryCount == 1 { // the large entry is the second
					isLimitExceeded.CompareAndSwap(false, activeCount.Add(1)*entryBytes > 8<<20)
					time.Sleep(electionTimeout / 20)
					activeCount.Add(-1)
				}
				return nil
			})
		})
		c.expectRecovery(1)
		expectTrue(t, !isLimitExceeded.Load(), "the state machines held over 8 MiB of entries at once")
	})
}

// Host 3 lacks 32 MiB that host 1 has only on disk, and its slow disk delays every acknowledgement.
func TestCatchUpFromDiskKeepsTheLinkWindow(t *testing.T) {
	var sentBytes atomic.Int64
	o := options{groupCount: 128, configure: func(config *termraft.Config) {
		config.MaxPendingBytes = 4 << 20
		config.SnapshotLogBytes = 1 << 30
		interceptWrites(func(to hostID, data []byte) {
			if to == 3 {
				sentBytes.Add(int64(len(data)))
			}
		})(config)
	}}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.waitForLeaders()
		c.StopHost(3)
		requireNoError(t, c.GetHost(2).Drain(t.Context()))
		for _, group := range c.GetHost(1).Groups() {
			_, err := group.Propose(t.Context(), newPayload(256<<10))
			requireNoError(t, err)
		}
		time.Sleep(electionTimeout)
		c.StartHost(3)
		c.delaySyncs(3, electionTimeout/5)
		sentBytes.Store(0)
		c.WaitUntil("the catch-up has started", func() bool { return sentBytes.Load() >= 1<<20 })
		time.Sleep(electionTimeout / 10)
		expectTrue(t, sentBytes.Load() <= 4<<20, "%d bytes were sent within one sync", sentBytes.Load())
		c.delaySyncs(3, 0)
		c.expectRecovery(3)
	})
}
