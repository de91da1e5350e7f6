package admission

import (
	"testing"
	"time"
)

func TestLeastLatencyIgnoresAPauseAndDoubtsAnOldHighValue(t *testing.T) {
	const millisecond = time.Millisecond
	var l leastLatency
	now := time.Hour
	for _, step := range []struct {
		name                        string
		duration, latency, expected time.Duration
		isQueued                    bool
	}{
		{"a light load", time.Second, 5 * millisecond, 5 * millisecond, false},
		{"a flood", 5 * time.Second, 15 * millisecond, 5 * millisecond, true},
		{"a pause", 200 * millisecond, 200 * millisecond, 5 * millisecond, false},
		{"a lasting delay", 400 * millisecond, 100 * millisecond, 100 * millisecond, false},
		{"a flood during the delay", time.Second, 300 * millisecond, 100 * millisecond, true},
		{"a flood that may prolong the delay", 2 * time.Second, 300 * millisecond, 4 * millisecond, true},
	} {
		for end := now + step.duration; now < end; now += 10 * millisecond {
			l.recordCommit(now, time.Second, &Completion{CommitLatency: step.latency, FixedLatency: 4 * millisecond}, !step.isQueued)
		}
		if l.value != step.expected {
			t.Errorf("after %s the least latency is %v, expected %v", step.name, l.value, step.expected)
		}
	}
}
