package pebblestore_test

import (
	"encoding/binary"
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

var (
	stateMiB      = flag.Int("state-mib", 1200, "size of the state in BenchmarkReadModifyWrite")
	pebbleOptions = flag.String("pebble-options", "", "changes to the options in BenchmarkReadModifyWrite, in the syntax of an OPTIONS file")
)

// byteCountingFS counts the bytes that Pebble writes.
type byteCountingFS struct {
	pebblevfs.FS
	writtenBytes *atomic.Int64
}

type byteCountingFile struct {
	pebblevfs.File
	writtenBytes *atomic.Int64
}

func (fs byteCountingFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return byteCountingFile{file, fs.writtenBytes}, nil
}

func (f byteCountingFile) Write(data []byte) (int, error) {
	f.writtenBytes.Add(int64(len(data)))
	return f.File.Write(data)
}

// modifyValue takes a key of 4 bytes. It increments the counter in that key's value, or stores the rest of the command.
func modifyValue(batch *pebblestore.Batch, entry termraft.Entry) (_ any, err error) {
	key, value := entry.Data[:4], entry.Data[4:]
	if len(value) == 0 {
		if value, err = batch.Get(key); err != nil {
			return nil, err
		}
		binary.BigEndian.PutUint64(value, binary.BigEndian.Uint64(value)+1)
	}
	return nil, batch.Set(key, value)
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// drawSkewed returns a number below limit. The weight of k is about 1/(k+1).
func drawSkewed(random *rand.Rand, limit int) int {
	return int(math.Pow(float64(limit+1), random.Float64())) - 1
}

type benchmarkLoad struct {
	groupCount, valueBytes, readsPerWrite int
	drawKey                               func(random *rand.Rand, limit int) int
}

// BenchmarkReadModifyWrite applies one command in each batch. Its CPU time and its bytes include those of flushes and
// compactions, so give it several million iterations.
func BenchmarkReadModifyWrite(b *testing.B) {
	b.Run("records", benchmarkLoad{groupCount: 300, valueBytes: 120, drawKey: (*rand.Rand).IntN}.runBenchmark)
	b.Run("objects", benchmarkLoad{groupCount: 1667, valueBytes: 3200, readsPerWrite: 3, drawKey: drawSkewed}.runBenchmark)
}

func (l benchmarkLoad) runBenchmark(b *testing.B) {
	var writtenBytes atomic.Int64
	database, err := pebblestore.Open(b.TempDir(), pebblestore.Options{Apply: modifyValue, Configure: func(options *pebble.Options) {
		options.FS = byteCountingFS{pebblevfs.Default, &writtenBytes}
		getPolicy := options.Experimental.ValueSeparationPolicy
		require.NoError(b, options.Parse(*pebbleOptions, nil))
		if !strings.Contains(*pebbleOptions, "[Value Separation]") { // Parse has reset it
			options.Experimental.ValueSeparationPolicy = getPolicy
		}
	}})
	require.NoError(b, err)
	keyCount := *stateMiB << 20 / l.groupCount / (l.valueBytes + 8)
	stores := l.fillStores(b, database, keyCount)
	b.ReportAllocs()
	fillBytes, initialTime := writtenBytes.Swap(0), measureCPUTime(b)
	random := rand.New(rand.NewPCG(1, 2))
	entries, values := []termraft.Entry{{Index: uint64(keyCount)}}, make([]any, 1)
	drawRequest := func() *pebblestore.Store {
		const stride = 1_000_003 // a prime, which spreads the busy keys and groups
		entries[0].Data = binary.BigEndian.AppendUint32(entries[0].Data[:0], uint32(l.drawKey(random, keyCount)*stride%keyCount))
		return stores[drawSkewed(random, l.groupCount)*stride%l.groupCount]
	}
	for b.Loop() {
		entries[0].Index++
		err := drawRequest().ApplyBatch(entries, values)
		for range l.readsPerWrite {
			_, readErr := drawRequest().Get(entries[0].Data)
			err = errors.Join(err, readErr)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64((measureCPUTime(b)-initialTime).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(writtenBytes.Load())/float64(b.N), "written-B/op")
	b.ReportMetric(float64(fillBytes)/float64(*stateMiB<<20), "fill-amplification")
	b.ReportMetric(float64(database.GetMetrics().DiskSpaceUsage())/float64(*stateMiB<<20), "space-amplification")
	if testing.Verbose() {
		b.Log(database.GetMetrics())
	}
	require.NoError(b, database.Close())
}

// fillStores writes incompressible values to all groups in turns.
func (l benchmarkLoad) fillStores(b *testing.B, database *pebblestore.Database, keyCount int) (stores []*pebblestore.Store) {
	for group := range termraft.GroupID(l.groupCount) {
		stores = append(stores, database.NewStore(group+1))
	}
	const workerCount = 2
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			random, entries := rand.NewChaCha8([32]byte{byte(worker)}), make([]termraft.Entry, 1+64<<10/l.valueBytes)
			for firstKey := 0; firstKey < keyCount; firstKey += len(entries) {
				batch := entries[:min(len(entries), keyCount-firstKey)]
				for number := worker; number < len(stores); number += workerCount {
					for offset := range batch {
						data := append(binary.BigEndian.AppendUint32(batch[offset].Data[:0], uint32(firstKey+offset)), make([]byte, l.valueBytes)...)
						_, _ = random.Read(data[4:])
						batch[offset] = termraft.Entry{Index: uint64(firstKey + offset + 1), Data: data}
					}
					if err := stores[number].ApplyBatch(batch, make([]any, len(batch))); err != nil {
						b.Error(err)
					}
				}
			}
		})
	}
	workers.Wait()
	return stores
}
