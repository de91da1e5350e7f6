//go:build linux

package load

import (
	"math/rand/v2"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/arrival"
)

// stream is the proposals or the reads of one group on one host.
type stream struct {
	group  int32
	isRead bool
}

// arrivals draws one host's share of the Poisson process. The hosts' processes are independent, so their union is a
// Poisson process of the configured rate.
type arrivals struct {
	random  *rand.Rand
	streams []stream
	// weights has the requests of each stream per proposal of the whole cluster.
	weights      arrival.Distribution
	meanInterval float64
	// nextTime is in nanoseconds; a float keeps rounding from biasing the rate.
	nextTime float64
	nextID   uint64
}

func newArrivals(config Config, host int) *arrivals {
	a := &arrivals{
		random:   rand.New(rand.NewPCG(config.Seed, uint64(host))),
		nextTime: float64(-config.WarmUp),
		nextID:   uint64(host) << originShift,
	}
	var weights []float64
	addStream := func(group int, isRead bool, weight float64) {
		if weight > 0 {
			weights = append(weights, weight)
			a.streams = append(a.streams, stream{group: int32(group), isRead: isRead})
		}
	}
	for group, share := range arrival.ComputeZipfShares(config.GroupCount, config.ZipfExponent) {
		if config.isLargeGroup(group) {
			share = 1 / config.Rate
		}
		addStream(group, false, share*config.getProposalShare(host, group))
		addStream(group, true, share*config.getEvenShare(host)*config.ReadsPerWrite)
	}
	a.weights = arrival.NewDistribution(weights)
	a.meanInterval = float64(time.Second) / (config.Rate * a.weights.TotalWeight)
	return a
}

// drawTime returns the next arrival time of an open loop.
func (a *arrivals) drawTime() time.Duration {
	a.nextTime += a.random.ExpFloat64() * a.meanInterval
	return time.Duration(a.nextTime)
}

// drawRequest returns a request with a random group. It requires at least one stream.
func (a *arrivals) drawRequest(intended time.Duration) Request {
	selected := a.streams[a.weights.FindIndex(a.random.Float64())]
	request := Request{Intended: intended, Group: selected.group, IsRead: selected.isRead}
	if !request.IsRead {
		request.ID = a.nextID
		a.nextID++
	}
	return request
}
