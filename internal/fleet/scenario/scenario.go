// Package scenario parses and validates fleet scenario files, and derives everything that follows from one: the
// placement of replicas, the popularity of groups and the fault schedule. Every derivation is deterministic, so
// processes on different machines agree without communicating. Hosts, groups and machines are indexes from 0.
package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/input"
)

// Seconds is a time or a duration in a scenario file.
type Seconds float64

// Duration converts s to a time.Duration.
func (s Seconds) Duration() time.Duration {
	return time.Duration(math.Round(float64(s) * float64(time.Second)))
}

// Milliseconds is a duration in a scenario file.
type Milliseconds float64

// Duration converts m to a time.Duration.
func (m Milliseconds) Duration() time.Duration { return Seconds(m / 1000).Duration() }

// LoadMode selects the processes that generate the load.
type LoadMode string

// The load modes.
const (
	LoadClient   LoadMode = "client"
	LoadEmbedded LoadMode = "embedded"
	// LoadWorkers is LoadClient with a client for each worker, which knows only three seeds.
	LoadWorkers LoadMode = "workers"
)

// Arrival is the arrival process of a phase.
type Arrival string

// The arrival processes.
const (
	ArrivalPoisson Arrival = "poisson"
	ArrivalUniform Arrival = "uniform"
	ArrivalBurst   Arrival = "burst"
)

// Scenario describes one run. docs/internals/fleet.md is the reference for its fields.
type Scenario struct {
	Name               string       `json:"name"`
	Description        string       `json:"description"`
	Seed               int64        `json:"seed"`
	Hosts              int          `json:"hosts"`
	Groups             int          `json:"groups"`
	Replicas           int          `json:"replicas"`
	Workers            int          `json:"workers"`
	ElectionTimeout    Milliseconds `json:"election_timeout_ms"`
	Load               LoadMode     `json:"load"`
	DisablesRetries    bool         `json:"disable_retries,omitzero"`
	ConnectsGradually  bool         `json:"connect_gradually,omitzero"`
	ConnectsBeforeLoad bool         `json:"connect_before_load,omitzero"`
	StartsAtOnce       bool         `json:"start_at_once,omitzero"`
	HasWatches         bool         `json:"watches,omitzero"`
	WatchTimeout       Milliseconds `json:"watch_timeout_ms,omitzero"`
	Controllers        int          `json:"controllers,omitzero"`
	Layout             Layout       `json:"layout,omitzero"`
	ScatterWidth       int          `json:"scatter_width,omitzero"`
	ListsAllPeers      bool         `json:"all_peers,omitzero"`
	IsManaged          bool         `json:"managed,omitzero"`
	Zones              int          `json:"zones,omitzero"`
	DeadHostTimeout    Seconds      `json:"dead_host_timeout_s,omitzero"`
	TLS                bool         `json:"tls,omitzero"`
	MeasureStalls      bool         `json:"measure_stalls,omitzero"`
	TracesStages       bool         `json:"trace_stages,omitzero"`
	BallastBytes       int64        `json:"ballast_bytes,omitzero"`
	ClientMachines     int          `json:"client_machines,omitzero"`
	LoadMachines       []int        `json:"load_machines,omitzero"`
	Lease              Seconds      `json:"lease_s,omitzero"`
	DeadWorkerFraction float64      `json:"dead_worker_fraction"`
	TaskFraction       float64      `json:"task_fraction"`
	Volume             Volume       `json:"volume,omitzero"`
	ZoneRoundTrip      Milliseconds `json:"zone_round_trip_ms,omitzero"`
	ClientRoundTrip    Milliseconds `json:"client_round_trip_ms,omitzero"`
	State              State        `json:"state,omitzero"`
	Classes            []Class      `json:"classes,omitzero"`
	Phases             []Phase      `json:"phases"`
	Faults             []Fault      `json:"faults"`
}

// Phase is an interval of constant offered load.
type Phase struct {
	Name         string        `json:"name,omitzero"`
	Duration     Seconds       `json:"duration_s"`
	Rate         float64       `json:"rate"`
	Arrival      Arrival       `json:"arrival"`
	BurstPeriod  Milliseconds  `json:"burst_period_ms,omitzero"`
	ZipfExponent float64       `json:"zipf_s"`
	HotShift     Seconds       `json:"hot_shift_s,omitzero"`
	PayloadBytes []PayloadSize `json:"payload_bytes"`
	ReadFraction float64       `json:"read_fraction"`
}

// PayloadSize is one component of a phase's mix of proposal sizes.
type PayloadSize struct {
	Size   int     `json:"size"`
	Weight float64 `json:"weight"`
}

// newScenario returns the defaults of the fields for which an explicit 0 differs from absence.
func newScenario() *Scenario {
	return &Scenario{ElectionTimeout: 1000, DeadWorkerFraction: 0.01, TaskFraction: 0.01}
}

// ReadFile parses the scenario file at path.
func ReadFile(path string) (*Scenario, error) {
	data, err := input.ReadJSONFile(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	scenario, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return scenario, nil
}

// Parse decodes a scenario, applies the defaults and validates it. A user's text needs the checks of [ReadFile].
func Parse(data []byte) (*Scenario, error) {
	scenario := newScenario()
	if err := input.DecodeJSON(data, scenario); err != nil {
		return nil, fmt.Errorf("decode scenario: %w", err)
	}
	scenario.applyDefaults()
	if err := scenario.validate(); err != nil {
		return nil, err
	}
	for index := range scenario.Faults {
		fault := &scenario.Faults[index]
		if fault.HostStep > 0 {
			fault.extendByHostStep(scenario)
		}
		if fault.Kind == ZoneLoss {
			fault.extendToZones(scenario)
		}
	}
	if scenario.Lease == 0 {
		scenario.Lease = scenario.deriveLease()
	}
	return scenario, nil
}

// deriveLease returns a lease in which the workers of the coldest group renew about twice, and at least 10 election
// timeouts.
func (s *Scenario) deriveLease() Seconds {
	lease := 10 * s.ElectionTimeout.Duration().Seconds()
	for index := range s.Phases {
		phase := &s.Phases[index]
		renewalRate := phase.Rate * slices.Min(s.WeighGroups(Epoch{Phase: phase}))
		// The 10 extra arrivals cover the variance of Poisson arrivals in a group with few workers.
		lease = max(lease, 2*float64(s.Workers/s.Groups+10)/renewalRate)
	}
	return Seconds(min(lease, maxLeaseSeconds))
}

// GetRetryTimeout returns the time for which a request is retried. It exceeds the 5 s of promise P4.
func (s *Scenario) GetRetryTimeout() time.Duration {
	return max(6*time.Second, 10*s.ElectionTimeout.Duration())
}

func (s *Scenario) applyDefaults() {
	if s.Load == "" {
		s.Load = LoadClient
	}
	applyPhaseDefaults(s.Phases)
	s.applyStateDefaults()
	for index := range s.Faults {
		s.Faults[index].applyDefaults(s)
	}
}

func applyPhaseDefaults(phases []Phase) {
	for index := range phases {
		phase := &phases[index]
		if phase.Arrival == "" {
			phase.Arrival = ArrivalPoisson
		}
		if len(phase.PayloadBytes) == 0 {
			phase.PayloadBytes = []PayloadSize{{Size: 128, Weight: 1}}
		}
	}
}

// GetRenewalTime returns the time over which the workers renew their leases before a fixed time 0. With StartsAtOnce,
// they are a burst that the phases do not contain.
func (s *Scenario) GetRenewalTime() time.Duration {
	if s.StartsAtOnce {
		return 0
	}
	return min(s.Lease.Duration()/5, 6*time.Second)
}

// GetDuration returns the total duration of the phases.
func (s *Scenario) GetDuration() time.Duration {
	var total time.Duration
	for _, phase := range s.Phases {
		total += phase.Duration.Duration()
	}
	return total
}

// GetPeakRate returns the highest rate of operations a second, reads included, of any phase.
func (s *Scenario) GetPeakRate() float64 {
	var peak float64
	for _, phase := range s.Phases {
		peak = max(peak, phase.GetOperationRate())
	}
	return peak
}

// GetOperationRate returns the phase's proposals and reads a second.
func (p *Phase) GetOperationRate() float64 { return p.Rate / (1 - p.ReadFraction) }
