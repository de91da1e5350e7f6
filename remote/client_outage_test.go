package remote

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// See journal/bugs/clients-redial-failed-hosts.md. All five hosts lose their peers, and hosts 1 to 3 get them back. A client that
// tries the replicas in turn asks hosts 4 and 5 at most once each. Its backoff is random, so the test has many clients.
func TestClientsFindTheMajorityAfterAnOutage(t *testing.T) {
	const clientCount, majorityCount, maxAttemptCount, outageDuration = 200, 3, 2, 16 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 5})
		clients, logs := make([]*Client, clientCount), make([]attemptLog, clientCount)
		for index := range clients {
			clients[index] = c.newClient(ClientConfig{ObserveAttempt: logs[index].addAttempt}, c.GetHostIDs()...)
			proposeCommand(t, clients[index], "")
		}
		for _, host := range c.GetHostIDs() {
			c.IsolateHost(host)
		}
		var callers sync.WaitGroup
		endAt := time.Now().Add(10 * outageDuration)
		for index, client := range clients {
			callers.Go(func() {
				time.Sleep(time.Duration(index) * outageDuration / 4 / clientCount)
				for client.Do(t.Context(), Request{Group: testGroup, Operation: OperationProposeIdempotent}).Err != nil {
					if time.Sleep(10 * time.Millisecond); time.Now().After(endAt) {
						t.Errorf("client %d has got no answer within %v", index, 10*outageDuration)
						return
					}
				}
			})
		}
		time.Sleep(outageDuration)
		c.HealNetwork()
		for _, host := range c.GetHostIDs()[majorityCount:] {
			c.IsolateHost(host)
		}
		c.Propose(testGroup, nil)
		committedAt := time.Now()
		callers.Wait()
		delay, affectedCount := time.Since(committedAt), 0
		for index := range logs {
			if logs[index].countAttempts(func(a Attempt) bool { return a.Host > majorityCount && a.SentAt.After(committedAt) }) > maxAttemptCount {
				affectedCount++
			}
		}
		if affectedCount > 0 {
			t.Errorf("%d clients have made over %d attempts on the two hosts that are still cut off, expected none; the last has waited %v",
				affectedCount, maxAttemptCount, delay)
		}
	})
}

// hostFault is what a client sees of one host.
type hostFault int32

const (
	faultNone hostFault = iota
	faultSlow
	faultCutOffFromPeers
	faultRefusesRequests
	faultPaused
	faultUnreachable
	faultCrashed
	hostFaultCount
)

const faultyHostCount = 5

// faultyHosts is a group of mock hosts whose faults can change.
type faultyHosts struct {
	faults    [faultyHostCount]atomic.Int32
	dialCount atomic.Int64
	requests  sync.WaitGroup
}

func (h *faultyHosts) getFault(host termraft.HostID) hostFault {
	return hostFault(h.faults[host-1].Load())
}

func (h *faultyHosts) setFaults(faults [faultyHostCount]hostFault) {
	for index, fault := range faults {
		h.faults[index].Store(int32(fault))
	}
}

func (h *faultyHosts) waitWhileSilent(host termraft.HostID) {
	for h.getFault(host) == faultPaused || h.getFault(host) == faultUnreachable {
		time.Sleep(100 * time.Millisecond)
	}
}

func (h *faultyHosts) handleRequest(host termraft.HostID, conn net.Conn, reply wireReply) {
	h.waitWhileSilent(host)
	switch h.getFault(host) {
	case faultSlow:
		time.Sleep(1500 * time.Millisecond)
		commitRequest(conn, reply)
	case faultCutOffFromPeers:
		time.Sleep(2 * time.Second)
		failRequest(termraft.NotLeader, termraft.ErrTimeout)(conn, reply)
	case faultRefusesRequests:
		failRequest(termraft.NotLeader, termraft.ErrDiskFull)(conn, reply)
	case faultCrashed:
		closeConnection(conn, reply)
	case faultNone, faultPaused, faultUnreachable, hostFaultCount:
		time.Sleep(5 * time.Millisecond)
		commitRequest(conn, reply)
	}
}

func (h *faultyHosts) dialHost(ctx context.Context, host termraft.HostID, _ string) (net.Conn, error) {
	if fault := h.getFault(host); fault == faultCrashed {
		return nil, syscall.ECONNREFUSED
	} else if fault == faultUnreachable {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	h.dialCount.Add(1)
	clientEnd, serverEnd := net.Pipe()
	h.requests.Go(func() {
		h.waitWhileSilent(host)
		serveMockHost(serverEnd, func(conn net.Conn, reply wireReply) {
			h.requests.Go(func() { h.handleRequest(host, conn, reply) })
		})
	})
	return clientEnd, nil
}

// runWithFaultyHosts passes run a client of five mock hosts, which sends one request after the other until run returns.
// successCount counts those that have succeeded.
func runWithFaultyHosts(t *testing.T, run func(t *testing.T, hosts *faultyHosts, successCount *atomic.Int64)) {
	synctest.Test(t, func(t *testing.T) {
		hosts, successCount := new(faultyHosts), new(atomic.Int64)
		client := newTestClient(t, ClientConfig{
			Addresses: map[termraft.HostID]string{1: "a", 2: "b", 3: "c", 4: "d", 5: "e"}, Dial: hosts.dialHost,
		})
		ctx, cancel := context.WithCancel(t.Context())
		var caller sync.WaitGroup
		caller.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if client.Do(ctx, mockRequest).Err == nil {
					successCount.Add(1)
					time.Sleep(workerInterval)
				}
			}
		})
		run(t, hosts, successCount)
		cancel()
		caller.Wait()
		require.NoError(t, client.Close())
		hosts.setFaults([faultyHostCount]hostFault{})
		hosts.requests.Wait()
	})
}

// A request whose last attempt went to a silent host waits for 3 ET, even if the client has found the majority meanwhile. That
// delays the caller's next request beyond expectedDelay in about one history of 4,000.
func TestClientFindsTheMajorityAfterAnyFaults(t *testing.T) {
	const historyCount, maxLateCount, expectedDelay, maxDelay = 300, 3, 5 * time.Second, 9 * time.Second
	lateCount := 0
	for seed := range uint64(historyCount) {
		runWithFaultyHosts(t, func(t *testing.T, hosts *faultyHosts, successCount *atomic.Int64) {
			random := rand.New(rand.NewPCG(seed, 0))
			drawFault := func(first hostFault) hostFault { return first + hostFault(random.IntN(int(hostFaultCount-first))) }
			var history [][faultyHostCount]hostFault
			for range 1 + random.IntN(3) {
				var faults [faultyHostCount]hostFault
				isUniform := random.IntN(2) == 0
				for index := range faults {
					if faults[index] = drawFault(faultSlow); isUniform {
						faults[index] = faults[0]
					}
				}
				history = append(history, faults)
				hosts.setFaults(faults)
				time.Sleep(time.Duration(random.Int64N(int64(20 * time.Second))))
			}
			var faults [faultyHostCount]hostFault
			for _, index := range random.Perm(faultyHostCount)[:faultyHostCount/2] {
				faults[index] = drawFault(faultCutOffFromPeers)
			}
			hosts.setFaults(faults)
			successCount.Store(0)
			if time.Sleep(expectedDelay); successCount.Load() == 0 {
				lateCount++
			}
			if time.Sleep(maxDelay - expectedDelay); successCount.Load() == 0 {
				t.Errorf("seed %d: no request has succeeded within %v of the faults %v, which follow %v", seed, maxDelay, faults, history)
			}
		})
	}
	if lateCount > maxLateCount {
		t.Errorf("in %d of %d histories no request has succeeded within %v, expected at most %d", lateCount, historyCount, expectedDelay, maxLateCount)
	}
}

func TestClientRarelyDialsDuringAnOutage(t *testing.T) {
	const outageDuration, maxDialDelay = 2 * time.Minute, 6 * time.Second
	runWithFaultyHosts(t, func(t *testing.T, hosts *faultyHosts, _ *atomic.Int64) {
		const fault = faultCutOffFromPeers
		hosts.setFaults([faultyHostCount]hostFault{fault, fault, fault, fault, fault})
		time.Sleep(outageDuration)
		if count, limit := hosts.dialCount.Load(), int64(faultyHostCount+outageDuration/maxDialDelay); count > limit {
			t.Errorf("the client has dialled %d times in %v, expected at most %d", count, outageDuration, limit)
		}
	})
}
