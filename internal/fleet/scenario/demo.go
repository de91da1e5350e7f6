package scenario

// NewDemo returns a 15-second scenario with step-downs, a crash, a pause and a cut, whose load suits a machine with
// coreCount cores.
func NewDemo(coreCount int) *Scenario {
	scale := min(coreCount, 15)
	scenario := newScenario()
	scenario.Name, scenario.Seed, scenario.Lease = "demo", 1, 5
	scenario.Hosts, scenario.Replicas, scenario.Groups, scenario.Workers = 5, 5, 20*scale, 400*scale
	scenario.Phases = []Phase{{Duration: 15, Rate: float64(min(1000*scale*(1+scale/4), 60_000)), ZipfExponent: 0.99}}
	scenario.Faults = []Fault{
		{At: 2, Kind: StepDown, Duration: 2, PerSecond: 3, Groups: 2 * scale},
		{At: 5, Kind: Kill, Hosts: []int{1}, Duration: 1},
		{At: 8, Kind: Pause, Hosts: []int{2}, Duration: 2},
		{At: 11, Kind: Isolate, Hosts: []int{3}, Duration: 2},
	}
	scenario.applyDefaults()
	return scenario
}
