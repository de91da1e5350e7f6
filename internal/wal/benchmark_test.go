package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// workload writes 128-byte entries to groups with a Zipf distribution. It compacts a group once it has 64 KiB of log
// and compactionEntryCount entries have been written to all groups since its last compaction.
type workload struct {
	log                  *Log
	batch                Batch
	groupSequence        []uint32
	groups               []workloadGroup
	entry                [1]wire.Entry
	entryCount           int
	batchBytes           int64
	compactionEntryCount int
}

type workloadGroup struct {
	baseIndex, lastIndex uint64
	compactionTime       int
}

func newWorkload(b *testing.B, groupCount, entriesPerSecond int) (*workload, Options) {
	options := Options{FS: vfs.OS(), Directory: b.TempDir(), ClusterID: "test", HostID: 1, Random: newRandom(1)}
	options.RunConcurrently = RunOnTwoGoroutines
	log, _ := openTestLog(b, options)
	b.Cleanup(func() { require.NoError(b, log.Close()) })
	w := &workload{log: log, groups: make([]workloadGroup, groupCount), compactionEntryCount: 2 * entriesPerSecond}
	w.entry[0] = wire.Entry{Term: 1, Origin: wire.AttemptID{Boot: 1, Sequence: 1 << 20}, Data: make([]byte, 128)}
	zipf := rand.NewZipf(options.Random, 1.01, 1, uint64(groupCount-1))
	for range 1 << 20 {
		w.groupSequence = append(w.groupSequence, uint32(zipf.Uint64()))
	}
	return w, options
}

func (w *workload) fillBatch(entryCount int) {
	w.batch.Reset()
	for range entryCount {
		id := wire.GroupID(w.groupSequence[w.entryCount%len(w.groupSequence)])
		group := &w.groups[id]
		w.entryCount++
		group.lastIndex++
		w.entry[0].Index = group.lastIndex
		w.batch.AppendEntries(id, w.entry[:], group.lastIndex-1)
		if int(group.lastIndex-group.baseIndex)*w.entry[0].Size() >= 64<<10 &&
			w.entryCount >= group.compactionTime+w.compactionEntryCount {
			group.baseIndex, group.compactionTime = group.lastIndex, w.entryCount
			addSnapshotAndCompact(&w.batch, id, group.baseIndex)
		}
	}
	w.batchBytes += int64(w.batch.Len())
}

// writeBatches runs Maintain on a second goroutine, as a host does, and returns the duration of each Write.
func (w *workload) writeBatches(b *testing.B, batchCount, entriesPerBatch int) []time.Duration {
	requests := make(chan struct{}, 1)
	var maintainer sync.WaitGroup
	maintainer.Go(func() {
		for range requests {
			for w.log.NeedsMaintenance() {
				if err := w.log.Maintain(); err != nil {
					b.Error(err)
				}
			}
		}
	})
	defer maintainer.Wait()
	defer close(requests)
	durations := make([]time.Duration, batchCount)
	for i := range durations {
		w.fillBatch(entriesPerBatch)
		start := time.Now()
		require.NoError(b, w.log.Write(&w.batch))
		if durations[i] = time.Since(start); len(requests) == 0 && w.log.NeedsMaintenance() {
			requests <- struct{}{}
		}
	}
	return durations
}

func getProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWrite measures a new log, and one that has reached its steady size. Run it with -benchtime=10000x.
func BenchmarkWrite(b *testing.B) {
	for _, load := range []struct{ groupCount, entriesPerSecond, entriesPerBatch, warmupBatchCount int }{
		{300, 60_000, 15, 0}, {300, 60_000, 15, 30_000},
		{3000, 1_000_000, 1000, 0}, {3000, 1_000_000, 1000, 8000}, {30_000, 1_000_000, 1000, 15_000},
	} {
		name := fmt.Sprintf("groups=%d/entries=%d/warmup=%d",
			load.groupCount, load.entriesPerBatch, load.warmupBatchCount)
		b.Run(name, func(b *testing.B) {
			w, _ := newWorkload(b, load.groupCount, load.entriesPerSecond)
			if b.N > 1 {
				w.writeBatches(b, load.warmupBatchCount, load.entriesPerBatch)
			}
			startTime, startBytes := getProcessorTime(b), w.log.writtenBytes
			w.batchBytes = 0
			b.ResetTimer()
			durations := w.writeBatches(b, b.N, load.entriesPerBatch)
			b.StopTimer()
			b.SetBytes(w.batchBytes / int64(b.N))
			b.ReportMetric(float64((getProcessorTime(b)-startTime).Microseconds())/float64(b.N), "cpu-µs/op")
			slices.Sort(durations)
			positions := map[string]int{"p50-µs": b.N / 2, "p99-µs": b.N * 99 / 100, "max-µs": b.N - 1}
			for unit, position := range positions {
				b.ReportMetric(float64(durations[position].Microseconds()), unit)
			}
			b.ReportMetric(float64(w.log.writtenBytes-startBytes)/float64(w.batchBytes), "amplification")
			b.ReportMetric(float64(w.log.DiskBytes()>>20), "disk-MiB")
		})
	}
}

func BenchmarkOpen(b *testing.B) {
	b.Run("new", func(b *testing.B) {
		for b.Loop() {
			log, _ := openTestLog(b, Options{FS: vfs.OS(), Directory: b.TempDir(), HostID: 1, Random: newRandom(1)})
			require.NoError(b, log.Close())
		}
	})
	b.Run("entries=1000000", func(b *testing.B) {
		w, options := newWorkload(b, 3000, 1_000_000)
		w.writeBatches(b, 1000, 1000)
		require.NoError(b, w.log.Close())
		b.SetBytes(w.batchBytes)
		for b.Loop() {
			log, _ := openTestLog(b, options)
			require.NoError(b, log.Close())
		}
	})
}

func BenchmarkReadEntries(b *testing.B) {
	w, _ := newWorkload(b, 3000, 1_000_000)
	w.writeBatches(b, 500, 1000)
	for _, id := range []wire.GroupID{0, 200} { // a dense and a sparse group
		b.Run(fmt.Sprint("group=", id), func(b *testing.B) {
			entryCount := 0
			for b.Loop() {
				entries, err := w.log.ReadEntries(id, 1, w.groups[id].lastIndex, 1<<20)
				require.NoError(b, err)
				entryCount += len(entries)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(entryCount), "ns/entry")
		})
	}
}

// BenchmarkApplyFrame measures the index alone, with the caches as cold as the rest of a host leaves them.
func BenchmarkApplyFrame(b *testing.B) {
	otherData := bytes.Repeat([]byte{1}, 8<<20)
	for _, groupCount := range []int{300, 3000, 30_000} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			w, _ := newWorkload(b, groupCount, 1_000_000)
			var elapsed time.Duration
			for b.Loop() {
				for offset := 0; offset < len(otherData); offset += 64 {
					otherData[offset]++
				}
				w.fillBatch(1000)
				start := time.Now()
				require.NoError(b, w.log.index.applyFrame(w.batch.records, 0))
				elapsed += time.Since(start)
			}
			b.ReportMetric(float64(elapsed.Nanoseconds())/float64(w.entryCount), "ns/record")
		})
	}
}
