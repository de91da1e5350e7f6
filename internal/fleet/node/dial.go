package node

import (
	"context"
	"net"
	"runtime"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
)

// clientDialer opens the connections of all clients of a process.
type clientDialer struct {
	conditions *conditions
	// admission is a semaphore; see waitForRunQueue.
	admission                  chan struct{}
	dialCount, connectionCount atomic.Int64
}

func newClientDialer(c *conditions) *clientDialer {
	return &clientDialer{conditions: c, admission: make(chan struct{}, runtime.GOMAXPROCS(0))}
}

// dialHost is the Dial function of a client.
func (d *clientDialer) dialHost(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
	d.dialCount.Add(1)
	// The delay is the round trip of TCP's handshake.
	if !sleepFor(ctx, d.conditions.delay) || !d.waitForRunQueue(ctx) {
		return nil, ctx.Err()
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	d.connectionCount.Add(1)
	if d.conditions.distance != nil {
		socket = d.conditions.distance.DelayWrites(socket)
	}
	return socket, nil
}

// waitForRunQueue admits one dial for each processor and each pass through the runtime's run queue, and reports whether
// ctx is still not done. Real workers have processors of their own. Here thousands of concurrent handshakes would delay
// each other until their clients dial further hosts, which sustains the overload. See journal/fleet-worker-clients.md.
func (d *clientDialer) waitForRunQueue(ctx context.Context) bool {
	select {
	case d.admission <- struct{}{}:
		runtime.Gosched()
		<-d.admission
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (d *clientDialer) listExtras() []report.Extra {
	return []report.Extra{
		{Name: "client_dials", Value: float64(d.dialCount.Load()), Merge: report.MergeSum},
		{Name: "client_connections", Value: float64(d.connectionCount.Load()), Merge: report.MergeSum},
	}
}
