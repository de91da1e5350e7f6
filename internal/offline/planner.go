package offline

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// survivingReplica is one replica in a survivor's report.
type survivingReplica struct {
	*Replica
	host *Report
}

// recoveryPlanner decides from the reports and the lost hosts alone, so that all survivors choose the same source.
type recoveryPlanner struct {
	options  *RecoveryOptions
	hostID   wire.HostID
	replicas map[wire.GroupID][]survivingReplica // those of members, ascending by host
	recovery storage.Recovery
}

func newRecoveryPlanner(options *RecoveryOptions, own *Inspection) *recoveryPlanner {
	p := &recoveryPlanner{
		options: options, hostID: own.HostID, replicas: make(map[wire.GroupID][]survivingReplica),
		recovery: storage.Recovery{
			Host: own.HostID, Sequence: own.Log.Host.Sequence, LostGenerations: options.listLostGenerations(),
			Promotions: make(map[wire.GroupID]storage.Promotion), Discards: make(map[wire.GroupID]bool),
		},
	}
	reports := slices.SortedFunc(slices.Values(options.Reports), func(a, b Report) int {
		return cmp.Compare(a.HostID, b.HostID)
	})
	for i := range reports {
		p.recovery.Incarnation = cmp.Or(p.recovery.Incarnation, reports[i].Incarnation)
		for j := range reports[i].Replicas {
			if replica := &reports[i].Replicas[j]; replica.isOfMember(reports[i].HostID) {
				p.replicas[replica.Group] = append(p.replicas[replica.Group], survivingReplica{replica, &reports[i]})
			}
		}
	}
	return p
}

// isOfMember reports whether the replica has a log, and host has not been removed from its group. The log of a removed
// host says nothing about the group, which may have moved on to hosts that it does not name.
func (r *Replica) isOfMember(host wire.HostID) bool {
	return !r.State.Removed && r.HasHost(host)
}

func findReplica(replicas []survivingReplica, host wire.HostID) *survivingReplica {
	if i := slices.IndexFunc(replicas, func(r survivingReplica) bool { return r.host.HostID == host }); i >= 0 {
		return &replicas[i]
	}
	return nil
}

var (
	errOutdatedReport = errors.New("the replica has changed since this host's report; inspect all survivors again")
	errMissingReport  = errors.New("pass the reports of all survivors")
)

// planGroup returns the plan for this host's replica as it is stored now, and adds its changes to p.recovery.
func (p *recoveryPlanner) planGroup(current *Replica) (Decision, error) {
	plan := Decision{Action: Keep}
	replicas := p.replicas[current.Group]
	reported := findReplica(replicas, p.hostID)
	if !current.isOfMember(p.hostID) || reported != nil && current.isRecoveryOf(reported.Replica) {
		return plan, nil
	}
	if reported == nil {
		return plan, errOutdatedReport
	}
	candidates, err := selectLatestLineage(replicas)
	if err != nil {
		return plan, err
	}
	source := selectNewest(candidates)
	hasQuorum := p.hasMajority(candidates, source.Voters) &&
		(len(source.Outgoing) == 0 || p.hasMajority(candidates, source.Outgoing))
	if hasQuorum && reported.Lineage == source.Lineage {
		return plan, nil
	}
	if current.Lineage != reported.Lineage || current.Last != reported.Last {
		return plan, errOutdatedReport
	}
	if !hasQuorum {
		if source, err = p.selectSource(candidates); err != nil {
			return plan, err
		}
	}
	plan = Decision{Source: source.host.HostID, SourceLast: source.Last, SourceCommitIndex: source.CommitIndex}
	if plan.Source == p.hostID {
		plan.Action = Promote
		p.recovery.Promotions[current.Group], err = p.buildPromotion(source, candidates)
	} else {
		plan.Action = Discard
		p.recovery.Discards[current.Group] = true
	}
	return plan, err
}

func (r *Replica) isRecoveryOf(earlier *Replica) bool {
	return storage.IsRecoveryOf(r.Lineage, r.Last.Term, earlier.Lineage, earlier.Last.Term)
}

// selectNewest returns the replica with the most up-to-date log. Among equals, the choice differs by group, which
// spreads the load of the rejoining learners over the survivors.
func selectNewest(replicas []survivingReplica) survivingReplica {
	offset := int(uint64(replicas[0].Group) % uint64(len(replicas)))
	return slices.MaxFunc(slices.Concat(replicas[offset:], replicas[:offset]), func(a, b survivingReplica) int {
		return cmp.Or(cmp.Compare(a.Last.Term, b.Last.Term), cmp.Compare(a.Last.Index, b.Last.Index))
	})
}

// selectLatestLineage drops the replicas that an earlier recovery has superseded.
func selectLatestLineage(replicas []survivingReplica) ([]survivingReplica, error) {
	newest := selectNewest(replicas)
	if newest.Group == wire.CatalogGroup { // catalogs are ordered by lineage
		newest = slices.MaxFunc(replicas, func(a, b survivingReplica) int { return cmp.Compare(a.Lineage, b.Lineage) })
	}
	var selected []survivingReplica
	for _, replica := range replicas {
		if replica.Lineage == newest.Lineage {
			selected = append(selected, replica)
		} else if newest.Group != wire.CatalogGroup && !newest.isRecoveryOf(replica.Replica) {
			return nil, fmt.Errorf("hosts %d and %d hold unrelated groups with this id; declare one of the hosts lost",
				newest.host.HostID, replica.host.HostID)
		}
	}
	return selected, nil
}

func (p *recoveryPlanner) hasReport(host wire.HostID) bool {
	return slices.ContainsFunc(p.options.Reports, func(report Report) bool { return report.HostID == host })
}

// hasMajority counts a voter that is not lost, unless its report shows that it no longer has that replica id.
func (p *recoveryPlanner) hasMajority(replicas []survivingReplica, voters []wire.Member) bool {
	count := 0
	for _, voter := range voters {
		replica := findReplica(replicas, voter.Host)
		if replica != nil && replica.State.Replica == voter.Replica && replica.host.IsIntact ||
			!p.hasReport(voter.Host) && !slices.Contains(p.options.LostHosts, voter.Host) {
			count++
		}
	}
	return count > len(voters)/2
}

// selectSource returns the newest readable replica that has every entry that any survivor knows to be committed.
func (p *recoveryPlanner) selectSource(replicas []survivingReplica) (survivingReplica, error) {
	newest := selectNewest(replicas)
	for _, host := range newest.ListHosts() {
		if !p.hasReport(host) && !slices.Contains(p.options.LostHosts, host) {
			return newest, fmt.Errorf("it has no majority, and host %d may hold a newer log; "+
				"%w, or declare host %[1]d lost", host, errMissingReport)
		}
	}
	readable := slices.DeleteFunc(slices.Clone(replicas), func(r survivingReplica) bool {
		return r.SnapshotError != ""
	})
	if len(readable) == 0 {
		return newest, fmt.Errorf("no survivor has a readable snapshot; delete the group or restore a backup: %s",
			newest.SnapshotError)
	}
	committed := slices.MaxFunc(readable, func(a, b survivingReplica) int {
		return cmp.Compare(a.CommitIndex, b.CommitIndex)
	})
	index := committed.CommitIndex
	return selectNewestWithState(slices.DeleteFunc(slices.Clone(readable), func(r survivingReplica) bool {
		return r.Last.Index < index || r.getTerm(index) != committed.getTerm(index)
	}), readable)
}

// selectNewestWithState returns the newest of candidates. It refuses one that has lost its database while another of
// survivors has the state, which the recovery would discard. If none has it, the other groups are still recovered.
func selectNewestWithState(candidates, survivors []survivingReplica) (survivingReplica, error) {
	newest := selectNewest(candidates)
	complete := slices.DeleteFunc(survivors, func(r survivingReplica) bool { return r.DatabaseLost })
	if !newest.DatabaseLost || len(complete) == 0 {
		return newest, nil
	}
	other := selectNewest(complete)
	if other.Last == newest.Last {
		return other, nil
	}
	return newest, fmt.Errorf("host %d has the newest log, but not its database; start it once with that or a "+
		"copy from host %d and inspect it again, or declare host %[1]d lost, which loses the entries after %[3]d",
		newest.host.HostID, other.host.HostID, other.Last.Index)
}

// buildPromotion keeps the members of the newest membership, and any replacement that is in progress.
func (p *recoveryPlanner) buildPromotion(
	source survivingReplica, replicas []survivingReplica,
) (promotion storage.Promotion, err error) {
	lastTerm := slices.MaxFunc(replicas, func(a, b survivingReplica) int {
		return cmp.Compare(a.State.Term, b.State.Term)
	}).State.Term
	if promotion.Term, err = storage.ComputeRecoveryTerm(lastTerm, time.Time{}, p.options.UsedTerm); err != nil {
		return promotion, err
	}
	if source.Group == wire.CatalogGroup {
		return promotion, nil // as a learner, a lost host would be promoted before its directory is emptied
	}
	newest, hostID := selectNewest(replicas), source.host.HostID
	var members []wire.Learner
	for _, voter := range newest.Voters {
		members = append(members, wire.Learner{Host: voter.Host})
	}
	members = append(members, newest.Learners...)
	var replaced wire.HostID
	if i := slices.IndexFunc(members, func(member wire.Learner) bool { return member.Host == hostID }); i >= 0 {
		replaced = members[i].Replaces
	}
	promotion.Learners = slices.DeleteFunc(members, func(member wire.Learner) bool {
		return member.Host == hostID || member.Host == replaced
	})
	promotion.NonVoters = slices.DeleteFunc(slices.Clone(newest.NonVoters), func(host wire.HostID) bool {
		return host == hostID
	})
	return promotion, nil
}
