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
		// The flood has raised the host's estimate of the base latency.
		completion := Completion{CommitLatency: latency, BaseLatency: latency, HasOtherGroups: !test.isAlone}
		w.Complete(time.Hour, time.Second, Completion{CommitLatency: time.Millisecond})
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

func TestWindowThatFillsTheLogRecoversOnSlowerLinks(t *testing.T) {
	const latency, size = 100 * time.Millisecond, 1024
	w := Window{Host: &HostLoad{}}
	w.Complete(time.Hour, time.Second, Completion{Usage: Usage{1 << 20, 1 << 20}, CommitLatency: 0})
	completion := Completion{CommitLatency: latency, BaseLatency: latency, FixedLatency: latency, Size: size, HasOtherGroups: true}
	for round := range 10 {
		for count := 0; count < 4096 && w.HasRoom(); count++ {
			completion.Usage = w.Take(size)
			w.Host.LogBytes += size
			completion.Index++
		}
		w.Release(w.GetUsedBytes())
		w.Complete(time.Hour+time.Duration(round+1)*latency, time.Second, completion)
	}
	if w.getLimit() < 1<<20 {
		t.Errorf("the limit is %d after 10 round trips, expected at least 1 MiB", w.getLimit())
	}
}
