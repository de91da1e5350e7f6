//go:build linux

package driver

import (
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

// ErrCheckFailed is wrapped by every error that reports an incorrect result.
var ErrCheckFailed = errors.New("result check failed")

// checkReports returns an error if a host observed an incorrect result during the run.
func checkReports(reports []load.Report) error {
	for _, report := range reports {
		if report.UnappliedCount > 0 {
			return fmt.Errorf("%w: %d proposals were acknowledged before their host applied them",
				ErrCheckFailed, report.UnappliedCount)
		}
		if report.StaleReadCount > 0 {
			return fmt.Errorf("%w: %d reads missed an acknowledged proposal", ErrCheckFailed, report.StaleReadCount)
		}
	}
	return nil
}

// checkDigests returns an error unless all replicas of each group are equal and match what the hosts submitted.
// digests is indexed by host, then by group.
//
// Each acknowledged proposal was applied on its own host (see checkReports), so equal replicas have all applied it. If
// no attempt had an unknown outcome, the applied set must also be exactly the acknowledged set.
func checkDigests(reports []load.Report, digests [][]load.Digest) error {
	for group, digest := range digests[0] {
		for _, replicas := range digests[1:] {
			if replicas[group] != digest {
				return fmt.Errorf("%w: replicas of group %d differ: %+v and %+v",
					ErrCheckFailed, group, digest, replicas[group])
			}
		}
		var expected load.GroupTotals
		for _, report := range reports {
			expected.Acknowledged += report.Groups[group].Acknowledged
			expected.IDSum += report.Groups[group].IDSum
			expected.Attempts += report.Groups[group].Attempts
		}
		if digest.Count < expected.Acknowledged || digest.Count > expected.Attempts {
			return fmt.Errorf("%w: group %d applied %d proposals, expected from %d (acknowledged) to %d (not refused)",
				ErrCheckFailed, group, digest.Count, expected.Acknowledged, expected.Attempts)
		}
		if digest.Count == expected.Acknowledged && digest.IDSum != expected.IDSum {
			return fmt.Errorf("%w: group %d applied other proposals than the %d acknowledged",
				ErrCheckFailed, group, expected.Acknowledged)
		}
	}
	return nil
}
