//go:build linux

package load

import (
	"math"
	"math/rand/v2"
	"time"
)

// guideSlotsPerStream sizes arrivals.guide so that a draw rarely examines a second stream.
const guideSlotsPerStream = 8

// stream is the proposals or the reads of one group on one host.
type stream struct {
	group  int32
	isRead bool
	// cumulativeWeight is the total weight of this and all earlier streams.
	cumulativeWeight float64
}

// arrivals draws one host's share of the Poisson process. The hosts' processes are independent, so their union is a
// Poisson process of the configured rate.
type arrivals struct {
	random  *rand.Rand
	streams []stream
	// totalWeight is the number of this host's requests per proposal of the whole cluster.
	totalWeight float64
	// guide[i] is the index of the first stream whose cumulative weight exceeds i/len(guide) of totalWeight.
	guide        []int32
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
	weights := make([]float64, config.GroupCount)
	var weightSum float64
	for group := range weights {
		weights[group] = math.Pow(float64(group+1), -config.ZipfExponent)
		weightSum += weights[group]
	}
	for group, weight := range weights {
		a.addStream(group, false, weight/weightSum*config.getProposalShare(host, group))
		a.addStream(group, true, weight/weightSum*config.getEvenShare(host)*config.ReadsPerWrite)
	}
	a.meanInterval = float64(time.Second) / (config.Rate * a.totalWeight)
	a.guide = make([]int32, len(a.streams)*guideSlotsPerStream)
	for slot := 1; slot < len(a.guide); slot++ {
		a.guide[slot] = a.findStream(a.guide[slot-1], float64(slot)/float64(len(a.guide)))
	}
	return a
}

func (a *arrivals) addStream(group int, isRead bool, weight float64) {
	if weight > 0 {
		a.totalWeight += weight
		a.streams = append(a.streams, stream{group: int32(group), isRead: isRead, cumulativeWeight: a.totalWeight})
	}
}

// findStream returns the index of the stream at fraction of the total weight, searching from index start.
func (a *arrivals) findStream(start int32, fraction float64) int32 {
	for int(start) < len(a.streams)-1 && a.streams[start].cumulativeWeight <= fraction*a.totalWeight {
		start++
	}
	return start
}

// drawTime returns the next arrival time of an open loop.
func (a *arrivals) drawTime() time.Duration {
	a.nextTime += a.random.ExpFloat64() * a.meanInterval
	return time.Duration(a.nextTime)
}

// drawRequest returns a request with a random group. It requires at least one stream.
func (a *arrivals) drawRequest(intended time.Duration) Request {
	fraction := a.random.Float64()
	selected := a.streams[a.findStream(a.guide[int(fraction*float64(len(a.guide)))], fraction)]
	request := Request{Intended: intended, Group: selected.group, IsRead: selected.isRead}
	if !request.IsRead {
		request.ID = a.nextID
		a.nextID++
	}
	return request
}
