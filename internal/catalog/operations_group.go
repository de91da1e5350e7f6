package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The errors of the operations on groups.
var (
	ErrGroupExists   = errors.New("the group exists already")
	ErrGroupNotFound = errors.New("the group does not exist")
)

// destroyRequest asks a member of a group to commit the group's last membership.
type destroyRequest struct {
	Group   wire.GroupID `json:"group"`
	Lineage uint64       `json:"lineage"`
}

// startGroupCall starts a call that passes the record of id to handleRecord after each of its exchanges.
func (a *Agent) startGroupCall(id wire.GroupID, handleRecord func(call *Call, record *catalogstate.GroupRecord)) *Call {
	pollInterval := minCallPollInterval.ToDuration(a.config.ElectionTimeout)
	return a.startCall(&Call{
		query: catalogstate.Query{Groups: []wire.GroupID{id}}, isRoutine: true,
		handleAnswer: func(call *Call, received *catalogstate.Answer) {
			call.action = nil
			handleRecord(call, cmp.Or(catalogstate.FindGroup(received.Groups, id), &catalogstate.GroupRecord{ID: id, State: catalogstate.GroupPending}))
			if call.action == nil {
				call.nextAt = a.now + pollInterval
				pollInterval = min(2*pollInterval, maxCallPollInterval.ToDuration(a.config.ElectionTimeout))
			}
		},
	})
}

// CreateGroup begins the creation of a group with voters, in ascending order. It replaces an unfinished request.
// After a forced destruction it first waits for an answer from every included host other than skippedHosts.
func (a *Agent) CreateGroup(id wire.GroupID, voters []wire.HostID, skippedHosts ...wire.HostID) *Call {
	return a.createGroup(id, voters, 0, skippedHosts)
}

// CreateManagedGroup is CreateGroup on voterCount hosts that the planner chooses.
func (a *Agent) CreateManagedGroup(id wire.GroupID, voterCount int, skippedHosts ...wire.HostID) *Call {
	call := a.createGroup(id, nil, voterCount, skippedHosts)
	call.query.CountsDestinations = true
	return call
}

func (a *Agent) createGroup(id wire.GroupID, voters []wire.HostID, voterCount int, skippedHosts []wire.HostID) *Call {
	var sent *catalogstate.Action
	creation := a.startGroupCall(id, func(call *Call, record *catalogstate.GroupRecord) {
		isOwn := sent != nil && record.RequestID == sent.RequestID
		switch {
		case record.State == catalogstate.GroupCreated && isOwn:
			call.finish(nil)
		case record.State == catalogstate.GroupCreated:
			call.finish(ErrGroupExists)
		case a.client.destinationCount < voterCount:
			call.Err = cmp.Or(a.describeFill(), fmt.Errorf("the group needs %d hosts that run and have "+
				"Config.OnUnknownGroup, but there are %d", voterCount, a.client.destinationCount))
		case sent == nil || record.Generation == sent.Generation:
			if a.advanceFormerGroupCheck(call, record) {
				sent = a.buildCreateAction(record, voters, voterCount)
				call.action = sent
			}
		case record.State == catalogstate.GroupDestroyed:
			call.finish(errGroupDestroyed)
		case record.RequestedVoters == nil:
			call.Err = cmp.Or(a.describeFill(), errors.New("the catalog has not chosen the group's hosts"))
		default:
			call.Err = cmp.Or(a.describeFill(), record.DescribeWait(record.RequestedVoters))
			for _, host := range record.RequestedVoters {
				if record.FindEnrollment(host) == nil && voterCount == 0 { // the placement job notifies those that it chose
					a.send(host, &message{IsNotice: true})
				}
			}
		}
	})
	creation.formerGroup = &formerGroupCheck{voters: voters, skippedHosts: skippedHosts}
	return creation
}

func (a *Agent) buildCreateAction(record *catalogstate.GroupRecord, voters []wire.HostID, voterCount int) *catalogstate.Action {
	create := record.BuildAction(catalogstate.ActionCreate)
	create.Voters = voters
	create.VoterCount = voterCount
	create.RequestID = a.config.Random.Uint64() | 1
	create.MinTerm = a.environment.GetUnixMicroseconds()
	return create
}

// DestroyGroup begins the destruction of a group. Unless isForced is set, the group first ends its own log, so that it
// acknowledges nothing once its id can be used again. Its members then report that to the catalog.
func (a *Agent) DestroyGroup(id wire.GroupID, isForced bool) *Call {
	var first *catalogstate.GroupRecord
	return a.startGroupCall(id, func(call *Call, record *catalogstate.GroupRecord) {
		if a.client.isCollectingHostReports && record.State == catalogstate.GroupPending {
			call.Err = a.describeFill()
			return
		}
		first = cmp.Or(first, record)
		switch {
		case record.Version == 0:
			call.finish(ErrGroupNotFound)
		case record.State == catalogstate.GroupDestroyed || slices.Contains(record.DestroyedLineages, first.Lineage):
			call.finish(nil)
		case record.Generation != first.Generation:
			call.finish(errors.New("another call has created the group meanwhile"))
		case isForced || record.State == catalogstate.GroupPending:
			call.action = record.BuildAction(catalogstate.ActionDestroy)
		default:
			call.Err = fmt.Errorf("the group has not committed its end on hosts %v; "+
				"check that they run and reach each other", record.Voters)
			call.hasSentChange = true
			for _, host := range record.Voters {
				a.send(host, &message{Destroy: &destroyRequest{Group: id, Lineage: record.Lineage}})
			}
		}
	})
}

func (a *Agent) handleDestroyRequest(destroy *destroyRequest) {
	r := a.replicas.byID[destroy.Group]
	if r != nil && r.summary.Group != nil && r.summary.Latest != nil && r.summary.Latest.Lineage == destroy.Lineage {
		change := wire.MembershipChange{Kind: wire.ChangeDestroy}
		a.environment.Submit(r.summary.Group, &request.Request{EntryKind: wire.EntryMembership, Data: change.AppendTo(nil)})
	}
}

// LocateGroup begins the lookup of a group's record.
func (a *Agent) LocateGroup(id wire.GroupID) *Call {
	return a.startGroupCall(id, func(call *Call, record *catalogstate.GroupRecord) {
		if id == wire.CatalogGroup {
			record = &catalogstate.GroupRecord{Members: a.stored.Catalog}
		}
		switch {
		case record.State == catalogstate.GroupCreated:
			call.Groups = []*catalogstate.GroupRecord{record}
			call.finish(nil)
		case a.client.isCollectingHostReports && record.State == catalogstate.GroupPending:
			call.Err = a.describeFill()
		default:
			call.finish(ErrGroupNotFound)
		}
	})
}

// Synchronize begins a call that ends once the agent knows everything that the catalog had committed before.
// If listsGroups is set, it returns every record.
func (a *Agent) Synchronize(listsGroups bool) *Call {
	return a.startCall(&Call{
		query: catalogstate.Query{AllGroups: listsGroups, AllHosts: true},
		handleAnswer: func(call *Call, received *catalogstate.Answer) {
			call.Groups = received.Groups
			call.finish(nil)
		},
	})
}
