package tick

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// runUntilTick follows the plans of a leader, and returns the records of progress that precede the next tick.
func runUntilTick(interval *Interval, duration time.Duration) (records []time.Duration) {
	for {
		switch progress, delay := interval.Plan(duration); {
		case progress > 0:
			records = append(records, progress)
			interval.ApplyProgress(progress)
		case delay > 0:
			time.Sleep(delay)
		default:
			interval.Restart()
			return records
		}
	}
}

func TestOnlyTheFirstIntervalAfterAStartIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 3 * time.Second
		interval, startedAt := NewInterval(), time.Now()
		expected := []time.Duration{250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second}
		if records := runUntilTick(&interval, duration); !slices.Equal(records, expected) {
			t.Errorf("the first interval has the records %v, expected %v", records, expected)
		}
		if records := runUntilTick(&interval, duration); len(records) > 0 || time.Since(startedAt) != 2*duration {
			t.Errorf("the second tick follows %v and the records %v, expected %v and none", time.Since(startedAt), records, 2*duration)
		}
	})
}

func TestReplayedRecordsDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		interval, startedAt := NewInterval(), time.Now()
		for _, progress := range []time.Duration{time.Second, 2 * time.Second, 2 * time.Second, time.Second} {
			interval.ApplyProgress(progress)
		}
		if runUntilTick(&interval, 3*time.Second); time.Since(startedAt) != time.Second {
			t.Errorf("the tick follows the replay after %v, expected 1s", time.Since(startedAt))
		}
	})
}
