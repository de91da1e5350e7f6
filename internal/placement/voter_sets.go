package placement

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
)

// A batch serves the groups that have the same followers, and a host pays for each peer. So a large cluster is planned
// in two steps. First, shares of equal weight are placed as if each were one group, maxSetsPerHost on every host. Then
// the groups are divided among the shares. Shares with the same hosts form one voter set, and the first step prefers
// that, so a host often has a single set. See journal/voter-sets.md.

// maxSetsPerHost bounds the voter sets of a host, unless its zone has far fewer hosts than the others.
const maxSetsPerHost = 4

// voterSet is a set of hosts, and the managed groups with voterCount that have it.
type voterSet struct {
	voterCount int
	hosts      []*host // in the order of layout.hosts
	groups     []*group
	// shareCount counts the shares that have the set, and quota is the number of groups that it should have.
	shareCount, quota int
	// minQuota and maxQuota are the quotas that the tolerance allows.
	minQuota, maxQuota int
}

// setIndex collects voter sets, in the order of their first use.
type setIndex struct {
	sets  []*voterSet
	byKey map[string]*voterSet
	// These are scratch space of getSet.
	key   []byte
	hosts []*host
}

func (x *setIndex) getSet(voterCount int, hosts []*host) *voterSet {
	x.hosts = append(x.hosts[:0], hosts...)
	slices.SortFunc(x.hosts, func(a, b *host) int { return a.position - b.position })
	x.key = binary.AppendUvarint(x.key[:0], uint64(voterCount))
	for _, h := range x.hosts {
		x.key = binary.AppendUvarint(x.key, uint64(h.position))
	}
	set := x.byKey[string(x.key)]
	if set == nil {
		if x.byKey == nil {
			x.byKey = map[string]*voterSet{}
		}
		set = &voterSet{voterCount: voterCount, hosts: slices.Clone(x.hosts)}
		x.byKey[string(x.key)] = set
		x.sets = append(x.sets, set)
	}
	return set
}

// isInVoterSets reports whether the planner chooses a voter set for g. Any other group is a fixed load.
func (g *group) isInVoterSets() bool { return g.VoterCount > 0 && g.hasMajority }

// assignVoterSets chooses the voterSet of each group. It returns, by position, how many sets each host may have.
func (l *layout) assignVoterSets() []int {
	var current setIndex
	for i := range l.groups {
		if g := &l.groups[i]; g.isInVoterSets() {
			set := current.getSet(g.VoterCount, g.voters)
			set.groups = append(set.groups, g)
		}
	}
	problem := l.describeShareProblem(current.sets)
	shareCounts, setLimits := problem.countShares()
	shares := problem.placeShares(current.sets, shareCounts, setLimits)
	var planned setIndex
	for i := range shares.groups {
		var hosts []*host
		for _, h := range shares.groups[i].voters {
			hosts = append(hosts, l.hosts[h.position])
		}
		planned.getSet(shares.groups[i].VoterCount, hosts).shareCount++
	}
	divideGroups(current.sets, &planned, problem.hosts)
	return setLimits
}

// shareProblem is the input for placing shares. Its slices are indexed by position.
type shareProblem struct {
	// In hosts, only those with the space for a group of the mean size accept replicas.
	hosts []Host
	// isParticipant says that the host has voters of the sets and keeps them, or can get some.
	isParticipant []bool
	// fixedShares is the part of a host's maxSetsPerHost that its other replicas take.
	fixedShares []int
	// unfilledShares is the part that stays empty because the host is no destination.
	unfilledShares []int
	// groupCounts holds the number of groups with each voter count.
	groupCounts map[int]int
}

func (l *layout) describeShareProblem(current []*voterSet) *shareProblem {
	p := &shareProblem{groupCounts: map[int]int{}}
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
		described.AcceptsReplicas = h.AcceptsReplicas && h.hasSpaceFor(meanGroup) && (needsVoter || !h.isUnusedSpare())
		described.HasSpaceLimit, described.IsSpare = false, false
		p.hosts = append(p.hosts, described)
		p.isParticipant = append(p.isParticipant, described.IsDestination() || h.isStaying() && setLoads[i] > 0)
		if p.isParticipant[i] {
			participantCount++
			fixedLoad += h.load - setLoads[i]
		}
	}
	participants := float64(max(participantCount, 1))
	shareLoad := max(float64(replicaCount)/maxSetsPerHost/participants, 1)
	toShares := func(load float64) int { return min(max(int(math.Round(load/shareLoad)), 0), maxSetsPerHost) }
	p.fixedShares, p.unfilledShares = make([]int, len(l.hosts)), make([]int, len(l.hosts))
	for i, h := range l.hosts {
		p.fixedShares[i] = toShares(float64(h.load-setLoads[i]) - float64(fixedLoad)/participants)
		if !p.hosts[i].IsDestination() {
			p.unfilledShares[i] = max(maxSetsPerHost-p.fixedShares[i]-toShares(float64(setLoads[i])), 0)
		}
	}
	return p
}

// countShares returns the number of shares for each voter count, and for each host the number that it may have. It
// fills an empty cluster until a host has too many, so the result does not depend on where the groups are.
func (p *shareProblem) countShares() (shareCounts map[int]int, setLimits []int) {
	view, baseLoads := &View{Hosts: slices.Clone(p.hosts)}, make([]int, len(p.hosts))
	freeCount := 0
	for i, h := range p.hosts {
		view.Hosts[i] = Host{ID: h.ID, Zone: h.Zone, AcceptsReplicas: p.isParticipant[i]}
		baseLoads[i] = p.fixedShares[i] + p.unfilledShares[i]
		if p.isParticipant[i] {
			freeCount += maxSetsPerHost - baseLoads[i]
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
		isOverLimit := slices.ContainsFunc(share.voters, func(h *host) bool { return h.load > maxSetsPerHost })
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
		setLimits = append(setLimits, max(zoneLimits[h.zone], maxSetsPerHost))
	}
	return shareCounts, setLimits
}

// placeShares returns the layout of the shares. They begin with the current sets that have the most groups, as far as
// setLimits allow, so that few groups move.
func (p *shareProblem) placeShares(current []*voterSet, shareCounts map[int]int, setLimits []int) *layout {
	view := &View{Hosts: p.hosts}
	missingCounts, loads := maps.Clone(shareCounts), make([]int, len(p.hosts))
	isAtLimit := func(h *host) bool { return h.isStaying() && loads[h.position] >= setLimits[h.position] }
	for _, set := range listShareCandidates(current, setLimits) {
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
	placeCount, participantCount := 0, 0
	for _, voterCount := range slices.Sorted(maps.Keys(shareCounts)) {
		view.Groups = append(view.Groups, slices.Repeat([]Group{{VoterCount: voterCount}}, missingCounts[voterCount])...)
		placeCount += voterCount * shareCounts[voterCount]
	}
	for i, isParticipant := range p.isParticipant {
		if isParticipant {
			participantCount++
			placeCount += p.fixedShares[i]
		}
	}
	shares := newLayout(view, p.fixedShares)
	shares.peerLoadLimit = (placeCount-1)/max(participantCount, 1) + 1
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
	return shares
}

// listShareCandidates returns each current set once for every share that it might have, in the order of the
// Sainte-Laguë method. That finds the shares of an earlier plan again, although no record has them.
func listShareCandidates(current []*voterSet, setLimits []int) []*voterSet {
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
		for i := range min(len(set.groups), setLimits[set.hosts[0].position]) {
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
