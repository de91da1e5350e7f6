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

type report struct {
	host wire.HostID
	wire.StateHash
}

// Detector holds the checks of one run of one replica.
type Detector struct {
	host            wire.HostID
	electionTimeout time.Duration

	own      wire.StateHash
	hashedAt time.Duration
	// isOpen says that no hash has a majority at own.Index, and isAwaited that the wait for one has not timed out.
	isOpen, isAwaited bool
	reports           []report // the latest of each host, including this one

	// isRequested says that a check is due at once. requestedAt is the time of this replica's last request for one.
	isRequested bool
	requestedAt time.Duration
	// isRestored says that the state has come from a disk or a peer, and no check after restoredIndex has covered it.
	isRestored    bool
	restoredIndex uint64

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
		host: d.host, electionTimeout: d.electionTimeout, hashedAt: d.hashedAt, reports: d.reports, isRestored: true,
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
		d.isRestored = d.isRestored && (d.restoredIndex == 0 || hash.Index <= d.restoredIndex)
	}
	d.reports = slices.DeleteFunc(d.reports, func(r report) bool { return r.host == host || r.Index < d.own.Index })
	if hash.Hash != 0 {
		d.reports = append(d.reports, report{host: host, StateHash: hash})
	}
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
		if other.Index == d.own.Index && other.Hash != d.own.Hash {
			otherCount = max(otherCount, d.countVoters(voters, other.StateHash))
		}
	}
	switch {
	case 2*ownCount > len(voters):
		verdict = VerdictConfirmed
		d.releasedIndex = max(d.releasedIndex, d.own.Index)
	case 2*otherCount > len(voters):
		verdict = VerdictDiverged
	case !d.isAwaited || now-d.hashedAt < d.electionTimeout/2:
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
	isDue := d.isRestored && (d.restoredIndex == 0 || now-d.requestedAt >= interval)
	if isLeader && now-d.requestedAt >= d.electionTimeout {
		isDue = isDue || d.isRequested || appliedIndex > d.own.Index && now-d.hashedAt >= interval
	}
	if !isDue {
		return false
	}
	d.isRequested = false
	d.requestedAt = now
	d.restoredIndex = appliedIndex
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
	case !d.isAwaited && now-d.neededSince >= d.electionTimeout/2:
		d.releasedIndex = neededIndex
	}
	return d.releasedIndex
}
