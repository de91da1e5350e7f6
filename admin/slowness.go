package admin

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/apply"
)

const slowApplyPredicate = "spends nearly all of its time in the group's Apply, which limits the group's rate"

func isApplyBottleneck(utilization float64) bool { return utilization >= apply.SaturatedUtilization }

// describeImpairment returns the predicate of a sentence about the host.
func describeImpairment(impairment termraft.Impairment, frozenShare float64) string {
	switch impairment {
	case termraft.ImpairmentFreezing:
		return fmt.Sprintf("freezes: its process has not run for at least %.0f%% of the last ten seconds", 100*frozenShare)
	case termraft.ImpairmentRestarting:
		return "keeps restarting: its last runs have all ended soon after their start"
	default:
		return "is much slower than its peers, in its links, its disk, its Apply or for lack of CPU time"
	}
}
