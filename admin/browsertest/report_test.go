package browsertest

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestFleetReportSeparatesFaultsAndExplainsPromises(t *testing.T) {
	t.Parallel()
	result := report.Report{
		Name: "test", MachineCount: 1, Figures: report.Figures{DurationSeconds: 10},
		Phases: make([]report.PhaseFigures, 1), Timeline: make([]report.Second, 10),
		Violations: []history.Violation{{Promise: report.CrashViolation, Detail: "host-4 exited"}},
		Checks:     []report.Check{{Promise: "P2", Status: report.StatusPassed}},
		Faults: []report.FaultMark{
			{Kind: "kill", Hosts: []int{1}, AtSeconds: 1, DurationSeconds: 4},
			{Kind: "kill", Hosts: []int{2}, AtSeconds: 2, DurationSeconds: 1},
			{Kind: "kill", Hosts: []int{3}, AtSeconds: 2.5, DurationSeconds: 4},
			{Kind: report.UnexpectedExit, Hosts: []int{4}, AtSeconds: 7, DurationSeconds: 5},
			{Kind: "kill", Hosts: []int{1}, AtSeconds: 8, DurationSeconds: 1},
		},
	}
	result.Timeline[6].P99Ms = 250
	directory := t.TempDir()
	require.NoError(t, result.Write(directory))
	b := openBrowser(t, http.FileServer(http.Dir(directory)))
	b.expectResponse(200, chromedp.Navigate(b.origin+"/report.html"))

	b.expectText("h1", "a process exited unexpectedly")
	b.expectText("#promises", "P2: Durability and order\tpassed\tA committed entry is never lost")
	b.expectValue("[promises.rows.length, faults.rows.length - 1]", "6,5")
	b.expectText("#faults", "kill\t3\t2.5 s\t4.0 s\t250 ms")
	b.expectText("#faults .failed", "unexpected exit\t4")
	b.expectValue(`(() => {
		const bars = [...document.querySelectorAll(".lane rect")].map((bar) => bar.getBoundingClientRect());
		const overlaps = (a, b) => a !== b && a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
		return [bars.length, document.querySelectorAll(".lane").length, bars.some((a) => bars.some((b) => overlaps(a, b)))];
	})()`, "5,4,false")
}
