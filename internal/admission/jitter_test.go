package admission

import (
	"testing"
	"time"
)

func TestSmallWindowGrowsWhenCommitsExceedTheirEstimate(t *testing.T) {
	w := Window{Host: &HostLoad{}}
	w.Complete(time.Hour, time.Second, Completion{
		Usage: Usage{initialWindowBytes, initialWindowBytes}, HasBacklog: true,
		BaseLatency: 20 * time.Millisecond, CommitLatency: 100 * time.Millisecond,
	})
	if w.getLimit() <= initialWindowBytes {
		t.Errorf("the limit is %d, expected more than %d", w.getLimit(), initialWindowBytes)
	}
}
