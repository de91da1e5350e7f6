package diskfault

import (
	"math/rand/v2"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

const pollInterval = time.Millisecond

// faults holds the errors and delays that a Disk injects.
type faults struct {
	isStalled atomic.Bool
	syncDelay atomic.Int64 // in nanoseconds
	failures  atomic.Pointer[failureRates]
	// remainingSyncs is nil until LimitSyncs. Syncs block once it is negative.
	remainingSyncs atomic.Pointer[atomic.Int64]
}

// failureRates holds the probability of an error for each kind of operation.
type failureRates struct{ read, write, sync, directory float64 }

// SetStalled blocks all syncs while isStalled is true.
func (f *faults) SetStalled(isStalled bool) { f.isStalled.Store(isStalled) }

// SetSyncDelay adds delay to each sync.
func (f *faults) SetSyncDelay(delay time.Duration) { f.syncDelay.Store(int64(delay)) }

// SetFailing makes a random share of each kind of operation fail with EIO or ENOSPC while isFailing is true.
func (f *faults) SetFailing(isFailing bool) {
	var rates failureRates
	for isFailing && rates == (failureRates{}) {
		drawRate := func() float64 { return []float64{0, 0, 0.05, 0.5, 1}[rand.IntN(5)] }
		rates = failureRates{read: drawRate(), write: drawRate(), sync: drawRate(), directory: drawRate()}
	}
	f.failures.Store(&rates)
}

// LimitSyncs lets syncCount more syncs complete and blocks the rest. The returned function waits until one is blocked,
// or for timeout.
func (f *faults) LimitSyncs(syncCount int64) (waitUntilBlocked func(timeout time.Duration)) {
	remaining := new(atomic.Int64)
	remaining.Store(syncCount)
	f.remainingSyncs.Store(remaining)
	return func(timeout time.Duration) {
		for start := time.Now(); remaining.Load() >= 0 && time.Since(start) < timeout; {
			time.Sleep(pollInterval)
		}
	}
}

func (f *faults) waitBeforeSync() {
	time.Sleep(time.Duration(f.syncDelay.Load()))
	for f.isStalled.Load() {
		time.Sleep(pollInterval)
	}
	if remaining := f.remainingSyncs.Load(); remaining != nil && remaining.Add(-1) < 0 {
		select {}
	}
}

func drawError(rate float64) error {
	if rand.Float64() >= rate {
		return nil
	}
	return []error{syscall.EIO, syscall.ENOSPC}[rand.IntN(2)]
}

// CrashProcess calls CutPower and kills this process. A lossRate of zero is only a kill.
func (d *Disk) CrashProcess(lossRate float64) {
	if _, err := d.CutPower(lossRate); err != nil {
		panic(err)
	}
	if err := syscall.Kill(os.Getpid(), syscall.SIGKILL); err != nil {
		panic(err)
	}
	select {}
}
