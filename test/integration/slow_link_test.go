package termraft_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

// delayFrames returns a configuration step that delays every frame by the current value of delay, in nanoseconds.
func delayFrames(delay *atomic.Int64) func(*termraft.Config) {
	getDelay := func() time.Duration { return time.Duration(delay.Load()) }
	return wrapConnections(func(conn net.Conn, _, _ hostID) net.Conn {
		return netfault.AddDelays(conn, getDelay, func() time.Duration { return 0 })
	})
}

// A forwarded proposal takes two round trips, which is far more than an eighth of the election timeout. The links have
// unlimited bandwidth, so the load is no overload.
func TestFollowerWithLongRoundTripsRecoversFromADelay(t *testing.T) {
	t.Parallel()
	for name, v := range map[string]struct {
		electionTimeout, roundTrip time.Duration
		isDelayedFromStart         bool
	}{
		"30 ms":                  {100 * time.Millisecond, 30 * time.Millisecond, true},
		"80 ms":                  {150 * time.Millisecond, 80 * time.Millisecond, true},
		"100 ms":                 {300 * time.Millisecond, 100 * time.Millisecond, true},
		"100 ms after the start": {300 * time.Millisecond, 100 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			var delay atomic.Int64
			if v.isDelayedFromStart {
				delay.Store(int64(v.roundTrip / 2))
			}
			o := options{electionTimeout: v.electionTimeout, configure: delayFrames(&delay)}
			runCluster(t, o, func(_ *testing.T, c *fixture) {
				c.setLeader(1)
				time.Sleep(v.electionTimeout)
				delay.Store(int64(v.roundTrip / 2))
				time.Sleep(5 * v.electionTimeout)
				disturbed, recovered := c.newLoad(), c.newLoad()
				disturbed.addClient(2, 1, v.electionTimeout/100, 2<<10)
				time.Sleep(5 * v.electionTimeout)
				c.IsolateHost(2)
				time.Sleep(v.electionTimeout * 48 / 100)
				c.HealNetwork()
				time.Sleep(10 * v.electionTimeout)
				disturbed.cancel()
				recovered.addClient(2, 1, v.electionTimeout/100, 2<<10)
				time.Sleep(5 * v.electionTimeout)
				recovered.finishWithoutErrors(2, v.roundTrip*5/2)
				disturbed.finish(2)
			})
		})
	}
}

func TestLoadThatStartsAtOnceOnLongLinksIsNotRefused(t *testing.T) {
	t.Parallel()
	for name, v := range map[string]struct{ measurementTime, maxLatency time.Duration }{
		"known links": {electionTimeout, electionTimeout / 4}, "new links": {0, electionTimeout / 2},
	} {
		t.Run(name, func(t *testing.T) {
			const roundTrip, groupCount = 50 * time.Millisecond, 8
			var delay atomic.Int64
			runCluster(t, options{groupCount: groupCount, configure: delayFrames(&delay)}, func(_ *testing.T, c *fixture) {
				for group := range groupID(groupCount) {
					c.SetLeader(group+1, 1)
				}
				time.Sleep(2 * electionTimeout)
				delay.Store(int64(roundTrip / 2))
				time.Sleep(v.measurementTime)
				l := c.newLoad()
				for tick := range 2000 {
					for group := 1; group <= groupCount; group++ {
						if tick%group == 0 {
							l.submit(c.GetGroup(2, groupID(group)).ProposeAsync, newPayload(100))
						}
					}
					time.Sleep(time.Millisecond / 2)
				}
				l.finishWithoutErrors(2, v.maxLatency)
			})
		})
	}
}
