package remote

import (
	"errors"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const (
	// MaxRequestBytes is the size limit of [Request].Data. It equals termraft's default MaxEntryBytes.
	MaxRequestBytes = 8 << 20
	// MaxValueBytes is the size limit of [Value].Data.
	MaxValueBytes = maxFrameBytes - maxReplyHeaderBytes
)

// Operation selects what a [Request] does.
type Operation uint8

const (
	// OperationPropose applies a command once, however many attempts that takes.
	OperationPropose Operation = iota
	// OperationProposeIdempotent needs no session in the group, but each attempt may apply the command, even after the
	// request is done.
	OperationProposeIdempotent
	// OperationRead passes a query to a replica's [Querier], after a read barrier.
	OperationRead
	// OperationRegisterSession is what the client sends by itself before its first OperationPropose in a group. It can
	// evict other clients' sessions. Only [ServerOptions].AuthorizeRequest sees it.
	OperationRegisterSession
	// OperationWatch is what [Client.WatchEvents] sends. [ServerOptions].AuthorizeRequest sees it with Keys set.
	OperationWatch
)

// Request is one command or read.
type Request struct {
	Group     termraft.GroupID
	Operation Operation
	// AllowSecondCopy lets the client duplicate an OperationProposeIdempotent that is merely slow, as it does with the
	// other operations. Set it if a duplicate is harmless after later commands too.
	AllowSecondCopy bool
	// IsUrgent keeps the request from waiting in the client behind those that are not: each kind has its own
	// MaxInFlightPerGroup. Its priority on the host is the choice of [ServerOptions].SelectPriority alone.
	IsUrgent bool
	// Data is the command or the query. It must not be modified until the request is done.
	Data []byte
	// Tag is for the caller's use.
	Tag uint64
	// StartedAt is the time from which RetryTimeout counts. The default is the time of the call. Set it if this request
	// continues the work of an earlier one.
	StartedAt time.Time
	// Deadline, if set, ends the request with context.DeadlineExceeded, as that of the context of [Client.Do] does. A host
	// drops a read whose deadline has passed.
	Deadline time.Time
	// MinIndex and MinTerm are the Index and Term of an earlier [Reply]. A read then sees that request and everything before
	// it. If both are set, which only a proposal's reply allows, a replica that has applied that entry answers without a read
	// barrier, so the read is not linearizable.
	MinIndex, MinTerm uint64
	// Keys are those of an OperationWatch.
	Keys termraft.KeySet
	// UpdateData, if set, replaces Data once the request has waited for [ClientConfig].MaxInFlightPerGroup, before its first attempt.
	// It is for a precondition that expires. It must not block, call the Client or modify Data.
	UpdateData func(Request) []byte
}

// Value is a service's result of a command or a query.
type Value struct {
	// Code is for the service's use, for example to say why a command had no effect.
	Code uint8
	Data []byte
}

// Reply is the result of an attempt or of a request.
type Reply struct {
	// Outcome, Index and Term are those of [termraft.Result]. A read that succeeded has the outcome Committed.
	Outcome     termraft.Outcome
	Index, Term uint64
	// Value is zero if Err is set.
	Value Value
	// Err is nil if the command was applied or the read succeeded. It matches termraft's errors with errors.Is.
	Err error
}

// isFromService reports whether the host has done its part: r holds the value or the error of Apply or Query.
func (r *Reply) isFromService() bool { return r.Err == nil || errors.Is(r.Err, ErrApplication) }

// Response is the final result of a request. Its Outcome covers all attempts: it is NotLeader only if none has applied
// the command, and none can.
type Response struct {
	Reply
	Request      Request
	AttemptCount int
}

// Attempt is one transmission of a request. Attempts overlap when a host is slow, so one may end after its request is
// done. So its Request.Data is a copy.
type Attempt struct {
	Reply
	Request Request
	// Number counts the attempts of a request from 1. It is 0, as is Host, if a watch has reached no host for RetryTimeout.
	Number          int
	Host            termraft.HostID
	SentAt, EndedAt time.Time
	// Replied is false if the connection failed first. Outcome is then Unknown, or NotLeader if the connection was
	// never established.
	Replied bool
	// CallDuration is the duration of the library call on the host, or 0 if none was made.
	CallDuration time.Duration
}

func validateRequestSize(data []byte) error {
	if len(data) > MaxRequestBytes {
		return fmt.Errorf("%w: the request has %d bytes, expected at most %d",
			termraft.ErrTooLarge, len(data), MaxRequestBytes)
	}
	return nil
}
