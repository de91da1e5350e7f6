package admission

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

type testItem struct {
	priority          request.Priority
	key, size, number int
}

func pushItems(q *FairQueue[int, testItem], item testItem, count int) {
	for range count {
		q.Push(item.priority, item.key, item, item.size)
	}
}

func takeItems(q *FairQueue[int, testItem], count int) (taken []testItem) {
	q.FilterWhile(func() bool { return len(taken) < count }, func(item testItem) bool {
		taken = append(taken, item)
		return false
	})
	return taken
}

func TestPrioritiesShareBytesByWeightAndFlowsEqually(t *testing.T) {
	q := FairQueue[int, testItem]{QuantumBytes: 512}
	flows := map[testItem]float64{
		{priority: request.PriorityFenced, size: 300}:          16,
		{priority: request.PriorityHigh, size: 1000}:           16,
		{priority: request.PriorityNormal, size: 300}:          2,
		{priority: request.PriorityNormal, key: 1, size: 5000}: 2,
		{priority: request.PriorityLow, size: 300}:             1,
	}
	for item := range flows {
		pushItems(&q, item, 20_000)
	}
	bytes, totalBytes := map[testItem]float64{}, 0.0
	for range 20_000 {
		item := takeItems(&q, 1)[0]
		bytes[item] += float64(item.size)
		totalBytes += float64(item.size)
	}
	for item, weight := range flows {
		if share := 37 * bytes[item] / totalBytes; share < 0.95*weight || share > 1.05*weight {
			t.Errorf("flow %+v has got %.2f of 37 parts, expected %v", item, share, weight)
		}
	}
}

func TestKeptItemHoldsOnlyItsPriority(t *testing.T) {
	q := FairQueue[int, testItem]{QuantumBytes: 512}
	pushItems(&q, testItem{priority: request.PriorityHigh, size: 1}, 3)
	pushItems(&q, testItem{priority: request.PriorityLow, size: 1}, 3)
	visitCount := 0
	q.FilterWhile(func() bool { return true }, func(item testItem) bool {
		visitCount++
		return item.priority == request.PriorityHigh
	})
	if visitCount != 4 || q.GetLength() != 3 {
		t.Errorf("%d items were visited and %d remain, expected 4 and 3", visitCount, q.GetLength())
	}
}

func TestFairQueueKeepsTheOrderOfEachFlowAndLosesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q := FairQueue[int, testItem]{QuantumBytes: 512}
		waiting, pushedCount := map[testItem]bool{}, 0
		remove := func(item testItem, isInOrder bool) bool {
			for other := range waiting {
				if isInOrder && other.priority == item.priority && other.key == item.key && other.number < item.number {
					t.Fatalf("%+v has overtaken %+v", item, other)
				}
			}
			delete(waiting, item)
			return false
		}
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				for range 5 {
					pushedCount++
					item := testItem{
						priority: request.Priority(rapid.IntRange(0, 3).Draw(t, "priority")), key: rapid.IntRange(0, 2).Draw(t, "key"),
						size: rapid.IntRange(1, 20_000).Draw(t, "size"), number: pushedCount,
					}
					pushItems(&q, item, 1)
					waiting[item] = true
				}
			},
			"take": func(t *rapid.T) {
				expectedLength := max(len(waiting)-3, 0)
				for _, item := range takeItems(&q, 3) {
					remove(item, true)
				}
				if len(waiting) != expectedLength {
					t.Fatalf("%d items remain, expected %d", len(waiting), expectedLength)
				}
			},
			"filter": func(*rapid.T) { q.Filter(func(item testItem) bool { return item.size%5 != 0 || remove(item, false) }) },
			"oldest": func(*rapid.T) {
				q.FilterOldest(func(item testItem) bool { return item.size%2 != 0 || remove(item, true) })
			},
			"": func(t *rapid.T) {
				bytes := 0
				for item := range waiting {
					bytes += item.size
				}
				if q.GetLength() != len(waiting) || q.GetBytes() != bytes {
					t.Fatalf("the queue has %d items of %d bytes, expected %d of %d", q.GetLength(), q.GetBytes(), len(waiting), bytes)
				}
			},
		})
	})
}
