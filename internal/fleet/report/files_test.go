package report

import (
	"encoding/json"
	"encoding/xml"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

func readOutput(t *testing.T, directory, name string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(directory, name))
	requireNoError(t, err)
	return string(data)
}

func mergeDirectory(t *testing.T, directory string) *Report {
	t.Helper()
	summaries, err := ReadSummaries([]string{directory, filepath.Join(directory, "absent")})
	requireNoError(t, err)
	report, err := Merge(summaries)
	requireNoError(t, err)
	return report
}

func TestMachinesMergeThroughFiles(t *testing.T) {
	directory := t.TempDir()
	// Every machine also has a replica of a group that only jobs write to.
	writeMachine := func(index int, sharedChecksum uint32) {
		m := newMachine(t, index, 3, 2*time.Second)
		m.commitWrite(1, 1.1+float64(index)/10)
		m.recorder.NewReplica(9).RecordApply(history.Entry{Index: 1, Term: 1, Checksum: sharedChecksum})
		m.run.FinalReplicas[9] = []int{index}
		m.run.Faults = []Fault{{Kind: "kill", Hosts: []int{1}, At: time.Second}}
		requireNoError(t, m.summarizeRun().Write(filepath.Join(directory, "node"+strconv.Itoa(index), "output")))
	}
	writeMachine(0, 5)
	writeMachine(2, 5)
	if report := mergeDirectory(t, directory); report.Passed || !slices.Equal(report.MissingMachines, []int{1}) {
		t.Errorf("passed is %v with missing machines %v; expected false and [1]", report.Passed, report.MissingMachines)
	}
	writeMachine(1, 5)
	report := mergeDirectory(t, directory)
	expectEqual(t, "passed", report.Passed, true)
	expectEqual(t, "committed in second 1", report.Timeline[1].Committed, 3)
	expectEqual(t, "latency", report.Latency, Latency{200.703, 300, 300, 300})
	expectEqual(t, "goroutines", report.Goroutines, Change{300, 300})
	expectEqual(t, "fault count", len(report.Faults), 1)
	writeMachine(1, 6)
	if report := mergeDirectory(t, directory); report.Passed || report.Violations[0].Promise != "P2" {
		t.Errorf("passed is %v with violations %+v; expected one of P2", report.Passed, report.Violations)
	}
}

func TestSummaryOfThirtyMinutesFitsTheLimit(t *testing.T) {
	const secondCount, groupCount = 1800, 3000
	random := rand.New(rand.NewPCG(1, 1))
	m := newMachine(t, 0, 2, secondCount*time.Second)
	for group := uint64(100); group < 100+groupCount; group++ {
		m.recorder.NewReplica(group).RecordApply(history.Entry{Index: random.Uint64N(1e6) + 1, Term: 1,
			RequestID: group})
		m.run.FinalReplicas[group] = []int{0}
	}
	summary := m.summarizeRun()
	for second := range secondCount {
		window := &summary.Series.Windows[second]
		for range 200 {
			window.Latency.AddRequest(time.Duration(math.Exp(random.NormFloat64())*float64(time.Millisecond)), true)
		}
		window.Usage = Usage{random.Int64N(3000), 100, 200, random.Int64N(1 << 30), random.Int64N(1 << 32)}
		for _, counts := range [][]int64{summary.Series.Offered, summary.Series.Committed, summary.Series.Completed} {
			counts[second] = 59_000 + random.Int64N(2000)
		}
	}
	directory := t.TempDir()
	requireNoError(t, summary.Write(directory))
	if size := len(readOutput(t, directory, summaryFile)); size > maxSummaryBytes {
		t.Errorf("the summary has %d bytes; the limit is %d", size, maxSummaryBytes)
	}
	// The other machine's summary is small, and keeps its resolution of one second.
	requireNoError(t, newMachine(t, 1, 2, secondCount*time.Second).summarizeRun().Write(filepath.Join(directory, "a")))
	report := mergeDirectory(t, directory)
	expectEqual(t, "offered in second 1799", report.Timeline[1799].Offered, summary.Series.Offered[1799])
	expectEqual(t, "final replicas", report.Checks[history.RuleDurability].Checked, groupCount+2)
	if p50 := report.Timeline[1799].P50Ms; p50 < 0.85 || p50 > 1.2 || report.TimelineWindowSeconds > 16 {
		t.Errorf("p50 is %v ms in windows of %d s; expected about 1 ms in at most 16 s", p50,
			report.TimelineWindowSeconds)
	}
	requireNoError(t, os.Remove(filepath.Join(directory, groupsFile)))
	expectEqual(t, "status without the groups' file",
		mergeDirectory(t, directory).Checks[history.RuleMachineAgreement].Status, StatusUnverified)
}

func TestDamagedSummaryIsNamed(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, newMachine(t, 0, 1, time.Second).summarizeRun().Write(directory))
	path := filepath.Join(directory, summaryFile)
	requireNoError(t, os.Truncate(path, 100))
	if _, err := ReadSummaries([]string{directory}); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("error is %v; expected it to name %s", err, path)
	}
}

func TestReportFiles(t *testing.T) {
	const markup = "<script>alert(1)</script>"
	m := newMachine(t, 0, 1, time.Second, time.Second)
	m.run.Name, m.run.Faults = markup, []Fault{{Kind: markup, At: time.Second, Duration: time.Hour}}
	m.commitWrite(0, 0.1)
	m.replica.RecordApply(history.Entry{Index: 2, Term: 2, JobTerm: 1})
	report, directory := m.buildReport(), t.TempDir()
	requireNoError(t, report.Write(directory))

	var keys map[string]json.RawMessage
	requireNoError(t, json.Unmarshal([]byte(readOutput(t, directory, "report.json")), &keys))
	for key, subkeys := range map[string]string{
		"passed": "", "violations": "promise detail", "offered": "", "committed": "", "never_committed": "",
		"outcomes": "committed not_leader unknown", "latency_ms": "p50 p99 p999 max",
		"read_latency_ms": "p50 p99 p999 max",
		"max_call_ms":     "", "max_commit_gap_ms": "", "recovery_ms": "", "leader_changes": "",
		"goroutines": "before after",
		"threads":    "before after", "heap_bytes": "before after", "host_cpu_seconds": "", "max_rss_bytes": "",
		"timeline": "second offered committed p50_ms p99_ms leader_changes",
	} {
		expectEqual(t, "presence of "+key, keys[key] != nil, true)
		for subkey := range strings.FieldsSeq(subkeys) {
			expectEqual(t, "presence of "+key+"."+subkey, strings.Contains(string(keys[key]), `"`+subkey+`":`), true)
		}
	}

	page := readOutput(t, directory, "report.html")
	if position := strings.Index(page, "action of a term 1 job"); position < 0 || position > strings.Index(page,
		"<svg") {
		t.Errorf("the violation is at offset %d of report.html; expected it before the timeline", position)
	}
	for _, forbidden := range []string{"<script", "src=", "href=", "url(", "NaN", "Inf", "ZgotmplZ"} {
		expectEqual(t, "presence of "+forbidden, strings.Contains(page, forbidden), false)
	}
	var document struct{ XMLName xml.Name }
	requireNoError(t, xml.Unmarshal([]byte(readOutput(t, directory, "timeline.svg")), &document))
	expectEqual(t, "root element", document.XMLName, xml.Name{Space: "http://www.w3.org/2000/svg", Local: "svg"})
	expectEqual(t, "log in the evidence", strings.Contains(readOutput(t, directory, evidenceFile), "index 2: "), true)

	var printed strings.Builder
	requireNoError(t, report.Print(&printed))
	for _, expected := range []string{"FAILED", "VIOLATION P3", "p99 100 ms", "P2 passed, P3 failed",
		"P5 not exercised"} {
		if !strings.Contains(printed.String(), expected) {
			t.Errorf("the summary does not contain %q:\n%s", expected, &printed)
		}
	}
}

func TestOversizedOrAmbiguousSummaryIsRefused(t *testing.T) {
	duplicate, err := compressJSON(json.RawMessage(`{"version": 1, "violations": [{}], "violations": []}`))
	requireNoError(t, err)
	mebibyte, err := compressJSON(strings.Repeat("x", 1<<20))
	requireNoError(t, err)
	for expected, content := range map[string][]byte{
		`duplicate key "violations"`: duplicate,
		"limit of 128 MiB":           slices.Repeat(mebibyte, 129),
	} {
		directory := t.TempDir()
		requireNoError(t, writeFile(directory, summaryFile, content))
		if _, err := ReadSummaries([]string{directory}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected it to contain %s", err, expected)
		}
	}
}
