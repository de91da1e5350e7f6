package report

import (
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

func TestPageExplainsPermanentFaultsAndFailedRequests(t *testing.T) {
	m := newMachine(t, 0, 1, 10*time.Second)
	m.run.Faults = []Fault{{Kind: "host_loss", At: time.Second, Duration: 9 * time.Second, IsPermanent: true}}
	m.beginRequest(9, history.Request{})
	var page strings.Builder
	requireNoError(t, m.buildReport().writeHTML(&page))
	for _, expected := range []string{">permanent<", "only a lower bound"} {
		expectEqual(t, "presence of "+expected, strings.Contains(page.String(), expected), true)
	}
}

func TestTimelineOmitsLeaderChangesAfterTheLoad(t *testing.T) {
	m := newMachine(t, 0, 1, 10*time.Second)
	m.run.End = toTime(20)
	m.run.Samples = []Sample{{Time: toTime(9)}, {Time: toTime(10), LeaderChanges: 1}, {Time: toTime(11), LeaderChanges: 5}}
	report := m.buildReport()
	expectEqual(t, "leader changes in the last second", report.Timeline[9].LeaderChanges, 1)
	expectEqual(t, "leader changes in the run", report.LeaderChanges, 5)
}
