package admin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

const defaultGroupLimit = 50

// query selects the groups that a Status lists. Its other parts always cover all groups.
type query struct {
	groups         []termraft.GroupID // ascending
	member, leader termraft.HostID
	problem        ProblemKind
	offset, limit  uint64
}

var statusParameters = []string{"groups", "member", "leader", "problem", "offset", "limit"}

func (p *parameters) getQuery() query {
	q := query{
		member: termraft.HostID(p.getUint("member", 0)), leader: termraft.HostID(p.getUint("leader", 0)),
		problem: ProblemKind(p.getString("problem")),
		offset:  p.getUint("offset", 0), limit: p.getUint("limit", defaultGroupLimit),
	}
	q.groups, _ = p.getGroups()
	if q.problem != "" && findProblemClass(q.problem) < 0 {
		p.rejectValue("problem", "the kind of a problem, such as leaderless")
	}
	return q
}

func (q *query) matchGroup(
	id termraft.GroupID, leader termraft.HostID, problems []ProblemKind, hasMember func(termraft.HostID) bool,
) bool {
	_, isListed := slices.BinarySearch(q.groups, id)
	return (q.groups == nil || isListed) && (q.member == 0 || hasMember(q.member)) &&
		(q.leader == 0 || q.leader == leader) && (q.problem == "" || slices.Contains(problems, q.problem))
}

// groupRow is one group before paging, which converts only the rows that it keeps.
type groupRow struct {
	id               termraft.GroupID
	replica          diagnosis.Replica
	jobs             []termraft.JobStatus
	applyUtilization float64
	findings         []finding
	problems         []ProblemKind
	rank             int // the position of its most severe problem in problemClasses
}

func (r *groupRow) getLag() uint64 { return max(r.replica.ApplyLag, r.replica.GetReplicationLag()) }

func (r *groupRow) hasMember(host termraft.HostID) bool {
	_, isMember := diagnosis.FindMember(&r.replica.Status, host)
	return isMember
}

// isEmptyAndLeaderless reports whether the replica has no entry, no leader, and no evidence that it has lost data.
func (r *groupRow) isEmptyAndLeaderless() bool {
	replica := &r.replica
	return len(replica.Members) == 0 && replica.IsLeaderless() && !replica.Recovering &&
		!errors.Is(replica.Err, termraft.ErrGroupLost) && !errors.Is(replica.Err, termraft.ErrHalted)
}

type statusBuilder struct {
	status          Status
	electionTimeout time.Duration
	diskErr         error
	problems        problemSet
	hosts           map[termraft.HostID]*Host
	jobs            map[string]*JobSummary
	wasLeaderless   map[termraft.GroupID]bool
}

// buildStatus lists the groups that have problems first.
func buildStatus(ctx context.Context, host *termraft.Host, q query) *Status {
	status, rows := inspectHost(ctx, host)
	rows = slices.DeleteFunc(rows, func(row *groupRow) bool {
		return !q.matchGroup(row.id, row.replica.Leader, row.problems, row.hasMember)
	})
	slices.SortFunc(rows, func(a, b *groupRow) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.id, b.id))
	})
	status.MatchCount = len(rows)
	for _, row := range selectPage(rows, q.offset, q.limit) {
		status.Groups = append(status.Groups, convertGroup(row))
	}
	return status
}

// inspectHost reads the published state of every group. The status lists none of them.
func inspectHost(ctx context.Context, host *termraft.Host) (*Status, []*groupRow) {
	startingIDs := host.StartingGroups() // first, so that a group which starts meanwhile is in one of the lists
	groups := host.Groups()
	b := diagnoseHost(ctx, host, groups)
	var rows []*groupRow
	for _, group := range groups {
		rows = append(rows, b.addGroup(group))
	}
	for _, id := range host.StoredGroups() {
		if _, isStarting := slices.BinarySearch(startingIDs, id); isStarting {
			b.problems.addFinding(finding{kind: ProblemStarting, summary: "The group is stored and has not started yet"}, id)
		} else if _, isRunning := host.Group(id); !isRunning {
			b.problems.addFinding(finding{kind: ProblemStopped, summary: "The group is stored and not running"}, id)
		}
	}
	status := &b.status
	for _, id := range slices.Sorted(maps.Keys(b.hosts)) {
		status.Hosts = append(status.Hosts, *b.hosts[id])
	}
	for _, name := range slices.Sorted(maps.Keys(b.jobs)) {
		status.Jobs = append(status.Jobs, *b.jobs[name])
	}
	status.Problems = b.problems.listProblems()
	status.Healthy = isHealthy(status.Problems)
	return status, rows
}

// isHealthy needs problems in the order of problemClasses.
func isHealthy(problems []Problem) bool {
	return len(problems) == 0 || problems[0].Severity == SeverityInfo
}

// diagnoseHost runs the checks that may wait, and returns a builder with their results.
func diagnoseHost(ctx context.Context, host *termraft.Host, groups []*termraft.Group) *statusBuilder {
	timeout := diagnosisTimeout.ToDuration(host.Info().ElectionTimeout)
	wasLeaderless := make(chan map[termraft.GroupID]bool, 1)
	go func() { wasLeaderless <- findLeaderless(ctx, groups, timeout) }()
	catalog, findings := diagnoseCatalog(ctx, host, timeout)
	leaderlessGroups := <-wasLeaderless
	findings = append(findings, diagnoseDrainedHost(ctx, host)...)
	b := newStatusBuilder(host)
	b.wasLeaderless = leaderlessGroups
	b.status.Catalog = catalog
	for _, f := range findings {
		b.problems.addFinding(f, 0)
	}
	return b
}

// findLeaderless returns the groups that know no leader for the whole duration. Among thousands of groups some are
// often in the middle of a handover, which is no problem.
func findLeaderless(ctx context.Context, groups []*termraft.Group, duration time.Duration) map[termraft.GroupID]bool {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	groups = slices.Clone(groups)
	_ = waitUntil(ctx, duration/10, func() bool { // a timeout leaves the result in groups
		groups = slices.DeleteFunc(groups, func(group *termraft.Group) bool {
			return !(&diagnosis.Replica{Status: group.Status()}).IsLeaderless()
		})
		return len(groups) == 0
	})
	ids := make(map[termraft.GroupID]bool, len(groups))
	for _, group := range groups {
		ids[group.ID()] = true
	}
	return ids
}

func newStatusBuilder(host *termraft.Host) *statusBuilder {
	info, stats := host.Info(), host.Stats()
	b := &statusBuilder{
		status: Status{
			ClusterID: info.ClusterID, HostID: host.ID(), AppVersion: info.AppVersion, Time: time.Now().UTC(),
			Draining: stats.Draining, DiskBytes: stats.DiskBytes, Jobs: []JobSummary{}, Groups: []Group{},
		},
		electionTimeout: info.ElectionTimeout, diskErr: stats.DiskErr,
		problems: problemSet{}, hosts: map[termraft.HostID]*Host{}, jobs: map[string]*JobSummary{},
	}
	for id, address := range info.Peers {
		b.getHost(id).Address = address
	}
	b.getHost(host.ID()).State = "self"
	b.diagnoseCertificate(stats.Certificate)
	if stats.DiskErr != nil {
		b.problems.addFinding(finding{kind: ProblemDisk, summary: "Writes to this host's disk fail or stall", cause: stats.DiskErr}, 0)
	} else if stats.DiskFull {
		b.diskErr = termraft.ErrDiskFull
		b.problems.addFinding(finding{kind: ProblemDisk, summary: "This host refuses proposals", cause: b.diskErr}, 0)
	}
	if stats.Impairment != "" {
		summary := "This host " + describeImpairment(stats.Impairment, stats.FrozenShare)
		b.problems.addFinding(finding{kind: ProblemSlowHost, summary: summary}, 0)
	}
	if stats.Draining {
		b.problems.addFinding(finding{kind: ProblemDraining, summary: "This host is drained and avoids leadership"}, 0)
	}
	return b
}

func (b *statusBuilder) getHost(id termraft.HostID) *Host {
	if b.hosts[id] == nil {
		b.hosts[id] = &Host{ID: id, State: "unknown"}
	}
	return b.hosts[id]
}

func (b *statusBuilder) addGroup(group *termraft.Group) *groupRow {
	row := &groupRow{
		id: group.ID(), replica: diagnosis.Inspect(group, b.status.HostID, b.electionTimeout), jobs: group.Jobs(),
		rank: len(problemClasses), applyUtilization: group.Stats().ApplyUtilization,
	}
	row.findings = b.diagnoseReplica(row)
	for _, f := range row.findings {
		b.problems.addFinding(f, row.id)
		if row.rank = min(row.rank, findProblemClass(f.kind)); !slices.Contains(row.problems, f.kind) {
			row.problems = append(row.problems, f.kind)
		}
	}
	b.status.GroupCount++
	if row.replica.Role == termraft.Leader {
		b.status.LeaderCount++
	}
	if !row.replica.Removed {
		b.status.MaxLag = max(b.status.MaxLag, row.getLag())
		b.countMembers(&row.replica)
	}
	for _, job := range row.jobs {
		if b.jobs[job.Name] == nil {
			b.jobs[job.Name] = &JobSummary{Name: job.Name, States: map[termraft.JobState]int{}}
		}
		b.jobs[job.Name].States[job.State]++
		b.jobs[job.Name].Failures += job.Failures
	}
	return row
}

func (b *statusBuilder) countMembers(replica *diagnosis.Replica) {
	for i, member := range replica.Members {
		host := b.getHost(member.HostID)
		if member.Voter {
			host.VoterCount++
		} else if !member.NonVoter {
			host.LearnerCount++
		}
		if member.HostID == replica.Leader {
			host.LeaderCount++
		}
		var peer diagnosis.Peer
		if replica.Peers != nil {
			peer = replica.Peers[i]
		}
		host.MaxLag = max(host.MaxLag, peer.Lag)
		switch {
		case member.HostID == b.status.HostID:
		case b.status.Time.Sub(member.LastContact) <= b.electionTimeout:
			host.State = "reachable"
		case peer.IsUnreachable && host.State == "unknown":
			host.State = "unreachable"
		}
	}
}

func convertGroup(row *groupRow) Group {
	replica := &row.replica
	group := Group{
		ID: row.id, Role: replica.Role.String(), Leader: replica.Leader, Term: replica.Term,
		CommitIndex: replica.CommitIndex, AppliedIndex: replica.AppliedIndex, Lag: row.getLag(),
		Members: make([]Member, len(replica.Members)), Problems: row.problems, Error: formatError(replica.Err),
	}
	if replica.Removed {
		group.Role = "removed"
	}
	for i, member := range replica.Members {
		group.Members[i] = Member{
			HostID: member.HostID, Voter: member.Voter, NonVoter: member.NonVoter, Replaces: member.Replaces,
		}
	}
	for i, peer := range replica.Peers {
		group.Members[i].Lag, group.Members[i].Unreachable = peer.Lag, peer.IsUnreachable
	}
	group.Jobs = convertJobs(row.jobs)
	return group
}

func convertJobs(statuses []termraft.JobStatus) (jobs []Job) {
	for _, job := range statuses {
		jobs = append(jobs, Job{
			Name: job.Name, State: job.State, Term: job.Term, StartedAt: job.StartedAt,
			Failures: job.Failures, FailedAt: job.FailedAt, Error: formatError(job.Err),
		})
	}
	return jobs
}
