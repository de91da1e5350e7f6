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
	replicas map[wire.GroupID][]survivingReplica // those with a log, ascending by host
	recovery storage.Recovery
	// otherSurvivors lists the hosts of the reports, other than hostID.
	otherSurvivors []wire.HostID
	// maxTerm is the highest term of any group in the reports.
	maxTerm uint64
}

func newRecoveryPlanner(options *RecoveryOptions, own *Inspection) *recoveryPlanner {
	p := &recoveryPlanner{
		options: options, hostID: own.HostID, replicas: make(map[wire.GroupID][]survivingReplica),
		recovery: storage.Recovery{
			Host: own.HostID, Sequence: own.Log.Host.Sequence, LostGenerations: options.listLostGenerations(),
			Promotions: make(map[wire.GroupID]storage.Promotion), Discards: make(map[wire.GroupID]wire.Retention),
			FinalizesUpgrade: options.FinalizeUpgrade,
		},
	}
	reports := slices.SortedFunc(slices.Values(options.Reports), func(a, b Report) int {
		return cmp.Compare(a.HostID, b.HostID)
	})
	for i := range reports {
		p.recovery.Incarnation = cmp.Or(p.recovery.Incarnation, reports[i].Incarnation)
		if reports[i].HostID != own.HostID {
			p.otherSurvivors = append(p.otherSurvivors, reports[i].HostID)
		}
		for j := range reports[i].Replicas {
			p.maxTerm = max(p.maxTerm, reports[i].Replicas[j].State.Term)
			if replica := &reports[i].Replicas[j]; replica.Last.Index > 0 {
				p.replicas[replica.Group] = append(p.replicas[replica.Group], survivingReplica{replica, &reports[i]})
			}
		}
	}
	return p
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

// groupPlan is what all survivors decide about one group id.
type groupPlan struct {
	history
	// source is promoted, unless the candidates have a quorum.
	source    survivingReplica
	hasQuorum bool
}

// promotesEntriesOf reports whether the plan promotes a log that makes that of replica redundant. A former member that
// kept such a log could not join the new lineage. The catalog replaces its own replicas.
func (p *groupPlan) promotesEntriesOf(replica *Replica) bool {
	if len(p.candidates) == 0 || p.hasQuorum || p.source.DatabaseLost || replica.Group == wire.CatalogGroup {
		return false
	}
	if p.source.Lineage == replica.Lineage {
		return p.source.coversPosition(replica.Last)
	}
	// The promotion replaces RecoveredAfter, which is the only evidence that an earlier recovery has kept those entries.
	return wire.IsRecoveredLineage(p.source.Lineage, replica.Lineage) && wire.IsCoveredByRecovery(replica.Last, p.source.RecoveredAfter)
}

// hasServed reports whether the group continues without a promotion, of this recovery or of one that has yet to serve.
func (p *groupPlan) hasServed() bool {
	return p.hasQuorum && p.source.findRecoveredPosition().Index == 0
}

// selectRetention returns until when replica, which is not the source, keeps its log.
func (p *groupPlan) selectRetention(replica survivingReplica) wire.Retention {
	recoveredAfter, isContinued := p.source.getContinuedPosition(), wire.HaveSameOrigin(p.source.Lineage, replica.Lineage)
	if p.hasQuorum {
		recoveredAfter, isContinued = p.source.RecoveredAfter, wire.IsRecoveredLineage(p.source.Lineage, replica.Lineage)
	}
	if replica.Group == wire.CatalogGroup { // the agent would announce an outdated promotion
		isContinued = replica.findRecoveredPosition().Index == 0
	}
	switch {
	case !isContinued:
		return wire.RetainNone
	case wire.IsCoveredByRecovery(replica.Last, recoveredAfter):
		return wire.RetainUntilCovered
	}
	return wire.RetainUntilServed
}

// decideGroup may return a history together with an error.
func (p *recoveryPlanner) decideGroup(id wire.GroupID) (plan groupPlan, err error) {
	if plan.history, err = selectHistory(p.replicas[id], p.options.LostHosts); len(plan.candidates) == 0 {
		return plan, err
	}
	plan.source = selectNewest(plan.candidates)
	plan.hasQuorum = p.hasMajority(plan.candidates, plan.source.Voters) &&
		(len(plan.source.Outgoing) == 0 || p.hasMajority(plan.candidates, plan.source.Outgoing))
	mayServe := func(r survivingReplica) bool { return p.hasMajority(plan.ambiguous, r.Voters) }
	switch {
	case plan.hasQuorum && !slices.ContainsFunc(plan.ambiguous, mayServe):
		return plan, p.checkLoss(&plan)
	case err != nil:
		return groupPlan{}, err
	}
	if plan.source, err = p.selectSource(plan.candidates); err != nil {
		return plan, err
	}
	return plan, p.checkLoss(&plan)
}

// listPromotedGroups maps each group that any survivor promotes to the result of getReplacedLineage.
func (p *recoveryPlanner) listPromotedGroups() map[wire.GroupID]uint64 {
	lineages := map[wire.GroupID]uint64{}
	for id := range p.replicas {
		if plan, err := p.decideGroup(id); err == nil && len(plan.candidates) > 0 && !plan.hasQuorum {
			lineages[id] = plan.source.getReplacedLineage()
		}
	}
	return lineages
}

// getReplacedLineage returns the lineage in which lost hosts may still vote, or zero if an earlier recovery has recorded it.
func (r survivingReplica) getReplacedLineage() uint64 {
	if r.findRecoveredPosition().Index != 0 {
		return 0
	}
	return r.Lineage
}

// planDirectory returns a decision for each replica of own, which describes the directory of p.hostID.
func (p *recoveryPlanner) planDirectory(own *Report) (decisions []Decision, err error) {
	if err = p.checkExclusion(own); err != nil {
		return nil, err
	}
	decisions = make([]Decision, len(own.Replicas))
	var catalogErr error
	for i := range own.Replicas {
		if decisions[i], err = p.planGroup(survivingReplica{&own.Replicas[i], own}); own.Replicas[i].Group == wire.CatalogGroup {
			catalogErr = err
		} else if err != nil {
			return nil, fmt.Errorf("group %d: %w", own.Replicas[i].Group, err)
		}
	}
	// The recovery of a group must not require stopping a host that is only a member of the catalog.
	if catalogErr != nil && !errors.Is(catalogErr, errMissingReport) {
		return nil, fmt.Errorf("the catalog (group 0): %w", catalogErr)
	}
	if !own.IsFinalized && !p.options.FinalizeUpgrade && slices.ContainsFunc(decisions, func(d Decision) bool { return d.RetainsLog }) {
		return nil, fmt.Errorf("host %d must keep logs until the recovered groups serve, but %w; pass FinalizeUpgrade (--finalize) on "+
			"each survivor, after which no host of the cluster can run the previous release", own.HostID, wire.ErrUpgradeNotFinalized)
	}
	return decisions, nil
}

// checkOtherSurvivors fails if another survivor would refuse its part, so that no replica is discarded in favour of a log
// that is never promoted.
func (p *recoveryPlanner) checkOtherSurvivors() error {
	other := *p
	other.recovery = storage.Recovery{Promotions: make(map[wire.GroupID]storage.Promotion), Discards: make(map[wire.GroupID]wire.Retention)}
	for i := range p.options.Reports {
		report := &p.options.Reports[i]
		if other.hostID = report.HostID; other.hostID == p.hostID {
			continue
		}
		if _, err := other.planDirectory(report); err != nil {
			return fmt.Errorf("the recovery of host %d: %w", report.HostID, err)
		}
	}
	return nil
}

// planGroup returns the plan for this host's replica as it is stored now, and adds its changes to p.recovery.
func (p *recoveryPlanner) planGroup(current survivingReplica) (Decision, error) {
	decision := Decision{Action: Keep}
	reported := findReplica(p.replicas[current.Group], p.hostID)
	if current.Last.Index == 0 || reported == nil && current.isFormerMember() ||
		reported != nil && current.mayBeRecoveryOf(*reported) {
		return decision, nil
	}
	if reported == nil || reported.isFormerMember() != current.isFormerMember() {
		return decision, errOutdatedReport
	}
	plan, err := p.decideGroup(current.Group)
	isAffected := findReplica(plan.listReplicas(), p.hostID) != nil || err == nil && plan.promotesEntriesOf(reported.Replica)
	switch {
	case !isAffected && (err == nil || current.isFormerMember() || len(plan.candidates) > 0),
		plan.hasQuorum && reported.Lineage == plan.source.Lineage:
		return decision, nil
	case current.Lineage != reported.Lineage || current.Last != reported.Last:
		return decision, errOutdatedReport
	case errors.As(err, new(groupRefusal)):
		return Decision{Action: Refuse, Refusal: err}, nil
	case err != nil:
		return decision, err
	}
	source := plan.source
	decision = Decision{Source: source.host.HostID, SourceLast: source.Last, SourceCommitIndex: source.CommitIndex}
	if decision.Source == p.hostID {
		decision.Action = Promote
		p.recovery.Promotions[current.Group], err = p.buildPromotion(source, &plan.history)
		return decision, err
	}
	retention := plan.selectRetention(current)
	if retention != wire.RetainNone && retention == current.State.Retention {
		return Decision{Action: Keep}, nil
	}
	decision.Action, decision.RetainsLog = Discard, retention != wire.RetainNone
	p.recovery.Discards[current.Group] = retention
	return decision, nil
}

// selectNewest returns the replica with the most up-to-date log. Among equals it avoids a permanent non-voter, and
// otherwise differs by group, which spreads the load of the rejoining learners over the survivors.
func selectNewest(replicas []survivingReplica) survivingReplica {
	getRank := func(r survivingReplica) int {
		if slices.Contains(r.NonVoters, r.host.HostID) {
			return 0
		}
		return 1
	}
	offset := int(uint64(replicas[0].Group) % uint64(len(replicas)))
	return slices.MaxFunc(slices.Concat(replicas[offset:], replicas[:offset]), func(a, b survivingReplica) int {
		return cmp.Or(cmp.Compare(a.Last.Term, b.Last.Term), cmp.Compare(a.Last.Index, b.Last.Index), getRank(a)-getRank(b))
	})
}

func (p *recoveryPlanner) hasReport(host wire.HostID) bool {
	return slices.ContainsFunc(p.options.Reports, func(report Report) bool { return report.HostID == host })
}

// hasMajority counts a voter that is not lost, unless its report shows that it no longer has that replica id.
func (p *recoveryPlanner) hasMajority(replicas []survivingReplica, voters []wire.Member) bool {
	count := 0
	for _, voter := range voters {
		replica := findReplica(replicas, voter.Host)
		if replica != nil && replica.State.Replica == voter.Replica && replica.host.IsIntact && !replica.State.Removed ||
			!p.hasReport(voter.Host) && !slices.Contains(p.options.LostHosts, voter.Host) {
			count++
		}
	}
	return count > len(voters)/2
}

// buildPromotion keeps the members of the newest membership, and any replacement that is in progress.
func (p *recoveryPlanner) buildPromotion(source survivingReplica, h *history) (promotion storage.Promotion, err error) {
	promotion.EarlierLineage = source.Lineage
	// A survivor that has stored the finalization proves it for the whole cluster.
	if p.options.FinalizeUpgrade || slices.ContainsFunc(p.options.Reports, func(r Report) bool { return r.IsFinalized }) {
		promotion.RecoveredAfter = source.getContinuedPosition()
	}
	for _, replica := range h.superseded { // the new lineage must also supersede an outdated recovery
		if wire.IsLaterLineage(replica.Lineage, promotion.EarlierLineage) {
			promotion.EarlierLineage = replica.Lineage
		}
	}
	// The survivor for which a log was retained may have started the next lineage before it was lost.
	if slices.ContainsFunc(h.candidates, func(r survivingReplica) bool { return r.State.Retention != wire.RetainNone }) {
		promotion.EarlierLineage += 1 << wire.LineageCounterShift
	}
	lastTerm := slices.MaxFunc(h.listReplicas(), func(a, b survivingReplica) int {
		return cmp.Compare(a.State.Term, b.State.Term)
	}).State.Term
	if p.options.UsedTerm == 0 { // an earlier recovery may have continued this group too, with the same clock
		lastTerm = p.maxTerm
	}
	if promotion.Term, err = storage.ComputeRecoveryTerm(lastTerm, time.Time{}, p.options.UsedTerm); err != nil {
		return promotion, err
	}
	if source.Group == wire.CatalogGroup {
		return promotion, nil // as a learner, a lost host would be promoted before its directory is emptied
	}
	newest, hostID := selectNewest(h.candidates), source.host.HostID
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
