package termraft_test

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

const maxSilentGap = 150 * time.Millisecond

func TestSilentLeaderIsReplacedWithinRoundTrips(t *testing.T) {
	faults := map[string]func(*fixture){
		"isolated": func(c *fixture) { c.IsolateHost(1) },
		"cannot send": func(c *fixture) {
			for host := hostID(2); host <= 5; host++ {
				c.CutOneWay(1, host)
			}
		},
		"cannot receive": func(c *fixture) {
			for host := hostID(2); host <= 5; host++ {
				c.CutOneWay(host, 1)
			}
		},
	}
	runCases(t, options{hostCount: 5}, faults, func(t *testing.T, c *fixture, inject func(*fixture)) {
		c.setLeader(1)
		time.Sleep(5 * electionTimeout) // only the one waiting call can reveal the fault
		inject(c)
		startedAt := time.Now()
		_, err := c.getReplica(3).Propose(t.Context(), newPayload(0))
		requireNoError(t, err)
		c.expectWithin("the proposal", startedAt, 2*maxSilentGap)
	})
}

func TestSilentLeaderUnderLoadLeavesAShortGap(t *testing.T) {
	runCluster(t, options{hostCount: 5}, func(_ *testing.T, c *fixture) {
		c.setLeader(1)
		l := c.newLoad()
		l.addClient(2, 1, time.Millisecond, 0)
		time.Sleep(electionTimeout)
		c.IsolateHost(1)
		time.Sleep(2 * electionTimeout)
		l.finishWithoutErrors(2, maxSilentGap)
	})
}

func TestLeaderWhoseHeartbeatsPassButWhoseEntriesDoNotIsReplaced(t *testing.T) {
	for phase := time.Duration(0); phase < electionTimeout/10; phase += electionTimeout / 50 {
		t.Run(phase.String(), func(t *testing.T) { checkLeaderWithoutEntriesIsReplaced(t, phase) })
	}
}

func checkLeaderWithoutEntriesIsReplaced(t *testing.T, phase time.Duration) {
	var isActive atomic.Bool
	configure := wrapConnections(func(conn net.Conn, from, _ hostID) net.Conn { // a path with too small an MTU
		return netfault.DropWrites(conn, func(data []byte) bool { return from == 1 && isActive.Load() && len(data) > 1400 })
	})
	runCluster(t, options{hostCount: 5, configure: configure}, func(t *testing.T, c *fixture) {
		replica := c.setLeader(1)
		time.Sleep(electionTimeout + phase)
		isActive.Store(true)
		replica.ProposeAsync(newPayload(4 << 10)) // no follower has a call
		c.waitWithin(2*maxSilentGap, "another host leads", func() bool { return c.getStatus(2).Leader > 1 })
		_, err := c.getReplica(2).Propose(t.Context(), newPayload(4<<10))
		requireNoError(t, err)
		isActive.Store(false)
	})
}

func TestSeveralSlowHostsHandOver(t *testing.T) {
	const groupCount = 20
	var isLimited atomic.Bool
	limit := interceptWrites(func(_ hostID, data []byte) {
		if isLimited.Load() {
			time.Sleep(time.Duration(len(data)) * time.Second / (1 << 20))
		}
	})
	configure := func(config *termraft.Config) {
		config.DisableLeaderBalancing = false
		if config.HostID == 2 {
			limit(config)
		}
	}
	runCluster(t, options{hostCount: 5, groupCount: groupCount, configure: configure}, func(_ *testing.T, c *fixture) {
		c.waitForLeaders()
		l := c.newLoad()
		for group := range groupID(groupCount) {
			l.addClient(3, group+1, 10*time.Millisecond, 4<<10)
		}
		c.delaySyncs(1, 150*time.Millisecond)
		time.Sleep(2 * electionTimeout)
		isLimited.Store(true)
		c.waitWithin(2*electionTimeout, "the healthy hosts lead", func() bool {
			return c.GetHost(1).Stats().Leaders+c.GetHost(2).Stats().Leaders == 0
		})
		isLimited.Store(false)
		c.delaySyncs(1, 0)
		l.finish(3)
	})
}

func TestLaterTransferWinsOverOneToASilentHost(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		replica := c.setLeader(1)
		c.IsolateHost(2)
		var first sync.WaitGroup
		first.Go(func() {
			expectTrue(t, replica.TransferLeadership(t.Context(), 2) != nil, "the transfer to a silent host succeeded")
		})
		time.Sleep(10 * time.Millisecond)
		startedAt := time.Now()
		requireNoError(t, replica.TransferLeadership(t.Context(), 3))
		c.expectWithin("the second transfer", startedAt, 2*maxSilentGap)
		first.Wait()
	})
}

func TestEmptiedHostVotesAndReadsSucceedWhileTermsAreShort(t *testing.T) {
	var delay atomic.Int64
	delay.Store(int64(40 * time.Millisecond))
	rates := map[string]time.Duration{"three a second": 3, "five a second": 5}
	runCases(t, options{hostCount: 5, configure: delayFrames(&delay)}, rates, func(t *testing.T, c *fixture, rate time.Duration) {
		c.commit(100, 0)
		l := c.newLoad()
		l.goroutines.Go(func() {
			for ; l.context.Err() == nil; time.Sleep(time.Second / rate) {
				for _, host := range c.GetHostIDs() {
					if replica := c.getReplica(host); replica != nil && replica.Status().Role == termraft.Leader {
						l.goroutines.Go(func() { _ = replica.StepDown(l.context) })
					}
				}
			}
		})
		var failedReadCount atomic.Int64
		for host := range hostID(4) {
			l.goroutines.Go(func() {
				for l.context.Err() == nil {
					if c.getReplica(host+1).ReadBarrier(t.Context()) != nil {
						failedReadCount.Add(1)
					}
				}
			})
		}
		c.WipeHost(5)
		c.waitWithin(10*time.Second, "host 5 votes", func() bool {
			status := c.getStatus(5)
			return len(status.Members) == 5 && !status.Recovering && !status.ChangingMembers
		})
		time.Sleep(20 * time.Second)
		l.stop()
		expectEqual(t, "failed reads", failedReadCount.Load(), 0)
	})
}
