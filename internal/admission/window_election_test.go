package admission

import (
	"testing"
	"time"
)

func TestShortTermsHideNoOverload(t *testing.T) {
	const interval = 50 * time.Millisecond
	for name, test := range map[string]struct {
		completion         Completion
		completionsPerTerm int
	}{
		"slow commit": {Completion{CommitLatency: interval, HasBacklog: true}, 2},
		"slow apply":  {Completion{ApplyLatency: interval, HasBacklog: true}, 1},
	} {
		w := Window{Host: &HostLoad{}}
		for i := range 12 {
			test.completion.FollowsElection = i%test.completionsPerTerm == 0
			w.Complete(time.Hour+time.Duration(i)*interval, time.Second, test.completion)
		}
		if w.GetQuotaLimit() == 0 {
			t.Errorf("%s: the quota has no limit after a backlog of 12 completions", name)
		}
	}
}
