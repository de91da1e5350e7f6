package fifo

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestQueueMatchesASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[int]
		var expected []int
		next := 0
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				for range rapid.IntRange(1, 300).Draw(t, "count") {
					next++
					queue.Push(next)
					expected = append(expected, next)
				}
			},
			"drop": func(t *rapid.T) {
				count := rapid.IntRange(0, len(expected)).Draw(t, "count")
				queue.Drop(count)
				expected = expected[count:]
			},
			"truncate": func(t *rapid.T) {
				count := rapid.IntRange(0, len(expected)).Draw(t, "count")
				queue.Truncate(count)
				expected = expected[:count]
			},
			"filter": func(*rapid.T) {
				queue.Filter(func(item *int) bool { return *item%3 != 0 })
				expected = slices.DeleteFunc(expected, func(item int) bool { return item%3 == 0 })
			},
			"filter while": func(t *rapid.T) {
				count := rapid.IntRange(0, len(expected)).Draw(t, "count")
				remainingCount := count
				queue.FilterWhile(func() bool { return remainingCount > 0 }, func(item *int) bool {
					remainingCount--
					return *item%5 != 0
				})
				kept := slices.DeleteFunc(slices.Clone(expected[:count]), func(item int) bool { return item%5 == 0 })
				expected = append(kept, expected[count:]...)
			},
			"shrink": func(*rapid.T) { queue.Shrink() },
			"": func(t *rapid.T) {
				if !slices.Equal(queue.GetItems(), expected) || queue.GetLength() != len(expected) {
					t.Fatalf("items are %v, expected %v", queue.GetItems(), expected)
				}
			},
		})
	})
}

func TestShrinkFreesTheArrayOfABurst(t *testing.T) {
	var queue Queue[int]
	for i := range 10_000 {
		queue.Push(i)
	}
	queue.Drop(9_999)
	for range 3 {
		queue.Push(0)
		queue.Shrink()
	}
	if capacity := cap(queue.buffer); capacity > minShrunkCapacity {
		t.Errorf("capacity is %d for %d elements", capacity, queue.GetLength())
	}
	queue.Drop(queue.GetLength())
	queue.Shrink()
	queue.Shrink()
	if queue.buffer != nil {
		t.Errorf("an unused queue has capacity %d, expected no array", cap(queue.buffer))
	}
}
