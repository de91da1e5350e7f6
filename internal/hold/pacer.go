package hold

import "time"

const (
	// MaxWriteInterval is half of a host's, because a client's write costs one packet, and a round one for each peer and a
	// sync. See journal/client-hold.md.
	MaxWriteInterval = MaxInterval / 2
	// latencyDivisor makes the mean hold a sixteenth of a call's duration. A client cannot see the spare cores of a host,
	// but a host without any answers slowly.
	latencyDivisor = 8
	// minSharedCallCount is the number of calls that an interval must collect while hosts answer quickly. A hold would otherwise
	// delay most calls and save few packets.
	minSharedCallCount = 3
	// latencySmoothing is the time constant of Pacer.latency, in replies.
	latencySmoothing = 32
	// timerResolution is the shortest sleep of an idle Go process. Only a busy connection pays for a more precise timer.
	timerResolution = time.Millisecond
	// minWriteInterval is the shortest interval of a busy connection.
	minWriteInterval = 200 * time.Microsecond
)

// Pacer spaces the writes of a client's connection. The zero value is ready for use.
type Pacer struct {
	writtenAt time.Duration
	// leastRoundTrip is the least time that a call has spent outside the host, and latency the recent mean of whole calls.
	leastRoundTrip, latency time.Duration
}

// RecordReply notes a call that has taken latency, of which hostTime in the host.
func (p *Pacer) RecordReply(latency, hostTime time.Duration) {
	if roundTrip := latency - hostTime; roundTrip > 0 && (p.leastRoundTrip == 0 || roundTrip < p.leastRoundTrip) {
		p.leastRoundTrip = roundTrip
	}
	p.latency += (min(latency, 2*latencyDivisor*MaxWriteInterval) - p.latency) / latencySmoothing
}

// GetDelay returns how long the next write must wait after the monotonic time now, with callCount calls in flight.
// isPrecise says that the sleep needs a rawio.Alarm.
func (p *Pacer) GetDelay(now time.Duration, callCount int) (delay time.Duration, isPrecise bool) {
	interval := scaleInterval(callCount, min(2*p.leastRoundTrip, p.latency/latencyDivisor, MaxWriteInterval), 0)
	// callCount/latency is the rate of calls.
	if p.latency < latencyDivisor*MaxWriteInterval && interval*time.Duration(callCount) < minSharedCallCount*p.latency {
		return 0, false
	}
	isPrecise = callCount > fullCallCount
	if p.writtenAt == 0 || interval < minWriteInterval || !isPrecise && interval < timerResolution {
		return 0, false
	}
	return max(p.writtenAt+interval-now, 0), isPrecise
}

// RecordWrite notes a write at now.
func (p *Pacer) RecordWrite(now time.Duration) { p.writtenAt = now }
