package scheduler

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/remote"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// newClient returns a further client, which calls onWrite before each write to the host.
func (f *lateCopyFixture) newClient(config ClientConfig, onWrite func([]byte)) *Client {
	config.Seeds, config.ElectionTimeout = []string{memoryServerAddress}, time.Second
	config.Dial = func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
		conn, err := f.network.Dial(ctx, "further-client", address)
		if err != nil {
			return nil, err
		}
		return netfault.DropWrites(conn, func(data []byte) bool {
			onWrite(data)
			return false
		}), nil
	}
	return newTestClient(f.t, config)
}

// See journal/bugs/burst-fails-on-stale-lease-clocks.md. The burst takes several leases, but less than RetryTimeout.
func TestBurstOfSubmitsCommitsWithAShortLease(t *testing.T) { checkBurstOfSubmits(t, 4, 0) }

func TestBurstWithinTheWindowCommitsWithAShortLease(t *testing.T) {
	knownissue.ExpectFailure(t, "refusals of a stale lease clock", func(t *testing.T) { checkBurstOfSubmits(t, 0, 10*time.Millisecond) })
}

// checkBurstOfSubmits sends each command in sendDuration. windowSize is MaxInFlightPerGroup.
func checkBurstOfSubmits(t *testing.T, windowSize int, sendDuration time.Duration) {
	const submitCount, syncDuration, leaseDuration = 400, 50 * time.Millisecond, time.Second
	synctest.Test(t, func(t *testing.T) {
		f := newLateCopyFixture(t)
		var attempts attemptLog
		client := f.newClient(ClientConfig{MaxInFlightPerGroup: windowSize, ObserveAttempt: attempts.addAttempt}, func(data []byte) {
			time.Sleep(time.Duration(bytes.Count(data, []byte("task-"))) * sendDuration)
		})
		f.SetDiskHook(1, func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				time.Sleep(syncDuration)
			}
			return nil
		})
		var endedCount, failureCount atomic.Int64
		for index := range submitCount {
			client.Send(Request{Group: testGroup, Command: AppendSubmitTask(nil, fmt.Sprint("task-", index), nil)}, func(response Response) {
				if response.getError() != nil {
					failureCount.Add(1)
				}
				endedCount.Add(1)
			})
		}
		for ticks := time.Tick(leaseDuration / ticksPerLease); endedCount.Load() < submitCount; <-ticks {
			f.advanceClock(1)
		}
		staleCount := attempts.countAttempts(func(attempt Attempt) bool { return attempt.Code == CodeStaleLeaseClock })
		if count := failureCount.Load(); count > 0 && staleCount > 0 {
			t.Errorf("%d of %d submits have failed after %d refusals of a stale lease clock, expected none", count, submitCount, staleCount)
		} else if count > 0 {
			t.Errorf("%d of %d submits have failed, expected none", count, submitCount)
		}
	})
}

// See journal/bugs/retry-in-a-callback-spins.md. Virtual time does not advance during the spin, so the retries are bounded.
func TestRetryFromACallbackReadsTheLeaseClockAgain(t *testing.T) {
	const missingGroup, retryCount = testGroup + 1, 10
	synctest.Test(t, func(t *testing.T) {
		var writeCount atomic.Int64
		client := newLateCopyFixture(t).newClient(ClientConfig{}, func([]byte) { writeCount.Add(1) })
		request := Request{Group: missingGroup, Command: AppendRegisterWorker(nil, "w", 1)}
		var writeCounts []int64 // at each response
		result := make(chan error, 1)
		var retryRequest func(Response)
		retryRequest = func(response Response) {
			if writeCounts = append(writeCounts, writeCount.Load()); len(writeCounts) > retryCount {
				result <- response.Err
			} else {
				client.Send(request, retryRequest)
			}
		}
		client.Send(request, retryRequest)
		if err := <-result; !errors.Is(err, remote.ErrGroupNotFound) {
			t.Fatalf("the last retry has ended with %v, expected ErrGroupNotFound", err)
		}
		if writeCounts[retryCount] == writeCounts[0] {
			t.Errorf("%d retries have failed without a write to the host, expected each to ask for the group again", retryCount)
		}
	})
}
