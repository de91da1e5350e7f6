package yield

import (
	"bytes"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

func TestSliceFollowsThePreviousWait(t *testing.T) {
	for waitTime, expectedSlice := range map[time.Duration]time.Duration{
		0: minSlice, 6 * time.Millisecond: 3 * time.Millisecond, time.Second: maxSlice,
	} {
		synctest.Test(t, func(t *testing.T) {
			var pacer Pacer
			waitCount := 0
			requireWaitCount := func(workTime time.Duration, expected int) {
				t.Helper()
				for isDone := false; !isDone; isDone = workTime == 0 {
					stepTime := min(workTime, minSlice)
					time.Sleep(stepTime)
					workTime -= stepTime
					pacer.runIfDue(func() { waitCount++; time.Sleep(waitTime) })
				}
				if waitCount != expected {
					t.Fatalf("with waits of %v, waitCount is %d, expected %d", waitTime, waitCount, expected)
				}
			}
			requireWaitCount(0, 0)
			requireWaitCount(minSlice, 1)
			requireWaitCount(expectedSlice-1, 1)
			requireWaitCount(1, 2)
		})
	}
}

// A staged restore passes one pacer at its input and another at its file.
func TestWaitOfOnePacerDoesNotEndTheSliceOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount, stepTime, waitTime = 10_000, 10 * time.Microsecond, 50 * time.Millisecond
		var pacers [2]Pacer
		waitCount := 0
		for range stepCount {
			time.Sleep(stepTime)
			for i := range pacers {
				pacers[i].runIfDue(func() { waitCount++; time.Sleep(waitTime) })
			}
		}
		if maxCount := len(pacers) * int(stepCount*stepTime/maxSlice+1); waitCount == 0 || waitCount > maxCount {
			t.Errorf("waitCount is %d, expected 1 to %d", waitCount, maxCount)
		}
	})
}

func TestWaitIsSkippedAfterMaxQueueTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for queueTime, isExpected := range map[time.Duration]bool{0: true, maxQueueTime - 1: true, maxQueueTime: false} {
			hasWaited := false
			if runInTurn(time.Now().Add(-queueTime), func() { hasWaited = true }); hasWaited != isExpected {
				t.Errorf("after a queueTime of %v, hasWaited is %t", queueTime, hasWaited)
			}
		}
	})
}

// A lost wake-up or a starved waiter makes this test hang.
func TestConcurrentWaitsEndWhileNoProcessorIsIdle(*testing.T) {
	const waiterCount, waitsPerWaiter = 4, 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var waitCount atomic.Int32
	var waiters sync.WaitGroup
	for range waiterCount {
		waiters.Go(func() {
			for range waitsPerWaiter {
				waitForIdleProcessor()
				waitCount.Add(1)
			}
		})
	}
	for waitCount.Load() < waiterCount*waitsPerWaiter {
		runtime.Gosched()
	}
	waiters.Wait()
}

func TestPacedCopyKeepsItsBytes(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456789"), 10_000)
	var actual bytes.Buffer
	_, err := io.Copy(NewWriter(&actual), NewReader(iotest.OneByteReader(bytes.NewReader(expected))))
	if err != nil || !bytes.Equal(actual.Bytes(), expected) {
		t.Errorf("the copy has %d bytes and the error %v, expected the %d bytes of its source", actual.Len(), err, len(expected))
	}
}
