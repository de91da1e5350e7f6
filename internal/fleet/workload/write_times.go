package workload

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/rawio"
)

// keptWriteCount bounds the writes to one host that an attempt may outlast and still get its history.Attempt.WriteDelay.
const keptWriteCount = 1024

type dialFunc = func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error)

// writeTimes keeps the times at which one client has written to its sockets. Its methods accept a nil receiver.
type writeTimes struct {
	mutex  sync.Mutex
	byHost map[termraft.HostID][]time.Time
}

// newWriteTimes returns nil unless the scenario traces stages.
func newWriteTimes(config Config) *writeTimes {
	if !config.Scenario.TracesStages {
		return nil
	}
	return &writeTimes{byHost: map[termraft.HostID][]time.Time{}}
}

func (w *writeTimes) wrapDial(dial dialFunc) dialFunc {
	if w == nil {
		return dial
	}
	return func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error) {
		conn, err := dial(ctx, host, address)
		if err != nil {
			return nil, err
		}
		return &timedConn{rawio.Wrap(conn), w, host}, nil
	}
}

// measureDelay returns the time from sentAt to the next write to host, or 0 if that is not known.
func (w *writeTimes) measureDelay(host termraft.HostID, sentAt time.Time) time.Duration {
	if w == nil {
		return 0
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var delay time.Duration
	times := w.byHost[host]
	for index := len(times) - 1; index >= 0; index-- {
		if times[index].Before(sentAt) {
			return delay
		}
		delay = times[index].Sub(sentAt)
	}
	return 0
}

type timedConn struct {
	net.Conn
	times *writeTimes
	host  termraft.HostID
}

func (c *timedConn) Write(data []byte) (int, error) {
	c.times.mutex.Lock()
	times := c.times.byHost[c.host]
	if len(times) == 2*keptWriteCount {
		times = append(times[:0], times[keptWriteCount:]...)
	}
	c.times.byHost[c.host] = append(times, time.Now())
	c.times.mutex.Unlock()
	return c.Conn.Write(data)
}
