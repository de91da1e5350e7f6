package remote

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// Every attempt of an OperationPropose is a ProposeOnce with one client id and sequence number. A group's sessions
// share a fixed number of slots, so a session's window follows the demand. See journal/remote.md.

// windowGrowthFactor is the ratio of a new session's window to the previous window, or to the waiting calls.
const windowGrowthFactor = 4

// session is a registration of the client with one group.
type session struct {
	client termraft.ClientID
	// Sequence numbers below oldestSequence are never sent again, and those from nextSequence are unused.
	oldestSequence, nextSequence uint64
	// isReleased marks, at sequence%window, the numbers between the two whose calls are done.
	isReleased []bool
	// inheritedCount is the number of calls that were finished in the preceding sessions with the same window.
	inheritedCount uint64
	// unresolvedCount is the number of the session's calls with isUnresolved.
	unresolvedCount int
	// lateReplyDeadline postpones the unregistration while replies may resolve those calls. lateReplyTimer fires then.
	lateReplyDeadline time.Time
	lateReplyTimer    *time.Timer
	// isUnregistering says that a request to unregister the session has been started.
	isUnregistering bool
	// isPinned says that a committed call has had to wait for a replica that may hold its value. That can keep
	// oldestSequence from advancing for RetryTimeout, so the session is replaced when it has no free sequence number.
	isPinned bool
}

func (s *session) getFinishedCount() uint64 { return s.inheritedCount + s.oldestSequence - 1 }

func (s *session) getWindow() uint64 { return uint64(len(s.isReleased)) }

func (s *session) hasFreeSequence() bool {
	return s != nil && s.nextSequence < s.oldestSequence+s.getWindow()
}

func (s *session) isIdle() bool { return s.oldestSequence == s.nextSequence }

func (s *session) releaseSequence(sequence uint64) {
	s.isReleased[sequence%s.getWindow()] = true
	for s.isReleased[s.oldestSequence%s.getWindow()] {
		s.isReleased[s.oldestSequence%s.getWindow()] = false
		s.oldestSequence++
	}
}

// sequencer gives sequence numbers to the small calls of one group, or to its uploads.
type sequencer struct {
	// current is nil until a registration succeeds, and after an eviction. A call keeps the session that it started in.
	current       *session
	isRegistering bool
	// waiting holds the active calls that have no sequence number, in order of arrival.
	waiting []*call
	// unresolved holds the sessions in which a call has ended as Unknown. An attempt of it may still be on its way, and
	// would undo later commands. So no call of the group gets a sequence number until each of them is resolved by late replies, or
	// unregistered. That waits until the session is idle, because it would make its other calls Unknown too.
	unresolved []*session
	// windowLimit is the largest window that the client may request without having finished as many calls with its
	// current window. Zero stands for DefaultMaxSessionWindow. An eviction lowers it.
	windowLimit int
}

// selectWindow returns the window of the next session, or that of the current one if it may not grow yet.
//
// A registration can evict sessions whose commands are in flight. Beyond windowLimit, each slot therefore needs a
// finished call, which keeps the refused attempts in proportion to the finished ones.
func (s *sequencer) selectWindow(maxWindow int) int {
	limit := min(cmp.Or(s.windowLimit, DefaultMaxSessionWindow), maxWindow)
	window := min(windowGrowthFactor*max(len(s.waiting), 1), limit)
	if s.current == nil {
		return window
	}
	currentWindow := len(s.current.isReleased)
	grownWindow := min(windowGrowthFactor*currentWindow, maxWindow)
	// Calls wait for an unresolved session even if its window is large enough.
	isSufficient := len(s.unresolved) > 0 && len(s.waiting) <= currentWindow
	if isSufficient || grownWindow > limit && uint64(grownWindow) > s.current.getFinishedCount() {
		return currentWindow
	}
	return max(window, grownWindow)
}

// findObsoleteSession returns a session that must be unregistered now, or nil.
func (s *sequencer) findObsoleteSession(now time.Time) *session {
	for _, unresolved := range s.unresolved {
		if unresolved.isIdle() && !now.Before(unresolved.lateReplyDeadline) {
			return unresolved
		}
	}
	return nil
}

// getSequencer keeps the uploads out of the sessions of small calls, which could otherwise not be unregistered until an upload ends.
func (call *call) getSequencer() *sequencer {
	if len(call.request.Data) > chunkBytes {
		return &call.route.uploadSequencer
	}
	return &call.route.sequencer
}

func (r *route) getSequencers() [2]*sequencer {
	return [...]*sequencer{&r.sequencer, &r.uploadSequencer}
}

func (r *route) hasUnresolvedSession() bool {
	return len(r.sequencer.unresolved)+len(r.uploadSequencer.unresolved) > 0
}

// findOldestWaitingCall returns the call that has waited longest for a sequence number, or nil.
func (r *route) findOldestWaitingCall() (oldest *call) {
	for _, s := range r.getSequencers() {
		if len(s.waiting) > 0 && (oldest == nil || s.waiting[0].startedAt.Before(oldest.startedAt)) {
			oldest = s.waiting[0]
		}
	}
	return oldest
}

func (r *route) canDispatch(s *sequencer) bool {
	return s.current.hasFreeSequence() && !r.hasUnresolvedSession()
}

// popWaiting removes the first waiting call.
func (s *sequencer) popWaiting() {
	s.waiting[0] = nil
	if s.waiting = s.waiting[1:]; len(s.waiting) == 0 {
		s.waiting = nil
	}
}

// sequenceCall dispatches call as soon as it has a sequence number.
func (c *Client) sequenceCall(call *call, now time.Time) {
	s := call.getSequencer()
	if len(s.waiting) == 0 && call.route.canDispatch(s) {
		c.dispatchInSession(call, s.current, now)
		return
	}
	s.waiting = append(s.waiting, call)
	c.registerSessions(call.route)
}

func (c *Client) dispatchInSession(call *call, current *session, now time.Time) {
	call.session = current
	call.sequence = current.nextSequence
	call.sequenceDelay = now.Sub(call.startedAt)
	current.nextSequence++
	c.dispatchCall(call, nil, now)
	c.scheduleHedgedRequest(call, now)
}

// dispatchWaitingCalls uses the free sequence numbers of route.
func (c *Client) dispatchWaitingCalls(route *route) {
	for _, s := range route.getSequencers() {
		c.useFreeSequences(route, s)
	}
	c.registerSessions(route)
}

func (c *Client) useFreeSequences(route *route, s *sequencer) {
	for ; len(s.waiting) > 0 && c.ctx.Err() == nil; s.popWaiting() {
		first := s.waiting[0]
		now := time.Now()
		switch {
		case first.isDone:
		case now.Sub(first.startedAt) >= c.config.RetryTimeout:
			c.expireCall(first)
		case route.canDispatch(s):
			c.dispatchInSession(first, s.current, now)
		default:
			return
		}
	}
}

// leaveSession frees the sequence number of a call that has ended with outcome.
func (c *Client) leaveSession(call *call, outcome termraft.Outcome) {
	s := call.getSequencer()
	if outcome == termraft.Unknown {
		call.isUnresolved = true
		if call.session.unresolvedCount++; call.session.unresolvedCount == 1 {
			s.unresolved = append(s.unresolved, call.session)
		}
		c.startLateReplyWait(call)
	}
	call.session.releaseSequence(call.sequence)
	c.dispatchWaitingCalls(call.route)
}

// startLateReplyWait gives the attempts of an unresolved call the part of its timeout that it has spent without a
// sequence number, unless their host would count as stalled by then. Replacing the session at once would take as much
// from the timeout of the next call, which would end as Unknown in turn.
func (c *Client) startLateReplyWait(call *call) {
	now, unresolved, route := time.Now(), call.session, call.route
	stallTimeout := c.getStallTimeout()
	delay := min(call.sequenceDelay, call.startedAt.Add(call.sequenceDelay+stallTimeout).Sub(now))
	if call.outstandingCount == 0 || delay <= max(unresolved.lateReplyDeadline.Sub(now), 0) {
		return
	}
	unresolved.stopLateReplyWait()
	unresolved.lateReplyDeadline = now.Add(delay)
	unresolved.lateReplyTimer = time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.unlockAndRunCallbacks()
		c.dispatchWaitingCalls(route)
	})
}

func (s *session) stopLateReplyWait() {
	if s.lateReplyTimer != nil {
		s.lateReplyTimer.Stop()
	}
	s.lateReplyDeadline, s.lateReplyTimer = time.Time{}, nil
}

// resolveCall handles a reply that shows that the command of call was applied. Any other attempt of it is then a
// duplicate without effect, so the session needs no replacement because of call.
func (c *Client) resolveCall(call *call) {
	if !call.isUnresolved {
		return
	}
	call.isUnresolved = false
	if call.session.unresolvedCount--; call.session.unresolvedCount == 0 && !call.session.isUnregistering {
		call.getSequencer().removeUnresolved(call.session)
		c.dispatchWaitingCalls(call.route)
	}
}

func (s *sequencer) removeUnresolved(resolved *session) {
	s.unresolved = slices.DeleteFunc(s.unresolved, func(each *session) bool { return each == resolved })
}

// registerSessions starts the registrations that the waiting calls of route need.
func (c *Client) registerSessions(route *route) {
	if oldest := route.findOldestWaitingCall(); oldest != nil && c.ctx.Err() == nil {
		for _, s := range route.getSequencers() {
			c.registerSession(route, s, oldest.startedAt)
		}
	}
}

// registerSession starts a registration if that gives the waiting calls of s more sequence numbers, or unregisters an obsolete
// session. Its RetryTimeout counts from startedAt.
func (c *Client) registerSession(route *route, s *sequencer, startedAt time.Time) {
	now := time.Now()
	window, obsolete := s.selectWindow(c.config.MaxSessionWindow), s.findObsoleteSession(now)
	addsSequences := s.current == nil || s.current.isPinned || window > len(s.current.isReleased)
	if s.isRegistering || obsolete == nil && (len(s.waiting) == 0 || route.hasUnresolvedSession() || !addsSequences) {
		return
	}
	s.isRegistering = true
	arguments := binary.AppendUvarint(nil, uint64(window))
	if obsolete != nil {
		obsolete.isUnregistering = true
		arguments = binary.AppendUvarint(arguments, uint64(obsolete.client))
	}
	c.dispatchCall(&call{
		request: Request{Group: route.group, Data: arguments},
		opcode:  opcodeRegisterSession, route: route, startedAt: startedAt, outcome: termraft.NotLeader,
		done: func(response Response) { c.handleRegistration(route, s, window, obsolete, &response.Reply) },
	}, nil, now)
}

func (c *Client) handleRegistration(route *route, s *sequencer, window int, obsolete *session, reply *Reply) {
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	registered := &session{oldestSequence: 1, nextSequence: 1, isReleased: make([]bool, window)}
	err := reply.Err
	if err == nil {
		_, err = decodeNumbers(reply.Value.Data, (*uint64)(&registered.client))
	}
	if err == nil {
		if s.current != nil && s.current.getWindow() == registered.getWindow() {
			registered.inheritedCount = s.current.getFinishedCount()
		}
		s.current = registered
		s.removeUnresolved(obsolete)
	} else {
		for _, waiting := range slices.Concat(route.sequencer.waiting, route.uploadSequencer.waiting) {
			if waiting.lastErr = err; isPermanent(err) || c.isGroupMissing(waiting) {
				c.failCall(waiting, nil)
			}
		}
	}
	s.isRegistering = false
	c.dispatchWaitingCalls(route)
}

// handleMissingValue follows the failure of the latest attempt of call. After ErrValueUnavailable it asks a further
// replica without a backoff. If none is healthy or reconnecting, it ends a call that blocks new ones by keeping an
// unresolved session from becoming idle. It reports whether it has replaced the retry.
func (c *Client) handleMissingValue(call *call, now time.Time) bool {
	if call.session == nil || !errors.Is(call.lastErr, termraft.ErrValueUnavailable) {
		return false
	}
	if c.retryOnHealthyReplica(call, nil, now) {
		return true
	}
	call.session.isPinned = true
	c.dispatchWaitingCalls(call.route)
	blocksNewCalls := call.session.unresolvedCount > 0 && call.route.findOldestWaitingCall() != nil
	if !blocksNewCalls || call.outstandingCount > 0 || c.findHealthyEndpoint(call, nil) != nil {
		return false
	}
	for _, replica := range call.route.replicas {
		if !call.lacksValue(replica) && c.isReconnecting(replica, now) {
			return false
		}
	}
	c.failCall(call, nil)
	return true
}

// handleEviction follows the failure of the latest attempt of call, and reports whether it has replaced the retry.
//
// An attempt that is refused for an eviction applies nothing. If no other attempt can have applied the command either,
// the call starts again in a new session. Otherwise nothing can tell any more whether it was applied.
func (c *Client) handleEviction(call *call, now time.Time) bool {
	if call.session == nil || !errors.Is(call.lastErr, termraft.ErrClientEvicted) {
		return false
	}
	if s := call.getSequencer(); s.current == call.session {
		s.windowLimit = min(max(len(s.current.isReleased)/windowGrowthFactor, windowGrowthFactor), DefaultMaxSessionWindow)
		s.current = nil
		c.dispatchWaitingCalls(call.route)
	}
	switch {
	case call.outstandingCount > 0:
		return false
	case call.outcome == termraft.NotLeader:
		call.session.releaseSequence(call.sequence)
		call.session = nil
		c.sequenceCall(call, now)
	default:
		c.failCall(call, nil)
	}
	return true
}
