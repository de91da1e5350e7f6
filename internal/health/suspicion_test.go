package health

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// connection is a link and its peer's end, whose clock is an hour ahead.
type connection struct {
	Monitor
	local, remote Link
	now           time.Duration
}

// newConnection returns a connection that has been busy for some time at roundTrip.
func newConnection(roundTrip time.Duration) *connection {
	c := &connection{Monitor: NewMonitor(time.Second, time.Second), now: time.Second}
	for range 50 {
		c.receiveAnswer(c.sendFrame(), roundTrip, 0)
		c.TakeSample(c.now, 0, 0, []*Link{&c.local})
	}
	return c
}

func (c *connection) sendFrame() wire.Timing {
	c.ExpectAnswer(&c.local, c.now, true)
	return c.local.Stamp(c.now, wire.LaneData)
}

func (c *connection) receiveAnswer(timing wire.Timing, roundTrip, heldTime time.Duration) {
	c.remote.Observe(c.now+time.Hour, wire.LaneData, timing)
	answer := c.remote.Stamp(c.now+time.Hour+heldTime, wire.LaneData)
	c.now += roundTrip + heldTime
	c.local.Observe(c.now, wire.LaneControl, answer)
	if c.local.Observe(c.now, wire.LaneData, answer) {
		c.RecordAnswer(&c.local, c.now)
	}
}

// waitForSuspicion runs the link's checks when they are due, and returns the elapsed time.
func (c *connection) waitForSuspicion() time.Duration {
	start := c.now
	for !c.local.IsSuspected() && c.now-start < time.Minute {
		c.now = c.GetCheckTime(&c.local, c.now)
		c.Check(&c.local, c.now)
	}
	return c.now - start
}

func TestSuspicionFollowsTheRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
		c := newConnection(roundTrip)
		c.sendFrame()
		expected := minSuspicionTimeout + 3*roundTrip
		if elapsed := c.waitForSuspicion(); (elapsed - expected).Abs() > time.Millisecond {
			t.Errorf("round trip %v: suspected after %v, expected %v", roundTrip, elapsed, expected)
		}
	}
}

func TestIdleLinkNeedsNoProbe(t *testing.T) {
	c := newConnection(time.Millisecond)
	if checkAt := c.GetCheckTime(&c.local, c.now); checkAt != Never || c.Check(&c.local, c.now+time.Hour) {
		t.Errorf("the next check is at %v, expected no check and no probe", checkAt)
	}
}

func TestOnlyAPromptAnswerEndsASuspicion(t *testing.T) {
	c := newConnection(time.Millisecond)
	overdue := c.sendFrame()
	c.waitForSuspicion()
	if c.receiveAnswer(overdue, 100*time.Millisecond, 0); !c.local.IsSuspected() {
		t.Error("an overdue answer has ended the suspicion")
	}
	if c.receiveAnswer(c.sendFrame(), time.Millisecond, 0); c.local.IsSuspected() {
		t.Error("a prompt answer has not ended the suspicion")
	}
}

func TestOwnPauseIsNoEvidence(t *testing.T) {
	c := newConnection(time.Millisecond)
	c.sendFrame()
	probeAt := c.GetCheckTime(&c.local, c.now)
	if !c.Check(&c.local, probeAt) {
		t.Fatalf("no probe at %v", probeAt)
	}
	c.RecordStep(probeAt+time.Second, probeAt)
	if c.Check(&c.local, probeAt+time.Second); c.local.IsSuspected() {
		t.Error("the host suspects its peer after its own pause")
	}
}

func TestRoundTripExcludesTheTimeAtThePeer(t *testing.T) {
	c := newConnection(time.Millisecond)
	c.receiveAnswer(c.sendFrame(), 2*time.Millisecond, 40*time.Millisecond)
	if sample := c.TakeSample(c.now, 0, 0, []*Link{&c.local}); sample.RoundTrip != 2*time.Millisecond {
		t.Errorf("RoundTrip is %v, expected 2ms", sample.RoundTrip)
	}
}

func TestSuspicionTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		silentLinkCount    int
		isOwnFault         bool
		lateness, expected time.Duration
	}{
		"silent minority": {silentLinkCount: 2, expected: minSuspicionTimeout},
		"silent majority": {silentLinkCount: 3, expected: 300 * time.Millisecond},
		"own fault":       {silentLinkCount: 4, isOwnFault: true, expected: minSuspicionTimeout},
		"late loop":       {lateness: 10 * time.Millisecond, expected: 100 * time.Millisecond},
		"upper bound":     {lateness: time.Second, expected: time.Second},
	} {
		monitor := NewMonitor(time.Minute, time.Second)
		links := []*Link{{}, {}, {}, {}}
		for _, link := range links[:test.silentLinkCount] {
			link.peakSilence = 200 * time.Millisecond
			if !test.isOwnFault {
				link.Report.Silence = link.peakSilence
			}
		}
		monitor.RecordStep(time.Minute, time.Minute-test.lateness)
		if timeout := monitor.TakeSample(time.Minute, 0, 0, links).SuspicionTimeout; timeout != test.expected {
			t.Errorf("%s: SuspicionTimeout is %v, expected %v", name, timeout, test.expected)
		}
	}
}

// makeProgress reports progress every interval for duration, and runs the link's checks meanwhile.
func (c *connection) makeProgress(duration, interval time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.now += interval
		c.Check(&c.local, c.now)
		c.RecordProgress(&c.local, c.now)
	}
}

func TestSuspicionCountsFromTheLastProgress(t *testing.T) {
	c := newConnection(time.Millisecond)
	c.local.meanGap = time.Second // so only a waiting call justifies a probe
	c.sendFrame()
	for range 100 {
		if c.makeProgress(30*time.Millisecond, 30*time.Millisecond); c.local.IsSuspected() {
			t.Fatal("a link that makes progress is suspected")
		}
	}
	if elapsed := c.waitForSuspicion(); (elapsed - minSuspicionTimeout).Abs() > 5*time.Millisecond {
		t.Errorf("suspected %v after the last progress, expected %v", elapsed, minSuspicionTimeout)
	}
}

func TestOnlySteadyProgressEndsASuspicion(t *testing.T) {
	c := newConnection(time.Millisecond)
	c.sendFrame()
	c.waitForSuspicion()
	if c.makeProgress(time.Second, 200*time.Millisecond); !c.local.IsSuspected() {
		t.Error("the bursts between stalls have ended the suspicion")
	}
	if c.makeProgress(2*minSuspicionTimeout, 10*time.Millisecond); c.local.IsSuspected() {
		t.Error("steady progress has not ended the suspicion")
	}
}

func TestOnlyAFrameFromBeforeTheQuestionPrecedesItsAnswer(t *testing.T) {
	c := newConnection(time.Millisecond)
	queued := c.remote.Stamp(c.now+time.Hour, wire.LaneData)
	c.now += 10 * time.Millisecond
	c.sendFrame()
	c.makeProgress(time.Second, 10*time.Millisecond)
	if !c.local.PrecedesAnswer(queued) {
		t.Error("a frame that was queued before the unanswered one is no progress")
	}
	if later := c.remote.Stamp(c.now+time.Hour-time.Millisecond, wire.LaneData); c.local.PrecedesAnswer(later) {
		t.Error("a later frame without the echo is progress")
	}
	if c.local.PrecedesAnswer(wire.Timing{SentAt: 1}) {
		t.Error("a frame of a peer that has received nothing is progress")
	}
}
