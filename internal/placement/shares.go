package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// shareProblem is the input for placing shares. Its slices are indexed by position.
type shareProblem struct {
	sharesPerHost int
	// In hosts, only those with the space for a group of the mean size accept replicas.
	hosts []Host
	// isParticipant says that the host has voters of the sets and keeps them, or can get some.
	isParticipant []bool
	// fixedShares is the part of a host's sharesPerHost that its other replicas take.
	fixedShares []int
	// unfilledShares is the part that stays empty because the host is no destination.
	unfilledShares []int
	// groupCounts holds the number of groups with each voter count.
	groupCounts map[int]int
	// shareCounts holds the number of shares with each voter count, and setLimits the number that each host may have.
	shareCounts map[int]int
	setLimits   []int
}

func (l *layout) describeShareProblem(current []*voterSet, sharesPerHost int) *shareProblem {
	p := &shareProblem{sharesPerHost: sharesPerHost, groupCounts: map[int]int{}}
	setLoads := make([]int, len(l.hosts))
	var replicaCount int
	var totalBytes int64
	needsVoter := false
	for _, set := range current {
		p.groupCounts[set.voterCount] += len(set.groups)
		replicaCount += set.voterCount * len(set.groups)
		needsVoter = needsVoter || countHosts(set.hosts, (*host).isStaying) < set.voterCount
		for _, h := range set.hosts {
			setLoads[h.position] += len(set.groups)
		}
		for _, g := range set.groups {
			totalBytes += int64(set.voterCount) * g.ReplicaBytes
		}
	}
	meanGroup := &group{Group: &Group{ReplicaBytes: totalBytes / int64(max(replicaCount, 1))}}
	participantCount, fixedLoad := 0, 0
	for i, h := range l.hosts {
		described := h.Host
		described.AcceptsReplicas = h.AcceptsReplicas && h.hasSpaceFor(meanGroup) && (needsVoter || !h.takesOnlyNeededVoters())
		described.HasSpaceLimit, described.IsSpare, described.IsImpaired = false, false, false
		p.hosts = append(p.hosts, described)
		p.isParticipant = append(p.isParticipant, described.IsDestination() || h.isStaying() && setLoads[i] > 0)
		if p.isParticipant[i] {
			participantCount++
			fixedLoad += h.load - setLoads[i]
		}
	}
	participants := float64(max(participantCount, 1))
	shareLoad := max(float64(replicaCount)/float64(sharesPerHost)/participants, 1)
	toShares := func(load float64) int { return min(max(int(math.Round(load/shareLoad)), 0), p.sharesPerHost) }
	p.fixedShares, p.unfilledShares = make([]int, len(l.hosts)), make([]int, len(l.hosts))
	for i, h := range l.hosts {
		p.fixedShares[i] = toShares(float64(h.load-setLoads[i]) - float64(fixedLoad)/participants)
		if !p.hosts[i].IsDestination() {
			p.unfilledShares[i] = max(p.sharesPerHost-p.fixedShares[i]-toShares(float64(setLoads[i])), 0)
		}
	}
	p.shareCounts, p.setLimits = p.countShares()
	return p
}

// countShares fills an empty cluster until a host has too many, so the result does not depend on where the groups are.
func (p *shareProblem) countShares() (shareCounts map[int]int, setLimits []int) {
	view, baseLoads := &View{Hosts: slices.Clone(p.hosts)}, make([]int, len(p.hosts))
	freeCount := 0
	for i, h := range p.hosts {
		view.Hosts[i] = Host{ID: h.ID, Zone: h.Zone, AcceptsReplicas: p.isParticipant[i]}
		baseLoads[i] = p.fixedShares[i] + p.unfilledShares[i]
		if p.isParticipant[i] {
			freeCount += p.sharesPerHost - baseLoads[i]
		}
	}
	empty := newLayout(view, baseLoads)
	shareCounts = map[int]int{}
	voterCounts := slices.Sorted(maps.Keys(p.groupCounts))
	zoneLimits := map[*zone]int{}
	for usedCount := 0; len(voterCounts) > 0; {
		voterCount := slices.MinFunc(voterCounts, func(x, y int) int {
			return cmp.Compare(shareCounts[x]*p.groupCounts[y], shareCounts[y]*p.groupCounts[x])
		})
		share := &group{Group: &Group{VoterCount: voterCount}, hasMajority: true}
		empty.addMissingVoters(share)
		isOverLimit := slices.ContainsFunc(share.voters, func(h *host) bool { return h.load > p.sharesPerHost })
		// The hosts of a small zone reach the limit first. They exceed it rather than leave most other hosts empty.
		isEnough := isOverLimit && 2*usedCount >= freeCount && shareCounts[voterCount] > 0
		if isEnough || shareCounts[voterCount] == p.groupCounts[voterCount] {
			break
		}
		shareCounts[voterCount]++
		usedCount += voterCount
		for _, h := range share.voters {
			zoneLimits[h.zone] = max(zoneLimits[h.zone], h.load-baseLoads[h.position])
		}
	}
	for _, h := range empty.hosts {
		setLimits = append(setLimits, max(zoneLimits[h.zone], p.sharesPerHost))
	}
	return shareCounts, setLimits
}

// placeShares returns the voter sets of the shares, which consist of elements of hosts. The shares begin with the first
// candidates that setLimits allow.
func (p *shareProblem) placeShares(candidates []*voterSet, hosts []*host) *setIndex {
	shareCounts, setLimits := p.shareCounts, p.setLimits
	view := &View{Hosts: p.hosts}
	missingCounts, loads := maps.Clone(shareCounts), make([]int, len(p.hosts))
	isAtLimit := func(h *host) bool { return h.isStaying() && loads[h.position] >= setLimits[h.position] }
	for _, set := range candidates {
		if missingCounts[set.voterCount] == 0 || slices.ContainsFunc(set.hosts, isAtLimit) {
			continue
		}
		missingCounts[set.voterCount]--
		share := Group{VoterCount: set.voterCount}
		for _, h := range set.hosts {
			if h.isStaying() {
				loads[h.position]++
				share.Voters = append(share.Voters, h.ID)
			}
		}
		view.Groups = append(view.Groups, share)
	}
	for _, voterCount := range slices.Sorted(maps.Keys(shareCounts)) {
		view.Groups = append(view.Groups, slices.Repeat([]Group{{VoterCount: voterCount}}, missingCounts[voterCount])...)
	}
	shares := newLayout(view, p.fixedShares)
	for i := range shares.groups {
		shares.groups[i].hasMajority = true // its groups have one, together with the hosts that it has lost
	}
	shares.addRequiredMoves()
	shares.balanceLoads()
	for _, h := range shares.hosts {
		for hasMoved := true; hasMoved && h.load-p.fixedShares[h.position] > setLimits[h.position]; {
			hasMoved = shares.moveThroughThirdHost(h)
		}
	}
	var placed setIndex
	for i := range shares.groups {
		var voters []*host
		for _, h := range shares.groups[i].voters {
			voters = append(voters, hosts[h.position])
		}
		placed.getSet(shares.groups[i].VoterCount, voters).shareCount++
	}
	return &placed
}

func (p *shareProblem) getSetLimit(set *voterSet) int { return p.setLimits[set.hosts[0].position] }

// estimateShareCount returns the number of shares that the groups of set weigh, and at least one.
func (p *shareProblem) estimateShareCount(set *voterSet) int {
	weight := float64(len(set.groups)*p.shareCounts[set.voterCount]) / float64(p.groupCounts[set.voterCount])
	return min(max(int(math.Round(weight)), 1), p.getSetLimit(set))
}

// listCandidates returns each current set once for every share that getMaxCount allows it, in the order of the
// Sainte-Laguë method. That finds the shares of an earlier plan again, although no record has them.
func (p *shareProblem) listCandidates(current []*voterSet, getMaxCount func(*voterSet) int) []*voterSet {
	type candidate struct {
		set      *voterSet
		priority float64
	}
	var candidates []candidate
	for _, set := range current {
		keptCount := min(countHosts(set.hosts, (*host).isStaying), set.voterCount)
		if keptCount == 0 {
			continue
		}
		weight := float64(len(set.groups)*keptCount) / float64(set.voterCount)
		for i := range min(len(set.groups), getMaxCount(set)) {
			candidates = append(candidates, candidate{set, weight / float64(2*i+1)})
		}
	}
	slices.SortStableFunc(candidates, func(x, y candidate) int { return cmp.Compare(y.priority, x.priority) })
	sets := make([]*voterSet, len(candidates))
	for i := range candidates {
		sets[i] = candidates[i].set
	}
	return sets
}
