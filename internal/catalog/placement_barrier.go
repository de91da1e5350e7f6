package catalog

import (
	"errors"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The report of a manual change pins its group. So a placement waits until the catalog has the reports of all earlier
// changes, which only a linearizable read of the group can list. See journal/manual-changes.md.

// pinBarrier is the state of that wait.
type pinBarrier struct {
	id      uint64
	sendAt  time.Duration
	kind    pinQueryKind
	answers map[wire.HostID]*pinAnswer
	// versions finds the voters of the previous release, which ignore a pinQuery.
	versions survey
}

type pinQueryKind string

const (
	pinQueryLeader pinQueryKind = ""
	// Until the finalization, each voter answers these from registryContent.PlacedGroups.
	pinQueryReadMark  pinQueryKind = "read_mark"
	pinQueryStoreMark pinQueryKind = "store_mark"
)

// pinQuery asks a voter of Group for a pinAnswer with the same ID.
type pinQuery struct {
	ID    uint64       `json:"id"`
	Group wire.GroupID `json:"group"`
	Kind  pinQueryKind `json:"kind,omitempty"`
}

// pinAnswer describes the sender's latest membership. For pinQueryLeader, a read barrier precedes it.
type pinAnswer struct {
	ID              uint64        `json:"id"`
	Lineage         uint64        `json:"lineage"`
	PinnedAt        wire.Position `json:"pinned_at,omitzero"`
	NonVoterAddedAt wire.Position `json:"non_voter_added_at,omitzero"`
	// These answer the other kinds.
	Index uint64 `json:"index,omitempty"`
	Mark  *bool  `json:"mark,omitempty"` // nil if registryContent.PlacedGroups lacks the group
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
func (a *Agent) passPinBarrier(call *Call, record *GroupRecord) bool {
	call.Err = errMembershipUnconfirmed
	call.query.Hosts = sortHosts(slices.Concat(call.query.Hosts, record.Voters)) // for their addresses and versions
	if a.registry.GetMinProtocolVersion() >= protocol6Rules {
		for _, answer := range a.sendPinQueries(call, record.Voters, pinQuery{Group: record.ID, Kind: pinQueryLeader}).answers {
			if answer.Lineage == record.Lineage && !answer.PinnedAt.IsNewerThan(record.PinnedAt) &&
				!answer.NonVoterAddedAt.IsNewerThan(record.NonVoterAddedAt) {
				call.Err = nil
			}
		}
	} else if a.markAsPlaced(call, record) {
		call.Err = nil
	}
	return call.Err == nil
}

// sendPinQueries sends query to voters if that is due, and returns the barrier of call, which collects the answers.
func (a *Agent) sendPinQueries(call *Call, voters []wire.HostID, query pinQuery) *pinBarrier {
	if call.pinBarrier == nil || call.pinBarrier.kind != query.Kind {
		call.pinBarrier = &pinBarrier{id: a.config.Random.Uint64(), kind: query.Kind, answers: map[wire.HostID]*pinAnswer{}}
	}
	b := call.pinBarrier
	if a.now >= b.sendAt {
		b.sendAt, query.ID = a.now+operatorRetryInterval.ToDuration(a.config.ElectionTimeout), b.id
		for _, host := range voters {
			a.send(host, &message{PinQuery: &query})
		}
	}
	return b
}

func (a *Agent) handlePinQuery(sender wire.HostID, query *pinQuery) {
	r := a.replicas.byID[query.Group]
	if query.Kind != pinQueryLeader {
		if r != nil && r.summary.Latest != nil {
			a.handleMarkQuery(sender, query, r)
		}
		return
	}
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
			answer := &pinAnswer{ID: read.queryID, Lineage: membership.Lineage, PinnedAt: membership.PinnedAt, NonVoterAddedAt: membership.NonVoterAddedAt}
			a.send(read.sender, &message{PinAnswer: answer})
		}
		return isDone
	})
}

func (a *Agent) handlePinAnswer(sender wire.HostID, answer *pinAnswer) {
	for _, call := range a.calls {
		if call.pinBarrier != nil && call.pinBarrier.id == answer.ID {
			call.pinBarrier.answers[sender], call.nextAt = answer, a.now
		}
	}
}
