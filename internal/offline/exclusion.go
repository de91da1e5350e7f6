package offline

import (
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// checkExclusion fails if the reports show that a host which is not lost would refuse the directory of report: a survivor
// that has stored its exclusion, or a voter of the catalog that has declared it.
func (p *recoveryPlanner) checkExclusion(report *Report) error {
	refusingHosts := slices.DeleteFunc(slices.Clone(report.ExcludingVoters), func(host wire.HostID) bool {
		return p.hasReport(host) || slices.Contains(p.options.LostHosts, host)
	})
	for i := range p.options.Reports {
		other := &p.options.Reports[i]
		isRefused, err := identity.IsRefusedBy(report.HostID, report.Admission, other.Admission)
		if err != nil {
			return fmt.Errorf("decode the admission in the reports of hosts %d and %d: %w", report.HostID, other.HostID, err)
		}
		if isRefused && other.HostID != report.HostID {
			refusingHosts = append(refusingHosts, other.HostID)
		}
	}
	if len(refusingHosts) == 0 {
		return nil
	}
	return fmt.Errorf("the directory of host %d was declared lost or decommissioned, and hosts %v, which are "+
		"not among the lost hosts, would still refuse it; name it as lost on the other survivors, or start it, save its groups "+
		"with `termraft backup --allow-stale --group ID`, and run `termraft restore-group` on the cluster", report.HostID, refusingHosts)
}
