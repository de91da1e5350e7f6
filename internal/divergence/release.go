package divergence

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ForgetHost drops the hashes and the objection of host, which has asked for a snapshot to replace its state.
func (d *Detector) ForgetHost(host wire.HostID) {
	d.objectors = slices.DeleteFunc(d.objectors, func(other wire.HostID) bool { return other == host })
	for i := range d.checks {
		d.checks[i].deleteReport(host)
	}
}

// ReleaseSnapshots returns the highest index of a snapshot that may be offered. neededIndex is that of a snapshot which
// a follower needs, or zero. witnesses lists the voters that get a new check, if those suffice to commit it.
//
// A snapshot waits for a check that covers it, or a wrong state could gain a majority by being copied. The group may
// need that follower to commit the check, so the wait ends unless a voter has objected or a witness has yet to answer.
// A halted witness never answers, and a hash that takes longer than the check interval cannot keep up with the checks,
// so that interval bounds the wait for a witness.
func (d *Detector) ReleaseSnapshots(neededIndex uint64, witnesses []wire.HostID, now time.Duration) uint64 {
	isSilent := func(host wire.HostID) bool { return !d.hasReportSince(host, neededIndex) }
	switch {
	case neededIndex <= d.releasedIndex:
		d.neededIndex = 0
	case neededIndex != d.neededIndex:
		if d.neededIndex == 0 {
			d.withheldSince = now
		}
		d.neededIndex = neededIndex
		d.neededSince = now
		d.isRequested = true
		d.requestedAt = 0
	case d.IsDisputed():
		// Further checks would only lengthen the backlog of a slow objector.
		d.isRequested = d.isRequested ||
			!slices.ContainsFunc(d.objectors, func(host wire.HostID) bool { return !d.hasReportSince(host, d.own.Index) })
	case d.isAwaited || now-d.neededSince < hashReportTimeout.ToDuration(d.electionTimeout):
	case now-d.withheldSince >= checkInterval*d.electionTimeout || !slices.ContainsFunc(witnesses, isSilent):
		d.releasedIndex = neededIndex
	}
	return d.releasedIndex
}
