package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// PlaceGroup begins a call that records voterCount, or the ascending voters, as a group's placement. With neither, the
// group keeps the voters that it has after the move in progress. Any other placement needs a majority of the group,
// which orders it after the manual changes.
func (a *Agent) PlaceGroup(id wire.GroupID, voters []wire.HostID, voterCount int) *Call {
	return a.placeGroup(id, voters, func(*catalogstate.GroupRecord) int { return voterCount })
}

// ManageGroup is PlaceGroup with the number of voters that the group has once its changes in progress have finished.
func (a *Agent) ManageGroup(id wire.GroupID) *Call {
	return a.placeGroup(id, nil, func(record *catalogstate.GroupRecord) int {
		isReplacement := func(learner wire.Learner) bool { return learner.Replaces != 0 }
		addedCount := len(slices.DeleteFunc(slices.Clone(record.Learners), isReplacement))
		return cmp.Or(record.VoterCount, len(record.Target), len(record.Voters)+addedCount)
	})
}

func (a *Agent) placeGroup(id wire.GroupID, voters []wire.HostID, getVoterCount func(*catalogstate.GroupRecord) int) *Call {
	call := a.startGroupCall(id, func(call *Call, record *catalogstate.GroupRecord) {
		voterCount := getVoterCount(record)
		isReached := record.Target == nil && record.Move == nil && slices.Equal(record.Voters, voters)
		// The request is sent even if the group is managed already, so that it voids a deferredPin.
		hasVoterCount := record.VoterCount == voterCount && (voterCount == 0 || call.hasSentChange)
		i := slices.IndexFunc(voters, func(id wire.HostID) bool {
			host, exists := a.client.hosts[id]
			return !exists || host.DescribeForPlanner().IsLeaving
		})
		switch {
		case a.client.isCollectingHostReports && record.State == catalogstate.GroupPending:
			call.Err = a.describeFill()
		case record.State != catalogstate.GroupCreated:
			call.finish(ErrGroupNotFound)
		case i >= 0:
			call.finish(fmt.Errorf("%w: host %d has not joined the cluster, or is being decommissioned",
				request.ErrInvalidChange, voters[i]))
		case (voterCount > 0 || len(voters) > 0) && !a.passPinBarrier(call, record):
		case hasVoterCount && (isReached || slices.Equal(record.Target, voters)):
			call.finish(nil)
		default:
			call.action = record.BuildAction(catalogstate.ActionPlace)
			call.action.Voters = voters
			call.action.VoterCount = voterCount
			call.action.Since = a.client.version
		}
	})
	call.query.Hosts = voters
	return call
}

// ConfirmRepair begins a call that takes all silent hosts for dead.
func (a *Agent) ConfirmRepair() *Call {
	return a.startCall(&Call{handleAnswer: func(call *Call, received *catalogstate.Answer) {
		if call.action != nil {
			call.finish(nil)
		}
		call.action = &catalogstate.Action{Kind: catalogstate.ActionConfirmRepair, Since: received.Version}
	}})
}

// RecommissionHost begins a call that lets the planner use a leaving or vacated host again.
func (a *Agent) RecommissionHost(host wire.HostID) *Call {
	query := catalogstate.Query{Hosts: []wire.HostID{host}}
	return a.startCall(&Call{query: query, handleAnswer: func(call *Call, received *catalogstate.Answer) {
		switch record, exists := a.client.hosts[host]; {
		case !exists:
			call.finish(fmt.Errorf("%w: the catalog has no host %d", request.ErrInvalidChange, host))
		case record.IsDecommissioned:
			call.finish(fmt.Errorf("%w: host %d is decommissioned already", request.ErrInvalidChange, host))
		case record.IsLeaving || record.IsCordoned:
			call.action = &catalogstate.Action{Kind: catalogstate.ActionRecommission, Host: host, Since: received.Version}
		default:
			call.finish(nil)
		}
	}})
}

// pollDelayPerRecord slows the polls of a call whose answers are large.
const pollDelayPerRecord = 100 * time.Microsecond

// firstConditionTimeouts is the time, in election timeouts, for which a decommission waits until a starting host has
// reported its disk space. If that host has failed, the decommission begins, and makes no move to it.
const firstConditionTimeouts = 4

func isAwaitingCondition(record catalogstate.HostRecord) bool {
	host := record.DescribeForPlanner()
	return record.IsStarting && host.IsDestination()
}

// DecommissionHost begins the moves of host's replicas, and then its permanent exclusion. It changes nothing if some
// replica could not move.
func (a *Agent) DecommissionHost(host wire.HostID) *Call {
	var failAt, beginAt time.Duration
	var firstVersion uint64
	var conflict error // why the call withdraws its own request
	var isUnchecked bool
	check := decommissionCheck{host: host, probes: map[wire.HostID]*survey{}}
	return a.startCall(&Call{
		query: catalogstate.Query{AllHosts: true, GroupsOf: []wire.HostID{host}},
		handleAnswer: func(call *Call, received *catalogstate.Answer) {
			firstVersion = cmp.Or(firstVersion, received.Version)
			// The report of a removal, or the registration of a new host, may be on its way.
			failAt = cmp.Or(failAt, a.now+a.config.ElectionTimeout)
			beginAt = cmp.Or(beginAt, a.now+firstConditionTimeouts*a.config.ElectionTimeout)
			record := a.client.hosts[host]
			call.action = nil
			if record.IsDecommissioned {
				call.finish(nil)
				return
			}
			leaving := []wire.HostID{host}
			if !record.IsLeaving || isUnchecked {
				leaving = append(leaving, listEarlierLeavingHosts(&record, received.Hosts)...)
			}
			if !slices.Equal(leaving, call.query.GroupsOf) {
				call.query.GroupsOf, call.nextAt = leaving, a.now
				return
			}
			groups := listGroupsOf(received.Groups, host)
			isProbing, obstacle := a.checkDecommission(&check, received, leaving)
			if isUnchecked && record.IsLeaving { // a concurrent call may have taken effect since the last check
				isUnchecked, conflict = false, obstacle
			}
			obstacle = cmp.Or(a.describeFillForDecommission(), obstacle)
			call.Err = cmp.Or(obstacle, a.describeDecommissionWait(host, len(groups)))
			call.nextAt = a.now + operatorRetryInterval.ToDuration(a.config.ElectionTimeout) +
				time.Duration(len(received.Hosts)+len(groups))*pollDelayPerRecord
			switch {
			case conflict != nil && record.IsLeaving:
				call.action, call.nextAt = &catalogstate.Action{Kind: catalogstate.ActionRecommission, Host: host, Since: received.Version}, a.now
			case conflict != nil:
				call.finish(fmt.Errorf("%w: %w", request.ErrInvalidChange, conflict))
			case !record.IsLeaving && record.LeavingVersion > firstVersion:
				call.finish(fmt.Errorf("%w: another call has canceled the decommission", request.ErrInvalidChange))
			case record.IsLeaving && len(groups) > 0:
			case obstacle == nil && isProbing:
			case obstacle == nil && slices.ContainsFunc(received.Hosts, isAwaitingCondition) && a.now < beginAt:
			case obstacle == nil:
				isUnchecked = !record.IsLeaving
				call.action = &catalogstate.Action{Kind: catalogstate.ActionDecommission, Host: host, Since: received.Version}
				if !call.hasSentChange {
					call.nextAt = a.now
				}
			case a.now >= failAt && (!record.IsLeaving || a.client.isCollectingHostReports):
				call.finish(fmt.Errorf("%w: %w", request.ErrInvalidChange, obstacle))
			}
		},
	})
}

func (a *Agent) describeFillForDecommission() error {
	if err := a.describeFill(); err != nil {
		return fmt.Errorf("the catalog may not know all groups of that host: %w", err)
	}
	return nil
}

func (a *Agent) describeDecommissionWait(host wire.HostID, replicaCount int) error {
	if replicaCount == 0 {
		return fmt.Errorf("the catalog has not moved off host %d", host)
	}
	return cmp.Or(a.describeFill(), fmt.Errorf("%d replicas have not moved off host %d", replicaCount, host))
}
