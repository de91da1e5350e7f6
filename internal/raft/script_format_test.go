package raft

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func decodeAsBody[B wire.Body](decode func(*wire.Decoder) B) func(*wire.Decoder) wire.Body {
	return func(d *wire.Decoder) wire.Body { return decode(d) }
}

var bodyDecoders = map[wire.MessageKind]func(*wire.Decoder) wire.Body{
	wire.KindVoteRequest:         decodeAsBody(wire.DecodeVoteRequest),
	wire.KindVoteResponse:        decodeAsBody(wire.DecodeVoteResponse),
	wire.KindTimeoutNow:          decodeAsBody(wire.DecodeTimeoutNow),
	wire.KindTransferRequest:     decodeAsBody(wire.DecodeTransferRequest),
	wire.KindResignation:         func(*wire.Decoder) wire.Body { return wire.Resignation{} },
	wire.KindIdentity:            decodeAsBody(wire.DecodeIdentity),
	wire.KindMemberQuery:         func(*wire.Decoder) wire.Body { return wire.MemberQuery{} },
	wire.KindMemberQueryResponse: decodeAsBody(wire.DecodeMemberQueryResponse),
	wire.KindAppend:              decodeAsBody(wire.DecodeAppend),
	wire.KindAppendResponse:      decodeAsBody(wire.DecodeAppendResponse),
	wire.KindAppendRejection:     decodeAsBody(wire.DecodeAppendRejection),
	wire.KindHeartbeat:           decodeAsBody(wire.DecodeHeartbeat),
	wire.KindHeartbeatResponse:   decodeAsBody(wire.DecodeHeartbeatResponse),
	wire.KindCommitNotice:        decodeAsBody(wire.DecodeCommitNotice),
	wire.KindSnapshotOffer:       decodeAsBody(wire.DecodeSnapshotOffer),
	wire.KindReadRequest:         decodeAsBody(wire.DecodeReadRequest),
	wire.KindReadResponse:        decodeAsBody(wire.DecodeReadResponse),
	wire.KindRedundancyRequest:   decodeAsBody(wire.DecodeRedundancyRequest),
	wire.KindRedundancyResponse:  decodeAsBody(wire.DecodeRedundancyResponse),
	wire.KindBatch:               decodeAsBody(wire.DecodeBatch),
	wire.KindBatchDurable:        decodeAsBody(wire.DecodeBatchDurable),
	wire.KindBatchCommitted:      decodeAsBody(wire.DecodeBatchCommitted),
}

// getPlainKind returns the name of the message's type, or of the one that it stands for in a batch.
func (m *scriptMessage) getPlainKind() string {
	name := m.decodeBody().Type().Name()
	plainNames := map[string]string{"Batch": "Append", "BatchDurable": "AppendResponse", "BatchCommitted": "CommitNotice"}
	return cmp.Or(plainNames[name], name)
}

func (m *scriptMessage) decodeBody() reflect.Value {
	decoder := wire.NewDecoder(m.body)
	return reflect.ValueOf(bodyDecoders[m.envelope.Kind](&decoder))
}

// String omits the fields that are zero or random.
func (m *scriptMessage) String() string {
	body := m.decodeBody()
	words := []string{fmt.Sprintf("%d->%d term=%d %s", m.from, m.to, m.envelope.Term, body.Type().Name())}
	for field, value := range body.Fields() {
		if !value.IsZero() && field.Name != "Campaign" {
			words = append(words, strings.TrimSuffix(field.Name+"="+formatField(value), "=true"))
		}
	}
	return strings.Join(words, " ")
}

func formatField(field reflect.Value) string {
	switch value := field.Interface().(type) {
	case wire.Position:
		return formatPosition(value)
	case wire.Snapshot:
		return formatPosition(value.Position)
	case wire.AttemptID:
		return fmt.Sprint(value.Sequence)
	case []wire.Entry:
		return formatList(value, formatEntry)
	case []wire.TermStart:
		return formatList(value, func(start wire.TermStart) string { return formatPosition(start.Position) })
	}
	return fmt.Sprint(field)
}

func formatList[T any](items []T, formatItem func(T) string) string {
	var words []string
	for _, item := range items {
		words = append(words, formatItem(item))
	}
	return "[" + strings.Join(words, " ") + "]"
}

func formatPosition(p wire.Position) string { return fmt.Sprintf("%d/%d", p.Index, p.Term) }

func formatEntry(entry wire.Entry) string {
	content := string(entry.Data)
	switch entry.Kind {
	case wire.EntryNoop:
		content = "noop"
	case wire.EntryMembership:
		content = formatMembership(decodeEntryMembership(&entry))
	}
	return formatPosition(entry.Position()) + ":" + content
}

// formatMembership returns the voters' hosts, then "&" and the outgoing ones, then "+" and each learner, with ">" and
// the host that it replaces, then "~" and each non-voter. Host ids have one digit.
func formatMembership(membership *wire.Membership) string {
	var text []byte
	for _, voter := range membership.Voters {
		text = fmt.Append(text, voter.Host)
	}
	if membership.IsJoint() {
		text = append(text, '&')
	}
	for _, voter := range membership.Outgoing {
		text = fmt.Append(text, voter.Host)
	}
	for _, learner := range membership.Learners {
		text = fmt.Appendf(text, "+%d", learner.Host)
		if learner.Replaces != 0 {
			text = fmt.Appendf(text, ">%d", learner.Replaces)
		}
	}
	for _, host := range membership.NonVoters {
		text = fmt.Appendf(text, "~%d", host)
	}
	return string(text)
}

func formatRole(r *Replica) string {
	switch {
	case r.GetHaltError() != nil:
		return "halted"
	case r.IsLeader():
		return "leader"
	case r.IsCampaigning():
		return "candidate"
	case r.IsRemoved():
		return "removed"
	case r.GetLastIndex() > 0 && r.IsRecovering():
		return "recovering"
	case r.IsVoter():
		return "follower"
	}
	return "learner"
}

func formatStatus(r *Replica) string {
	last, commit := r.GetStreamedIndexes()
	return fmt.Sprintf("role=%s term=%d leader=%d commit=%d last=%s members=%s", formatRole(r), r.GetTerm(),
		r.GetLeader(), commit, formatPosition(wire.Position{Index: last, Term: r.log.lastTerm}), formatMembership(r.GetMembership()))
}

// formatDetails returns the values that only the command "expect" uses.
func formatDetails(r *Replica) string {
	return fmt.Sprintf(
		"applied=%d read=%d redundant=%t promotable=%t serving=%t forwarding=%t lost-majority=%t offer=%t",
		r.applied, r.confirmedRead.Index, r.confirmedRedundancy.Sequence != 0, r.HasPromotable(), r.IsServingLeader(),
		r.CanForward(), r.GetLeaderlessReason() == LeaderlessLostMajority, r.offer != nil)
}
