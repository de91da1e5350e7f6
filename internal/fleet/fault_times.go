package fleet

import (
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/input"
)

const maxFaultTimesBytes = 1 << 20

// FaultTime is the period in which an external fault was in effect on any machine, by the log of the tool that injected
// it. A command can take many seconds to reach a large fleet, so a scenario cannot know that in advance.
type FaultTime struct {
	// Fault is an index into the scenario's faults.
	Fault int `json:"fault"`
	// Start and End are Unix times in seconds.
	Start float64 `json:"start"`
	End   float64 `json:"end"`
}

// ReadFaultTimes parses the file at path, which holds an array of FaultTime.
func ReadFaultTimes(path string) (times []FaultTime, err error) {
	data, err := input.ReadJSONFile(path, maxFaultTimesBytes)
	if err != nil {
		return nil, err
	}
	if err := input.DecodeJSON(data, &times); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return times, nil
}

// applyFaultTimes replaces the declared times of external faults. A fault must lie within the load, because only
// requests after its end show the recovery from it.
func applyFaultTimes(s *scenario.Scenario, times []FaultTime, startAt time.Time) error {
	origin := float64(startAt.UnixMilli()) / 1000
	for _, measured := range times {
		if measured.Fault < 0 || measured.Fault >= len(s.Faults) || !s.Faults[measured.Fault].IsExternal ||
			s.Faults[measured.Fault].RepeatEvery > 0 {
			return fmt.Errorf("fault times: fault is %d: must be the index of an external fault that does not repeat",
				measured.Fault)
		}
		start, end := scenario.Seconds(measured.Start-origin), scenario.Seconds(measured.End-origin)
		if start < 0 || end < start || end.Duration() > s.GetDuration() {
			return fmt.Errorf("fault times: fault %d lasted from %.1f s to %.1f s: must lie within the %v of load",
				measured.Fault, start, end, s.GetDuration())
		}
		s.Faults[measured.Fault].At, s.Faults[measured.Fault].Duration = start, end-start
	}
	return nil
}
