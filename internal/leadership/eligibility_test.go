package leadership

import (
	"math"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestEvaluate(t *testing.T) {
	jobFault, bothFaults := ReplicaFaults{HasJobFault: true}, ReplicaFaults{HasJobFault: true, HasApplyFault: true}
	for name, test := range map[string]struct {
		facts       Facts
		level       Level
		barredUntil time.Duration
	}{
		"healthy":              {},
		"slow host":            {facts: Facts{HostPriority: wire.PrioritySlow}},
		"draining host":        {facts: Facts{HostPriority: wire.PriorityIneligible}, level: LevelLastResort},
		"failed disk":          {Facts{HostPriority: wire.PriorityIneligible, HasDiskFault: true}, LevelLastResort, math.MaxInt64},
		"non-voter":            {facts: Facts{IsNonVoter: true}, level: LevelLastResort},
		"failing job":          {facts: Facts{ReplicaFaults: jobFault}, level: LevelDeferred},
		"failing job, halted":  {facts: Facts{ReplicaFaults: bothFaults}, level: LevelLastResort},
		"short restore":        {facts: Facts{BacklogTimeouts: 0.1}},
		"long restore":         {facts: Facts{BacklogTimeouts: 0.3, ReplicaFaults: jobFault}, level: LevelLastResort},
		"unconfirmed recovery": {facts: Facts{IsRecoveryUnconfirmed: true}, barredUntil: math.MaxInt64},
		"failed leadership":    {facts: Facts{FailedUntil: time.Second}, barredUntil: time.Second},
	} {
		actual := Evaluate(&test.facts)
		hasReason := actual.Reason != ""
		if actual.Level != test.level || actual.BarredUntil != test.barredUntil || hasReason != (test.level != LevelEligible) {
			t.Errorf("%s: the eligibility is %+v, expected level %d and a bar until %v", name, actual, test.level, test.barredUntil)
		}
	}
}
