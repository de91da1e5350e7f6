// Package load generates a scenario's open-loop arrivals and releases them at their intended times.
package load

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/testkit/arrival"
)

// Target is a group for which a generator produces the fraction Share of the operations.
type Target struct {
	Group int
	Share float64
}

// Arrival is one operation of the open-loop schedule.
type Arrival struct {
	// At is the intended send time, relative to time 0.
	At time.Duration
	// Target is an index into the generator's targets.
	Target       int
	IsRead       bool
	PayloadBytes int
}

// Generator produces the arrivals of a set of targets in time order.
type Generator struct {
	scenario *scenario.Scenario
	targets  []Target
	random   *rand.Rand

	epoch          scenario.Epoch
	targetWeights  arrival.Distribution
	payloadWeights arrival.Distribution
	// meanGap and position are nanoseconds. position is the time of the next arrival before bursts compress it.
	meanGap, position float64
}

// NewGenerator returns a generator that starts at time from. Different instances are independent.
func NewGenerator(s *scenario.Scenario, targets []Target, instance uint64, from time.Duration) *Generator {
	g := &Generator{scenario: s, targets: targets, random: s.NewRandom(scenario.StreamArrivals, instance)}
	g.enterEpoch(max(from, 0))
	return g
}

func (g *Generator) enterEpoch(from time.Duration) {
	g.epoch = g.scenario.FindEpoch(from)
	groupWeights := g.scenario.WeighGroups(g.epoch)
	var targetWeights, payloadWeights []float64
	for _, target := range g.targets {
		targetWeights = append(targetWeights, groupWeights[target.Group]*target.Share)
	}
	for _, payload := range g.epoch.Phase.PayloadBytes {
		payloadWeights = append(payloadWeights, payload.Weight)
	}
	g.targetWeights = arrival.NewDistribution(targetWeights)
	g.payloadWeights = arrival.NewDistribution(payloadWeights)
	rate := g.epoch.Phase.GetOperationRate() * g.targetWeights.TotalWeight
	if rate == 0 {
		g.position = float64(g.epoch.End)
		return
	}
	g.meanGap = float64(time.Second) / rate
	g.position = float64(from) + g.drawGap()
	if g.epoch.Phase.Arrival == scenario.ArrivalUniform {
		g.position = float64(from) + g.meanGap*g.random.Float64()
	}
}

func (g *Generator) drawGap() float64 {
	if g.epoch.Phase.Arrival == scenario.ArrivalUniform {
		return g.meanGap
	}
	return g.meanGap * g.random.ExpFloat64()
}

// DrawArrival returns the next arrival, or false after the last phase.
func (g *Generator) DrawArrival() (Arrival, bool) {
	for g.position >= float64(g.epoch.End) {
		if g.epoch.End >= g.scenario.GetDuration() {
			return Arrival{}, false
		}
		g.enterEpoch(g.epoch.End)
	}
	phase := g.epoch.Phase
	next := Arrival{At: time.Duration(g.position), Target: g.drawIndex(&g.targetWeights, len(g.targets))}
	g.position += g.drawGap()
	if phase.Arrival == scenario.ArrivalBurst {
		offset := (next.At - g.epoch.PhaseStart) % phase.BurstPeriod.Duration()
		next.At += offset/10 - offset
	}
	next.IsRead = phase.ReadFraction > 0 && g.random.Float64() < phase.ReadFraction
	if !next.IsRead {
		next.PayloadBytes = phase.PayloadBytes[g.drawIndex(&g.payloadWeights, len(phase.PayloadBytes))].Size
	}
	return next, true
}

// drawIndex uses no random number if there is only one choice.
func (g *Generator) drawIndex(weights *arrival.Distribution, choiceCount int) int {
	if choiceCount == 1 {
		return 0
	}
	return weights.FindIndex(1 - g.random.Float64())
}

// Run is arrival.Schedule.Run for the arrivals of generator. origin is time 0.
func Run(
	ctx context.Context, generator *Generator, origin time.Time, submit func(arrivals []Arrival, now time.Duration),
) error {
	drawRequest := func() (Arrival, time.Duration, bool) {
		next, exists := generator.DrawArrival()
		return next, next.At, exists
	}
	schedule := arrival.Schedule[Arrival]{Origin: origin, MinSleep: arrival.DefaultMinSleep, DrawRequest: drawRequest}
	return schedule.Run(ctx, submit)
}
