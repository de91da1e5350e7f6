package catalog

import (
	"errors"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The report of a manual change pins its group. So a placement waits until the catalog has the reports of all earlier
// changes, which only a linearizable read of the group can list. See journal/manual-changes.md.

// pinBarrier is the state of that wait.
type pinBarrier struct {
	id     uint64
	sendAt time.Duration
	answer *pinAnswer // nil until the group's leader has answered
}

// pinQuery asks the leader of Group for a pinAnswer with the same ID.
type pinQuery struct {
	ID    uint64       `json:"id"`
	Group wire.GroupID `json:"group"`
}

// pinAnswer describes the leader's latest membership after a read barrier.
type pinAnswer struct {
	ID              uint64        `json:"id"`
	Lineage         uint64        `json:"lineage"`
	PinnedAt        wire.Position `json:"pinned_at,omitzero"`
	NonVoterAddedAt wire.Position `json:"non_voter_added_at,omitzero"`
}

// pinRead is the read barrier for a pinQuery of sender.
type pinRead struct {
	queryID     uint64
	sender      wire.HostID
	group       *task.Group
	call        request.Request
	environment Environment
}

// HandleDone implements request.Listener.
func (r *pinRead) HandleDone() { r.environment.Wake() }

// maxPinReads bounds Agent.pinReads. The sender repeats a query that is dropped.
const maxPinReads = 1024

var errMembershipUnconfirmed = errors.New("a majority of the group's voters has yet to confirm its membership")

// passPinBarrier reports whether record shows every manual change that was committed before call began.
func (a *Agent) passPinBarrier(call *Call, record *catalogstate.GroupRecord) bool {
	if a.registry.GetMinProtocolVersion() < catalogstate.Protocol6Rules {
		return true // no membership has PinnedAt
	}
	if call.pinBarrier == nil {
		call.pinBarrier = &pinBarrier{id: a.config.Random.Uint64()}
	}
	b := call.pinBarrier
	if b.answer != nil && b.answer.Lineage == record.Lineage && !b.answer.PinnedAt.IsNewerThan(record.PinnedAt) &&
		!b.answer.NonVoterAddedAt.IsNewerThan(record.NonVoterAddedAt) {
		call.Err = nil
		return true
	}
	call.Err = errMembershipUnconfirmed
	call.query.Hosts = catalogstate.SortHosts(slices.Concat(call.query.Hosts, record.Voters)) // for their addresses
	if a.now >= b.sendAt {
		b.sendAt = a.now + operatorRetryInterval.ToDuration(a.config.ElectionTimeout)
		for _, host := range record.Voters {
			a.send(host, &message{PinQuery: &pinQuery{ID: b.id, Group: record.ID}})
		}
	}
	return false
}

func (a *Agent) handlePinQuery(sender wire.HostID, query *pinQuery) {
	r := a.replicas.byID[query.Group]
	if r == nil || r.summary.Group == nil || !r.summary.Group.GetView().IsLeader || len(a.pinReads) >= maxPinReads {
		return
	}
	read := &pinRead{queryID: query.ID, sender: sender, group: r.summary.Group, environment: a.environment}
	read.call.Kind = request.KindRead
	read.call.SetListener(read)
	a.pinReads = append(a.pinReads, read)
	a.environment.Submit(read.group, &read.call)
}

// answerPinQueries answers the queries whose read barriers have succeeded.
func (a *Agent) answerPinQueries() {
	a.pinReads = slices.DeleteFunc(a.pinReads, func(read *pinRead) bool {
		isDone := read.call.IsDone()
		if isDone && read.call.GetResult().Err == nil {
			membership := read.group.GetView().Membership
			answer := &pinAnswer{
				ID: read.queryID, Lineage: membership.Lineage, PinnedAt: membership.PinnedAt, NonVoterAddedAt: membership.NonVoterAddedAt,
			}
			a.send(read.sender, &message{PinAnswer: answer})
		}
		return isDone
	})
}

func (a *Agent) handlePinAnswer(answer *pinAnswer) {
	for _, call := range a.calls {
		if call.pinBarrier != nil && call.pinBarrier.id == answer.ID {
			call.pinBarrier.answer, call.nextAt = answer, a.now
		}
	}
}
