package admission

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// See journal/bugs/shortage-of-cpu-time.md. The host gets a fifth more than it finishes. Group 0 has a tenth of that load, and
// floods nothing: it would be served in full if the others' load were a fifth lower.
func TestBusiestGroupOfAnOverloadedHostKeepsAPartOfItsRate(t *testing.T) {
	knownissue.ExpectFailure(t, "of the busiest group's", func(t *testing.T) {
		const groupCount, roundCount, offeredCount, finishedCount = 1000, 2000, 120, 100
		host := &HostQuota{LimitBytes: 1 << 30}
		host.GroupCount.Store(groupCount)
		groups := make([]GroupQuota, groupCount)
		for index := range groups {
			groups[index].Host = host
		}
		var pending []*request.Request
		busiestCount, admittedCount := 0, 0
		for round := range roundCount {
			host.setIntakeLimit(minIntakeBytes)
			for index := round * offeredCount; index < (round+1)*offeredCount; index++ {
				isBusiest, group := index%10 == 0, &groups[1+index%(groupCount-1)]
				if isBusiest {
					group = &groups[0]
					busiestCount++
				}
				if call := chargeCopy(group, &request.Request{}); call != nil {
					if pending = append(pending, call); isBusiest {
						admittedCount++
					}
				}
			}
			for _, call := range pending[:finishedCount] {
				call.Quota.Release(call)
			}
			pending = pending[finishedCount:]
		}
		if admittedCount < busiestCount/3 {
			t.Errorf("%d of the busiest group's %d proposals are admitted, expected at least a third", admittedCount, busiestCount)
		}
	})
}
