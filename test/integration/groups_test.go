package termraft_test

import (
	"bytes"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// 300 idle groups must cost a few network writes for each pair of hosts, and no disk write.
func TestF32IdleCostGrowsWithHostPairs(t *testing.T) {
	var writeCount atomic.Int64
	o := options{groupCount: 300, configure: interceptWrites(func(hostID, []byte) { writeCount.Add(1) })}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.waitForLeaders()
		time.Sleep(3 * electionTimeout) // the catalog takes its one snapshot two election timeouts after the start
		countSyncs := func() uint64 { return c.sumStats(func(s termraft.Stats) uint64 { return s.Syncs }) }
		writeCount.Store(0)
		syncCount := countSyncs()
		time.Sleep(2 * electionTimeout)
		const heartbeatCount = 20 * 6 // two election timeouts, six directions
		expectTrue(t, writeCount.Load() <= 3*heartbeatCount, "idle hosts made %d network writes", writeCount.Load())
		time.Sleep(100 * electionTimeout)
		expectEqual(t, "syncs", countSyncs(), syncCount)
	})
}

// A group's leader stops on a host that stays alive and keeps sending heartbeats for another group.
func TestF32StoppedGroupOnALiveHostElectsAnother(t *testing.T) {
	runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
		c.SetLeader(2, 1)
		requireNoError(t, c.setLeader(1).Stop(t.Context()))
		c.waitWithin(electionTimeout/2, "another host leads", func() bool { return c.WaitForLeader(1) != 1 })
		expectEqual(t, "leader of the other group", c.WaitForLeader(2), 1)
	})
}

// After all hosts restart at once, 300 groups must commit within five seconds and a few terms.
func TestF32GroupsRecoverFromAFullRestart(t *testing.T) {
	runCluster(t, options{groupCount: 300, configure: addLatency}, func(t *testing.T, c *fixture) {
		c.waitForLeaders()
		var terms []uint64
		for _, group := range c.GetHost(1).Groups() {
			terms = append(terms, group.Status().Term)
		}
		c.restartAll()
		c.expectRecovery(1)
		for i, group := range c.GetHost(1).Groups() {
			expectTrue(t, group.Status().Term <= terms[i]+3, "term went from %d to %d", terms[i], group.Status().Term)
		}
	})
}

// One group writes 300 MiB next to idle and trickling ones, whose few records must not keep old log files alive. A
// follower crashes repeatedly meanwhile, and the idle groups must keep their entries.
func TestF34IdleGroupsDoNotPinTheLog(t *testing.T) {
	const groupCount = 10
	runCluster(t, options{groupCount: groupCount, seed: 34}, func(t *testing.T, c *fixture) {
		c.waitForLeaders()
		leader := c.setLeader(1)
		var largestBytes [2]int64
		for i := range 1200 {
			for range 10 {
				_, err := leader.Propose(t.Context(), newPayload(25<<10))
				requireNoError(t, err)
			}
			time.Sleep(100 * time.Millisecond)
			if i%40 == 0 {
				c.Propose(2, newPayload(0))
			}
			if i%170 == 0 {
				c.RestartHost(3)
			}
			for _, host := range c.GetHostIDs() {
				largestBytes[i/600] = max(largestBytes[i/600], c.GetHost(host).Stats().DiskBytes)
			}
		}
		expectTrue(t, largestBytes[1] <= largestBytes[0]+32<<20, "disk use of the two halves is %v", largestBytes)
		c.restartAll()
		c.CrashHost(1)
		c.expectRecovery(3)
		expectEqual(t, "entries of an idle group", c.GetStateMachine(3, groupCount).getState().EntryCount, 2)
		expectEqual(t, "identity resets", c.GetHost(3).Stats().IdentityResets, 0)
	})
}

// avoidLeadershipOn moves every leadership away from host, and leaves it free to lead again.
func (c *fixture) avoidLeadershipOn(host hostID) {
	c.t.Helper()
	c.waitForLeaders()
	requireNoError(c.t, c.GetHost(host).Drain(c.t.Context()))
	c.waitForLeaders()
	c.GetHost(host).Undrain()
}

// A follower's disk or state machines are far slower than the writes to 20 groups. Memory must stay within the host's
// limit everywhere, the majority must keep its latency and not flood the follower, which must catch up afterwards.
func TestF35SlowFollowerStaysWithinTheMemoryLimit(t *testing.T) {
	const groupCount, limitBytes = 20, 4 << 20
	o := options{groupCount: groupCount, configure: func(config *termraft.Config) { config.MaxPendingBytes = limitBytes }}
	runCases(t, o, map[string]func(c *fixture, delay time.Duration){
		"disk": func(c *fixture, delay time.Duration) { c.delaySyncs(3, 3*delay) },
		"state machine": func(c *fixture, delay time.Duration) {
			for group := range groupID(groupCount) {
				c.GetStateMachine(3, group+1).setHook(stepApply, delayBy(delay))
			}
		},
	}, func(t *testing.T, c *fixture, setDelay func(*fixture, time.Duration)) {
		c.avoidLeadershipOn(3)
		setDelay(c, electionTimeout)
		l := c.newLoad()
		for group := range groupID(groupCount) {
			l.addClient(1, group+1, 100*time.Millisecond, 16<<10)
		}
		for range 60 {
			time.Sleep(100 * time.Millisecond)
			c.expectMemoryWithin(limitBytes)
		}
		l.finishWithoutErrors(1, electionTimeout/10)
		proposedBytes, receivedBytes := uint64(len(l.calls))<<14, c.GetHost(3).Stats().BytesReceived
		expectTrue(t, receivedBytes <= 2*proposedBytes, "the follower received %d bytes of %d", receivedBytes, proposedBytes)
		setDelay(c, 0)
		requireNoError(t, c.GetHost(3).WaitReady(newTimeout(t, 30*time.Second)))
	})
}

// A host returns behind in 200 groups, each of which needs a snapshot, over a link of 1 MiB/s. Transfers must be capped
// and not repeated, every group must catch up, and no group may hold an election.
func TestF36ReturningHostCatchesUpWithoutElections(t *testing.T) {
	const groupCount, largeCount, largeBytes = 200, 30, 260 << 10
	// Runs of zeros are the snapshots' padding, which tells their bytes from the rest of the traffic.
	var sentBytes atomic.Int64
	limitLink, countPadding := limitBandwidth(3, 1<<20), interceptWrites(func(to hostID, data []byte) {
		if to == 3 {
			sentBytes.Add(int64(128 * bytes.Count(data, padding[:128])))
		}
	})
	runCluster(t, options{groupCount: groupCount, configure: func(config *termraft.Config) {
		config.SnapshotLogBytes = 1000
		countPadding(config)
		limitLink(config)
	}}, func(t *testing.T, c *fixture) {
		c.waitForLeaders()
		c.StopHost(3)
		for i, group := range c.GetHost(1).Groups() {
			if i < largeCount {
				group.ProposeAsync(newPaddingCommand(largeBytes))
			}
			group.ProposeAsync(newPayload(1000))
		}
		time.Sleep(6 * electionTimeout)
		var largestCount int
		electionCount := c.countElections()
		c.StartHost(3)
		l := c.startLoad(1)
		c.WaitUntil("every group has received its snapshot", func() bool {
			// The bytes that belong to no finished snapshot belong to the transfers in progress.
			largestCount = max(largestCount, int(sentBytes.Load()/largeBytes)-len(c.listFiles(3, "snapshots")))
			return c.GetHost(3).Stats().SnapshotsReceived >= groupCount
		})
		requireNoError(t, c.GetHost(3).WaitReady(newTimeout(t, recoveryBound)))
		l.finishWithoutErrors(3, electionTimeout/10)
		expectTrue(t, largestCount <= 16, "%d snapshots' bytes were in transfer at once", largestCount)
		expectTrue(t, sentBytes.Load() < largeCount*largeBytes*5/4, "%d snapshot bytes were sent", sentBytes.Load())
		otherBytes := int64(c.GetHost(3).Stats().BytesReceived) - sentBytes.Load()
		expectTrue(t, otherBytes < groupCount*16<<10, "host 3 received %d bytes besides the snapshots", otherBytes)
		expectEqual(t, "elections", c.countElections(), electionCount)
	})
}

// More groups than there are cores block in Apply, Snapshot or WriteTo on every host, and one peer stops reading. The
// other groups must keep their leaders and their latency.
func TestF37BlockedGroupsAndAStalledPeerDelayNoOther(t *testing.T) {
	const healthyCount = 3
	blockedCount := 3 * (runtime.GOMAXPROCS(0) + 1)
	runCluster(t, options{disablesRelays: true, groupCount: healthyCount + blockedCount}, func(t *testing.T, c *fixture) {
		c.avoidLeadershipOn(3)
		wait, _ := newGate(t)
		groups := c.GetHost(1).Groups()
		for i, group := range groups[healthyCount:] {
			for _, host := range c.GetHostIDs() {
				c.GetStateMachine(host, group.ID()).setHook([]step{stepApply, stepSnapshot, stepWrite}[i%3], func() error {
					wait()
					return nil
				})
			}
			group.ProposeAsync(newPayload(termraft.DefaultSnapshotLogBytes))
		}
		listTerms := func() (terms []uint64) {
			for _, group := range groups[:healthyCount] {
				terms = append(terms, group.Status().Term)
			}
			return terms
		}
		terms, l := listTerms(), c.newLoad()
		c.CutOneWay(1, 3)
		c.CutOneWay(2, 3)
		for _, group := range groups[:healthyCount] {
			l.addClient(1, group.ID(), 50*time.Millisecond, 16<<10)
		}
		time.Sleep(5 * electionTimeout)
		for _, finished := range l.stop() {
			expectTrue(t, finished.err == nil && finished.latency <= electionTimeout/50,
				"a healthy group's call got error %v after %v", finished.err, finished.latency)
		}
		expectTrue(t, slices.Equal(listTerms(), terms), "terms went from %v to %v", terms, listTerms())
	})
}
