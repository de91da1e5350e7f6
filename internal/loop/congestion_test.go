package loop

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// loadedHost is a loop without groups, with an election timeout of one second, whose load a test sets directly.
type loadedHost struct {
	*Loop
	ledger request.Ledger
}

// tickLoad is what a host has done between two ticks.
type tickLoad struct {
	commitLatencies          []time.Duration
	succeededBytes, refusals uint64
	busyTime, lateness       time.Duration
}

const tickInterval = 100 * time.Millisecond

func newLoadedHost() *loadedHost {
	h := &loadedHost{}
	h.Loop = New(Config{
		Host: 1, ElectionTimeout: time.Second, Random: rand.New(rand.NewPCG(1, 1)),
		Limits: GetDefaultLimits(256<<20, 64<<10), Ledger: &h.ledger,
	}, &wire.StoredHost{}, time.Hour)
	h.runTick(tickLoad{})
	return h
}

// runTick reports load, runs the next tick, and returns the ledger's congested limit.
func (h *loadedHost) runTick(load tickLoad) int64 {
	for _, latency := range load.commitLatencies {
		h.recordCommitLatency(latency)
	}
	h.ledger.SucceededBytes.Add(load.succeededBytes)
	h.ledger.Refusals.Add(load.refusals)
	h.stats.BusyNanoseconds.Add(uint64(load.busyTime))
	h.Step(h.GetDeadline()+load.lateness, &Input{})
	return h.ledger.CongestedLimitBytes.Load()
}

func TestCongestionLimitFollowsTheLoad(t *testing.T) {
	fast, slow := []time.Duration{time.Millisecond}, []time.Duration{200 * time.Millisecond}
	h := newLoadedHost()
	for _, step := range []struct {
		name          string
		load          tickLoad
		expectedBytes int64
	}{
		{"refusals without commits", tickLoad{refusals: 5}, 0},
		{"one fast commit among slow ones", tickLoad{commitLatencies: []time.Duration{time.Second, 0, time.Second}}, 0},
		{"latency at the threshold", tickLoad{commitLatencies: []time.Duration{time.Second / 8}}, 0},
		// The limit is twice what the host releases in the target time, which is half a tick.
		{"only slow commits", tickLoad{commitLatencies: slow, succeededBytes: 10 << 20}, 10 << 20},
		// Each tick without slow commits stretches the target by a quarter.
		{"fast commits with refusals", tickLoad{commitLatencies: fast, succeededBytes: 20 << 20, refusals: 1}, 25 << 20},
		{"no progress keeps one group window", tickLoad{refusals: 1}, 4 << 20},
		{"no refusals", tickLoad{commitLatencies: fast, succeededBytes: 20 << 20}, 0},
	} {
		if limit := h.runTick(step.load); limit < step.expectedBytes-1 || limit > step.expectedBytes {
			t.Fatalf("%s: the limit is %d bytes, expected %d", step.name, limit, step.expectedBytes)
		}
	}
}

func TestCongestionTargetAdaptsToASlowNetwork(t *testing.T) {
	load := tickLoad{commitLatencies: []time.Duration{200 * time.Millisecond}}
	h := newLoadedHost()
	if h.runTick(load) == 0 {
		t.Fatal("a latency of 200 ms is not congestion at first")
	}
	for range 20 {
		h.runTick(load)
	}
	if limit := h.runTick(load); limit != 0 {
		t.Errorf("the limit is %d bytes after 2 s of constant latency without refusals, expected none", limit)
	}
	load.commitLatencies[0] = 300 * time.Millisecond
	for tick := range 100 {
		if h.runTick(load) == 0 {
			t.Fatalf("the target has adapted to over a quarter of the election timeout after %d ticks", tick)
		}
	}
}

func TestSaturationHasHysteresis(t *testing.T) {
	h := newLoadedHost()
	for i, step := range []struct {
		busyMilliseconds int // of the 100 in a tick
		expected         bool
	}{{44, false}, {46, true}, {21, true}, {19, false}, {44, false}} {
		h.runTick(tickLoad{busyTime: time.Duration(step.busyMilliseconds) * time.Millisecond})
		if actual := h.saturation.isActive; actual != step.expected {
			t.Fatalf("saturation.isActive is %t at tick %d, expected %t", actual, i, step.expected)
		}
	}
}

func TestOverloadShortensTheDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		load     tickLoad
		deadline time.Duration
	}{
		"normal":    {tickLoad{}, 1700 * time.Millisecond},
		"congested": {tickLoad{commitLatencies: []time.Duration{time.Second}}, 1400 * time.Millisecond},
		"saturated": {tickLoad{busyTime: tickInterval}, 1400 * time.Millisecond},
	} {
		h, group := newLoadedHost(), NewGroup(1, nil)
		call := &request.Request{StartedAt: h.environment.Now}
		h.Step(call.StartedAt, &Input{Events: []Event{StartGroup{group}}, Submissions: []Submission{{group, call}}})
		for !call.IsDone() && h.environment.Now < call.StartedAt+2*time.Second {
			h.runTick(test.load)
		}
		if duration := h.environment.Now - call.StartedAt; duration != test.deadline {
			t.Errorf("%s: a proposal without a leader ended after %v, expected %v", name, duration, test.deadline)
		}
	}
}

func TestTicksWithoutCommitsAreCongestionOnlyOnAHostShortOfCPU(t *testing.T) {
	const minLimit = 4 << 20
	late, busy := tickLoad{lateness: 3 * tickInterval}, tickLoad{busyTime: tickInterval}
	busyWithCommit := tickLoad{busyTime: tickInterval, commitLatencies: []time.Duration{time.Millisecond}}
	for name, test := range map[string]struct {
		pendingBytes, expectedBytes int64
		ticks                       []tickLoad
	}{
		"no leader":      {100 << 20, 0, make([]tickLoad, 15)},
		"pause":          {100 << 20, 0, []tickLoad{{}, {lateness: 5 * time.Second}, {}}},
		"burst":          {100 << 20, 0, []tickLoad{busy, busy, busy, busyWithCommit, busy}},
		"only reads":     {1 << 10, 0, slices.Repeat([]tickLoad{{busyTime: tickInterval, succeededBytes: 1}}, 5)},
		"busy, no calls": {0, 0, []tickLoad{busy, busy, busy, busy}},
		"busy":           {1 << 10, minLimit, []tickLoad{busy, busy, busy, busy}},
		"starved":        {1 << 10, minLimit / 16, []tickLoad{late, late}},
	} {
		h := newLoadedHost()
		h.ledger.Bytes.Store(test.pendingBytes)
		for i, load := range test.ticks {
			expectedBytes := int64(0)
			if i == len(test.ticks)-1 {
				expectedBytes = test.expectedBytes
			}
			if limit := h.runTick(load); limit != expectedBytes {
				t.Errorf("%s: the limit is %d bytes at tick %d, expected %d", name, limit, i, expectedBytes)
			}
		}
	}
}

func TestStarvedHostLimitsAdmissionToItsMeanRate(t *testing.T) {
	for bytesPerSecond, expectedBytes := range map[uint64]int64{0: 256 << 10, 1 << 20: 1 << 20, 16 << 20: 4 << 20} {
		h, limit := newLoadedHost(), int64(0)
		for range 100 {
			limit = h.runTick(tickLoad{
				lateness: 4 * tickInterval, succeededBytes: bytesPerSecond / 2, commitLatencies: []time.Duration{0},
			})
		}
		if limit < expectedBytes-1 || limit > expectedBytes {
			t.Errorf("at %d bytes per second the limit is %d bytes, expected %d", bytesPerSecond, limit, expectedBytes)
		}
		lateTickAt := h.environment.Now
		for limit != 0 && h.environment.Now < lateTickAt+time.Minute {
			limit = h.runTick(tickLoad{})
		}
		if duration := h.environment.Now - lateTickAt; duration != 3*time.Second {
			t.Errorf("the limit was lifted %v after the last late tick, expected 3s", duration)
		}
	}
}

func TestCongestionLimitGrowsUntilCommitsAreSlow(t *testing.T) {
	const baseLimit = 10 << 20
	fast := tickLoad{commitLatencies: []time.Duration{time.Second / 10}, succeededBytes: baseLimit, refusals: 1}
	slow := tickLoad{commitLatencies: []time.Duration{time.Second / 5}, succeededBytes: baseLimit, refusals: 1}
	h := newLoadedHost()
	for _, step := range []struct {
		load          tickLoad
		expectedBytes int64
	}{{slow, baseLimit}, {fast, 3 * baseLimit}, {slow, baseLimit}} {
		limit := int64(0)
		for range 10 {
			limit = h.runTick(step.load)
		}
		if limit < step.expectedBytes-1 || limit > step.expectedBytes {
			t.Fatalf("at a latency of %v the limit is %d bytes, expected %d",
				step.load.commitLatencies[0], limit, step.expectedBytes)
		}
	}
}

// Every commit takes longer than the largest target, as on long links, so the host never stops being congested.
func TestLimitAfterAnOverdueProposalEndsWithTheRefusals(t *testing.T) {
	h := newLoadedHost()
	load := tickLoad{commitLatencies: []time.Duration{time.Second / 3}, succeededBytes: 1 << 10}
	usualLimit := h.config.Limits.GetMinCongestedBytes()
	h.markOverloaded(&attemptWindow{})
	for _, step := range []struct {
		refusals      uint64
		expectedBytes int64
	}{{1, usualLimit / 16}, {0, usualLimit}, {1, usualLimit}} {
		limit := int64(0)
		load.refusals = step.refusals
		for range 50 {
			limit = h.runTick(load)
		}
		if limit != step.expectedBytes {
			t.Fatalf("with %d refusals a tick the limit is %d bytes, expected %d", step.refusals, limit, step.expectedBytes)
		}
	}
}
