// Package divergence compares a replica's state with those of its group. It is pure.
//
// The leader appends a hash check from time to time. Every replica hashes its state at that entry, sends the hash to
// the other members, and judges itself by those of the voters.
package divergence

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// checkInterval is the time between two checks of a changing state, in election timeouts.
const checkInterval = 10

// Verdict is the result of one check on one replica.
type Verdict uint8

// The verdicts.
const (
	VerdictNone      Verdict = iota // the check is open or was judged earlier, or too few voters have reported
	VerdictConfirmed                // a majority of the voters has this replica's hash
	VerdictDiverged                 // a majority of the voters has another hash
	VerdictDisputed                 // no hash has a majority, and another has as many voters as this replica's
)

// Confirmation says whether the voters have confirmed a replica's state since its start or its last restore.
type Confirmation uint32

// The confirmations.
const (
	ConfirmationPending  Confirmation = iota
	ConfirmationComplete              // a majority has the replica's hash, or too few voters compute one
)

// Detector holds the checks of one run of one replica.
type Detector struct {
	host            wire.HostID
	electionTimeout time.Duration
	// SkipsIdleChecks postpones a periodic check until the next change of the state, so that it wakes no idle disk.
	SkipsIdleChecks bool
	seenIndex       uint64 // the applied index at the last TakeCheckRequest

	own      wire.StateHash
	hashedAt time.Duration
	// isAwaited says that no hash has a majority at own.Index, and that the wait for one has not timed out.
	// lacksReports says that the voters who are silent at that index could still make one.
	isAwaited, lacksReports bool
	// checks holds those after settledIndex, the last one with a majority, in ascending order.
	checks       []check
	settledIndex uint64

	// isRequested says that a check is due at once. requestedAt is the time of this replica's last request for one.
	isRequested bool
	requestedAt time.Duration
	// requesters lists the hosts that have asked for a check, and have reported no current hash since.
	requesters []wire.HostID
	// isUnconfirmed says that the state has come from a disk or a peer, and that no check has settled it since.
	isUnconfirmed bool
	// awaitedIndex is the argument of AwaitCheck. requestCount counts the requests since it rose, or since the restore.
	awaitedIndex uint64
	requestCount int

	// confirmedIndex is that of the last check that has confirmed the state, and unhashedIndex of the last without a hash.
	confirmedIndex, unhashedIndex uint64
	isUnconfirmedCopy             bool
	// copyIndex is the index of the last check at which a replica has reported the hash of an unconfirmed copy.
	copyIndex uint64

	// objectors lists the voters with another hash in a disputed check. Their silence in later checks withdraws nothing.
	objectors     []wire.HostID
	disputedIndex uint64 // of the last VerdictDisputed
	release       release
}

// NewDetector returns the detector of the replica on host, which starts at the time now.
func NewDetector(host wire.HostID, electionTimeout, now time.Duration) *Detector {
	return &Detector{host: host, electionTimeout: electionTimeout, hashedAt: now}
}

// HandleRestore forgets the earlier state, and makes a check of the new one due. isUnconfirmedCopy is that of the
// snapshot's wire.Provenance.
func (d *Detector) HandleRestore(isUnconfirmedCopy bool) {
	d.ForgetHost(d.host)
	*d = Detector{
		host: d.host, electionTimeout: d.electionTimeout, hashedAt: d.hashedAt, checks: d.checks, isUnconfirmed: true,
		SkipsIdleChecks: d.SkipsIdleChecks, isUnconfirmedCopy: isUnconfirmedCopy,
	}
}

// RecordHash records a hash of host, which may be this one, or its request for a check.
func (d *Detector) RecordHash(host wire.HostID, hash wire.StateHash, now time.Duration) {
	if hash.Index == 0 || hash.Index >= d.own.Index { // a request can cross the check that answers it
		d.requesters = slices.DeleteFunc(d.requesters, func(other wire.HostID) bool { return other == host })
	}
	if hash.Index == 0 {
		d.requesters = append(d.requesters, host)
		return
	}
	if host == d.host {
		d.own = hash
		d.hashedAt = now
		d.requesters = nil // they get this check too
		d.isAwaited, d.lacksReports = hash.Hash != 0, false
		if hash.Hash == 0 {
			d.isUnconfirmed, d.unhashedIndex = false, hash.Index
		}
	}
	if hash.IsUnconfirmedCopy {
		d.copyIndex = max(d.copyIndex, hash.Index)
	}
	if hash.Index > d.settledIndex {
		d.addReport(host, hash)
	}
}

// GetConfirmation reports how far the replica's state is confirmed.
func (d *Detector) GetConfirmation() Confirmation {
	if d.isUnconfirmed {
		return ConfirmationPending
	}
	return ConfirmationComplete
}

// IsConfirmed reports whether, at a check at or after checkIndex, a majority of the voters that compute a hash has reached
// this replica's independently, or all of them have had it.
func (d *Detector) IsConfirmed(checkIndex uint64) bool { return checkIndex <= d.confirmedIndex }

// IsChecked is IsConfirmed, but also holds if this replica has had no hash to compare.
func (d *Detector) IsChecked(checkIndex uint64) bool {
	return d.IsConfirmed(checkIndex) || checkIndex <= d.unhashedIndex
}

// IsUnconfirmedCopy reports whether the state derives from another replica's, and no check has confirmed either.
func (d *Detector) IsUnconfirmedCopy() bool { return d.isUnconfirmedCopy }

// HasUnconfirmedCopy reports whether any replica of the group is known to be an unconfirmed copy, or may be fetching one.
func (d *Detector) HasUnconfirmedCopy() bool {
	return d.isUnconfirmedCopy && d.unhashedIndex == 0 || !d.IsChecked(max(d.copyIndex, d.release.releasedIndex))
}

// AwaitCheck makes a check due until this replica has hashed its state at or after checkIndex, which may be zero.
func (d *Detector) AwaitCheck(checkIndex uint64) {
	if checkIndex > max(d.awaitedIndex, d.own.Index) {
		d.requestCount = 0
	}
	d.awaitedIndex = checkIndex
}

// IsDisputed reports whether a voter has objected to this replica's state, and no majority has decided since.
func (d *Detector) IsDisputed() bool { return len(d.objectors) > 0 }

// TakeVerdict returns a new verdict on one of the replica's hashes. A dispute is reported after half an election timeout,
// and a majority whenever it appears.
func (d *Detector) TakeVerdict(voters []wire.Member, now time.Duration) (verdict Verdict, index uint64) {
	d.isAwaited = d.isAwaited && now-d.hashedAt < hashReportTimeout.ToDuration(d.electionTimeout)
	d.objectors = slices.DeleteFunc(d.objectors, func(host wire.HostID) bool {
		return !slices.ContainsFunc(voters, func(voter wire.Member) bool { return voter.Host == host })
	})
	for i := range d.checks {
		c := &d.checks[i]
		switch checkVerdict := d.judgeCheck(c, voters); {
		case checkVerdict == VerdictDiverged:
			d.objectors = nil
			return VerdictDiverged, d.settleChecks(c.index)
		case checkVerdict == VerdictConfirmed:
			d.isUnconfirmed = false
			verdict, index = VerdictConfirmed, c.index
			d.objectors = nil
		case checkVerdict == VerdictDisputed && c.index > d.disputedIndex:
			verdict, index = VerdictDisputed, c.index
			d.disputedIndex = c.index
		}
	}
	if verdict == VerdictConfirmed {
		d.settleChecks(index)
	}
	return verdict, index
}

// judgeCheck also updates the objectors and the confirmations.
func (d *Detector) judgeCheck(c *check, voters []wire.Member) Verdict {
	own, _ := c.findReport(d.host)
	if own.hash == 0 {
		return VerdictNone
	}
	t := c.countVoters(voters, own.hash)
	// If every voter has the hash, then no other state is left to protect from the copies.
	isUnanimous := t.silentCount == 0 && t.otherCount == 0
	if isUnanimous || 2*t.ownCount > len(voters)-t.zeroCount {
		d.confirmedIndex = max(d.confirmedIndex, c.index)
		d.isUnconfirmedCopy = false
	}
	canHaveMajority := 2*t.zeroCount < len(voters)
	if !canHaveMajority && t.otherCount == 0 {
		d.isUnconfirmed = false
	}
	if c.index == d.own.Index {
		d.lacksReports = canHaveMajority && t.silentCount > 0
	}
	switch {
	case 2*t.ownCount > len(voters), isUnanimous && 2*t.matchCount > len(voters):
		return VerdictConfirmed
	case 2*t.otherCount > len(voters):
		return VerdictDiverged
	case d.isAwaited && c.index == d.own.Index:
		return VerdictNone
	}
	d.objectors = slices.DeleteFunc(d.objectors, c.hasReport)
	if t.otherCount < max(t.ownCount, 1) {
		// A copy that matches its source has been restored correctly, and a bare majority must become ready.
		d.isUnconfirmed = d.isUnconfirmed && (2*t.matchCount <= len(voters) || d.IsDisputed())
		return VerdictNone
	}
	for _, voter := range voters {
		if other, _ := c.findReport(voter.Host); other.hash != 0 && other.hash != own.hash {
			d.objectors = append(d.objectors, voter.Host)
		}
	}
	return VerdictDisputed
}

// settleChecks closes the checks up to index, and returns that.
func (d *Detector) settleChecks(index uint64) uint64 {
	d.settledIndex = index
	d.checks = slices.DeleteFunc(d.checks, func(c check) bool { return c.index <= index })
	if index == d.own.Index {
		d.isAwaited, d.lacksReports = false, false
	}
	return index
}

// HasCheckInProgress reports whether a check is requested or undecided, so that the detector needs frequent calls.
func (d *Detector) HasCheckInProgress() bool {
	return d.isUnconfirmed || d.isAwaited || d.isRequested || len(d.requesters) > 0 || d.awaitedIndex > d.own.Index
}

// TakeCheckRequest reports whether the replica, which has applied appliedIndex, should now append a check as the
// leader, or else ask its leader for one.
func (d *Detector) TakeCheckRequest(isLeader bool, appliedIndex uint64, now time.Duration) bool {
	interval := checkInterval * d.electionTimeout
	// A request, or the check itself, is lost with its leader. The backoff bounds the checks while voters are down.
	backoff := min(time.Duration(d.requestCount)*d.electionTimeout, interval)
	isDue := (d.isUnconfirmed || d.awaitedIndex > d.own.Index) && (d.requestCount == 0 || now-d.requestedAt >= backoff)
	// Hashes are sent once, so a replica that has missed them needs another check.
	isDue = isDue || d.lacksReports && now-max(d.hashedAt, d.requestedAt) >= interval
	hasChanged := appliedIndex > d.own.Index && (appliedIndex > d.seenIndex || !d.SkipsIdleChecks)
	d.seenIndex = appliedIndex
	if isLeader && now-d.requestedAt >= d.electionTimeout {
		isDue = isDue || d.isRequested || len(d.requesters) > 0 || hasChanged && now-d.hashedAt >= interval
	}
	if !isDue {
		return false
	}
	d.isRequested, d.requesters = false, nil
	d.requestedAt = now
	d.requestCount++
	return true
}
