package load

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
)

func parsePhases(t testing.TB, phases string) (*scenario.Scenario, []Target) {
	t.Helper()
	s, err := scenario.Parse([]byte(`{"hosts": 1, "replicas": 1, "groups": 4, "phases": [` + phases + `]}`))
	if err != nil {
		t.Fatal(err)
	}
	return s, []Target{{0, 1}, {1, 1}, {2, 1}, {3, 1}}
}

func drawAll(t *testing.T, generator *Generator) []Arrival {
	t.Helper()
	var arrivals []Arrival
	for arrival, more := generator.DrawArrival(); more; arrival, more = generator.DrawArrival() {
		if len(arrivals) > 0 && arrival.At < arrivals[len(arrivals)-1].At {
			t.Fatalf("the arrival at %v follows one at %v", arrival.At, arrivals[len(arrivals)-1].At)
		}
		arrivals = append(arrivals, arrival)
	}
	return arrivals
}

// checkCount compares a count with its expected value, allowing five standard deviations of a Poisson variable.
func checkCount(t *testing.T, name string, arrivals []Arrival, expected float64, isCounted func(Arrival) bool) {
	t.Helper()
	count := len(slices.DeleteFunc(slices.Clone(arrivals), func(arrival Arrival) bool { return !isCounted(arrival) }))
	if math.Abs(float64(count)-expected) > 5*math.Sqrt(expected) {
		t.Errorf("%s: %d arrivals, expected %.0f", name, count, expected)
	}
}

func TestArrivalsFollowThePhases(t *testing.T) {
	s, targets := parsePhases(t, `{"duration_s": 1, "rate": 20000, "zipf_s": 1, "read_fraction": 0.75,
		"payload_bytes": [{"size": 1, "weight": 0}, {"size": 10, "weight": 9}, {"size": 1000, "weight": 1}]},
		{"duration_s": 1, "rate": 0},
		{"duration_s": 1, "rate": 10000, "arrival": "burst", "burst_period_ms": 100, "hot_shift_s": 0.25}`)
	arrivals := drawAll(t, NewGenerator(s, targets, 1, 0))
	hottest := slices.Index(s.RankGroups(s.FindEpoch(0)), 0)
	checkCount(t, "reads", arrivals, 60000, func(a Arrival) bool { return a.IsRead })
	checkCount(t, "weight 0", arrivals, 0, func(a Arrival) bool { return a.PayloadBytes == 1 })
	checkCount(t, "large payloads", arrivals, 2000, func(a Arrival) bool { return a.PayloadBytes == 1000 })
	checkCount(t, "hottest group", arrivals, 80000*12/25, func(a Arrival) bool {
		return a.At < time.Second && a.Target == hottest
	})
	checkCount(t, "idle phase", arrivals, 0, func(a Arrival) bool { return a.At/time.Second == 1 })
	checkCount(t, "burst phase", arrivals, 10000, func(a Arrival) bool { return a.At/time.Second == 2 })
	checkCount(t, "between bursts", arrivals, 0, func(a Arrival) bool {
		return a.At/time.Second == 2 && a.At%(100*time.Millisecond) >= 10*time.Millisecond
	})
	if !slices.Equal(arrivals, drawAll(t, NewGenerator(s, targets, 1, 0))) ||
		slices.Equal(arrivals, drawAll(t, NewGenerator(s, targets, 2, 0))) {
		t.Error("expected the same arrivals for the same instance, and others for another")
	}
}

func TestGeneratorProducesItsShareFromItsStartTime(t *testing.T) {
	s, _ := parsePhases(t, `{"duration_s": 2, "rate": 8000, "arrival": "uniform"}`)
	arrivals := drawAll(t, NewGenerator(s, []Target{{Group: 2, Share: 0.5}}, 1, time.Second))
	if len(arrivals) != 1000 || arrivals[0].At < time.Second ||
		arrivals[999].At-arrivals[0].At != 999*time.Millisecond {
		t.Errorf("%d arrivals start at %v, expected 1000 from 1s, 1 ms apart", len(arrivals), arrivals[0].At)
	}
}

func TestRunReleasesEveryArrivalAndNoneEarly(t *testing.T) {
	s, targets := parsePhases(t, `{"duration_s": 0.2, "rate": 20000}`)
	var released []Arrival
	origin := time.Now()
	err := Run(t.Context(), NewGenerator(s, targets, 1, 0), origin, func(arrivals []Arrival, _ time.Duration) {
		if last, now := arrivals[len(arrivals)-1].At, time.Since(origin); last > now {
			t.Errorf("the arrival at %v was released at %v", last, now)
		}
		released = append(released, arrivals...)
	})
	if expected := drawAll(t, NewGenerator(s, targets, 1, 0)); err != nil || !slices.Equal(released, expected) {
		t.Errorf("Run released %d arrivals and returned %v, expected %d", len(released), err, len(expected))
	}
}

func TestRunEndsWithItsContext(t *testing.T) {
	s, targets := parsePhases(t, `{"duration_s": 86400, "rate": 0.001}`)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	err := Run(ctx, NewGenerator(s, targets, 1, 0), time.Now(), func([]Arrival, time.Duration) {})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Run returned %v, expected the context's error", err)
	}
}

// BenchmarkRun reports the generator's lateness and CPU use in an otherwise idle process.
func BenchmarkRun(b *testing.B) {
	for _, rate := range []int{1200, 12_000, 120_000} {
		b.Run(strconv.Itoa(rate), func(b *testing.B) {
			s, targets := parsePhases(b, `{"duration_s": 1, "rate": `+strconv.Itoa(rate)+`}`)
			var lateness histogram.Histogram
			cpuBefore := readCPUTime(b)
			for b.Loop() {
				generator := NewGenerator(s, targets, 1, 0)
				err := Run(b.Context(), generator, time.Now(), func(batch []Arrival, now time.Duration) {
					for _, arrival := range batch {
						lateness.AddRequest(now-arrival.At, true)
					}
				})
				if err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric((readCPUTime(b)-cpuBefore).Seconds()/b.Elapsed().Seconds(), "cores")
			b.ReportMetric(float64(lateness.ComputeQuantile(0.5, 0).Microseconds()), "p50-µs")
			b.ReportMetric(float64(lateness.ComputeQuantile(0.99, 0).Microseconds()), "p99-µs")
		})
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
