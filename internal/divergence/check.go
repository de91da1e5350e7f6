package divergence

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxOpenChecks bounds the checks that wait for a slower replica, which may be this one.
const maxOpenChecks = 16

type report struct {
	host              wire.HostID
	hash              uint64
	isUnconfirmedCopy bool
}

// check holds the hashes at one index.
type check struct {
	index   uint64
	reports []report
}

func (c *check) findReport(host wire.HostID) (_ report, isReported bool) {
	for _, other := range c.reports {
		if other.host == host {
			return other, true
		}
	}
	return report{}, false
}

func (c *check) hasReport(host wire.HostID) bool {
	_, isReported := c.findReport(host)
	return isReported
}

func (c *check) deleteReport(host wire.HostID) {
	c.reports = slices.DeleteFunc(c.reports, func(other report) bool { return other.host == host })
}

// tally counts the voters of a check.
type tally struct {
	// ownCount is countSources for this replica's hash, and otherCount the highest result for another one.
	ownCount, otherCount int
	// matchCount have this replica's hash, zeroCount compute none, and silentCount have not reported.
	matchCount, zeroCount, silentCount int
}

func (c *check) countVoters(voters []wire.Member, ownHash uint64) tally {
	t := tally{ownCount: c.countSources(voters, ownHash)}
	for _, voter := range voters {
		switch r, isReported := c.findReport(voter.Host); {
		case !isReported:
			t.silentCount++
		case r.hash == 0:
			t.zeroCount++
		case r.hash == ownHash:
			t.matchCount++
		default:
			t.otherCount = max(t.otherCount, c.countSources(voters, r.hash))
		}
	}
	return t
}

// countSources returns the number of voters that have reached hash independently. Unconfirmed copies add nothing to
// those, and count as one by themselves.
func (c *check) countSources(voters []wire.Member, hash uint64) int {
	independentCount, copyCount := 0, 0
	for _, voter := range voters {
		switch r, _ := c.findReport(voter.Host); {
		case r.hash != hash:
		case r.isUnconfirmedCopy:
			copyCount = 1
		default:
			independentCount++
		}
	}
	return max(independentCount, copyCount)
}

// addReport records hash in the check at its index.
func (d *Detector) addReport(host wire.HostID, hash wire.StateHash) {
	i, isKnown := slices.BinarySearchFunc(d.checks, hash.Index, func(c check, index uint64) int { return cmp.Compare(c.index, index) })
	if !isKnown {
		d.checks = slices.Insert(d.checks, i, check{index: hash.Index})
	}
	c := &d.checks[i]
	c.deleteReport(host)
	c.reports = append(c.reports, report{host: host, hash: hash.Hash, isUnconfirmedCopy: hash.IsUnconfirmedCopy})
	d.checks = slices.Delete(d.checks, 0, max(0, len(d.checks)-maxOpenChecks))
}

// hasReportSince reports whether host has answered a check at or after index.
func (d *Detector) hasReportSince(host wire.HostID, index uint64) bool {
	return slices.ContainsFunc(d.checks, func(c check) bool { return c.index >= index && c.hasReport(host) })
}
