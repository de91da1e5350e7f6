package admin

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lorimer-scheduling/termraft"
)

// canVote is false only if the survey shows that the voter on host id is of no use to g.
func (m *clusterModel) canVote(g *clusterGroup, id termraft.HostID) bool {
	host := m.hosts[id]
	if host == nil || host.report == nil {
		return host == nil || host.Reachable
	}
	replica := g.findReplica(id)
	return replica != nil && !replica.Recovering && len(replica.Voters) > 0
}

// countSpareVoters returns how many more voters g can lose, which is negative without a majority, and whether all can
// vote. The voters on restartedHosts count as working.
func (m *clusterModel) countSpareVoters(g *clusterGroup, restartedHosts []termraft.HostID) (count int, isComplete bool) {
	count = math.MaxInt
	isComplete = true
	for _, voters := range [...][]termraft.HostID{g.newest.Voters, g.newest.OutgoingVoters} {
		workingCount := 0
		for _, id := range voters {
			if m.canVote(g, id) || slices.Contains(restartedHosts, id) {
				workingCount++
			}
		}
		if len(voters) > 0 {
			count = min(count, workingCount-len(voters)/2-1)
			isComplete = isComplete && workingCount == len(voters)
		}
	}
	return count, isComplete
}

// countGroupsByMissingHost returns, for each unreachable host, the number of groups in which it votes.
func countGroupsByMissingHost(groups []*clusterGroup) map[termraft.HostID]int {
	counts := map[termraft.HostID]int{}
	for _, g := range groups {
		for _, member := range g.Members {
			if member.Voter && member.Unreachable {
				counts[member.HostID]++
			}
		}
	}
	return counts
}

// planRestarts greedily selects a few hosts whose return gives most of groups a majority, and counts those groups.
func (m *clusterModel) planRestarts(groups []*clusterGroup) (hosts []termraft.HostID, restoredCount int) {
	remaining := slices.Clone(groups)
	for len(hosts) < maxNamedHosts {
		counts := countGroupsByMissingHost(remaining)
		maps.DeleteFunc(counts, func(id termraft.HostID, _ int) bool {
			return slices.Contains(hosts, id) || m.hosts[id].isExcluded()
		})
		if len(counts) == 0 {
			break
		}
		hosts = append(hosts, slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b termraft.HostID) int {
			return cmp.Compare(counts[a], counts[b])
		}))
		remaining = slices.DeleteFunc(remaining, func(g *clusterGroup) bool {
			spareCount, _ := m.countSpareVoters(g, hosts)
			return spareCount >= 0
		})
	}
	slices.Sort(hosts)
	return hosts, len(groups) - len(remaining)
}

// listSufficientHosts returns those of candidates whose return alone gives all of groups a majority.
func (m *clusterModel) listSufficientHosts(groups []*clusterGroup, candidates []termraft.HostID) []termraft.HostID {
	return slices.DeleteFunc(slices.Clone(candidates), func(id termraft.HostID) bool {
		return m.hosts[id].isExcluded() || slices.ContainsFunc(groups, func(g *clusterGroup) bool {
			spareCount, _ := m.countSpareVoters(g, []termraft.HostID{id})
			return spareCount < 0
		})
	})
}

// isExcluded reports whether the other hosts would refuse h if it returned with its data.
func (h *clusterHost) isExcluded() bool {
	return h.State == termraft.HostLost || h.State == termraft.HostDecommissioned
}

func (m *clusterModel) describeLostMajority(groups []*clusterGroup) Problem {
	problem := newProblem(ProblemNoMajority, fmt.Sprintf("The majority is lost in %s of %s",
		formatCount(len(groups)), formatQuantity(len(m.groups), "group")))
	problem.GroupCount = len(groups)
	for _, g := range selectPage(groups, 0, maxSampleGroups) {
		problem.SampleGroups = append(problem.SampleGroups, g.ID)
	}
	problem.MissingHosts = slices.Sorted(maps.Keys(countGroupsByMissingHost(groups)))
	problem.Steps = m.listRecoverySteps(groups, problem.MissingHosts)
	return problem
}

// listRecoverySteps puts the steps that lose no data first.
func (m *clusterModel) listRecoverySteps(groups []*clusterGroup, missingHosts []termraft.HostID) (steps []string) {
	if hosts := m.listSufficientHosts(groups, missingHosts); len(hosts) > 1 {
		steps = append(steps, fmt.Sprintf("Start any one of %s, with its data. "+
			"All these groups then resume by themselves, and nothing is lost.", formatHosts(hosts)))
	} else if hosts, restoredCount := m.planRestarts(groups); restoredCount > 0 {
		steps = append(steps, fmt.Sprintf("Start %s, with the same data. That restores %s of the %s, and nothing is lost.",
			formatHosts(hosts), formatCount(restoredCount), formatQuantity(len(groups), "group")))
	}
	if slices.ContainsFunc(groups, m.hasUnusableReplica) {
		steps = append(steps, "Some voters are on reachable hosts, but are not running or have lost their data. "+
			"The table of groups names them. Start those replicas, or see \"Lost majority\" in docs/recovery.md.")
	}
	if len(missingHosts) == 0 {
		return steps
	}
	lostHosts := "HOSTS"
	if len(missingHosts) <= maxNamedHosts {
		lostHosts = strings.Join(formatIDs(missingHosts), ",")
	}
	steps = append(steps,
		"If the missing hosts are running, they are cut off from this one, and may still be serving. "+
			"Look at their own pages, and repair the network, the addresses or the certificates. Do not recover.",
		fmt.Sprintf("Only if their disks are lost for good: stop the surviving hosts, and follow \"Lost majority\" in "+
			"docs/recovery.md. `termraft recover --data-dir DIRECTORY --lost %s` prints its plan and changes nothing. "+
			"A recovery loses the entries that only the missing hosts had.", lostHosts))
	if slices.ContainsFunc(groups, func(g *clusterGroup) bool { return len(g.replicas) == 0 }) {
		steps = append(steps, "A group without any surviving replica needs a backup: see \"Lost group\" there.")
	}
	return steps
}

func (m *clusterModel) hasUnusableReplica(g *clusterGroup) bool {
	return slices.ContainsFunc(g.Members, func(member OverviewMember) bool {
		return member.Voter && !member.Unreachable && !m.canVote(g, member.HostID)
	})
}
