package report

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

// Report is the result of a run: the content of report.json.
type Report struct {
	Name string `json:"name"`
	// Passed is true if no promise was broken, no machine is missing, and no check lacks evidence.
	Passed          bool                `json:"passed"`
	Violations      []history.Violation `json:"violations"`
	MachineCount    int                 `json:"machine_count"`
	MissingMachines []int               `json:"missing_machines"`
	Figures
	MaxCallMs  float64 `json:"max_call_ms"`
	RecoveryMs float64 `json:"recovery_ms"`
	// StalledCalls counts the calls that kept the bound of P1 only after their host's measured stalls were subtracted.
	StalledCalls int64 `json:"stalled_calls"`

	// These are sums over the hosts that ran both before and after the load.
	Goroutines  Change `json:"goroutines"`
	Threads     Change `json:"threads"`
	Descriptors Change `json:"descriptors"`
	HeapBytes   Change `json:"heap_bytes"`
	DiskBytes   Change `json:"disk_bytes"`

	MaxRSSBytes int64              `json:"max_rss_bytes"` // of any one host
	Extras      map[string]float64 `json:"extras"`
	Checks      []Check            `json:"checks"`
	SetupSteps  []SetupStep        `json:"setup"`
	Phases      []PhaseFigures     `json:"phases"`
	Faults      []FaultMark        `json:"faults"`
	// TimelineWindowSeconds is the resolution of the latencies and resources in Timeline. Its counts are exact.
	TimelineWindowSeconds int      `json:"timeline_window_s"`
	Timeline              []Second `json:"timeline"`
}

// Figures holds the measurements of the whole run or of one phase.
type Figures struct {
	DurationSeconds float64 `json:"duration_s"`
	RequestFigures
	Classes        []ClassFigures `json:"classes,omitempty"`
	MaxCommitGapMs float64        `json:"max_commit_gap_ms"`
	LeaderChanges  int64          `json:"leader_changes"`
	HostCPUSeconds float64        `json:"host_cpu_seconds"`
	// These cover the successful reads and writes, by whether a fault names the host that answered.
	HealthyHostLatency Latency `json:"healthy_host_latency_ms"`
	FaultyHostLatency  Latency `json:"faulty_host_latency_ms"`
	// MaxHealthyHostGapMs is MaxCommitGapMs without the writes that a faulty host answered.
	MaxHealthyHostGapMs float64 `json:"max_healthy_host_gap_ms"`

	WriteStages *StageFigures `json:"write_stages_ms,omitempty"`
	ReadStages  *StageFigures `json:"read_stages_ms,omitempty"`
	// ProposalStages covers the library calls alone, as the hosts traced them.
	ProposalStages *StageFigures `json:"proposal_stages_ms,omitempty"`
	Hosts          []HostFigures `json:"hosts,omitempty"`
	// Lateness has the times by which the delays of the load generator, and of each kind of emulated device, were too long.
	Lateness map[string]Latency `json:"emulation_lateness_ms,omitempty"`
}

// RequestFigures holds the measurements of a set of requests. Counts are of writes unless named otherwise.
type RequestFigures struct {
	Offered        int64    `json:"offered"`
	Committed      int64    `json:"committed"`
	NeverCommitted int64    `json:"never_committed"`
	Outcomes       Outcomes `json:"outcomes"`
	Latency        Latency  `json:"latency_ms"`
	Reads          int64    `json:"reads"`
	FailedReads    int64    `json:"failed_reads"`
	ReadLatency    Latency  `json:"read_latency_ms"`
}

// ClassFigures holds the measurements of one class of traffic.
type ClassFigures struct {
	Name string `json:"name"`
	RequestFigures
}

// PhaseFigures holds the measurements of the requests whose intended time is in one phase.
type PhaseFigures struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_s"`
	Figures
	MachineFigures
}

// Outcomes counts proposal calls by their result.
type Outcomes struct {
	Committed int64 `json:"committed"`
	NotLeader int64 `json:"not_leader"`
	Unknown   int64 `json:"unknown"`
	NoReply   int64 `json:"no_reply"` // the result did not reach the client
}

func (o *Outcomes) add(other Outcomes) {
	o.Committed += other.Committed
	o.NotLeader += other.NotLeader
	o.Unknown += other.Unknown
	o.NoReply += other.NoReply
}

// Latency holds percentiles in milliseconds, rounded up by less than 1%. A request that never succeeded has the
// latency of the slowest, which is at least the time from its intended start to the end of the run.
type Latency struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Change is a resource's use before and after the load.
type Change struct {
	Before int64 `json:"before"`
	After  int64 `json:"after"`
}

// Status is the result of one check.
type Status string

// The statuses of a check.
const (
	StatusPassed       Status = "passed"
	StatusFailed       Status = "failed"
	StatusUnverified   Status = "unverified"    // evidence is missing; the run does not pass
	StatusNotExercised Status = "not_exercised" // the run had no case that the check applies to
)

// Check is the result of one rule of a promise.
type Check struct {
	Promise    string `json:"promise"`
	Rule       string `json:"rule"`
	Status     Status `json:"status"`
	Checked    int64  `json:"checked"`
	Failed     int64  `json:"failed"`
	Unverified int64  `json:"unverified"`
	Reason     string `json:"reason,omitempty"` // why evidence is missing
}

// FaultMark is a fault on the timeline.
type FaultMark struct {
	Kind            string  `json:"kind"`
	Hosts           []int   `json:"hosts,omitempty"`
	AtSeconds       float64 `json:"at_s"`
	DurationSeconds float64 `json:"duration_s"`
	IsPermanent     bool    `json:"permanent,omitempty"`
}

// Second is one second of the timeline. A write counts in its intended second, except in Completed.
type Second struct {
	Second        int     `json:"second"`
	Offered       int64   `json:"offered"`
	Committed     int64   `json:"committed"`
	Completed     int64   `json:"completed"` // writes acknowledged in this second
	P50Ms         float64 `json:"p50_ms"`
	P99Ms         float64 `json:"p99_ms"`
	LeaderChanges int64   `json:"leader_changes"`
	Usage
	Leaders map[int]int64 `json:"leaders,omitempty"` // the groups that each host leads, in a small fleet
}

// ListUnverifiedChecks returns the checks that found no violation but lack evidence.
func (r *Report) ListUnverifiedChecks() []Check {
	return slices.DeleteFunc(slices.Clone(r.Checks), func(check Check) bool { return check.Status != StatusUnverified })
}
