package admission

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestWindowAdmitsTheWorkOfItsTargetLatency(t *testing.T) {
	const usedBytes, target = 1 << 20, time.Second / queueingDelayDivisor
	for latency, expectedBytes := range map[time.Duration]int{4 * target: usedBytes / 4, target / 2: 2 * usedBytes} {
		w := Window{Host: &HostLoad{}}
		w.Complete(time.Hour, time.Second, Completion{Usage: Usage{usedBytes, usedBytes}, ApplyLatency: latency})
		if w.Take(expectedBytes - 1); !w.HasRoom() {
			t.Errorf("after a latency of %v the limit is %d, expected %d", latency, w.getLimit(), expectedBytes)
		}
		if w.Take(2); w.HasRoom() {
			t.Errorf("after a latency of %v there is room beyond %d bytes", latency, expectedBytes)
		}
	}
}

func TestOnlyALastingBacklogLimitsTheQuota(t *testing.T) {
	w := Window{Host: &HostLoad{}}
	completion := Completion{Usage: Usage{1 << 20, 1 << 20}, ApplyLatency: 100 * time.Millisecond, HasBacklog: true}
	if w.Complete(time.Hour, time.Second, completion); w.GetQuotaLimit() != 0 {
		t.Error("a burst limits the quota")
	}
	now := time.Hour + time.Second/burstDurationDivisor
	if w.Complete(now, time.Second, completion); w.GetQuotaLimit() == 0 {
		t.Error("a lasting backlog does not limit the quota")
	}
	for range 10 {
		now += 100 * time.Millisecond
		w.Complete(now, time.Second, Completion{Usage: completion.Usage, HasRefusal: true})
	}
	if w.GetQuotaLimit() == 0 {
		t.Error("the limit has ended although proposals are being refused")
	}
	if w.Maintain(now+time.Second/2, time.Second, false, false); w.GetQuotaLimit() != 0 {
		t.Error("the limit outlasts the backlog")
	}
}

func TestSlowCommitShrinksAWindowThatIsNotFull(t *testing.T) {
	const usedBytes, target = 1 << 20, time.Second / queueingDelayDivisor
	w := Window{Host: &HostLoad{}}
	completion := Completion{Usage: Usage{usedBytes, usedBytes}, CommitLatency: target / 8, IsUpperBound: true}
	w.Complete(time.Hour, time.Second, completion)
	completion.CommitLatency = 2 * target
	completion.ApplyLatency = time.Second
	if w.Complete(time.Hour, time.Second, completion); w.getLimit() > usedBytes/2 || w.getLimit() < usedBytes/2-1 {
		t.Errorf("the limit is %d, expected %d", w.getLimit(), usedBytes/2)
	}
}

// sharedQueue is a host whose windows share one resource, and complete in rounds.
type sharedQueue struct {
	load    HostLoad
	windows [100]Window
	now     time.Duration
}

// runRound dispatches as many of getDemand(index) proposals as each window allows. It returns their counts and latency.
func (q *sharedQueue) runRound(getDemand func(index int) int) (counts []int, latency time.Duration) {
	const proposalBytes, timePerProposal = 400, 10 * time.Microsecond
	counts = make([]int, len(q.windows))
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for i := range q.windows {
			w := &q.windows[i]
			if w.Host = &q.load; counts[i] < getDemand(i) && w.HasRoom() {
				w.Take(proposalBytes)
				counts[i]++
				hasProgress = true
			}
		}
	}
	latency = time.Duration(q.load.usedBytes/proposalBytes) * timePerProposal
	q.now += latency
	for i, count := range counts {
		usage := Usage{WindowBytes: int32(count * proposalBytes), HostBytes: int32(q.load.usedBytes)}
		completion := Completion{Usage: usage, CommitLatency: latency, HasBacklog: count < getDemand(i)}
		q.windows[i].Complete(q.now, time.Second, completion)
	}
	for i, count := range counts {
		q.windows[i].Release(count * proposalBytes)
	}
	return counts, latency
}

func TestSmallGroupsGetTheirShareOfAnOverloadedHost(t *testing.T) {
	var q sharedQueue
	for range 50 {
		q.runRound(func(index int) int { return max(1, (1-index)*math.MaxInt16) })
	}
	var counts []int
	var latency time.Duration
	for range 20 {
		counts, latency = q.runRound(func(int) int { return math.MaxInt })
		if latency > time.Second/4 {
			t.Fatalf("a round takes %v, expected at most 250ms", latency)
		}
	}
	if slices.Min(counts) < slices.Max(counts)/8 {
		t.Errorf("the groups dispatch from %d to %d proposals a round, expected a ratio of at most 8",
			slices.Min(counts), slices.Max(counts))
	}
}

func TestBacklogWithoutCompletionsIsOverloadOnlyOnAHostShortOfCPU(t *testing.T) {
	for name, test := range map[string]struct {
		saturatedTickCount                   int
		hasOtherCompletions, isLimitExpected bool
	}{
		"no leader":               {},
		"pause":                   {saturatedTickCount: 1},
		"election on a busy host": {saturatedTickCount: 10, hasOtherCompletions: true},
		"starved":                 {saturatedTickCount: 10, isLimitExpected: true},
	} {
		w := Window{Host: &HostLoad{}}
		other := Window{Host: w.Host}
		w.Take(2 * initialWindowBytes)
		isLimited := false
		for tick := range 10 {
			now := time.Hour + time.Duration(tick)*100*time.Millisecond
			if test.hasOtherCompletions {
				other.Complete(now, time.Second, Completion{})
			}
			w.Maintain(now, time.Second, true, tick < test.saturatedTickCount)
			isLimited = isLimited || w.GetQuotaLimit() != 0
		}
		if isLimited != test.isLimitExpected {
			t.Errorf("%s: the quota is limited: %t, expected %t", name, isLimited, test.isLimitExpected)
		}
	}
}

func TestTargetLatencyFollowsTheLinksAndNotTheQueue(t *testing.T) {
	const usedBytes, latency = 1 << 20, 400 * time.Millisecond
	for baseLatency, isGrowthExpected := range map[time.Duration]bool{latency: true, latency / 2: false} {
		w := Window{Host: &HostLoad{}}
		w.Complete(time.Hour, time.Second, Completion{
			Usage: Usage{usedBytes, usedBytes}, CommitLatency: latency, BaseLatency: baseLatency, HasRefusal: true,
		})
		if w.getLimit() > usedBytes != isGrowthExpected {
			t.Errorf("at a base latency of %v the limit is %d, expected above %d: %t",
				baseLatency, w.getLimit(), usedBytes, isGrowthExpected)
		}
	}
}

func TestOneQuickCommitDoesNotOpenAWindowThatHasFoundItsCapacity(t *testing.T) {
	const usedBytes = 1 << 20
	w := Window{Host: &HostLoad{}}
	for i, latency := range []time.Duration{70 * time.Millisecond, 70 * time.Millisecond, 3 * time.Millisecond} {
		w.Complete(time.Hour+time.Duration(i)*100*time.Millisecond, time.Second,
			Completion{Usage: Usage{usedBytes, usedBytes}, CommitLatency: latency, HasBacklog: true})
	}
	if w.getLimit() > 2*usedBytes {
		t.Errorf("the limit is %d, expected at most %d", w.getLimit(), 2*usedBytes)
	}
}
