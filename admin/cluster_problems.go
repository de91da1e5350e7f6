package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lorimer-scheduling/termraft"
)

// diagnoseHosts records the problems that the hosts report about themselves.
func (m *clusterModel) diagnoseHosts() {
	var deadSpares []termraft.HostID
	for _, host := range m.listedHosts {
		if host.State != "" && host.State != termraft.HostActive {
			host.Notes = append(host.Notes, string(host.State))
		}
		switch {
		case host.report != nil:
			m.diagnoseReport(host)
		case host.Reachable:
			host.Notes = append(host.Notes, "no report")
			host.rank = findProblemClass(ProblemNoReport)
			summary := fmt.Sprintf("Host %d answers, but its report has not arrived in time", host.ID)
			m.problems.addFinding(finding{kind: ProblemNoReport, summary: summary}, 0)
		case host.ReplicaCount > 0:
			host.rank = -1
		case m.summary.MayLackGroups: // the host may be a member of a group that is not listed
		case host.State == termraft.HostActive:
			host.rank = findProblemClass(ProblemSpareUnreachable)
			deadSpares = append(deadSpares, host.ID)
		case host.State == "" && m.summary.PartialReason == "":
			host.IsAddressOnly = true
			m.summary.HostCount--
		}
	}
	if len(deadSpares) > 0 {
		summary := fmt.Sprintf("No answer from %s, in no group", formatHosts(deadSpares))
		m.problems.addFinding(finding{kind: ProblemSpareUnreachable, summary: summary}, 0)
	}
}

func (m *clusterModel) diagnoseReport(host *clusterHost) {
	addFinding := func(isPresent bool, kind ProblemKind, note, predicate, detail string) {
		if !isPresent {
			return
		}
		host.Notes = append(host.Notes, note)
		host.rank = min(host.rank, findProblemClass(kind))
		// The local status has the other kinds, in more detail.
		if host.ID != m.local.HostID || kind == ProblemOverloaded {
			f := newMemberFinding(kind, host.ID, predicate)
			f.cause = errors.New(detail)
			m.problems.addFinding(f, 0)
		}
	}
	r := host.report
	addFinding(r.DiskError != "", ProblemDisk, "disk fault", "cannot write to its disk", r.DiskError)
	addFinding(r.DiskFull, ProblemDisk, "disk full", "has a full disk, and refuses proposals", "")
	addFinding(r.CertificateError != "", ProblemCertificate, "bad certificate", "has an unusable certificate",
		r.CertificateError)
	addFinding(r.StuckJobs > 0, ProblemJobStuck, "stuck job", "has a job that ignores its cancellation", "")
	addFinding(r.Impairment != "", ProblemSlowHost, string(r.Impairment), describeImpairment(r.Impairment, r.Load.FrozenShare), "")
	addFinding(r.Congested && r.Load.FailureRate > 0, ProblemOverloaded, "overloaded",
		"gets more proposals than a group can finish", "")
	addFinding(r.Draining, ProblemDraining, "draining", "is drained and avoids leadership", "")
}

func (m *clusterModel) diagnoseGroups() {
	unreachable := m.describeUnreachableHosts()
	var stoppedGroups []*clusterGroup
	for _, g := range m.groups {
		addFinding := func(f finding) {
			if !g.isEffectOfMove(f) {
				g.addProblemKind(f.kind)
				m.problems.addFinding(f, g.ID)
			}
		}
		hasUnreachableMember := slices.ContainsFunc(g.Members, func(member OverviewMember) bool {
			return member.Unreachable
		})
		switch spareCount, isComplete := m.countSpareVoters(g, nil); {
		case len(g.replicas) == 0 && !hasUnreachableMember: // the group is new, or the program has stopped it everywhere
		case g.Leader == 0 && spareCount < 0:
			g.addProblemKind(ProblemNoMajority)
			stoppedGroups = append(stoppedGroups, g)
		case g.Leader == 0:
			addFinding(finding{kind: ProblemLeaderless, summary: "Groups have a reachable majority, but no leader"})
		case spareCount <= 0 && !isComplete:
			addFinding(finding{kind: ProblemAtRisk, summary: "Groups would not survive one more failure"})
		case len(g.newest.Voters) == 1 && m.summary.HostCount > 1:
			addFinding(finding{kind: ProblemSingleVoter, summary: "Groups have only one voter"})
		}
		if hasUnreachableMember {
			addFinding(unreachable)
		}
		for i := range g.Members {
			if member := &g.Members[i]; member.HostID != m.local.HostID {
				kind, predicate := diagnoseMember(member, g.findReplica(member.HostID))
				// A member without a vote reports a missing leader as its own error, and the group has a card for that.
				if kind != "" && (kind != ProblemReplicaError || member.Voter || g.Leader != 0) {
					addFinding(newMemberFinding(kind, member.HostID, predicate))
				}
			}
		}
	}
	if len(stoppedGroups) > 0 {
		m.problems[ProblemNoMajority] = []Problem{m.describeLostMajority(stoppedGroups)}
	}
}

// diagnoseMember returns the problem of a member on another host, if it has one. replica may be nil.
func diagnoseMember(member *OverviewMember, replica *termraft.ReplicaSummary) (kind ProblemKind, predicate string) {
	switch {
	case replica == nil && member.Error != "":
		return ProblemStopped, "is a member and does not run the group"
	case replica == nil:
	case replica.Diverged:
		return ProblemDiverged, "has a state that differs from the majority's, and has halted the replica"
	case replica.Error != "":
		firstLine, _, _ := strings.Cut(replica.Error, "\n")
		return ProblemReplicaError, "does not serve or lead: " + firstLine
	case replica.Recovering:
		return ProblemRecovering, "has data that was lost, damaged, rolled back or copied"
	case isApplyBottleneck(replica.ApplyUtilization):
		return ProblemSlowApply, slowApplyPredicate
	case member.Lag >= laggingEntryCount:
		return ProblemLagging, "has yet to apply many committed entries"
	}
	return "", ""
}

func (m *clusterModel) describeUnreachableHosts() finding {
	var ids []termraft.HostID
	for id, host := range m.hosts {
		if !host.Reachable && host.ReplicaCount > 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return finding{kind: ProblemUnreachable, summary: "No answer from " + formatHosts(ids) + m.describeSharedZone(ids)}
}

// describeSharedZone names the zone of ids if they have only one, because its failure is then the probable cause.
func (m *clusterModel) describeSharedZone(ids []termraft.HostID) string {
	if len(ids) == 0 {
		return ""
	}
	zone := m.hosts[ids[0]].Zone
	if zone == "" || slices.ContainsFunc(ids, func(id termraft.HostID) bool { return m.hosts[id].Zone != zone }) {
		return ""
	}
	return fmt.Sprintf(", in zone %q", zone)
}

// supersedesLocalProblem reports whether the survey has found the cause of this host's problems of kind.
func (m *clusterModel) supersedesLocalProblem(kind ProblemKind) bool {
	if kind == ProblemRepairPaused {
		return len(m.problems[kind]) > 0
	}
	return (kind == ProblemLeaderless || kind == ProblemAtRisk || kind == ProblemUnreachable) &&
		len(m.problems[kind])+len(m.problems[ProblemNoMajority]) > 0
}

// listProblems merges the problems of the survey and those of the local status.
func (m *clusterModel) listProblems() []Problem {
	problems := append(m.problems.listProblems(), m.localProblems.listProblems()...)
	for _, problem := range m.local.Problems {
		if problem.GroupCount > 0 && problem.Kind != ProblemStopped && problem.Kind != ProblemStarting {
			continue // see addLocalReplica
		}
		if problem.Kind == ProblemCatalogNoMajority && len(m.problems[ProblemNoMajority]) > 0 {
			problem.Detail = "" // it suggests a rebuild, which restores no group
			problem.Advice = "Restore the majority of the groups first. That usually restores the catalog too."
		}
		if !m.supersedesLocalProblem(problem.Kind) {
			problems = append(problems, problem)
		}
	}
	slices.SortStableFunc(problems, func(a, b Problem) int {
		return cmp.Compare(findProblemClass(a.Kind), findProblemClass(b.Kind))
	})
	return dropProblemsCausedByDecommission(problems)
}
