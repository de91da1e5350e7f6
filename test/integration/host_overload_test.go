package termraft_test

import (
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/diskfault"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
)

// One entry of floodEntryBytes from each of three hosts, in each group, is over 4 s of work at floodCapacity bytes a second.
const floodGroupCount, floodEntryBytes, floodCapacity = 200, 64 << 10, 8 << 20

func limitDiskBandwidth(config *termraft.Config) {
	device := volume.NewVirtual(volume.Config{SyncDuration: time.Millisecond, BytesPerSecond: floodCapacity})
	config.FS = diskfault.MountVolume(config.FS, device)
}

// callStream describes the proposals that all hosts together make in random groups.
type callStream struct {
	callsPerSecond        float64
	size                  int
	priority              termraft.Priority
	firstGroup, lastGroup groupID
}

type streamCounts struct{ committedCount, refusedCount, failedCount int }

// streamLoad counts the outcomes of one callStream by the second in which the calls have started.
type streamLoad struct {
	mutex   sync.Mutex
	seconds []streamCounts
}

// addStream runs s for secondCount seconds.
func (l *load) addStream(s callStream, secondCount int) *streamLoad {
	stream, startedAt := &streamLoad{seconds: make([]streamCounts, secondCount)}, time.Now()
	random, hosts := rand.New(rand.NewPCG(uint64(s.size), uint64(s.priority))), l.fixture.GetHostIDs()
	l.goroutines.Go(func() {
		for second := 0; second < secondCount; second = int(time.Since(startedAt) / time.Second) {
			host, id := hosts[random.IntN(len(hosts))], s.firstGroup+groupID(random.IntN(int(s.lastGroup-s.firstGroup)+1))
			if group := l.fixture.GetGroup(host, id); group != nil {
				future := group.WithOptions(termraft.CallOptions{Priority: s.priority}).ProposeAsync(newPayload(s.size))
				l.goroutines.Go(func() { stream.recordResult(second, future) })
			}
			time.Sleep(time.Duration(random.ExpFloat64() / s.callsPerSecond * float64(time.Second)))
		}
	})
	return stream
}

func (s *streamLoad) recordResult(second int, future *termraft.Future) {
	result, err := future.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch counts := &s.seconds[second]; {
	case err == nil:
		counts.committedCount++
	case result.Outcome == termraft.NotLeader && errors.Is(err, termraft.ErrOverloaded):
		counts.refusedCount++
	default:
		counts.failedCount++
	}
}

// sumFrom adds the counts from firstSecond on. The load must have stopped.
func (s *streamLoad) sumFrom(firstSecond int) (sum streamCounts) {
	for _, counts := range s.seconds[firstSecond:] {
		sum.committedCount += counts.committedCount
		sum.refusedCount += counts.refusedCount
		sum.failedCount += counts.failedCount
	}
	return sum
}

func (s *streamLoad) expectCommits(t *testing.T, name string, firstSecond, minPercent int) {
	t.Helper()
	sum := s.sumFrom(firstSecond)
	expectTrue(t, sum.committedCount > 0 && 100*sum.committedCount >= minPercent*(sum.committedCount+sum.refusedCount+sum.failedCount),
		"the %s calls of each second are %v (committed, refused, failed), expected %d%% to commit from second %d on", name, s.seconds, minPercent, firstSecond)
}

func (c *fixture) waitForAllLeaders() {
	for group := range groupID(c.options.groupCount) {
		c.WaitForLeader(group + 1)
	}
}

func TestFloodOfManyGroupsIsRefusedAndKeepsTheCapacity(t *testing.T) {
	const measuredSeconds, recoverySeconds = 4, 5
	for name, test := range map[string]struct {
		configure  func(*termraft.Config)
		loadFactor float64
		size       int
		// onsetSeconds is for the work that the hosts admit before they see its commits. One batch of the log takes 0.5 s.
		onsetSeconds int
	}{
		"disks, twice the capacity":      {limitDiskBandwidth, 2, floodEntryBytes, 3},
		"disks, five times the capacity": {limitDiskBandwidth, 5, floodEntryBytes, 8},
		"disks, large entries":           {limitDiskBandwidth, 2, 8 * floodEntryBytes, 3},
		"links":                          {limitFollowerBandwidth(floodCapacity), 3, floodEntryBytes, 4},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{groupCount: floodGroupCount, configure: test.configure}, func(t *testing.T, c *fixture) {
				c.waitForAllLeaders()
				onsetSeconds, floodSeconds := test.onsetSeconds, test.onsetSeconds+measuredSeconds
				l, entryRate := c.newLoad(), floodCapacity/float64(test.size)
				small := l.addStream(callStream{100, 128, termraft.PriorityNormal, 1, floodGroupCount}, floodSeconds+recoverySeconds)
				high := l.addStream(callStream{100, 128, termraft.PriorityHigh, 1, floodGroupCount}, floodSeconds+recoverySeconds)
				flood := l.addStream(callStream{test.loadFactor * entryRate, test.size, termraft.PriorityNormal, 1, floodGroupCount}, floodSeconds)
				time.Sleep(time.Duration(floodSeconds) * time.Second)
				after := l.addStream(callStream{entryRate / 4, test.size, termraft.PriorityNormal, 1, floodGroupCount}, recoverySeconds+2)
				l.stop()
				sum := flood.sumFrom(onsetSeconds)
				expectTrue(t, sum.failedCount <= sum.committedCount/50 && float64(sum.committedCount) >= 0.75*entryRate*measuredSeconds,
					"the flood's calls of each second are %v (committed, refused, failed), expected %.0f commits and refusals", flood.seconds, entryRate)
				high.expectCommits(t, "high", onsetSeconds, 99)
				small.expectCommits(t, "small", onsetSeconds, 90)
				after.expectCommits(t, "later", recoverySeconds, 100)
			})
		})
	}
}

// Each case has far more bytes in flight than the floor of the intake limit, for longer than its least target latency.
// A group's window refuses a few calls too.
func TestLatencyWithoutAQueueIsNoOverload(t *testing.T) {
	delaySyncs := func(delay time.Duration, hosts ...hostID) func(*fixture) {
		return func(c *fixture) {
			for _, host := range hosts {
				c.delaySyncs(host, delay)
			}
		}
	}
	stallDisks := func(c *fixture) {
		for _, host := range c.GetHostIDs() {
			c.StallDisk(host)
			time.AfterFunc(electionTimeout/2, func() { c.RepairDisk(host) })
		}
	}
	for name, test := range map[string]struct {
		configure   func(*termraft.Config)
		injectFault func(*fixture)
		size        int
	}{
		"long links":                 {addDelay(150 * time.Millisecond), func(*fixture) {}, 16 << 10},
		"slow syncs":                 {nil, delaySyncs(electionTimeout/5, 1, 2, 3), 16 << 10},
		"slow syncs on other hosts":  {nil, delaySyncs(electionTimeout/6, 2, 3), 16 << 10},
		"a stall of all disks":       {nil, stallDisks, 16 << 10},
		"slow syncs of large writes": {nil, delaySyncs(electionTimeout/6, 1, 2, 3), 40 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{groupCount: floodGroupCount, configure: test.configure}, func(t *testing.T, c *fixture) {
				c.waitForAllLeaders()
				l := c.newLoad()
				stream := l.addStream(callStream{250, test.size, termraft.PriorityNormal, 1, floodGroupCount}, 6)
				time.Sleep(time.Second)
				test.injectFault(c)
				l.stop()
				stream.expectCommits(t, "ordinary", 0, 98)
			})
		})
	}
}

// Each host needs over 2 MiB in flight, and has seen no commit before.
func TestLoadThatBeginsAtOnceOnLongLinksIsNoOverload(t *testing.T) {
	runCluster(t, options{groupCount: floodGroupCount, configure: addDelay(150 * time.Millisecond)}, func(t *testing.T, c *fixture) {
		c.waitForAllLeaders()
		l := c.newLoad()
		stream := l.addStream(callStream{250, floodEntryBytes, termraft.PriorityNormal, 1, floodGroupCount}, 3)
		l.stop()
		stream.expectCommits(t, "ordinary", 0, 95)
	})
}

func TestIdleHostAdmitsABurstAfterOneSlowSync(t *testing.T) {
	const groupCount, burstCount = 30, 3000
	runCluster(t, options{groupCount: groupCount}, func(t *testing.T, c *fixture) {
		c.waitForAllLeaders()
		leader := c.setLeader(1)
		time.Sleep(3 * electionTimeout)
		c.commit(10, 128)
		for _, host := range c.GetHostIDs() {
			c.delaySyncs(host, electionTimeout/2)
			time.AfterFunc(electionTimeout/5, func() { c.delaySyncs(host, 0) })
		}
		_, err := leader.Propose(t.Context(), newPayload(128))
		requireNoError(t, err)
		time.Sleep(3 * electionTimeout / 2)
		burst := &streamLoad{seconds: make([]streamCounts, 1)}
		var futures []*termraft.Future
		for index := range groupID(burstCount) {
			futures = append(futures, c.GetGroup(1, index%groupCount+1).ProposeAsync(newPayload(1<<10)))
		}
		for _, future := range futures {
			burst.recordResult(0, future)
		}
		burst.expectCommits(t, "burst's", 0, 100)
	})
}

// The calls of the groups without a majority wait until their deadline, and would fill the intake limit for good.
func TestGroupsWithoutAMajorityDoNotProlongAnOverload(t *testing.T) {
	runCluster(t, options{groupCount: floodGroupCount, configure: limitDiskBandwidth}, func(t *testing.T, c *fixture) {
		const lastStuckGroup, entryRate = floodGroupCount / 2, floodCapacity / floodEntryBytes
		c.waitForAllLeaders()
		for group := range groupID(lastStuckGroup) {
			requireNoError(t, c.GetGroup(2, group+1).Stop(t.Context()))
			requireNoError(t, c.GetGroup(3, group+1).Stop(t.Context()))
		}
		l := c.newLoad()
		l.addStream(callStream{3 * entryRate, floodEntryBytes + 1, termraft.PriorityNormal, 1, lastStuckGroup}, 15)
		flood := l.addStream(callStream{2 * entryRate, floodEntryBytes, termraft.PriorityNormal, lastStuckGroup + 1, floodGroupCount}, 8)
		time.Sleep(8 * time.Second)
		after := l.addStream(callStream{entryRate / 2, floodEntryBytes, termraft.PriorityNormal, lastStuckGroup + 1, floodGroupCount}, 7)
		l.stop()
		expectTrue(t, flood.sumFrom(3).committedCount > 5*entryRate*3/4,
			"the flood's calls of each second are %v (committed, refused, failed), expected %d commits", flood.seconds, entryRate)
		after.expectCommits(t, "later", 5, 100)
	})
}

func addDelay(delay time.Duration) func(*termraft.Config) {
	getDelay := func() time.Duration { return delay }
	return wrapConnections(func(conn net.Conn, _, _ hostID) net.Conn {
		return netfault.AddDelays(conn, getDelay, getDelay)
	})
}

// The hosts have seen no commit of the flood when they get its first calls.
func TestOnsetOfAFloodFailsNoHighCall(t *testing.T) {
	for name, test := range map[string]struct {
		configure             func(*termraft.Config)
		hostCount, groupCount int
		size                  int
	}{
		"disks":                {limitDiskBandwidth, 3, floodGroupCount, floodEntryBytes},
		"disks of five hosts":  {limitDiskBandwidth, 5, floodGroupCount, floodEntryBytes},
		"disks, few groups":    {limitDiskBandwidth, 3, 10, floodEntryBytes},
		"disks, small entries": {limitDiskBandwidth, 3, floodGroupCount, 4 << 10},
		"disks, large entries": {limitDiskBandwidth, 3, floodGroupCount, 8 * floodEntryBytes},
		"links":                {limitFollowerBandwidth(floodCapacity), 3, floodGroupCount, floodEntryBytes},
	} {
		t.Run(name, func(t *testing.T) {
			o := options{hostCount: test.hostCount, groupCount: test.groupCount, configure: test.configure}
			runCluster(t, o, func(t *testing.T, c *fixture) {
				const secondCount = 6
				c.waitForAllLeaders()
				l, lastGroup, entryRate := c.newLoad(), groupID(test.groupCount), floodCapacity/float64(test.size)
				high := l.addStream(callStream{100, 128, termraft.PriorityHigh, 1, lastGroup}, secondCount)
				flood := l.addStream(callStream{5 * entryRate, test.size, termraft.PriorityNormal, 1, lastGroup}, secondCount)
				l.stop()
				high.expectCommits(t, "high", 0, 99)
				(&streamLoad{seconds: high.seconds[:2]}).expectCommits(t, "first high", 0, 99)
				sum := flood.sumFrom(0)
				expectTrue(t, sum.failedCount <= sum.committedCount/50 && float64(sum.committedCount) >= 0.75*entryRate*secondCount,
					"the flood's calls of each second are %v (committed, refused, failed), expected %.0f commits and refusals", flood.seconds, entryRate)
			})
		})
	}
}

// Group 2 makes hosts 2 and 3 peers of host 1, so the majority of its peers is near.
func TestGroupWithADistantMajorityRefusesNoModerateLoad(t *testing.T) {
	getDelay := func() time.Duration { return 150 * time.Millisecond }
	delayLinks := wrapConnections(func(conn net.Conn, from, to hostID) net.Conn {
		if max(from, to) < 4 {
			return conn
		}
		return netfault.AddDelays(conn, getDelay, getDelay)
	})
	removeNearVoters := map[string]func(*testing.T, *fixture){
		"removed voter": func(t *testing.T, c *fixture) { requireNoError(t, c.getReplica(1).RemoveMember(t.Context(), 3)) },
		"crashed voter": func(t *testing.T, c *fixture) {
			requireNoError(t, c.getReplica(1).RemoveMember(t.Context(), 5))
			c.CrashHost(3)
		},
	}
	runCases(t, options{hostCount: 5, groupCount: 2, configure: delayLinks}, removeNearVoters,
		func(t *testing.T, c *fixture, removeNearVoter func(*testing.T, *fixture)) {
			const secondCount, callsPerSecond = 15, 30
			leader := c.setLeader(1)
			requireNoError(t, leader.RemoveMember(t.Context(), 2))
			removeNearVoter(t, c)
			l, stream := c.newLoad(), &streamLoad{seconds: make([]streamCounts, secondCount)}
			for index := range secondCount * callsPerSecond {
				future := leader.ProposeAsync(newPayload(1 << 10))
				l.goroutines.Go(func() { stream.recordResult(index/callsPerSecond, future) })
				time.Sleep(time.Second / callsPerSecond)
			}
			l.stop()
			stream.expectCommits(t, "distant group's", 5, 98)
		})
}

// See journal/bugs/restarted-host-stays-behind.md. With a quarter of the disks' bandwidth, host 3 would serve again within 10 s.
func TestHostThatRestartsDuringAFloodCatchesUp(t *testing.T) {
	const downDuration, secondCount = 7 * time.Second, 24
	configure := func(config *termraft.Config) {
		limitDiskBandwidth(config)
		config.SnapshotLogBytes = 1 << 30 // a snapshot of the tests' state machine would replace the log at no cost
	}
	knownissue.ExpectFailure(t, "the high calls of each second", func(t *testing.T) {
		runCluster(t, options{groupCount: floodGroupCount, configure: configure}, func(t *testing.T, c *fixture) {
			c.waitForAllLeaders()
			c.CrashHost(3)
			l := c.newLoad()
			high := l.addStream(callStream{100, 128, termraft.PriorityHigh, 1, floodGroupCount}, secondCount)
			l.addStream(callStream{3 * floodCapacity / floodEntryBytes, floodEntryBytes, termraft.PriorityNormal, 1, floodGroupCount}, secondCount)
			time.Sleep(downDuration)
			c.StartHost(3)
			l.stop()
			high.expectCommits(t, "high", secondCount-4, 99)
		})
	})
}

// addPeriodicCalls proposes size bytes on host 1 at a constant rate, in the groups of s in turn.
func (l *load) addPeriodicCalls(s callStream, secondCount int) *streamLoad {
	stream := &streamLoad{seconds: make([]streamCounts, secondCount)}
	l.goroutines.Go(func() {
		for index := range secondCount * int(s.callsPerSecond) {
			group := l.fixture.GetGroup(1, s.firstGroup+groupID(index)%(s.lastGroup-s.firstGroup+1))
			future := group.WithOptions(termraft.CallOptions{Priority: s.priority}).ProposeAsync(newPayload(s.size))
			l.goroutines.Go(func() { stream.recordResult(index/int(s.callsPerSecond), future) })
			time.Sleep(time.Duration(float64(time.Second) / s.callsPerSecond))
		}
	})
	return stream
}

// The job alone is faster than the followers' state machines.
func TestJobThatOutrunsItsMajorityStarvesNoOtherCalls(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		const secondCount = 8
		c.setLeader(1)
		c.delayApplies(applyDuration, 2, 3)
		l, term := c.newLoad(), c.getTerm(1)
		normal := l.addPeriodicCalls(callStream{20, 128, termraft.PriorityNormal, 1, 1}, secondCount)
		high := l.addPeriodicCalls(callStream{10, 128, termraft.PriorityHigh, 1, 1}, secondCount)
		var err error
		for startedAt := time.Now(); err == nil && time.Since(startedAt) < secondCount*time.Second; time.Sleep(applyDuration / 2) {
			_, err = term.Propose(t.Context(), newPayload(0))
		}
		l.stop()
		c.delayApplies(0, 2, 3)
		requireNoError(t, err)
		normal.expectCommits(t, "normal", 0, 80) // the limit admits no two calls at the very start of a sample
		high.expectCommits(t, "high", 0, 100)
	})
}

// leadGroupsFrom makes host the leader of all groups.
func (c *fixture) leadGroupsFrom(host hostID) {
	c.waitForAllLeaders()
	for group := range groupID(c.options.groupCount) {
		requireNoError(c.t, c.GetGroup(host, group+1).TransferLeadership(c.t.Context(), host))
	}
}

// proposeBurst proposes size bytes on host in every group at once, and waits for the results.
func (c *fixture) proposeBurst(host hostID, size int) *streamLoad {
	l, burst := c.newLoad(), &streamLoad{seconds: make([]streamCounts, 1)}
	for group := range groupID(c.options.groupCount) {
		future := c.GetGroup(host, group+1).ProposeAsync(newPayload(size))
		l.goroutines.Go(func() { burst.recordResult(0, future) })
	}
	l.stop()
	return burst
}

func TestIdleHostOnLongLinksAdmitsABurstOfLargeEntries(t *testing.T) {
	for name, test := range map[string]struct {
		origin    hostID
		roundTrip time.Duration
	}{
		"leader, 16 ms": {1, 16 * time.Millisecond}, "leader, 50 ms": {1, 50 * time.Millisecond},
		"follower, 8 ms": {2, 8 * time.Millisecond}, "follower, 16 ms": {2, 16 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{groupCount: 10, configure: addDelay(test.roundTrip / 2)}, func(t *testing.T, c *fixture) {
				c.leadGroupsFrom(1)
				time.Sleep(2 * electionTimeout)
				c.proposeBurst(test.origin, 1_000_000).expectCommits(t, "burst's", 0, 100)
			})
		})
	}
}

// divideGroupsAmongHosts needs five hosts. It leaves the groups up to lastGroup on hosts 1, 4 and 5, and the others on
// hosts 1, 2 and 3. Host 1 leads all.
func (c *fixture) divideGroupsAmongHosts(lastGroup groupID) {
	c.leadGroupsFrom(1)
	for group := groupID(1); group <= groupID(c.options.groupCount); group++ {
		removedHosts := []hostID{4, 5}
		if group <= lastGroup {
			removedHosts = []hostID{2, 3}
		}
		for _, host := range removedHosts {
			requireNoError(c.t, c.GetGroup(1, group).RemoveMember(c.t.Context(), host))
		}
	}
}

func TestLargeEntriesOfDistantGroupsCauseNoRefusalInNearGroups(t *testing.T) {
	const lastDistantGroup, groupCount, secondCount = 15, 30, 6
	getDelay := func() time.Duration { return 50 * time.Millisecond }
	delayLinks := wrapConnections(func(conn net.Conn, from, to hostID) net.Conn {
		if max(from, to) < 4 {
			return conn
		}
		return netfault.AddDelays(conn, getDelay, getDelay)
	})
	runCluster(t, options{hostCount: 5, groupCount: groupCount, configure: delayLinks}, func(t *testing.T, c *fixture) {
		c.divideGroupsAmongHosts(lastDistantGroup)
		for _, host := range c.GetHostIDs() {
			c.delaySyncs(host, 20*time.Millisecond)
		}
		l := c.newLoad()
		near := l.addPeriodicCalls(callStream{50, 100_000, termraft.PriorityNormal, lastDistantGroup + 1, groupCount}, secondCount)
		l.addPeriodicCalls(callStream{10, 1_000_000, termraft.PriorityNormal, 1, lastDistantGroup}, secondCount)
		l.stop()
		near.expectCommits(t, "near groups'", 0, 100)
	})
}

// See journal/bugs/healthy-groups-hide-overload.md. The disks of hosts 4 and 5 carry half of their groups' load.
func TestHealthyGroupsHideNoOverloadOfOtherGroups(t *testing.T) {
	const lastSlowGroup, groupCount, secondCount = 30, 60, 6
	configure := func(config *termraft.Config) {
		if config.HostID >= 4 {
			config.FS = diskfault.MountVolume(config.FS, volume.NewVirtual(volume.Config{SyncDuration: time.Millisecond, BytesPerSecond: 4 << 20}))
		}
	}
	knownissue.ExpectFailure(t, "the high calls of each second", func(t *testing.T) {
		runCluster(t, options{hostCount: 5, groupCount: groupCount, configure: configure}, func(t *testing.T, c *fixture) {
			c.divideGroupsAmongHosts(lastSlowGroup)
			l := c.newLoad()
			high := l.addPeriodicCalls(callStream{20, 128, termraft.PriorityHigh, 1, lastSlowGroup}, secondCount)
			l.addPeriodicCalls(callStream{20, 400_000, termraft.PriorityNormal, 1, lastSlowGroup}, secondCount)
			l.addPeriodicCalls(callStream{47, 400_000, termraft.PriorityNormal, lastSlowGroup + 1, groupCount}, secondCount)
			l.stop()
			high.expectCommits(t, "high", 2, 99)
		})
	})
}

func TestSteadyLoadOfLargeEntriesOnLongLinksIsNoOverload(t *testing.T) {
	const groupCount, secondCount = 60, 10
	runCluster(t, options{hostCount: 5, groupCount: groupCount, configure: addDelay(25 * time.Millisecond)}, func(t *testing.T, c *fixture) {
		c.waitForAllLeaders()
		l := c.newLoad()
		large := l.addPeriodicCalls(callStream{20, 500_000, termraft.PriorityNormal, 1, groupCount}, secondCount)
		l.stop()
		large.expectCommits(t, "large", 0, 98)
	})
}

// See journal/bugs/large-entries-time-out-on-long-links.md.
func TestLargeEntryOfAFollowerCommitsOnLongLinks(t *testing.T) {
	knownissue.ExpectFailure(t, "the large calls of each second", func(t *testing.T) {
		runCluster(t, options{groupCount: 1, configure: addDelay(75 * time.Millisecond)}, func(t *testing.T, c *fixture) {
			c.leadGroupsFrom(1)
			time.Sleep(2 * electionTimeout)
			c.proposeBurst(2, 1_000_000).expectCommits(t, "large", 0, 100)
		})
	})
}

// See journal/bugs/large-entries-on-long-links.md.
func TestOnsetOfAFloodOfLargeEntriesOnLongLinksFailsNoHighCall(t *testing.T) {
	const groupCount, secondCount, size = 100, 4, 8 * floodEntryBytes
	configure := func(config *termraft.Config) {
		limitDiskBandwidth(config)
		addDelay(25 * time.Millisecond)(config)
	}
	knownissue.ExpectFailure(t, "the high calls of each second", func(t *testing.T) {
		runCluster(t, options{groupCount: groupCount, configure: configure}, func(t *testing.T, c *fixture) {
			c.waitForAllLeaders()
			l := c.newLoad()
			high := l.addStream(callStream{50, 128, termraft.PriorityHigh, 1, groupCount}, secondCount)
			l.addStream(callStream{3 * floodCapacity / size, size, termraft.PriorityNormal, 1, groupCount}, secondCount)
			l.stop()
			high.expectCommits(t, "high", 0, 99)
		})
	})
}

// See journal/bugs/large-entries-on-long-links.md. These entries are just large enough to stay outside the window of a follower.
func TestOnsetOfAFloodOfLargeEntriesOnShortLinksFailsNoHighCall(t *testing.T) {
	const groupCount, secondCount, size = 100, 4, 1 << 20
	configure := func(config *termraft.Config) {
		limitDiskBandwidth(config)
		addDelay(5 * time.Millisecond)(config)
	}
	knownissue.ExpectFailure(t, "the high calls of each second", func(t *testing.T) {
		runCluster(t, options{groupCount: groupCount, configure: configure}, func(t *testing.T, c *fixture) {
			c.waitForAllLeaders()
			l := c.newLoad()
			high := l.addStream(callStream{50, 128, termraft.PriorityHigh, 1, groupCount}, secondCount)
			l.addStream(callStream{4 * floodCapacity / size, size, termraft.PriorityNormal, 1, groupCount}, secondCount)
			l.stop()
			high.expectCommits(t, "high", 0, 99)
		})
	})
}

// See journal/bugs/large-burst-on-slow-syncs.md. The disks write the burst's 30 MB in 30 ms.
func TestIdleHostWithVerySlowSyncsAdmitsABurstOfLargeEntries(t *testing.T) {
	configure := func(config *termraft.Config) {
		config.FS = diskfault.MountVolume(config.FS, volume.NewVirtual(volume.Config{SyncDuration: 150 * time.Millisecond, BytesPerSecond: 1e9}))
	}
	knownissue.ExpectFailure(t, "the burst's calls of each second", func(t *testing.T) {
		runCluster(t, options{groupCount: 100, configure: configure}, func(t *testing.T, c *fixture) {
			c.leadGroupsFrom(1)
			time.Sleep(2 * electionTimeout)
			c.proposeBurst(1, 300_000).expectCommits(t, "burst's", 0, 100)
		})
	})
}
