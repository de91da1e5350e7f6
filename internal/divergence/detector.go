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

type report struct {
	host wire.HostID
	wire.StateHash
}

// Detector holds the checks of one run of one replica.
type Detector struct {
	host            wire.HostID
	electionTimeout time.Duration
	// SkipsIdleChecks postpones a periodic check until the next change of the state, so that it wakes no idle disk.
	SkipsIdleChecks bool
	seenIndex       uint64 // the applied index at the last TakeCheckRequest

	own      wire.StateHash
	hashedAt time.Duration
	// isOpen says that no hash has a majority at own.Index, and isAwaited that the wait for one has not timed out.
	isOpen, isAwaited bool
	reports           []report // the latest of each host, including this one

	// isRequested says that a check is due at once. requestedAt is the time of this replica's last request for one.
	isRequested bool
	requestedAt time.Duration
	// isUnconfirmed says that the state has come from a disk or a peer, and that no check has settled it since.
	// requestCount counts the requests for such a check, the first of which was at firstRequestedAt.
	isUnconfirmed    bool
	requestCount     int
	firstRequestedAt time.Duration

	isDisputed bool
	// Snapshots up to releasedIndex may be offered. The one at neededIndex has been needed since neededSince.
	releasedIndex, neededIndex uint64
	neededSince                time.Duration
}

// NewDetector returns the detector of the replica on host, which starts at the time now.
func NewDetector(host wire.HostID, electionTimeout, now time.Duration) *Detector {
	return &Detector{host: host, electionTimeout: electionTimeout, hashedAt: now}
}

// HandleRestore forgets the earlier state, and makes a check of the new one due.
func (d *Detector) HandleRestore() {
	*d = Detector{
		host: d.host, electionTimeout: d.electionTimeout, hashedAt: d.hashedAt, reports: d.reports, isUnconfirmed: true,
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
		d.isOpen = hash.Hash != 0
		d.isAwaited = d.isOpen
		d.isUnconfirmed = d.isUnconfirmed && d.isOpen
	}
	d.reports = slices.DeleteFunc(d.reports, func(r report) bool { return r.host == host || r.Index < d.own.Index })
	d.reports = append(d.reports, report{host: host, StateHash: hash})
}

// GetConfirmation reports how far the replica's state is confirmed.
func (d *Detector) GetConfirmation(now time.Duration) Confirmation {
	switch {
	case !d.isUnconfirmed:
		return ConfirmationComplete
	case !d.isDisputed && d.requestCount > 0 && now-d.firstRequestedAt >= checkInterval*d.electionTimeout:
		return ConfirmationUnanswered
	}
	return ConfirmationPending
}

// TakeVerdict returns a new verdict on the replica's latest hash. A dispute is reported after half an election timeout,
// and a majority whenever it appears.
func (d *Detector) TakeVerdict(voters []wire.Member, now time.Duration) (verdict Verdict, index uint64) {
	if !d.isOpen {
		return VerdictNone, 0
	}
	ownCount := d.countVoters(voters, d.own)
	otherCount := 0
	for _, other := range d.reports {
		if other.Index == d.own.Index && other.Hash != d.own.Hash && other.Hash != 0 {
			otherCount = max(otherCount, d.countVoters(voters, other.StateHash))
		}
	}
	hashingCount := len(voters) - d.countVoters(voters, wire.StateHash{Index: d.own.Index})
	if 2*hashingCount <= len(voters) && otherCount == 0 {
		d.isUnconfirmed = false // no hash can have a majority
	}
	switch {
	case 2*ownCount > len(voters):
		verdict = VerdictConfirmed
		d.isUnconfirmed = false
		d.releasedIndex = max(d.releasedIndex, d.own.Index)
	case 2*otherCount > len(voters):
		verdict = VerdictDiverged
	case !d.isAwaited || now-d.hashedAt < hashReportTimeout.ToDuration(d.electionTimeout):
		return VerdictNone, 0
	case otherCount >= max(ownCount, 1):
		verdict = VerdictDisputed
	}
	d.isOpen = 2*max(ownCount, otherCount) <= len(voters)
	d.isAwaited = false
	d.isDisputed = verdict == VerdictDisputed
	return verdict, d.own.Index
}

func (d *Detector) countVoters(voters []wire.Member, hash wire.StateHash) (count int) {
	for _, voter := range voters {
		if slices.Contains(d.reports, report{host: voter.Host, StateHash: hash}) {
			count++
		}
	}
	return count
}

// TakeCheckRequest reports whether the replica, which has applied appliedIndex, should now append a check as the
// leader, or else ask its leader for one.
func (d *Detector) TakeCheckRequest(isLeader bool, appliedIndex uint64, now time.Duration) bool {
	interval := checkInterval * d.electionTimeout
	// A request, or the check itself, is lost with its leader. The backoff bounds the checks while voters are down.
	backoff := min(time.Duration(d.requestCount)*d.electionTimeout, interval)
	isDue := d.isUnconfirmed && (d.requestCount == 0 || now-d.requestedAt >= backoff)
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

// ReleaseSnapshots returns the highest index of a snapshot that may be offered. neededIndex is that of a snapshot which
// a follower needs, or zero.
//
// A snapshot waits for a check that covers it, or a wrong state could gain a majority by being copied. The group may
// need that follower to commit the check, so the wait ends unless a voter has objected.
func (d *Detector) ReleaseSnapshots(neededIndex uint64, now time.Duration) uint64 {
	switch {
	case neededIndex <= d.releasedIndex:
	case neededIndex != d.neededIndex:
		d.neededIndex = neededIndex
		d.neededSince = now
		d.isRequested = true
		d.requestedAt = 0
	case d.isDisputed:
		d.isRequested = true
	case !d.isAwaited && now-d.neededSince >= hashReportTimeout.ToDuration(d.electionTimeout):
		d.releasedIndex = neededIndex
	}
	return d.releasedIndex
}
