package admission

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

func TestWindowThatFillsTheLogAimsForAShortCommit(t *testing.T) {
	const proposalCount, dataBytes, latency = 1000, 1000, 30 * time.Millisecond
	const ownLogBytes = proposalCount * (dataBytes + entryHeaderBytes)
	for name, test := range map[string]struct {
		logBytes, entryCount                   int
		isAlone, isApplySlow, isShrinkExpected bool
	}{
		"a flood":                    {logBytes: ownLogBytes * 11 / 10, entryCount: proposalCount, isShrinkExpected: true},
		"one of its five origins":    {logBytes: 5 * ownLogBytes, entryCount: 5 * proposalCount, isShrinkExpected: true},
		"a small origin beside it":   {logBytes: 100 * ownLogBytes, entryCount: 100 * proposalCount},
		"a fifth of the host's load": {logBytes: 5 * ownLogBytes, entryCount: proposalCount},
		"the only group":             {logBytes: ownLogBytes, entryCount: proposalCount, isAlone: true},
		"a slow Apply":               {logBytes: ownLogBytes, entryCount: proposalCount, isApplySlow: true},
	} {
		w := Window{Host: &HostLoad{}}
		completion := Completion{CommitLatency: latency, HasOtherGroups: !test.isAlone}
		if test.isApplySlow {
			completion.CommitLatency, completion.ApplyLatency = time.Millisecond, latency
		}
		for round := range 10 {
			for range proposalCount {
				completion.Usage = w.Take(request.GetSize(nil) + dataBytes)
			}
			w.Release(w.GetUsedBytes())
			w.Host.LogBytes += test.logBytes
			completion.Index += uint64(test.entryCount)
			w.Complete(time.Hour+time.Duration(round)*latency, time.Second, completion)
		}
		if usedBytes := int(completion.Usage.WindowBytes); w.getLimit() < usedBytes != test.isShrinkExpected {
			t.Errorf("%s: the limit is %d after %d bytes took %v, expected less: %t",
				name, w.getLimit(), usedBytes, latency, test.isShrinkExpected)
		}
	}
}
