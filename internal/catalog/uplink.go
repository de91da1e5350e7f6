package catalog

import (
	"errors"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// uplink sends this host's exchange, and those that it forwards, towards the catalog. It has one attempt at a time, so
// the slower the catalog is, the more requests an attempt combines.
type uplink struct {
	route
	// server has the last attempt, and is zero once that has failed. The next one is due at resendAt.
	server           wire.HostID
	sentAt, resendAt time.Duration
	// wait is the last waitNotice of server, if any. The attempt is then repeated there.
	wait *waitNotice
	// failureCount counts the attempts that have failed since the last answer.
	failureCount int
	// combineUntil is the earliest time for a forwarder's next attempt.
	combineUntil time.Duration
	// directPauseUntil is the same after an answer to one of many callers.
	directPauseUntil time.Duration
	// progressAt is the time of the last sign that the catalog serves.
	progressAt time.Duration
}

// waitNotice says that a server has queued a request, or has had no room for it. The caller repeats the request after
// Delay, unless it has the response or another notice by then. Without a Delay it asks another server.
type waitNotice struct {
	Delay time.Duration `json:"delay"`
	// IsFailing says that the server's own attempts fail.
	IsFailing bool `json:"failing,omitempty"`
}

const (
	// maxCombinedRequests bounds the forwarded requests of one attempt.
	maxCombinedRequests = 512
	// combinedAttemptsPerTimeout bounds the rate of a busy forwarder's attempts, which is otherwise that of the catalog's
	// answers.
	combinedAttemptsPerTimeout = 8
	// maxCallerCount is the number of hosts from which one of many callers pauses for a whole backoff after an answer.
	// Fewer hosts pause less, for the same total rate.
	maxCallerCount = 1000
)

// hasAttempt reports whether a request that has been sent is unanswered.
func (a *Agent) hasAttempt() bool { return a.client.current != nil || len(a.callers.forwarded) > 0 }

// advanceUplink starts an attempt if anything is due, and repeats one that has failed or is overdue.
func (a *Agent) advanceUplink() {
	c, u := &a.client, &a.client.uplink
	if a.hasAttempt() {
		if !a.isDue(u.resendAt) {
			return
		}
		if u.server != 0 && u.wait == nil {
			a.failAttempt(failureSilence)
		}
	}
	if len(a.listMembers()) == 0 || !a.hasAttempt() && a.isPaced() {
		return
	}
	if c.current == nil && a.host.DurableRevision >= c.requiredRevision {
		c.current = a.buildExchange()
	}
	m := &message{Forwarded: a.collectForwarded()}
	if c.current != nil {
		m.Request = &c.current.request
	} else if len(m.Forwarded) == 0 {
		return
	}
	if len(m.listRequests(a.self)) > 1 {
		u.combineUntil = a.now + a.config.ElectionTimeout/combinedAttemptsPerTimeout
	}
	server, isForwarder := a.selectServer()
	if isForwarder {
		m.Depth = len(a.getTree().ownForwarders)
	}
	a.attachPresence(m, server)
	u.server = server
	u.sentAt = a.now
	u.wait = nil
	u.resendAt = a.scheduleStep(a.getAttemptTimeout(isForwarder) + a.drawBackoff())
	a.send(u.server, m)
}

// isPaced reports whether a new attempt has to wait.
func (a *Agent) isPaced() bool {
	u, callers, delay := &a.client.uplink, a.callers.list, burstDelay.ToDuration(a.config.ElectionTimeout)
	return len(callers) > 0 && !a.isDue(max(u.combineUntil, callers[0].receivedAt+delay)) ||
		a.now < u.directPauseUntil && a.isOneOfManyCallers() && !a.isDue(u.directPauseUntil)
}

// getAttemptTimeout returns the time for a server's response or its first waitNotice. Passing over a forwarder opens
// connections nearer to the catalog, so it gets more time, and more after each failure.
func (a *Agent) getAttemptTimeout(isForwarder bool) time.Duration {
	switch timeout := a.config.ElectionTimeout; {
	case isForwarder:
		return timeout << min(a.client.failureCount, 2)
	case a.isOneOfManyCallers():
		return maxWaitTimeouts * timeout
	default:
		return attemptTimeout.ToDuration(timeout)
	}
}

// drawBackoff returns a delay that grows with the failures, to at most one election timeout. A server without a leader
// holds a request for longer than the time between two attempts, so one is waiting when the catalog has recovered.
// One of many callers waits for 0.5 to 16 election timeouts, or their attempts would keep the members from recovering.
func (a *Agent) drawBackoff() time.Duration {
	delay := minBackoff.ToDuration(a.config.ElectionTimeout) << min(a.client.failureCount, 5)
	if a.isOneOfManyCallers() {
		delay = minSharedServerBackoff.ToDuration(a.config.ElectionTimeout) << min(max(a.client.failureCount-1, 0), 4)
	}
	return delay + time.Duration(a.config.Random.Int64N(int64(delay)))
}

func (a *Agent) failAttempt(failure serverFailure) {
	u := &a.client.uplink
	a.avoidServer(u.server, failure)
	if a.poller.sentTo == u.server { // the attempt may have replaced a poll
		a.expeditePoll()
	}
	u.server = 0
	u.wait = nil
	u.failureCount++
	a.withdrawLossDeclarations()
}

// handleServerFailure ends the attempt, if host has it.
func (a *Agent) handleServerFailure(host wire.HostID, failure serverFailure) {
	u := &a.client.uplink
	if !a.hasAttempt() || u.server != host {
		return
	}
	a.failAttempt(failure)
	delay := a.drawBackoff()
	if a.isOneOfManyCallers() {
		u.resendAt = a.now + delay
		return
	}
	if len(a.listOwnForwarders()) == 0 {
		delay /= identity.MaxVoterCount // the next member may work, so all of them are tried within one backoff
	}
	u.resendAt = min(u.resendAt, a.now+delay)
}

func (a *Agent) handleWaitNotice(from wire.HostID, wait *waitNotice) {
	if u := &a.client.uplink; wait.Delay == 0 {
		a.handleServerFailure(from, failureRefusal)
	} else if a.hasAttempt() && u.server == from {
		u.wait = wait
		u.silentSince = 0
		u.resendAt = a.now + wait.Delay + a.drawBackoff()
		if !wait.IsFailing {
			u.progressAt = a.now
		}
	}
}

// handleResponses also takes the answers to earlier attempts, so a slow catalog makes progress whatever the timeouts.
func (a *Agent) handleResponses(from wire.HostID, m *message) {
	isValid := a.isInitialized() && m.Catalog.Lineage == a.stored.Catalog.Lineage
	hasAnswer, hasFailure, failure := false, false, failureRefusal
	if m.IsForwarder {
		failure = failureUpstream
	}
	final := map[uint64]*exchangeResponse{}
	for _, response := range m.listResponses() {
		isAnswer := isValid && response.Answer != nil
		isOwn := a.client.current != nil && a.client.current.request.ID == response.ID
		if !isOwn && a.callers.forwarded[response.ID] == nil {
			continue
		}
		if isAnswer || response.IsRefused {
			final[response.ID] = response
		}
		if isAnswer && isOwn {
			a.handleAnswer(response.Answer)
		}
		hasAnswer = hasAnswer || isAnswer
		hasFailure = hasFailure || !isAnswer && (isOwn || !response.IsRefused)
		if isOwn && response.IsRefused {
			failure = failureRefusal
		}
	}
	a.finishForwarded(final)
	if u := &a.client.uplink; hasAnswer {
		u.failureCount = 0
		u.silentSince = 0
		u.wait = nil
		u.progressAt = a.now
		// Otherwise each forwarder below a busy one would send it a request or two for each of its attempts.
		if m.IsBusy {
			u.combineUntil = max(u.combineUntil, u.sentAt+busyParentInterval.ToDuration(a.config.ElectionTimeout))
		}
		if a.isOneOfManyCallers() {
			u.directPauseUntil = a.now + a.drawBackoff()*time.Duration(a.estimateCallerCount())/maxCallerCount
		}
		a.poller.scheduleRelease(from, max(a.now, u.directPauseUntil)+a.config.ElectionTimeout)
	}
	if hasFailure {
		a.handleServerFailure(from, failure)
	}
}

// estimateCallerCount assumes the most until this host has registered, because the others may not have either.
func (a *Agent) estimateCallerCount() int {
	if a.client.registeredRevision == 0 {
		return maxCallerCount
	}
	return min(a.stored.KnownHosts.CountHosts(), maxCallerCount)
}

func (a *Agent) isUplinkFailing() bool {
	if wait := a.client.wait; wait != nil {
		return wait.IsFailing
	}
	return a.client.failureCount > 0
}

// ErrCatalogUnavailable says that no member of the catalog answers for a majority in time.
var ErrCatalogUnavailable = errors.New("the catalog is unavailable")

// describeUnavailability returns why the catalog does not answer, or nil if the last attempt has not failed. A timeout
// does not tell a lost catalog from a slow one, so the error advises nothing destructive.
func (a *Agent) describeUnavailability() error {
	switch voters := a.stored.Catalog.Voters; {
	case a.describeIsolation() != nil:
		return fmt.Errorf("%w: %w", ErrCatalogUnavailable, a.describeIsolation())
	case len(voters) == 0:
		return fmt.Errorf("%w: this host has not found it; after an upgrade or a restore it forms once a majority of "+
			"the hosts runs", ErrCatalogUnavailable)
	case a.isUplinkFailing():
		return fmt.Errorf("%w: no majority of hosts %v answers; check that they run and reach each other", ErrCatalogUnavailable, voters)
	}
	return nil
}

// describeOverload returns an error while a server keeps this host's request waiting.
func (a *Agent) describeOverload() error {
	if a.client.wait == nil || !a.hasAttempt() {
		return nil
	}
	return fmt.Errorf("%w: it is busy or is losing its leader; the request waits at host %d",
		ErrCatalogUnavailable, a.client.server)
}
