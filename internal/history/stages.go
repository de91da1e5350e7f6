package history

import (
	"encoding/binary"
	"iter"
	"time"
)

// Stage is a part of a request's latency.
type Stage uint8

// The stages of a request add up to its latency. A write with a ProposalTrace on the client's machine has the parts of
// StageTransit and StageCall instead of these two.
const (
	StageClient  Stage = iota // from the intended time to the first attempt
	StageRetries              // from there to the successful attempt
	StagePacer                // Attempt.WriteDelay
	StageTransit              // the rest of the attempt, outside the host's library call
	StageRequest              // the part of StageTransit before the call
	StageReply                // the part of StageTransit after the call
	StageCall                 // Attempt.CallDuration
	StageRounds               // ProposalTrace.QueueTime
	StageLog                  // ProposalTrace.CommitTime
	StageApply                // the rest of the call
	StageCount
)

func (s Stage) String() string {
	return [StageCount]string{"client", "retries", "pacer", "transit", "request", "reply", "call", "rounds", "log", "apply"}[s]
}

// StageTimes is indexed by Stage.
type StageTimes [StageCount]time.Duration

// ProposalTrace is a host's view of a committed proposal; see termraft.SlowProposal.
type ProposalTrace struct {
	Index                            uint64
	End                              Time
	QueueTime, CommitTime, ApplyTime time.Duration
}

type proposalKey struct {
	host  int
	index uint64
}

// RecordProposal records a proposal to group on this process's host.
func (r *Recorder) RecordProposal(group uint64, trace ProposalTrace) {
	s := r.getStream(group)
	buffer := s.appendTime(binary.AppendUvarint(append(s.beginRecord(), recordProposal), trace.Index), trace.End)
	s.endRecord(appendDuration(appendDuration(appendDuration(buffer, trace.QueueTime), trace.CommitTime), trace.ApplyTime))
}

func (c *codec) readProposal(d *decoder) ProposalTrace {
	return ProposalTrace{d.readUvarint(), c.readTime(d), d.readDuration(), d.readDuration(), d.readDuration()}
}

// attemptTimes describes the successful attempt of a request, in microseconds.
type attemptTimes struct{ duration, writeDelay, callDuration int32 }

func getAttemptTimes(attempt *Attempt) attemptTimes {
	return attemptTimes{
		int32(attempt.End.Sub(attempt.Start).Microseconds()), int32(attempt.WriteDelay.Microseconds()),
		int32(attempt.CallDuration.Microseconds()),
	}
}

// StagedRequest is a successful request.
type StagedRequest struct {
	Intended Time
	Host     int
	Read     bool
	// AttemptDuration and CallDuration are those of the successful attempt.
	AttemptDuration, CallDuration time.Duration
	Stages                        StageTimes
}

// IterateStagedRequests yields the measured requests that succeeded. The value is valid only until the next one.
func (o *Operations) IterateStagedRequests() iter.Seq[*StagedRequest] {
	return func(yield func(*StagedRequest) bool) {
		var staged StagedRequest
		for i := range o.requests {
			if r := &o.requests[i]; !r.unmeasured && r.status == statusCommitted {
				if staged = o.splitLatency(r); !yield(&staged) {
					return
				}
			}
		}
	}
}

func (o *Operations) splitLatency(r *requestRecord) StagedRequest {
	attempt := time.Duration(r.attempt.duration) * time.Microsecond
	call := min(time.Duration(r.attempt.callDuration)*time.Microsecond, attempt)
	staged := StagedRequest{Intended: r.intended, Host: int(r.host), Read: r.read, AttemptDuration: attempt, CallDuration: call}
	stages := &staged.Stages
	stages[StageClient], stages[StageRetries] = r.firstStart.Sub(r.intended), r.end.Sub(r.firstStart)-attempt
	stages[StagePacer] = min(time.Duration(r.attempt.writeDelay)*time.Microsecond, attempt-call)
	transit := attempt - call - stages[StagePacer]
	trace, isTraced := o.proposals[proposalKey{int(r.host), r.index}]
	if r.read || !isTraced {
		stages[StageTransit], stages[StageCall] = transit, call
		return staged
	}
	// The host reads trace.End in a callback, which can run after the reply has left.
	stages[StageReply] = min(max(r.end.Sub(trace.End), 0), transit)
	stages[StageRequest] = transit - stages[StageReply]
	stages[StageRounds] = min(trace.QueueTime, call)
	stages[StageLog] = min(trace.CommitTime, call-stages[StageRounds])
	stages[StageApply] = call - stages[StageRounds] - stages[StageLog]
	return staged
}

// IterateProposals yields the end and the stages of each ProposalTrace of this machine's hosts.
func (o *Operations) IterateProposals() iter.Seq2[Time, StageTimes] {
	return func(yield func(Time, StageTimes) bool) {
		for _, trace := range o.proposals {
			if !yield(trace.End, StageTimes{StageRounds: trace.QueueTime, StageLog: trace.CommitTime, StageApply: trace.ApplyTime}) {
				return
			}
		}
	}
}
