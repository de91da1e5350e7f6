package transport

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/dial"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxFallbackDelay caps the time for which a silent candidate delays the next one.
const maxFallbackDelay = 250 * time.Millisecond

// candidate is the state of one address during a dial. Only the dial loop uses isDialing and err.
type candidate struct {
	addressDialer
	isDialing bool
	err       error // of the last attempt that has ended
}

type candidateResult struct {
	dialResult
	candidate *candidate
}

// getCandidates returns the distinct valid addresses of host id, in order of preference.
func (t *Transport) getCandidates(id wire.HostID) []string {
	var addresses []string
	for _, address := range t.config.GetAddresses(id) {
		if err := CheckAddress(address, t.config.isLoopbackOnly()); err != nil {
			t.warnings.logWarning("skipped an invalid address", id, "error", err)
		} else if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// dialDirectly returns a connection, or else one error for each candidate address.
func (p *peer) dialDirectly(ctx context.Context, lane wire.Lane) (*connection, []error) {
	for {
		select {
		case <-p.dials.redial: // this dial satisfies the request
		default:
		}
		if connection, failures, isOutdated := p.dialCandidates(ctx, lane, p.transport.getCandidates(p.id)); !isOutdated {
			return connection, failures
		}
	}
}

// dialCandidates starts the next of addresses whenever one fails or the fallback delay passes. It ends when one has
// connected, when each has failed, or when a redial request finds that addresses is outdated.
func (p *peer) dialCandidates(
	ctx context.Context, lane wire.Lane, addresses []string,
) (_ *connection, failures []error, isOutdated bool) {
	t := p.transport
	if len(addresses) == 0 {
		return nil, nil, false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan candidateResult)
	fallbackDelay := min(t.config.Timeout/2, maxFallbackDelay)
	timer := time.NewTimer(fallbackDelay)
	defer timer.Stop()
	var candidates []*candidate
	startNextCandidate := func() {
		if len(candidates) < len(addresses) {
			dialer := addressDialer{
				route: route{p.id, lane}, transport: t, address: addresses[len(candidates)],
				redial: make(chan struct{}, 1),
			}
			next := &candidate{addressDialer: dialer}
			candidates = append(candidates, next)
			next.startAttempt(ctx, results)
			timer.Reset(fallbackDelay)
		}
	}
	startNextCandidate()
	for slices.ContainsFunc(candidates, func(c *candidate) bool { return c.err == nil }) {
		select {
		case <-ctx.Done():
			return nil, []error{ctx.Err()}, false
		case result := <-results:
			if result.err == nil {
				return result.connection, nil, false
			}
			result.candidate.isDialing = false
			result.candidate.err = result.err
			startNextCandidate()
			continue
		case <-timer.C:
			timer.Reset(fallbackDelay)
			startNextCandidate()
		case <-p.dials.redial:
			if !slices.Equal(addresses, p.transport.getCandidates(p.id)) {
				return nil, nil, true
			}
			for _, c := range candidates {
				signal(c.redial)
			}
		}
		// A silent candidate must not hide the peer's return at one that has failed.
		for _, c := range candidates {
			if !c.isDialing {
				c.startAttempt(ctx, results)
			}
		}
	}
	for _, c := range candidates {
		failures = append(failures, c.err)
		if len(c.redial) > 0 { // the failure may precede the request
			signal(p.dials.redial)
		}
	}
	return nil, failures, false
}

// startAttempt dials c in the background, and sends the outcome to results unless ctx is done.
func (c *candidate) startAttempt(ctx context.Context, results chan<- candidateResult) {
	c.isDialing = true
	c.transport.goroutines.Go(func() {
		result := c.dialWithProbes(ctx)
		select {
		case results <- candidateResult{result, c}:
		case <-ctx.Done():
			result.connection.discardConnection()
		}
	})
}

// reportDialFailures passes a failed dial to the callbacks and the log. failures has one error for each candidate.
func (p *peer) reportDialFailures(failures []error, downtime time.Duration) {
	t := p.transport
	if t.isClosing() {
		return
	}
	isDown := slices.ContainsFunc(failures, isDisconnect)
	var firstRefusal wire.RefusalError
	for _, err := range failures {
		isDown = isDown && (isDisconnect(err) || errors.Is(err, errWrongPeer))
		refusal, _ := errors.AsType[wire.RefusalError](err)
		firstRefusal = cmp.Or(firstRefusal, refusal)
	}
	switch err := errors.Join(failures...); {
	case len(failures) == 0:
		t.warnings.logWarning("dropped frames to a peer that has no address", p.id)
	case isDown:
		t.config.PeerDown(p.id)
		if downtime >= 3*t.config.Timeout { // hosts that start or restart together are briefly down for each other
			t.warnings.logWarning("peer is down", p.id, "error", err)
		}
	case dial.IsLookupError(err):
		t.warnings.logWarning("cannot connect to peer: DNS lookup failed", p.id, "error", err)
	case errors.Is(err, context.DeadlineExceeded):
		t.warnings.logWarning("peer does not answer", p.id, "error", err)
	default:
		t.warnings.logWarning("cannot connect to peer", p.id, "error", err)
	}
	t.config.PeerUnreachable(p.id, firstRefusal)
}
