package termraft_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

// call is one finished proposal.
type call struct {
	key     []byte
	result  termraft.Result
	err     error
	latency time.Duration
}

// load makes proposals in the background, and checks their results against what the replicas apply.
type load struct {
	fixture    *fixture
	context    context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.Mutex
	calls []call
}

func (c *fixture) newLoad() *load {
	l := &load{fixture: c}
	l.context, l.cancel = context.WithCancel(c.t.Context())
	c.t.Cleanup(func() { l.stop() })
	return l
}

// startLoad proposes to group 1 through each of hosts every 20 ms.
func (c *fixture) startLoad(hosts ...hostID) *load {
	l := c.newLoad()
	for _, host := range hosts {
		l.addClient(host, 1, 20*time.Millisecond, 0)
	}
	return l
}

// addClient proposes size bytes at each interval while host runs, without waiting for earlier results.
func (l *load) addClient(host hostID, group groupID, interval time.Duration, size int) {
	propose := func() {
		if replica := l.fixture.GetGroup(host, group); replica != nil {
			l.submit(replica.ProposeAsync, newPayload(size))
		}
	}
	propose() // the caller may cancel the load before a goroutine has run
	l.goroutines.Go(func() {
		for time.Sleep(interval); l.context.Err() == nil; time.Sleep(interval) {
			propose()
		}
	})
}

func (l *load) submit(propose func([]byte) *termraft.Future, payload []byte) {
	startedAt, key, future := time.Now(), slices.Clone(payload[:keyBytes]), propose(payload)
	l.goroutines.Go(func() {
		result, err := future.Wait()
		l.record(call{key: key, result: result, err: err, latency: time.Since(startedAt)})
	})
}

func (l *load) record(finished call) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.calls = append(l.calls, finished)
}

func (l *load) stop() []call {
	l.cancel()
	l.goroutines.Wait()
	return l.calls
}

// finish stops the load, and checks that the groups commit through host and that every result was true and on time.
// It returns the number of calls with each outcome.
func (l *load) finish(host hostID) map[termraft.Outcome]int {
	c, counts := l.fixture, make(map[termraft.Outcome]int)
	c.t.Helper()
	calls := l.stop()
	c.expectRecovery(host)
	for _, finished := range calls {
		result := finished.result
		counts[result.Outcome]++
		expectClassified(c.t, result, finished.err)
		applied, isApplied := c.ledger.find(finished.key)
		isTrue := result.Outcome == termraft.Unknown || result.Outcome == termraft.NotLeader && !isApplied ||
			result.Outcome == termraft.Committed && applied == position{result.Index, result.Term}
		if !isTrue || finished.latency > callBound && !c.options.isRealTime {
			c.t.Fatalf("payload %s got %+v and %v after %v, and was applied at %v",
				finished.key, result, finished.err, finished.latency, applied)
		}
	}
	expectTrue(c.t, len(calls) > 0, "the load made no call")
	return counts
}

// finishWithoutErrors is finish for a load whose every call must have succeeded within maxLatency.
func (l *load) finishWithoutErrors(host hostID, maxLatency time.Duration) {
	c := l.fixture
	c.t.Helper()
	l.finish(host)
	for _, finished := range l.calls {
		if finished.err != nil || finished.latency > maxLatency && !c.options.isRealTime {
			c.t.Fatalf("payload %s got error %v after %v, expected success within %v",
				finished.key, finished.err, finished.latency, maxLatency)
		}
	}
}

// wrapConnections returns a configuration step that applies wrap to each connection of a host. Its frames take the
// direction of the writes. to is 0 for an accepted socket, whose address names no host.
func wrapConnections(wrap func(conn net.Conn, from, to hostID) net.Conn) func(*termraft.Config) {
	return func(config *termraft.Config) {
		dial := config.Dial
		from := config.HostID
		config.Dial = func(ctx context.Context, to hostID, address string) (net.Conn, error) {
			conn, err := dial(ctx, to, address)
			if err != nil {
				return nil, err
			}
			return wrap(conn, from, to), nil
		}
		config.Listener = netfault.HookAccepts(config.Listener, func(conn net.Conn) net.Conn {
			for to, address := range config.Peers {
				if address == conn.RemoteAddr().String() {
					return wrap(conn, from, to)
				}
			}
			return wrap(conn, from, 0)
		})
	}
}

// interceptWrites returns a configuration step that calls beforeWrite ahead of each segment that a host writes.
// Segments let connections share a limited link as they do under TCP.
func interceptWrites(beforeWrite func(to hostID, data []byte)) func(*termraft.Config) {
	return wrapConnections(func(conn net.Conn, _, to hostID) net.Conn {
		return netfault.HookWrites(conn, func(conn net.Conn, data []byte) (written int, err error) {
			for segment := range slices.Chunk(data, 32<<10) {
				beforeWrite(to, segment)
				count, err := conn.Write(segment)
				if written += count; err != nil {
					return written, err
				}
			}
			return written, nil
		})
	})
}

// limitBandwidth returns a configuration step under which all connections to host share bytesPerSecond.
func limitBandwidth(host hostID, bytesPerSecond int) func(*termraft.Config) {
	link := netfault.Bottleneck{BytesPerSecond: bytesPerSecond}
	return interceptWrites(func(to hostID, data []byte) {
		if to == host {
			time.Sleep(link.Transmit(len(data)))
		}
	})
}

// addLatency is a configuration step that makes each write take a millisecond, so that faults meet messages in flight.
var addLatency = interceptWrites(func(hostID, []byte) { time.Sleep(time.Millisecond) })
