package termraft

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

// The bounds of the pause between two attempts of a Session.
const minRetryDelay, maxRetryDelay = 2 * time.Millisecond, 250 * time.Millisecond

// Session proposes commands that apply at most once, however often they are retried. It is safe for concurrent use.
type Session struct {
	group *Group
	// slots[s%len(slots)] is full while sequence number s may be retried.
	slots []chan struct{}
	// lock is a mutex whose wait a context can end. It guards the fields below.
	lock         chan struct{}
	client       ClientID // zero until the next call registers one
	lastSequence uint64
}

// NewSession returns a session in which at most window calls are in flight. Its first call registers a client, as
// [Group.RegisterClient] describes.
func (g *Group) NewSession(window int) (*Session, error) {
	if window < 1 || window > MaxClientWindow {
		return nil, fmt.Errorf("%w: window is %d, expected 1 to %d", ErrInvalidSession, window, MaxClientWindow)
	}
	s := &Session{group: g, slots: make([]chan struct{}, window), lock: make(chan struct{}, 1)}
	for i := range s.slots {
		s.slots[i] = make(chan struct{}, 1)
	}
	return s, nil
}

// Propose repeats [Group.ProposeOnce] until the command has committed, ctx is done, or no retry can succeed. Only ctx
// bounds it. The outcome covers all attempts: after [NotLeader] the command is never applied, and after [Unknown] at most once.
//
// An evicted client is replaced. The call then ends as Unknown if one of its earlier attempts did.
func (s *Session) Propose(ctx context.Context, data []byte) (Result, error) {
	var evicted ClientID
	for {
		client, sequence, err := s.beginCall(ctx, evicted)
		if err != nil {
			return Result{Outcome: NotLeader}, err
		}
		result, hasEarlierUnknown, err := retryCall(ctx, func() (Result, error) { return s.group.ProposeOnce(ctx, client, sequence, data) })
		<-s.slots[sequence%uint64(len(s.slots))]
		if hasEarlierUnknown || !errors.Is(err, ErrClientEvicted) {
			return result, err
		}
		evicted = client
	}
}

// beginCall registers a client if the session has none or has evicted, and waits until the next sequence number is within
// the window. Its error wraps ErrNotLeader.
func (s *Session) beginCall(ctx context.Context, evicted ClientID) (_ ClientID, sequence uint64, _ error) {
	if err := acquireSlot(ctx, s.lock); err != nil {
		return 0, 0, err
	}
	defer func() { <-s.lock }()
	if s.client == 0 || s.client == evicted {
		_, _, err := retryCall(ctx, func() (_ Result, err error) {
			s.client, err = s.group.RegisterClient(ctx, len(s.slots))
			return Result{Outcome: NotLeader}, err
		})
		if errors.Is(err, ErrNotLeader) {
			return 0, 0, err
		} else if err != nil { // the outcome in err is the registration's, and not the command's
			return 0, 0, errors.Join(fmt.Errorf("%w: register a client: %s", ErrNotLeader, err.Error()), findPermanentCause(err), ctx.Err())
		}
	}
	if err := acquireSlot(ctx, s.slots[(s.lastSequence+1)%uint64(len(s.slots))]); err != nil {
		return 0, 0, err
	}
	s.lastSequence++
	return s.client, s.lastSequence, nil
}

func acquireSlot(ctx context.Context, slot chan<- struct{}) error {
	select {
	case slot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrNotLeader, getContextError(ctx))
	}
}

// retryCall repeats call while its error is transient. hasEarlierUnknown says that an attempt before the last was Unknown.
func retryCall(ctx context.Context, call func() (Result, error)) (_ Result, hasEarlierUnknown bool, _ error) {
	var unknownErr error
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		result, err := call()
		if !isTransient(err) || result.Outcome == Committed || ctx.Err() != nil {
			if result.Outcome == NotLeader && unknownErr != nil {
				result.Outcome, err = Unknown, errors.Join(unknownErr, findPermanentCause(err), ctx.Err())
			}
			return result, unknownErr != nil, err
		}
		if result.Outcome == Unknown {
			unknownErr = err
		}
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-ctx.Done():
		}
	}
}

// isTransient reports whether a repetition with the same sequence number can succeed after err.
func isTransient(err error) bool {
	isCause := func(cause error) bool { return errors.Is(err, cause) }
	isRefused := isCause(ErrClientEvicted) || isCause(ErrSequenceExpired) || isCause(ErrSequenceReused)
	return isCause(ErrTimeout) || IsRetryable(err) || isCause(ErrOutcomeUnknown) && !isRefused && findPermanentCause(err) == nil
}

// Close unregisters the session's client, which otherwise stays until it is evicted. A later Propose registers another.
func (s *Session) Close(ctx context.Context) error {
	if err := acquireSlot(ctx, s.lock); err != nil {
		return err
	}
	defer func() { <-s.lock }()
	client := s.client
	if s.client = 0; client == 0 {
		return nil
	}
	return s.group.UnregisterClient(ctx, client)
}
