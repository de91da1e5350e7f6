package inject

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

const (
	initialRetransmissionTimeout = 200 * time.Millisecond
	initialConnectTimeout        = time.Second
	maxRetransmissionTimeout     = 3200 * time.Millisecond
)

// Clock returns the time relative to time 0. It is negative until then.
type Clock func() time.Duration

// link is one direction between two hosts. It is not safe for concurrent use.
type link struct {
	faults []*scenario.Fault
	random *rand.Rand
}

// transmitSegment returns the delay of a segment that is sent at time now, and whether it is lost.
func (l *link) transmitSegment(now time.Duration) (delay time.Duration, isLost bool) {
	for _, fault := range l.faults {
		if _, isActive := fault.FindWindow(now); isActive {
			delay += fault.Delay.Duration()
			isLost = isLost || !fault.HasRandomLoss() || l.random.Float64() < fault.Loss
		}
	}
	return delay, isLost
}

// computeDelay returns the time that an exchange of one segment on each of the links takes, with retransmissions.
func computeDelay(now, timeout time.Duration, links ...*link) time.Duration {
	for elapsed := time.Duration(0); ; {
		total, isAnyLost := elapsed, false
		for _, link := range links {
			delay, isLost := link.transmitSegment(now + total)
			total, isAnyLost = total+delay, isAnyLost || isLost
		}
		if !isAnyLost {
			return total
		}
		elapsed += timeout
		timeout = min(2*timeout, maxRetransmissionTimeout)
	}
}

// Dialer dials the peers of one host. Faults are silent and behave as they do under TCP: a lost segment is
// retransmitted with exponential backoff and blocks the bytes behind it, so a stream stalls but never has a gap.
type Dialer struct {
	Scenario *scenario.Scenario
	Host     int
	Clock    Clock
	// RelayAddress, if not empty, is that of the ServeRelay which carries the connections to other zones.
	RelayAddress string

	linkCount atomic.Uint64
}

func (d *Dialer) newLink(from, to int) *link {
	l := &link{random: d.Scenario.NewRandom(scenario.StreamLoss, uint64(d.Host)<<32|d.linkCount.Add(1))}
	for index := range d.Scenario.Faults {
		if fault := &d.Scenario.Faults[index]; fault.AffectsLink(from, to) {
			l.faults = append(l.faults, fault)
		}
	}
	return l
}

// DialPeer connects to host peer at address. It returns the plain TCP connection if no fault affects the two hosts.
func (d *Dialer) DialPeer(ctx context.Context, peer int, address string) (socket net.Conn, err error) {
	outbound, inbound := d.newLink(d.Host, peer), d.newLink(peer, d.Host)
	delay := computeDelay(d.Clock(), initialConnectTimeout, outbound, inbound)
	isOtherZone := d.Scenario.GetZone(d.Host) != d.Scenario.GetZone(peer)
	if isOtherZone {
		delay += d.Scenario.ZoneRoundTrip.Duration()
	}
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
	}
	if isOtherZone && d.RelayAddress != "" {
		socket, err = dialThroughRelay(ctx, d.RelayAddress, address)
	} else {
		socket, err = new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	if err != nil || len(outbound.faults)+len(inbound.faults) == 0 {
		return socket, err
	}
	return d.addDelays(socket, outbound, inbound), nil
}

func (d *Dialer) addDelays(socket net.Conn, outbound, inbound *link) net.Conn {
	return netfault.AddDelays(socket,
		func() time.Duration { return computeDelay(d.Clock(), initialRetransmissionTimeout, outbound) },
		func() time.Duration { return computeDelay(d.Clock(), initialRetransmissionTimeout, inbound) })
}
