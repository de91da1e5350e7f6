package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"iter"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/arrival"
	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// load is what one host proposes. With a Rate, arrivals are Poisson and keys follow a Zipf distribution. Without one,
// the loop is closed, and the keys are those of listKeys.
type load struct{ Count, ValueBytes, Rate int }

type loadResult struct {
	Latencies    histogram.Histogram
	FailureCount int
	LastError    string
}

func addLoadHandlers(n *node, mux *http.ServeMux) {
	mux.HandleFunc("POST /load", func(writer http.ResponseWriter, request *http.Request) {
		var l load
		panicOnError(json.NewDecoder(request.Body).Decode(&l))
		panicOnError(json.NewEncoder(writer).Encode(n.runLoad(request.Context(), l)))
	})
	mux.HandleFunc("GET /digest", func(writer http.ResponseWriter, request *http.Request) {
		digest := crc32.NewIEEE()
		for _, s := range n.shards {
			panicOnError(s.group.ReadBarrier(request.Context()))
			state, err := s.store.Snapshot()
			panicOnError(err)
			_, err = state.WriteTo(digest)
			panicOnError(err)
		}
		_, _ = fmt.Fprint(writer, digest.Sum32())
	})
}

// panicOnError fails a request of the benchmark.
func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func (n *node) runLoad(ctx context.Context, l load) *loadResult {
	queue := termraft.NewCompletionQueue[time.Time]()
	window := make(chan struct{}, max(64, 2*l.Rate))
	go n.proposeLoad(l, queue, window)
	result := &loadResult{}
	var completions []termraft.Completion[time.Time]
	for count := 0; count < l.Count; count += len(completions) {
		var err error
		completions, err = queue.Receive(ctx, completions)
		panicOnError(err)
		now := time.Now()
		for _, completion := range completions {
			<-window
			result.Latencies.AddRequest(now.Sub(completion.Tag), completion.Err == nil)
			if completion.Err != nil {
				result.FailureCount++
				result.LastError = completion.Err.Error()
			}
		}
	}
	return result
}

// listKeys puts the keys of a closed loop in the order of the database, which spares Pebble its compactions.
func (n *node) listKeys(l load, source rand.Source) iter.Seq[string] {
	return func(yield func(string) bool) {
		if l.Rate != 0 {
			numbers := rand.NewZipf(rand.New(source), 1.01, 1, 10_000_000)
			for range l.Count {
				if !yield(formatKey(numbers.Uint64())) {
					return
				}
			}
			return
		}
		for _, s := range n.shards {
			for number := range uint64(l.Count) {
				if key := formatKey(number); n.getShard(key) == s && !yield(key) {
					return
				}
			}
		}
	}
}

func formatKey(number uint64) string { return fmt.Sprintf("%012d", number) }

// proposeLoad tags each proposal with its intended time.
func (n *node) proposeLoad(l load, queue *termraft.CompletionQueue[time.Time], window chan<- struct{}) {
	source := rand.NewChaCha8([32]byte{byte(n.host.ID()), byte(time.Now().Second())})
	keys := n.listKeys(l, source)
	value := make([]byte, l.ValueBytes)
	timer, err := arrival.NewTimer()
	panicOnError(err)
	defer timer.Close()
	intendedAt := time.Now()
	for key := range keys {
		if l.Rate != 0 {
			intendedAt = intendedAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(l.Rate)))
			if time.Now().Before(intendedAt) {
				panicOnError(timer.SleepUntil(intendedAt.Add(100 * time.Microsecond)))
			}
		}
		_, _ = source.Read(value)
		window <- struct{}{}
		queue.Add(n.getShard(key).group.ProposeAsync(encodeCommand(operationSet, key, value)), intendedAt)
	}
}

// runLoad runs l on every host, and merges the results.
func (c *processCluster) runLoad(l load) (total loadResult) {
	encoded, err := json.Marshal(l)
	require.NoError(c, err)
	results := make([]loadResult, len(c.processes))
	var hosts errgroup.Group
	for index := range results {
		hosts.Go(func() error {
			content, err := c.sendRequest(index, http.MethodPost, "/load", string(encoded))
			if err != nil {
				return err
			}
			return json.Unmarshal(content, &results[index])
		})
	}
	require.NoError(c, hosts.Wait())
	for _, result := range results {
		total.Latencies.Merge(&result.Latencies)
		total.FailureCount += result.FailureCount
		if result.FailureCount > 0 {
			c.Logf("%d of %d writes on one host failed: %s", result.FailureCount, l.Count, result.LastError)
		}
	}
	return total
}

// BenchmarkFiveHosts offers 60,000 writes/s for 30 s, spread over all hosts, and then compares their databases.
func BenchmarkFiveHosts(b *testing.B) {
	c := startProcesses(b, 5)
	c.runLoad(load{Count: 12_000, ValueBytes: 128, Rate: 12_000}) // warm-up
	for b.Loop() {
		startedAt := time.Now()
		result := c.runLoad(load{Count: 30 * 12_000, ValueBytes: 128, Rate: 12_000})
		b.ReportMetric(float64(result.Latencies.CountSuccesses())/time.Since(startedAt).Seconds(), "writes/s")
		b.ReportMetric(float64(result.FailureCount), "failures")
		for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99} {
			b.ReportMetric(1000*result.Latencies.ComputeQuantile(quantile, time.Minute).Seconds(), unit)
		}
	}
	expected := c.waitForResponse(0, "/digest")
	for index := 1; index < len(c.processes); index++ {
		if digest := c.waitForResponse(index, "/digest"); !bytes.Equal(digest, expected) {
			b.Errorf("host %d has digest %s, expected %s", index+1, digest, expected)
		}
	}
}

// BenchmarkRestart writes 10 GiB of random values to one host, kills it, and times its start until every group has
// served a read. The first restart also replays Pebble's own log.
func BenchmarkRestart(b *testing.B) {
	const valueBytes = 16 << 10
	const count = 10 << 30 / valueBytes
	c := startProcesses(b, 1)
	c.runLoad(load{Count: count, ValueBytes: valueBytes})
	for b.Loop() {
		c.processes[0].Kill()
		startedAt := time.Now()
		c.startProcess(0, false)
		c.waitForResponse(0, "/admin/api/ready")
		if value := c.waitForResponse(0, "/keys/"+formatKey(count-1)); len(value) != valueBytes {
			b.Fatalf("the last value has %d bytes, expected %d", len(value), valueBytes)
		}
		b.Log("served after", time.Since(startedAt))
	}
}
