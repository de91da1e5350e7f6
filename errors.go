package termraft

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The error of a call that failed wraps one of these, which says what is certain, and a cause.
var (
	// ErrNotLeader means [NotLeader]: the proposal was never appended to any log.
	ErrNotLeader = errors.New("termraft: not appended")
	// ErrOutcomeUnknown means [Unknown]: the proposal may have committed, or may still commit.
	ErrOutcomeUnknown = errors.New("termraft: outcome unknown")
	// ErrApplyTimeout goes with [Committed]: the call ended before this host applied the entry, so it has no value.
	// The cause need not be a timeout: after a panic in Apply it is [ErrHalted], and a host with a full disk does not wait.
	ErrApplyTimeout = errors.New("termraft: committed, but not applied on this host")
)

// The causes. A call that ends through its context wraps the context's error instead. [ErrOverloaded] and
// [ErrForwardLost] never go with [ErrOutcomeUnknown].
var (
	// ErrTimeout says that the call reached its deadline, which is early enough for it to return within two election
	// timeouts.
	ErrTimeout = request.ErrTimeout
	// ErrUpgradeNotFinalized says that the operation needs this release on every host, and [Host.FinalizeUpgrade].
	ErrUpgradeNotFinalized = wire.ErrUpgradeNotFinalized
	// ErrTermEnded says that the [Term] of the call has ended, or that the replica does not lead.
	ErrTermEnded = request.ErrTermEnded
	// ErrOverloaded says that the group has used its share of [Config].MaxPendingBytes, here or on its leader, or that
	// the host cannot keep up. Retry after a backoff.
	ErrOverloaded = request.ErrOverloaded
	// ErrDiskFull says that the volume of this host, or those of a majority of the group, have no space left for
	// commands. The hosts then compact their logs, so a call that [IsRetryable] may succeed after a backoff. If it
	// persists, delete a group or add space. It wraps syscall.ENOSPC.
	ErrDiskFull = request.ErrDiskFull
	// ErrTooLarge says that the proposal exceeds [Config].MaxEntryBytes.
	ErrTooLarge = request.ErrTooLarge
	// ErrClosed says that the group was stopped or the host was closed.
	ErrClosed = request.ErrClosed
	// ErrRemoved says that this host is no longer a member of the group.
	ErrRemoved = request.ErrRemoved
	// ErrInvalidChange says that a membership change or a transfer is impossible, such as removing the last voter.
	ErrInvalidChange = request.ErrInvalidChange
	// ErrHalted says that the state machine has panicked on this host, or that its replica's log conflicts with the
	// group's. [Status].Err says which, and what to do.
	ErrHalted = request.ErrHalted
	// ErrGroupLost, in [Status].Err, says that the catalog has the group, and that all its members have lost their data.
	ErrGroupLost = request.ErrGroupLost
	// ErrHostLost, in [Status].Err, says that this host's data directory was named as lost. It must be emptied to rejoin.
	// It may hold the only copy of some entries, so first save it with [BackupOptions].AllowStale.
	ErrHostLost = wire.ErrHostLost
	// ErrDiverged goes with [ErrHalted]: this replica's [StateHasher] has differed from a majority's. It stays halted,
	// also after a restart, until [Host.RebuildReplica].
	ErrDiverged = request.ErrDiverged
	// ErrRebuilding says that [Host.RebuildReplica] is replacing this replica's state. The replica serves again afterwards.
	ErrRebuilding = request.ErrRebuilding
	// ErrAppVersion says that a host's [Config].AppVersion is below that of [Term.RequireAppVersion].
	ErrAppVersion = request.ErrAppVersion
	// ErrSkipped says that this replica has caught up by a snapshot, and so has not seen the entries that may hold the
	// proposal.
	ErrSkipped = request.ErrSkipped
	// ErrForwardLost says that a proposal was lost on its way to the leader, or that the leader has rejected it and may have
	// accepted a later one of this host. It is safe to propose it again.
	ErrForwardLost = request.ErrForwardLost
)

var permanentCauses = [...]error{
	ErrTermEnded, ErrTooLarge, ErrClosed, ErrRemoved, ErrInvalidChange, ErrHalted, ErrInvalidSession,
	context.Canceled, context.DeadlineExceeded,
}

// refusalCauses tell the caller to repeat the call.
var refusalCauses = [...]error{ErrOverloaded, ErrForwardLost}

// IsRetryable reports whether the call was never appended, and whether the same call, on the same handle and with the
// same context, can succeed later. Any [ErrNotLeader] is safe to retry on another host.
func IsRetryable(err error) bool {
	return findPermanentCause(err) == nil && errors.Is(err, ErrNotLeader)
}

func findPermanentCause(err error) error {
	for _, cause := range permanentCauses {
		if errors.Is(err, cause) {
			return cause
		}
	}
	return nil
}

// outcomeErrors holds the error that says what is certain, for each outcome.
var outcomeErrors = [...]error{
	request.Unknown: ErrOutcomeUnknown, request.NotLeader: ErrNotLeader, request.Committed: ErrApplyTimeout,
}

// These errors are prepared once. An overloaded host must refuse cheaply, and a call that has reached its deadline must
// not allocate, which could make it wait for the garbage collector.
var (
	errOverloadRefusal = joinOutcomeAndCause(request.NotLeader, ErrOverloaded)
	timeoutErrors      = [...]error{
		request.Unknown:   joinOutcomeAndCause(request.Unknown, ErrTimeout),
		request.NotLeader: joinOutcomeAndCause(request.NotLeader, ErrTimeout),
		request.Committed: joinOutcomeAndCause(request.Committed, ErrTimeout),
	}
)

func joinOutcomeAndCause(outcome request.Outcome, cause error) error {
	isCause := func(target error) bool { return errors.Is(cause, target) }
	if outcome == request.Unknown && slices.ContainsFunc(refusalCauses[:], isCause) {
		// The refusal concerns only the last attempt of a call that was attempted again, so the error does not wrap it.
		return fmt.Errorf("%w: an earlier attempt may have been appended, and the last one failed: %s",
			ErrOutcomeUnknown, cause.Error())
	}
	return fmt.Errorf("%w: %w", outcomeErrors[outcome], cause)
}

func classifyError(result *request.Result) error {
	switch {
	case result.IsApplied:
		return result.Err
	case errors.Is(result.Err, ErrTimeout):
		return timeoutErrors[result.Outcome]
	case result.Outcome == request.NotLeader && errors.Is(result.Err, ErrOverloaded):
		return errOverloadRefusal
	}
	return joinOutcomeAndCause(result.Outcome, result.Err)
}
