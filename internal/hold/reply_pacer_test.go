package hold

import (
	"testing"
	"time"
)

func TestReplyPacerSpacesOnlySmallBatchesOfManySlowCalls(t *testing.T) {
	for name, test := range map[string]struct {
		callCount, replyCount int
		duration, expected    time.Duration
	}{
		"slow calls":  {100, 4, 40 * time.Millisecond, MaxWriteInterval},
		"quick calls": {100, 4, 4 * time.Millisecond, time.Millisecond / 2},
		"fewer calls": {3 * minPacedCallCount / 2, 4, 40 * time.Millisecond, MaxWriteInterval / 2},
		"few calls":   {minPacedCallCount, 4, 40 * time.Millisecond, 0},
		"short calls": {100, 4, time.Millisecond, 0},
		"large batch": {1000, amortizedCallCount, 40 * time.Millisecond, 0},
	} {
		var p ReplyPacer
		for range 1000 {
			p.RecordCall(test.duration)
		}
		if actual := p.GetInterval(test.callCount, test.replyCount); actual.Round(time.Microsecond) != test.expected {
			t.Errorf("%s: the interval is %v, expected %v", name, actual, test.expected)
		}
	}
}
