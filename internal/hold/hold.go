// Package hold has the one rule by which a sender delays work, so that several calls share a round: its packets,
// wake-ups and sync. Hosts and clients use it alike. It is pure: the caller supplies the time and the timer.
//
// Rounds begin at least an interval apart. So nothing waits while they are rarer than that, and each call that is in
// flight beside the first adds to the interval, up to twice the cost of a round. Where packets queue, it grows with
// their delay, which fewer rounds shorten. See journal/rounds.md and journal/packets.md.
package hold

import "time"

const (
	// MaxInterval bounds the interval where a round is slow because of distance, which uses no CPU time.
	MaxInterval = 3 * time.Millisecond
	// MaxCongestedInterval bounds the interval where packets queue.
	MaxCongestedInterval = 20 * time.Millisecond
	// usualQueueDelay is what the frames of one round cause by themselves on a small machine. It grows with the
	// interval, so the interval must not follow it.
	usualQueueDelay = MaxInterval / 2
	// maxBacklogMultiple is the longest interval, in multiples of the queue delay above usualQueueDelay. A call waits about
	// one interval in all, but meets the queue in several round trips, and the queue's tail is much longer than its mean.
	maxBacklogMultiple = 5
	// A round of amortizedCallCount calls spends more on their bytes than on its packets, so a longer one would only
	// lengthen the queue. The backlog's interval falls to zero over the taperCallCount calls before that.
	amortizedCallCount, taperCallCount = 192, 96
	// fullCallCount is the number of other calls in flight at which the interval is longest.
	fullCallCount = 8
)

// Load is what a host has measured about its rounds.
type Load struct {
	// CallCount is the number of calls in flight, with those of the round.
	CallCount int
	// RoundCost is the least duration of a round, not a mean. QueueDelay is that of a QueueMeter.
	RoundCost, QueueDelay time.Duration
	// RoundTrip is the least one to the nearest peer.
	RoundTrip time.Duration
	// MaxInterval is the bound that the election timeout requires.
	MaxInterval time.Duration
}

const (
	// minPacketInterval is the interval of a host with one spare core and the cheapest packets.
	minPacketInterval = 700 * time.Microsecond
	// spareInterval is the interval of a host with any number of spare cores. A shorter one has saved no latency.
	spareInterval = 400 * time.Microsecond
	// minSpareCores keeps the divisions finite.
	minSpareCores = 0.05
	// minHostInterval is the shortest interval that saves more than its timer costs.
	minHostInterval = 50 * time.Microsecond
)

// ComputeHostInterval returns the least time from the start of a round to that of the next. It is zero for a lone call.
//
// A round trip bounds the CPU time of its packets, wherever on the machine that is spent, so rounds use a fixed share of
// spareCores at most. The nearest peer gives the tightest bound: the rest of a longer round trip is distance. See
// journal/two-clocks.md and journal/light-load.md.
func ComputeHostInterval(load Load, spareCores float64) time.Duration {
	spareCores = max(spareCores, minSpareCores)
	packetInterval := float64(min(max(2*load.RoundTrip, minPacketInterval), MaxInterval)) / spareCores
	// While a core is idle, a hold is not worth more than two rounds.
	roundInterval := float64(2*load.RoundCost) / min(spareCores, 1)
	longest := max(time.Duration(packetInterval), load.QueueDelay, spareInterval)
	longest = min(longest, time.Duration(roundInterval), MaxInterval, load.MaxInterval)
	// With several idle cores, the rounds are a small part of the packets that queue, and longer ones only add their wait.
	backlogDelay := time.Duration(float64(load.QueueDelay) / max(spareCores, 1))
	if interval := scaleInterval(load.CallCount, longest, backlogDelay); interval >= minHostInterval {
		return interval
	}
	return 0
}

// scaleInterval returns the part of longest that callCount calls justify, or the interval that queueDelay requires.
func scaleInterval(callCount int, longest, queueDelay time.Duration) time.Duration {
	otherCount := min(max(callCount-1, 0), fullCallCount)
	interval := longest * time.Duration(otherCount) / fullCallCount
	backlogInterval := (queueDelay - usualQueueDelay) * time.Duration(min(otherCount, maxBacklogMultiple))
	backlogInterval = backlogInterval * time.Duration(min(max(amortizedCallCount-callCount, 0), taperCallCount)) / taperCallCount
	return max(interval, min(backlogInterval, MaxCongestedInterval))
}
