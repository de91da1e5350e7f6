package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
)

// generator draws the faults of one scenario. They lie between start and end.
type generator struct {
	*Scenario
	random     *rand.Rand
	start, end Seconds
}

// Generate returns the random degraded-network scenario of seed, which offers operationRate reads and writes a second
// for duration. Of ten seeds, one is a chain, one is a star, and eight have faults on a minority of every group.
func Generate(seed int64, operationRate float64, duration Seconds) (*Scenario, error) {
	v := &validator{}
	requireRange(v, "duration", duration, 4, maxLeaseSeconds)
	requireRange(v, "rate", operationRate, 100, maxRate)
	if len(v.errs) > 0 {
		return nil, v.errs[0]
	}
	g := generator{Scenario: newScenario(), start: 1, end: duration - 1}
	g.Seed = seed
	g.random = g.NewRandom(streamGeneration, 0)
	g.Hosts = 5
	g.Replicas = 5
	g.Groups = drawOne(&g, 30, 60, 120)
	g.Workers = 20 * g.Groups
	g.ElectionTimeout = drawOne[Milliseconds](&g, 300, 500, 1000, 2000)
	g.Load = drawOne(&g, LoadClient, LoadEmbedded)
	readFraction := drawOne(&g, 0, 0.5, 0.8)
	g.Phases = []Phase{{
		Duration: duration, Rate: math.Round(operationRate * (1 - readFraction)), ZipfExponent: 0.99,
		ReadFraction: readFraction,
	}}
	// The leak check follows an idle phase, because relays and stalled connections outlast a fault.
	g.Phases = append(g.Phases, Phase{Duration: 4 + 4*Seconds(g.ElectionTimeout/1000)})
	shape := "minority"
	switch g.random.IntN(10) {
	case 0:
		shape = "chain"
		g.addChain()
	case 1:
		shape = "star"
		g.addStar()
	default:
		g.addMinorityFaults()
	}
	g.Name = fmt.Sprintf("%s-%d", shape, seed)
	g.applyDefaults()
	return g.Scenario, g.validate()
}

func drawOne[T any](g *generator, choices ...T) T { return choices[g.random.IntN(len(choices))] }

// drawSeconds returns a whole number of milliseconds from lowest to highest.
func (g *generator) drawSeconds(lowest, highest Seconds) Seconds {
	return Seconds(math.Round(1000*(float64(lowest)+g.random.Float64()*float64(highest-lowest))) / 1000)
}

func (g *generator) addMinorityFaults() {
	g.Description = "Overlapping network faults and pauses hit a minority of every group."
	g.Hosts = 5 + g.random.IntN(8)
	g.Replicas = drawOne(g, 3, 5, 5)
	hosts := g.random.Perm(g.Hosts)
	for _, host := range hosts[:g.Replicas/2] {
		// A host has each kind at most once, because the end of one pause would end another.
		kinds := []Kind{Flaky, Isolate, OneWay, Pause, Bridge}
		for _, index := range g.random.Perm(len(kinds))[:drawOne(g, 1, 2)] {
			fault := Fault{Kind: kinds[index], Hosts: []int{host}, At: g.drawSeconds(g.start, g.end/2)}
			fault.Duration = g.drawSeconds((g.end-fault.At)/2, g.end-fault.At)
			switch {
			case fault.Kind == Flaky:
				fault.Delay = drawOne[Milliseconds](g, 1, 5, 15, 40)
				fault.Loss = drawOne(g, 0, 0.01, 0.05, 0.2)
			case fault.Kind == Bridge:
				fault.Hosts = append(fault.Hosts, drawOne(g, hosts[g.Replicas/2:]...))
			case drawOne(g, true, false):
				fault.Duration = g.drawSeconds(0.1, 0.8)
				fault.RepeatEvery = g.drawSeconds(fault.Duration+0.2, 1.5)
				fault.Until = g.end - 1
			}
			g.Faults = append(g.Faults, fault)
		}
	}
}

func (g *generator) addChain() {
	g.Description = "Each host reaches only its neighbours in a chain."
	g.cutLinks(g.random.Perm(g.Hosts), 2, g.start)
}

func (g *generator) addStar() {
	g.Description = "One host is cut off, so its log is old. Then the others reach only that host."
	hosts, duration := g.random.Perm(g.Hosts), g.drawSeconds(0.3, 1)
	g.Faults = append(g.Faults, Fault{Kind: Isolate, Hosts: hosts[:1], At: g.start, Duration: duration})
	g.cutLinks(hosts[1:], 1, g.start+duration)
}

// cutLinks cuts, from time at, the links between the elements of hosts whose indexes differ by minDistance or more.
func (g *generator) cutLinks(hosts []int, minDistance int, at Seconds) {
	for index, host := range hosts[:len(hosts)-minDistance] {
		for _, peer := range hosts[index+minDistance:] {
			g.Faults = append(g.Faults, Fault{Kind: Bridge, Hosts: []int{host, peer}, At: at, Duration: g.end - at})
		}
	}
}
