package admin

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// clusterModel joins the reports of a survey into hosts, groups and problems.
type clusterModel struct {
	// summary lacks Hosts and Groups.
	summary Overview
	local   *Status
	hosts   map[termraft.HostID]*clusterHost
	// listedHosts and groups ascend by id.
	listedHosts []*clusterHost
	groups      []*clusterGroup
	// problems holds those of the survey, and localProblems those of this host's replicas that it does not explain.
	problems, localProblems problemSet
}

type clusterHost struct {
	OverviewHost
	report *termraft.HostReport // or nil
	rank   int                  // as in groupRow
}

type clusterGroup struct {
	OverviewGroup
	replicas []hostReplica
	// newest is the report that has the group's membership. Without any, it holds the catalog's.
	newest    *termraft.ReplicaSummary
	localJobs []termraft.JobStatus
	rank      int // as in groupRow
	// addedHost is the destination of the group's move, or zero.
	addedHost termraft.HostID
}

type hostReplica struct {
	host termraft.HostID
	*termraft.ReplicaSummary
}

func buildClusterModel(survey *termraft.ClusterSurvey, local *Status, localRows []*groupRow) *clusterModel {
	m := &clusterModel{
		summary: Overview{
			ClusterID: local.ClusterID, HostID: local.HostID, Time: time.Now().UTC(), Catalog: local.Catalog,
			PartialReason: survey.Cluster.PartialReason, MayLackGroups: survey.Cluster.PartialReason != "",
		},
		local: local, hosts: map[termraft.HostID]*clusterHost{}, problems: problemSet{}, localProblems: problemSet{},
	}
	for i := range survey.Hosts {
		m.addHost(&survey.Hosts[i])
	}
	groups := collectGroups(survey)
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		m.addGroup(groups[id])
	}
	m.addPlacement(survey.Placement, groups)
	m.diagnoseHosts()
	m.diagnoseGroups()
	for _, row := range localRows {
		m.addLocalReplica(groups[row.id], row)
	}
	m.summary.Problems = m.listProblems()
	m.summary.Healthy = isHealthy(m.summary.Problems)
	return m
}

func (m *clusterModel) addHost(surveyed *termraft.SurveyedHost) {
	host := &clusterHost{report: surveyed.Report, rank: len(problemClasses), OverviewHost: OverviewHost{
		ClusterHost: surveyed.ClusterHost, Reachable: surveyed.Reachable, Refusal: surveyed.Refusal,
		LastContact: surveyed.LastContact,
	}}
	if host.report != nil {
		host.AppVersion = host.report.AppVersion
		host.Load = host.report.Load
		m.summary.MayLackGroups = m.summary.MayLackGroups && len(host.report.CatalogCopy.Groups) == 0
	}
	m.hosts[host.ID] = host
	if host.State == termraft.HostDecommissioned {
		return
	}
	m.listedHosts = append(m.listedHosts, host)
	m.summary.HostCount++
	if host.Reachable {
		m.summary.ReachableHostCount++
	}
}

// collectGroups returns the groups that the catalog or a replica knows the members of.
func collectGroups(survey *termraft.ClusterSurvey) map[termraft.GroupID]*clusterGroup {
	groups := make(map[termraft.GroupID]*clusterGroup, len(survey.Cluster.Groups))
	getGroup := func(id termraft.GroupID) *clusterGroup {
		if groups[id] == nil {
			groups[id] = &clusterGroup{OverviewGroup: OverviewGroup{ID: id}, rank: len(problemClasses)}
		}
		return groups[id]
	}
	locations := slices.Clip(survey.Cluster.Groups)
	for _, host := range survey.Hosts {
		if host.Report == nil {
			continue
		}
		if survey.Cluster.PartialReason != "" {
			locations = append(locations, host.Report.CatalogCopy.Groups...)
		}
		for i := range host.Report.Replicas {
			replica := &host.Report.Replicas[i]
			getGroup(replica.Group).addReplica(hostReplica{host.ID, replica})
		}
	}
	for _, location := range locations {
		g := getGroup(location.ID)
		g.VoterCount = location.VoterCount
		if g.newest == nil {
			g.newest = &termraft.ReplicaSummary{Voters: location.Voters, Learners: location.Others}
		}
	}
	maps.DeleteFunc(groups, func(_ termraft.GroupID, g *clusterGroup) bool { return g.newest == nil })
	return groups
}

func (g *clusterGroup) addReplica(replica hostReplica) {
	g.replicas = append(g.replicas, replica)
	g.Term = max(g.Term, replica.Term)
	g.CommitIndex = max(g.CommitIndex, replica.CommitIndex)
	g.ApplyUtilization = max(g.ApplyUtilization, replica.ApplyUtilization)
	if len(replica.Voters) > 0 && (g.newest == nil || replica.CommitIndex > g.newest.CommitIndex) {
		g.newest = replica.ReplicaSummary
	}
}

func (g *clusterGroup) findReplica(host termraft.HostID) *termraft.ReplicaSummary {
	for _, replica := range g.replicas {
		if replica.host == host {
			return replica.ReplicaSummary
		}
	}
	return nil
}

func (g *clusterGroup) hasMember(host termraft.HostID) bool {
	return slices.ContainsFunc(g.Members, func(member OverviewMember) bool { return member.HostID == host })
}

// findLeader returns the leader of the highest term in which a replica knows one. The reports are not simultaneous, so
// a handover does not make the group leaderless.
func (g *clusterGroup) findLeader() (leader termraft.HostID) {
	var term uint64
	for _, replica := range g.replicas {
		if replica.Leader != 0 && replica.Term >= term {
			leader = replica.Leader
			term = replica.Term
		}
	}
	return leader
}

func (m *clusterModel) addGroup(g *clusterGroup) {
	g.Leader = g.findLeader()
	g.EntryRate = cmp.Or(g.findReplica(g.Leader), g.newest).EntryRate
	g.Members = make([]OverviewMember, 0, len(g.newest.Voters))
	m.addMembers(g, g.newest.Voters, Member{Voter: true})
	m.addMembers(g, g.newest.OutgoingVoters, Member{Voter: true})
	m.addMembers(g, g.newest.Learners, Member{})
	m.addMembers(g, g.newest.NonVoters, Member{NonVoter: true})
	m.groups = append(m.groups, g)
	m.summary.GroupCount++
	m.summary.EntryRate += g.EntryRate
	if g.Leader != 0 {
		m.summary.LeaderCount++
	}
}

// reportSkewSeconds is how much older one host's report may be than another's. What commits meanwhile is no lag.
const reportSkewSeconds = 0.5

func (m *clusterModel) addMembers(g *clusterGroup, ids []termraft.HostID, role Member) {
	for _, id := range ids {
		if g.hasMember(id) {
			continue
		}
		member := OverviewMember{Member: role}
		member.HostID = id
		host := m.hosts[id]
		if replica := g.findReplica(id); replica != nil {
			commitIndex := g.CommitIndex - min(g.CommitIndex, uint64(g.EntryRate*reportSkewSeconds))
			member.Lag = max(commitIndex, replica.CommitIndex) - replica.AppliedIndex
			if member.Error = replica.Error; replica.Recovering {
				member.Error = cmp.Or(member.Error, "the replica has lost data, and does not vote yet")
			}
		} else if host != nil && host.report != nil {
			member.Error = "the replica is not running"
		}
		if host != nil {
			member.Unreachable = !host.Reachable
			host.ReplicaCount++
			host.MaxLag = max(host.MaxLag, member.Lag)
			if id == g.Leader {
				host.LeaderCount++
			}
		}
		g.Lag = max(g.Lag, member.Lag)
		g.Members = append(g.Members, member)
	}
}

// addLocalReplica adds what only this host knows about a group. g is nil if the survey has not found its members.
func (m *clusterModel) addLocalReplica(g *clusterGroup, row *groupRow) {
	if g != nil {
		g.localJobs = row.jobs
		if row.isEmptyAndLeaderless() && !g.hasMember(m.local.HostID) {
			return // the program has started a group that does not list this host
		}
	}
	for _, f := range row.findings {
		if m.supersedesLocalProblem(f.kind) || g != nil && g.isEffectOfMove(f) {
			continue
		}
		m.localProblems.addFinding(f, row.id)
		if g != nil {
			g.addProblemKind(f.kind)
		}
	}
}

func (g *clusterGroup) addProblemKind(kind ProblemKind) {
	if g.rank = min(g.rank, findProblemClass(kind)); !slices.Contains(g.Problems, kind) {
		g.Problems = append(g.Problems, kind)
	}
}
