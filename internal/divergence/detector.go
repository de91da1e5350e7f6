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
	ConfirmationPending    Confirmation = iota
	ConfirmationUnanswered              // for a whole check interval, too few voters have answered, and none has objected
	ConfirmationComplete                // a majority has the replica's hash, or too few voters compute one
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
	// isUnconfirmed says that the state has come from a disk or a peer, and that no check has settled it since.
	// requestCount counts the requests for such a check, the first of which was at firstRequestedAt.
	isUnconfirmed    bool
	requestCount     int
	firstRequestedAt time.Duration

	// objectors lists the voters with another hash in a disputed check. Their silence in later checks withdraws nothing.
	objectors     []wire.HostID
	disputedIndex uint64 // of the last VerdictDisputed
	// Snapshots up to releasedIndex may be offered. The one at neededIndex has been needed since neededSince, and it or
	// its predecessors since withheldSince.
	releasedIndex, neededIndex uint64
	neededSince, withheldSince time.Duration
}

// NewDetector returns the detector of the replica on host, which starts at the time now.
func NewDetector(host wire.HostID, electionTimeout, now time.Duration) *Detector {
	return &Detector{host: host, electionTimeout: electionTimeout, hashedAt: now}
}

// HandleRestore forgets the earlier state, and makes a check of the new one due.
func (d *Detector) HandleRestore() {
	d.ForgetHost(d.host)
	*d = Detector{
		host: d.host, electionTimeout: d.electionTimeout, hashedAt: d.hashedAt, checks: d.checks, isUnconfirmed: true,
		SkipsIdleChecks: d.SkipsIdleChecks,
	}
}

// RecordHash records a hash of host, which may be this one, or its request for a check.
func (d *Detector) RecordHash(host wire.HostID, hash wire.StateHash, now time.Duration) {
	if hash.Index == 0 {
		d.isRequested = true
		return
	}
	if host == d.host {
		d.own = hash
		d.hashedAt = now
		d.isAwaited, d.lacksReports = hash.Hash != 0, false
		d.isUnconfirmed = d.isUnconfirmed && hash.Hash != 0
	}
	if hash.Index > d.settledIndex {
		d.addReport(host, hash)
	}
}

// GetConfirmation reports how far the replica's state is confirmed.
func (d *Detector) GetConfirmation(now time.Duration) Confirmation {
	switch {
	case !d.isUnconfirmed:
		return ConfirmationComplete
	case !d.IsDisputed() && d.requestCount > 0 && now-d.firstRequestedAt >= checkInterval*d.electionTimeout:
		return ConfirmationUnanswered
	}
	return ConfirmationPending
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
			d.releasedIndex = max(d.releasedIndex, c.index)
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

// judgeCheck also updates the objectors.
func (d *Detector) judgeCheck(c *check, voters []wire.Member) Verdict {
	ownHash, _ := c.findHash(d.host)
	if ownHash == 0 {
		return VerdictNone
	}
	t := c.countVoters(voters, ownHash)
	canHaveMajority := 2*t.zeroCount < len(voters)
	if !canHaveMajority && t.otherCount == 0 {
		d.isUnconfirmed = false
	}
	if c.index == d.own.Index {
		d.lacksReports = canHaveMajority && t.silentCount > 0
	}
	switch {
	case 2*t.ownCount > len(voters):
		return VerdictConfirmed
	case 2*t.otherCount > len(voters):
		return VerdictDiverged
	case d.isAwaited && c.index == d.own.Index:
		return VerdictNone
	}
	d.objectors = slices.DeleteFunc(d.objectors, c.hasReport)
	if t.otherCount < max(t.ownCount, 1) {
		return VerdictNone
	}
	for _, voter := range voters {
		if hash, _ := c.findHash(voter.Host); hash != 0 && hash != ownHash {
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

// TakeCheckRequest reports whether the replica, which has applied appliedIndex, should now append a check as the
// leader, or else ask its leader for one.
func (d *Detector) TakeCheckRequest(isLeader bool, appliedIndex uint64, now time.Duration) bool {
	interval := checkInterval * d.electionTimeout
	// A request, or the check itself, is lost with its leader. The backoff bounds the checks while voters are down.
	backoff := min(time.Duration(d.requestCount)*d.electionTimeout, interval)
	isDue := d.isUnconfirmed && (d.requestCount == 0 || now-d.requestedAt >= backoff)
	// Hashes are sent once, so a replica that has missed them needs another check.
	isDue = isDue || d.lacksReports && now-max(d.hashedAt, d.requestedAt) >= interval
	hasChanged := appliedIndex > d.own.Index && (appliedIndex > d.seenIndex || !d.SkipsIdleChecks)
	d.seenIndex = appliedIndex
	if isLeader && now-d.requestedAt >= d.electionTimeout {
		isDue = isDue || d.isRequested || hasChanged && now-d.hashedAt >= interval
	}
	if !isDue {
		return false
	}
	d.isRequested = false
	d.requestedAt = now
	if d.requestCount == 0 {
		d.firstRequestedAt = now
	}
	d.requestCount++
	return true
}
