package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// addSequentialProposer proposes size bytes to replica, one call at a time, until the load stops.
func (l *load) addSequentialProposer(replica *termraft.Group, size int) {
	l.goroutines.Go(func() {
		for ; l.context.Err() == nil; time.Sleep(time.Millisecond) {
			_, _ = replica.Propose(l.context, newPayload(size))
		}
	})
}

func TestTransfersSucceedUnderALoadOfLargeEntries(t *testing.T) {
	runCluster(t, options{configure: limitUplinks(400 * bytesPerMegabit)}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		l := c.newLoad()
		for _, host := range c.GetHostIDs() {
			l.addSequentialProposer(c.getReplica(host), 1<<20)
		}
		for _, target := range []hostID{2, 3, 1} {
			time.Sleep(electionTimeout / 4)
			startedAt := time.Now()
			err := c.getReplica(c.WaitForLeader(1)).TransferLeadership(t.Context(), target)
			elapsed := time.Since(startedAt)
			expectTrue(t, err == nil && elapsed < electionTimeout/2,
				"the transfer to host %d ended after %v with error %v", target, elapsed, err)
		}
	})
}

func TestGroupsThatFillALinkWindowStarveNoOtherGroup(t *testing.T) {
	const groupCount = 7
	runCluster(t, options{groupCount: groupCount, configure: limitUplinks(800 * bytesPerMegabit)}, func(t *testing.T, c *fixture) {
		for group := range groupID(groupCount) {
			c.SetLeader(group+1, 1)
		}
		l := c.newLoad()
		for group := groupID(2); group <= groupCount; group++ {
			l.addSequentialProposer(c.GetGroup(1, group), 4<<20)
		}
		time.Sleep(electionTimeout / 2)
		for range 3 {
			_, err := c.getReplica(1).Propose(t.Context(), newPayload(300<<10))
			if err != nil {
				t.Fatalf("group 1 has committed nothing within the call's deadline: %v", err)
			}
		}
	})
}

// The copies that a majority needs take 1.3 s. The leader sends all copies at once, which takes twice as long.
func TestEntriesOfTheMaximumSizeCommitInTimeOnSlowLinks(t *testing.T) {
	knownissue.ExpectFailure(t, "a proposal of the maximum size", func(t *testing.T) {
		o := options{hostCount: 5, voterCount: 5, groupCount: 2, configure: limitUplinks(200 * bytesPerMegabit)}
		runCluster(t, o, func(t *testing.T, c *fixture) {
			c.SetLeader(2, 1)
			c.setLeader(1)
			l := c.newLoad()
			for _, replica := range c.GetHost(1).Groups() {
				l.submit(replica.ProposeAsync, newPayload(largeEntryBytes))
			}
			for _, finished := range l.stop() {
				expectTrue(t, finished.err == nil, "a proposal of the maximum size has ended with error %v", finished.err)
			}
			c.waitForPayloads(l.calls)
		})
	})
}
