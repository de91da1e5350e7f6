package volume

import (
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func newVirtualVolume(config Config) *Volume { return &Volume{config: config, sleep: time.Sleep} }

// measureSync writes writeCount times byteCount bytes, stride apart, and returns the duration of their sync.
func measureSync(v *Volume, writeCount, byteCount int, stride int64) time.Duration {
	file := v.NewFile()
	for index := range int64(writeCount) {
		file.RecordWrite((int64(writeCount)-1-index)*stride, byteCount)
	}
	start := time.Now()
	_ = file.Sync(func() error { return nil })
	return time.Since(start)
}

func TestSyncTakesTheTimeOfTheTightestLimit(t *testing.T) {
	config := Config{SyncDuration: time.Millisecond, OperationsPerSecond: 1000, BytesPerSecond: 100 << 20}
	const saturated = time.Second - burstDuration + time.Millisecond
	for _, test := range []struct {
		name                                 string
		writeCount, byteCount                int
		stride, operationCount, writtenBytes int64
		expected                             time.Duration
	}{
		{"writes within one block", 10, 100, 100, 1, blockBytes, time.Millisecond},
		{"scattered writes", 1000, 1, 2 * blockBytes, 1000, 1000 * blockBytes, saturated},
		{"contiguous writes", 1600, 64 << 10, 64 << 10, 400, 100 << 20, saturated},
	} {
		synctest.Test(t, func(t *testing.T) {
			v := newVirtualVolume(config)
			duration := measureSync(v, test.writeCount, test.byteCount, test.stride)
			s := v.GetStatistics()
			if duration != test.expected || s.OperationCount != test.operationCount || s.WrittenBytes != test.writtenBytes {
				t.Errorf("the sync took %v for %d operations and %d bytes, expected %+v", duration, s.OperationCount, s.WrittenBytes, test)
			}
		})
	}
}

func TestFilesShareTheBandwidthAndSmallSyncsPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, start := newVirtualVolume(Config{BytesPerSecond: 100 << 20}), time.Now()
		var writers sync.WaitGroup
		for range 2 {
			writers.Go(func() { measureSync(v, 1, 100<<20, 0) })
		}
		time.Sleep(505 * time.Millisecond)
		if duration := measureSync(v, 1, 1, 0); duration < 10*time.Millisecond || duration > 20*time.Millisecond {
			t.Errorf("the small sync took %v, expected the 10 to 20 ms of the queued data", duration)
		}
		writers.Wait()
		if elapsed := time.Since(start).Round(time.Millisecond); elapsed != 2*time.Second-burstDuration {
			t.Errorf("200 MiB took %v at 100 MiB/s", elapsed)
		}
	})
}

func TestSlowStorageIsReportedAsLateness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVirtualVolume(Config{SyncDuration: time.Millisecond})
		err := v.SyncDirectory(func() error {
			time.Sleep(3 * time.Millisecond)
			return io.ErrShortWrite
		})
		if lateness := v.GetStatistics().Lateness.Max; lateness != 2*time.Millisecond || !errors.Is(err, io.ErrShortWrite) {
			t.Errorf("the lateness is %v and the error %v, expected 2ms and the error of the storage", lateness, err)
		}
	})
}

// BenchmarkSync reports the real duration of a sync of 1 ms, and of 25 MiB at 250 MiB/s.
func BenchmarkSync(b *testing.B) {
	for name, byteCount := range map[string]int{"1ms": 1, "100ms": 25 << 20} {
		b.Run(name, func(b *testing.B) {
			v := New(Config{SyncDuration: time.Millisecond, OperationsPerSecond: 7500, BytesPerSecond: 250 << 20})
			for b.Loop() {
				measureSync(v, 1, byteCount, 0)
			}
			lateness := v.GetStatistics().Lateness
			b.ReportMetric(float64(lateness.ComputeQuantile(0.5, 0).Microseconds()), "late-p50-µs")
			b.ReportMetric(float64(lateness.ComputeQuantile(0.99, 0).Microseconds()), "late-p99-µs")
		})
	}
}
