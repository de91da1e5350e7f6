package divergence

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// release is a leader's wait for the confirmation of a snapshot that a follower needs.
type release struct {
	// releasedIndex is that of the last check whose wait has ended.
	releasedIndex uint64
	// The check at neededIndex has been needed since neededSince, and it or its predecessors since withheldSince.
	neededIndex                uint64
	neededSince, withheldSince time.Duration
}

// ForgetHost drops the hashes and the objection of host, which has asked for a snapshot to replace its state.
func (d *Detector) ForgetHost(host wire.HostID) {
	d.objectors = slices.DeleteFunc(d.objectors, func(other wire.HostID) bool { return other == host })
	for i := range d.checks {
		d.checks[i].deleteReport(host)
	}
}

// IsReleased reports whether a follower may get a snapshot for which the check at checkIndex was awaited.
func (d *Detector) IsReleased(checkIndex uint64) bool {
	return d.IsChecked(checkIndex) || checkIndex <= d.release.releasedIndex && !d.IsDisputed()
}

// AdvanceRelease ends the wait for the check at neededIndex once no confirmation can be expected. neededIndex is zero
// unless a follower needs an unconfirmed snapshot. witnesses lists the voters that get a new check, if those suffice to
// commit it.
//
// The group may need that follower to commit the check, so the wait ends unless a voter has objected or a witness has
// yet to answer. A halted witness never answers, and a hash that takes longer than the check interval cannot keep up with
// the checks, so that interval bounds the wait for a witness. The end of the wait confirms nothing.
func (d *Detector) AdvanceRelease(neededIndex uint64, witnesses []wire.HostID, now time.Duration) {
	isSilent := func(host wire.HostID) bool { return !d.hasReportSince(host, neededIndex) }
	switch r := &d.release; {
	case d.IsReleased(neededIndex):
		r.neededIndex = 0
	case neededIndex != r.neededIndex:
		if r.neededIndex == 0 {
			r.withheldSince = now
		}
		r.neededIndex = neededIndex
		r.neededSince = now
		d.isRequested = true
		d.requestedAt = 0
	case d.IsDisputed():
		// Further checks would only lengthen the backlog of a slow objector.
		d.isRequested = d.isRequested ||
			!slices.ContainsFunc(d.objectors, func(host wire.HostID) bool { return !d.hasReportSince(host, d.own.Index) })
	case d.isAwaited || now-r.neededSince < hashReportTimeout.ToDuration(d.electionTimeout):
	case now-r.withheldSince >= checkInterval*d.electionTimeout || !slices.ContainsFunc(witnesses, isSilent):
		r.releasedIndex = neededIndex
	}
}
