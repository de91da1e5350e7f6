package divergence

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxOpenChecks bounds the checks that wait for a slower replica, which may be this one.
const maxOpenChecks = 16

type report struct {
	host wire.HostID
	hash uint64
}

// check holds the hashes at one index.
type check struct {
	index   uint64
	reports []report
}

func (c *check) findHash(host wire.HostID) (hash uint64, isReported bool) {
	for _, other := range c.reports {
		if other.host == host {
			return other.hash, true
		}
	}
	return 0, false
}

func (c *check) hasReport(host wire.HostID) bool {
	_, isReported := c.findHash(host)
	return isReported
}

func (c *check) deleteReport(host wire.HostID) {
	c.reports = slices.DeleteFunc(c.reports, func(other report) bool { return other.host == host })
}

// tally counts the voters of a check.
type tally struct {
	// ownCount have this replica's hash, and otherCount the most common other one.
	ownCount, otherCount int
	// zeroCount compute no hash, and silentCount have not reported.
	zeroCount, silentCount int
}

func (c *check) countVoters(voters []wire.Member, ownHash uint64) (t tally) {
	for _, voter := range voters {
		switch hash, isReported := c.findHash(voter.Host); {
		case !isReported:
			t.silentCount++
		case hash == 0:
			t.zeroCount++
		case hash == ownHash:
			t.ownCount++
		default:
			count := 0
			for _, other := range voters {
				if otherHash, _ := c.findHash(other.Host); otherHash == hash {
					count++
				}
			}
			t.otherCount = max(t.otherCount, count)
		}
	}
	return t
}

// addReport records hash in the check at its index.
func (d *Detector) addReport(host wire.HostID, hash wire.StateHash) {
	i, isKnown := slices.BinarySearchFunc(d.checks, hash.Index, func(c check, index uint64) int { return cmp.Compare(c.index, index) })
	if !isKnown {
		d.checks = slices.Insert(d.checks, i, check{index: hash.Index})
	}
	c := &d.checks[i]
	c.deleteReport(host)
	c.reports = append(c.reports, report{host: host, hash: hash.Hash})
	d.checks = slices.Delete(d.checks, 0, max(0, len(d.checks)-maxOpenChecks))
}

// hasReportSince reports whether host has answered a check at or after index.
func (d *Detector) hasReportSince(host wire.HostID, index uint64) bool {
	return slices.ContainsFunc(d.checks, func(c check) bool { return c.index >= index && c.hasReport(host) })
}
