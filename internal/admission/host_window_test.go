package admission

import (
	"math"
	"testing"
	"time"
)

func TestHostWindowAdmitsTheWorkOfItsTargetLatencyUntilItIsIdle(t *testing.T) {
	const now, queuedBytes = time.Hour, 1 << 20
	var h HostLoad
	position := h.RecordDispatch(queuedBytes, true)
	h.ReleaseUpTo(position)
	h.MeasureCommit(now, time.Second, time.Second/32, position)
	if room := h.GetRoom(now, time.Second); room < 4*queuedBytes-1 || room > 4*queuedBytes {
		t.Errorf("the room is %d bytes, expected the %d of ET/8", room, 4*queuedBytes)
	}
	if room := h.GetRoom(now+2*time.Second, time.Second); room != minIntakeBytes {
		t.Errorf("the room of an idle host is %d bytes, expected %d", room, minIntakeBytes)
	}
}

func TestCommitOfASmallEntryFreesNoRoomOfLargeOnes(t *testing.T) {
	const now = time.Hour
	var h HostLoad
	h.RecordProgress(now)
	h.RecordDispatch(8<<20, true)
	position := h.RecordDispatch(1<<10, false)
	h.ReleaseUpTo(position)
	h.MeasureCommit(now, time.Second, time.Millisecond, position)
	if room := h.GetRoom(now, time.Second); room > 0 {
		t.Errorf("the room is %d bytes, expected none", room)
	}
}

func TestOverestimatedSyncsDoNotOpenTheHostWindow(t *testing.T) {
	const now, queuedBytes = time.Hour, 512 << 10
	var h HostLoad
	h.commits.target = newTarget(time.Second, &Completion{FixedLatency: time.Second / 16}, commitQueueWeight)
	position := h.RecordDispatch(queuedBytes, true)
	h.ReleaseUpTo(position)
	h.MeasureCommit(now, time.Second, time.Second/16, position)
	if room := h.GetRoom(now, time.Second); room > 3*queuedBytes {
		t.Errorf("the room is %d bytes, expected at most %d", room, 3*queuedBytes)
	}
}

func TestCommitThatWaitsForASecondSyncOpensTheHostWindowUnlessItIsLarge(t *testing.T) {
	const now, syncTime, queuedBytes = time.Hour, time.Second / 5, 512 << 10
	for _, isLarge := range []bool{false, true} {
		var h HostLoad
		h.commits.target = newTarget(time.Second, &Completion{FixedLatency: 2 * syncTime}, commitQueueWeight)
		h.MeasureCommit(now, time.Second, syncTime, h.RecordDispatch(0, false))
		position := h.RecordDispatch(queuedBytes, isLarge)
		h.ReleaseUpTo(position)
		h.MeasureCommit(now, time.Second, 2*syncTime, position)
		if room := h.GetRoom(now, time.Second); isLarge && room > 3*queuedBytes || !isLarge && room != maxGain*queuedBytes {
			t.Errorf("the room is %d bytes after a commit of %d with isLarge=%t", room, queuedBytes, isLarge)
		}
	}
}

func TestBaseLatencyOpensTheHostWindowForLargeEntriesWithinBounds(t *testing.T) {
	const now, queuedBytes, millisecond = time.Hour, 4 << 20, time.Millisecond
	for name, test := range map[string]struct {
		baseLatency, latency time.Duration
		expectedGain         float64
	}{
		"slow syncs":                  {210 * millisecond, 140 * millisecond, 4},
		"a queue beside slow syncs":   {210 * millisecond, 335 * millisecond, 1},
		"a base latency that is high": {time.Second, 500 * millisecond, 2},
	} {
		h := HostLoad{BaseLatency: test.baseLatency}
		position := h.RecordDispatch(queuedBytes, true)
		h.ReleaseUpTo(position)
		h.MeasureCommit(now, time.Second, test.latency, position)
		if gain := float64(h.GetRoom(now, time.Second)) / queuedBytes; math.Abs(gain-test.expectedGain) > 0.01 {
			t.Errorf("%s: the window has grown by a factor of %.2f, expected %.0f", name, gain, test.expectedGain)
		}
	}
}
