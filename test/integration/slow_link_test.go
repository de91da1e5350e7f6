package termraft_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// delayedConn delivers each write after delay, in order, without limiting the bandwidth.
type delayedConn struct {
	net.Conn
	delay  *atomic.Int64
	writes chan delayedWrite
	ctx    context.Context
	cancel context.CancelFunc
}

type delayedWrite struct {
	data  []byte
	dueAt time.Time
}

func (c *delayedConn) Write(data []byte) (int, error) {
	select {
	case c.writes <- delayedWrite{bytes.Clone(data), time.Now().Add(time.Duration(c.delay.Load()))}:
		return len(data), nil
	case <-c.ctx.Done():
		return 0, net.ErrClosed
	}
}

func (c *delayedConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (c *delayedConn) deliverWrites() {
	defer c.cancel()
	for {
		var write delayedWrite
		select {
		case write = <-c.writes:
		case <-c.ctx.Done():
			return
		}
		select {
		case <-time.After(time.Until(write.dueAt)):
		case <-c.ctx.Done():
			return
		}
		if _, err := c.Conn.Write(write.data); err != nil {
			return
		}
	}
}

// delayFrames returns a configuration step that delays every frame by the current value of delay, in nanoseconds.
func delayFrames(delay *atomic.Int64) func(*termraft.Config) {
	return func(config *termraft.Config) {
		dial := config.Dial
		config.Dial = func(ctx context.Context, to hostID, address string) (net.Conn, error) {
			conn, err := dial(ctx, to, address)
			if err != nil {
				return nil, err
			}
			delayed := &delayedConn{Conn: conn, delay: delay, writes: make(chan delayedWrite, 4096)}
			delayed.ctx, delayed.cancel = context.WithCancel(context.WithoutCancel(ctx))
			go delayed.deliverWrites()
			return delayed, nil
		}
	}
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
