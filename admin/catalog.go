package admin

import (
	"cmp"
	"context"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

// diagnoseCatalog returns the state of the catalog and its problems. It first sends the catalog one read, and waits up
// to timeout for it, because a host that is no member gets no heartbeats from it.
func diagnoseCatalog(ctx context.Context, host *termraft.Host, timeout time.Duration) (Catalog, []finding) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	location, readErr := host.LocateGroup(ctx, termraft.CatalogGroupID)
	status := host.GetCatalogStatus()
	if readErr == nil {
		status.Replica = nil // the answer proves a majority, even if the replica here is still joining
	}
	state := diagnosis.GetCatalogState(status)
	catalog := Catalog{State: string(state), Voters: location.Voters, Incarnation: status.Incarnation}
	if status.Decommissioned {
		return catalog, []finding{{kind: ProblemDecommissioned, summary: "This host is decommissioned"}}
	}
	cause := cmp.Or(status.Err, readErr)
	switch state {
	case diagnosis.CatalogNotInitialized:
		return catalog, []finding{{kind: ProblemNotInitialized, summary: "This host has not joined an initialized cluster", cause: cause}}
	case diagnosis.CatalogNoMajority:
		return catalog, []finding{{kind: ProblemCatalogNoMajority, summary: "No majority of the catalog answers this host", cause: cause}}
	case diagnosis.CatalogFilling:
		return catalog, []finding{{kind: ProblemCatalogFilling, summary: "A new catalog is waiting for hosts to report", cause: cause}}
	default:
		return catalog, diagnosePlacement(status)
	}
}
