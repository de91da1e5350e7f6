package iobudget

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
)

// workload is a log and some background writers on an emulated volume, in virtual time.
type workload struct {
	budget *Budget
	device atomic.Pointer[volume.Volume]
	// lateWriteShare is the probability that a write of the log ends 10 ms late.
	lateWriteShare float64
}

func newVolume(syncDuration time.Duration, mebibytesPerSecond float64) *volume.Volume {
	return volume.NewVirtual(volume.Config{SyncDuration: syncDuration, SyncJitter: syncDuration, BytesPerSecond: mebibytesPerSecond * (1 << 20)})
}

func (w *workload) writeAndSync(byteCount int) error {
	file := w.device.Load().NewFile()
	file.RecordWrite(0, byteCount)
	return file.Sync(func() error { return nil })
}

// measure runs for duration, and returns the p99 of the log's writes and the background's MiB/s. The log pauses for
// logInterval after each write.
func (w *workload) measure(duration, logInterval time.Duration, writerCount int) (p99 time.Duration, rate float64) {
	endAt, initialBytes := time.Now().Add(duration), w.budget.GetStats().TransferredBytes
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for time.Now().Before(endAt) {
				byteCount := w.budget.GetPieceBytes(Background)
				_ = w.budget.Run(Background, byteCount, func() error { return w.writeAndSync(byteCount) })
			}
		})
	}
	var latencies histogram.Histogram
	for ; time.Now().Before(endAt); time.Sleep(logInterval) {
		write := w.budget.BeginLogWrite()
		_ = w.writeAndSync(8 << 10)
		if rand.Float64() < w.lateWriteShare {
			time.Sleep(10 * time.Millisecond)
		}
		w.budget.EndLogWrite(write)
		latencies.AddRequest(time.Since(write.startedAt), true)
	}
	writers.Wait()
	time.Sleep(slotTimeout) // a probe's timer
	return latencies.ComputeQuantile(0.99, 0), float64(w.budget.GetStats().TransferredBytes-initialBytes) / (1 << 20) / duration.Seconds()
}

// One budget passes through all volumes, so each also tests the adaptation to a change.
func TestBackgroundWorkFillsAVolumeWithoutDelayingTheLog(t *testing.T) {
	for _, logInterval := range []time.Duration{0, 20 * time.Millisecond} {
		for _, writerCount := range []int{1, 59} {
			synctest.Test(t, func(t *testing.T) {
				w := &workload{budget: New()}
				for _, device := range []struct {
					syncDuration       time.Duration
					mebibytesPerSecond float64
				}{{time.Millisecond, 125}, {time.Millisecond, 1000}, {2 * time.Millisecond, 30}, {10 * time.Millisecond, 125}} {
					w.device.Store(newVolume(device.syncDuration, device.mebibytesPerSecond))
					w.measure(20*time.Second, logInterval, writerCount)
					p99, rate := w.measure(10*time.Second, logInterval, writerCount)
					t.Logf("%v, %d writers, %+v: p99 is %v at %.0f MiB/s", logInterval, writerCount, device, p99, rate)
					if calmP99 := 2 * device.syncDuration; p99 > 3*calmP99 || rate < device.mebibytesPerSecond/2 {
						t.Errorf("expected a p99 of at most %v, and half of the bandwidth", 3*calmP99)
					}
				}
			})
		}
	}
}

// A busy processor delays some writes of the log, whatever the size of the pieces.
func TestDelaysFromAnotherCauseDoNotSlowBackgroundWork(t *testing.T) {
	for _, logInterval := range []time.Duration{0, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			w := &workload{budget: New(), lateWriteShare: 1.0 / 7}
			w.device.Store(newVolume(time.Millisecond, 1000))
			if _, rate := w.measure(20*time.Second, logInterval, 1); rate < 250 {
				t.Errorf("with a logInterval of %v, the rate is %.0f MiB/s, expected at least 250", logInterval, rate)
			}
		})
	}
}

func TestPiecesShrinkSoonAfterTheVolumeHasBecomeSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &workload{budget: New()}
		w.device.Store(newVolume(time.Millisecond, 4000))
		w.measure(3*time.Second, 0, 1)
		w.device.Store(newVolume(time.Millisecond, 125))
		if w.measure(400*time.Millisecond, 0, 1); w.budget.GetPieceBytes(Background) > 1<<20 {
			t.Errorf("a piece has %d bytes, expected at most 1 MiB", w.budget.GetPieceBytes(Background))
		}
	})
}

func TestPiecesGrowWhileTheLogIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &workload{budget: New()}
		w.device.Store(newVolume(4*time.Millisecond, 500))
		if _, rate := w.measure(10*time.Second, 10*time.Second, 1); rate < 400 {
			t.Errorf("the rate is %.0f MiB/s, expected at least 400", rate)
		}
	})
}

func TestBlockedSlotsDelayOnlyBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, unblocked := New(), make(chan struct{})
		defer close(unblocked)
		for range writeSlotCount {
			go budget.Run(Background, 1, func() error { <-unblocked; return nil }) //nolint:errcheck // it returns nil
		}
		synctest.Wait()
		for priority, expectedWait := range map[Priority]time.Duration{Urgent: 0, Background: slotTimeout} {
			startedAt := time.Now()
			if _ = budget.Run(priority, 1, func() error { return nil }); time.Since(startedAt) != expectedWait {
				t.Errorf("priority %d has waited for %v, expected %v", priority, time.Since(startedAt), expectedWait)
			}
		}
		if stats := budget.GetStats(); stats.WaitingCount != 0 || stats.WaitTime != slotTimeout {
			t.Errorf("the stats are %+v, expected no waiter and a WaitTime of %v", stats, slotTimeout)
		}
	})
}
