package leadership

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
)

// prolongationFactor is the time by which a second with a residual wait lengthens a probation, in seconds.
const prolongationFactor = 3

// probation returns the groups of a host that was slow by degrees. Its delays depend on what it leads, so the absence of a
// verdict proves little until it has its full share.
type probation struct {
	// withheldShare is the part of a peer's load that the host may not take yet. It falls from 1 to 0 within duration.
	withheldShare float64
	duration      time.Duration
	// residualWaitTest finds the smaller wait that remains once a slow host has handed over its groups.
	residualWaitTest sustainedTest
}

// begin starts the probation that follows a penalty of penaltyDuration.
func (p *probation) begin(penaltyDuration time.Duration) {
	if !p.isActive() {
		p.duration = 0
	}
	p.withheldShare, p.duration = 1, max(p.duration, penaltyDuration-minPenalty/2)
}

func (p *probation) isActive() bool { return p.withheldShare > 0 }

// addPeriod reports whether the host is on probation and waits longer than its peers, although it leads less. It is then
// the worse choice until they run out of room.
func (p *probation) addPeriod(sample *health.Sample) (hasResidualWait bool) {
	wait, hasNormalPeer := getWait(sample), sample.PenalizedPeerCount < sample.PeerCount
	p.residualWaitTest.addPeriod(hasNormalPeer && wait.Count > 0 && wait.Own > wait.Peer+minResidualWait, sample.Elapsed)
	return p.isActive() && p.residualWaitTest.evidence > sustainedExcessTime/2
}

// prolong slows the return of a host that has had a residual wait for elapsed. A short rise of its peers' waits then gives
// it few groups.
func (p *probation) prolong(elapsed time.Duration) {
	p.duration = min(p.duration+prolongationFactor*elapsed, maxPenalty)
}

// advance lets a host take more that has had no penalty for elapsed.
func (p *probation) advance(elapsed time.Duration) {
	if p.isActive() {
		p.withheldShare = max(p.withheldShare-float64(elapsed)/float64(p.duration), 0)
	}
}
