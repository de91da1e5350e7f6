package remote

import (
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/internal/watch"
)

// The causes that this package adds to those of package termraft.
var (
	// ErrInvalidRequest says that the request is malformed, or that [ServerOptions].Validate has refused it.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrGroupNotFound says that the catalog has no such group. In an [Attempt], it may only say that the host runs no replica.
	ErrGroupNotFound = errors.New("group not found")
	// ErrApplication goes with Committed: Apply or Query ran, and gave an error or a value that cannot be sent.
	ErrApplication = errors.New("application error")
	// ErrClientClosed says that [Client.Close] has ended the request, or has preceded it.
	ErrClientClosed = errors.New("the client is closed")
)

// errRequestForbidden is the refusal of a request, which every host would repeat. That of a connection may be one host's.
var errRequestForbidden = fmt.Errorf("%w request", access.ErrForbidden)

// errorKinds gives each cause its number in the protocol, where 0 is any other cause. The first match counts.
var errorKinds = [...]struct {
	number uint64
	cause  error
}{
	{18, ErrApplication}, // it may wrap any other cause
	{1, ErrInvalidRequest},
	{24, errRequestForbidden},
	{2, access.ErrForbidden},
	{3, ErrGroupNotFound},
	{4, termraft.ErrTooLarge},
	{10, termraft.ErrHalted}, // the error of a committed entry also matches ErrApplyTimeout
	{5, termraft.ErrOverloaded},
	{6, termraft.ErrClosed},
	{7, termraft.ErrRemoved},
	{8, termraft.ErrApplyTimeout},
	{34, errAbandoned},
	{9, termraft.ErrTimeout},
	{17, termraft.ErrDiskFull},
	{19, termraft.ErrClientEvicted},
	{20, termraft.ErrValueUnavailable},
	{21, termraft.ErrSkipped},
	{22, termraft.ErrForwardLost},
	{23, termraft.ErrRebuilding},
	{30, watch.ErrEvicted},
	{31, termraft.ErrCompacted},
	{32, termraft.ErrUnknownPosition},
	{33, termraft.ErrNotWatchable},
}

func encodeCause(err error) uint64 {
	for _, kind := range errorKinds {
		if errors.Is(err, kind.cause) {
			return kind.number
		}
	}
	return 0
}

// decodeError returns the error that a host has sent.
func decodeError(outcome termraft.Outcome, number uint64, message string) error {
	decoded := &requestError{outcome: outcome, message: message}
	for _, kind := range errorKinds {
		if kind.number == number {
			decoded.cause = kind.cause
		}
	}
	return decoded
}

// isPermanent reports whether a request that failed with err would fail on every replica and on every retry.
func isPermanent(err error) bool {
	return errors.Is(err, ErrInvalidRequest) || errors.Is(err, termraft.ErrTooLarge) ||
		errors.Is(err, ErrApplication) || errors.Is(err, errRequestForbidden)
}

// isMisrouted reports whether err says that the host has no running replica that is a member of the group.
func isMisrouted(err error) bool {
	return errors.Is(err, ErrGroupNotFound) || errors.Is(err, termraft.ErrRemoved) || errors.Is(err, termraft.ErrClosed)
}

// requestError follows termraft's convention: it matches ErrNotLeader or ErrOutcomeUnknown according to the outcome,
// and otherwise it matches what its cause matches. It has no Unwrap method, which would expose the outcome of a cause
// that is the error of a single attempt.
type requestError struct {
	outcome termraft.Outcome
	cause   error
	message string
}

func (e *requestError) Error() string { return e.message }

func (e *requestError) Is(target error) bool {
	switch target {
	case termraft.ErrNotLeader:
		return e.outcome == termraft.NotLeader
	case termraft.ErrOutcomeUnknown:
		return e.outcome == termraft.Unknown
	case termraft.ErrOverloaded, termraft.ErrDiskFull, termraft.ErrForwardLost:
		// These tell the caller to repeat the request, and concern only the last attempt of one that may have committed.
		return e.outcome != termraft.Unknown && errors.Is(e.cause, target)
	default:
		return errors.Is(e.cause, target)
	}
}

// newFailure returns the Reply of a request or an attempt that failed in the client or in the server's own checks.
func newFailure(outcome termraft.Outcome, cause error) Reply {
	return Reply{Outcome: outcome, Err: &requestError{outcome: outcome, cause: cause, message: cause.Error()}}
}
