package history

import (
	"cmp"
	"math"
	"slices"
)

// checkApply compares one applied entry with the replica's previous one and with all other replicas.
func (r *streamReader) checkApply(entry Entry) {
	g := r.group
	g.findings[RuleReplicaAgreement].Checked++
	if entry.Index <= r.state.Index || entry.Term == 0 {
		g.addViolation(RuleReplicaAgreement, entry.Index, "host %d applied index %d (term %d) after index %d",
			r.host, entry.Index, entry.Term, r.state.Index)
	}
	applied := logEntry{term: entry.Term, requestID: entry.RequestID, checksum: entry.Checksum}
	if known := g.log.getEntry(entry.Index); !known.isPresent() {
		*known = applied
	} else if !known.hasContent(applied) {
		g.addViolation(RuleReplicaAgreement, entry.Index,
			"host %d applied %v at index %d, where another replica or an earlier process applied %v",
			r.host, applied, entry.Index, *known)
	}
	g.checkJobAction(r.host, entry)
	r.state.applyEntry(entry)
}

// checkpoint is a replica's state at the start or the end of a segment.
type checkpoint struct {
	State
	host int
	// coverageChange is +1 at the start of a segment and -1 at its end.
	coverageChange int
}

// checkDigests verifies the running hash between each two consecutive checkpoints against the log. This finds entries
// that one replica omitted, and snapshots of a different history.
func (g *groupChecker) checkDigests() {
	var checkpoints []checkpoint
	for _, s := range g.segments {
		checkpoints = append(checkpoints, checkpoint{s.start, s.host, 1}, checkpoint{s.end, s.host, -1})
	}
	slices.SortStableFunc(checkpoints, func(a, b checkpoint) int { return cmp.Compare(a.Index, b.Index) })
	var previous checkpoint
	coverage := 0
	for _, current := range checkpoints {
		g.checkRange(previous, current, coverage > 0 || current.Index == previous.Index)
		previous, coverage = current, coverage+current.coverageChange
	}
	if g.summary.LastAcknowledged > previous.Index || g.driven && len(g.options.FinalReplicas[g.summary.Group]) == 0 {
		// No local replica has reached the end of the log; the final state on another machine bounds the range.
		known := g.sumRange(previous.State, math.MaxUint64)
		g.addSkippedRange(previous.Index, math.MaxUint64, Digest{}.subtract(known.Requests))
	}
}

// sumRange returns state after applying the known entries up to index through.
func (g *groupChecker) sumRange(state State, through uint64) State {
	for index, entry := range g.log.iterateRange(state.Index, through) {
		state.applyEntry(Entry{Index: index, Term: entry.term, RequestID: entry.requestID, Checksum: entry.checksum})
	}
	return state
}

// checkRange checks the entries between two checkpoints. If the range is not covered, every local replica skipped it
// through a snapshot, and the log holds only the entries that clients were told about.
func (g *groupChecker) checkRange(from, to checkpoint, covered bool) {
	g.findings[RuleReplicaAgreement].Checked++
	expected := g.sumRange(from.State, to.Index)
	residual := to.Requests.subtract(expected.Requests)
	switch {
	case covered && expected != to.State, !isPlausible(residual), !isPlausible(to.Others.subtract(expected.Others)):
		g.addViolation(RuleReplicaAgreement, to.Index,
			"host %d has state %+v, but the state of host %d at index %d and the entries after it give %+v",
			to.host, to.State, from.host, from.Index, expected)
	case residual.Count > 0 && g.driven:
		g.addSkippedRange(from.Index, to.Index, residual)
	}
}

// isPlausible reports whether residual can be the digest of a set of entries.
func isPlausible(residual Digest) bool { return residual.Count > 0 || residual == Digest{} }

func (g *groupChecker) addSkippedRange(after, through uint64, residual Digest) {
	skipped := SkippedRange{After: after, Through: through, Residual: residual}
	for index, entry := range g.log.iterateRange(after, through) {
		skipped.AcknowledgedCount++
		if entry.request != 0 && g.requests[entry.request-1].mayHaveDuplicates() {
			skipped.RetriedIndexes = append(skipped.RetriedIndexes, index)
		}
	}
	g.summary.SkippedRanges = append(g.summary.SkippedRanges, skipped)
}

// checkFinalStates summarizes the replicas that must be complete. CompareMachines checks them, because the
// acknowledgements may be on another machine.
func (g *groupChecker) checkFinalStates() {
	for _, host := range g.options.FinalReplicas[g.summary.Group] {
		last, found := g.finalStates[host]
		if !found {
			g.findings.AddUnverified(RuleDurability, 1, "group %d has no record of host %d", g.summary.Group, host)
			continue
		}
		g.summary.Replicas = append(g.summary.Replicas, ReplicaSummary{
			Host: host, Index: last.end.Index, Requests: last.end.Requests,
			Milestones: g.computeMilestones(last), LostDisk: g.outages.hasLostDisk(host, maxTime),
			HasCrashed: slices.Contains(g.options.CrashedHosts, host),
		})
	}
}

// computeMilestones returns the digests of all entries at the end of last, and at the latest entry counts that are
// multiples of 8 and 64. Replicas that stop a few job actions apart still have a milestone in common.
func (g *groupChecker) computeMilestones(last segment) []Digest {
	const maxSearchedIndexes = 1 << 12
	digest := last.end.Requests.add(last.end.Others)
	milestones := []Digest{digest}
	targets := [...]int64{digest.Count &^ 7, digest.Count &^ 63}
	lowest := max(last.start.Index, last.end.Index-min(last.end.Index, maxSearchedIndexes))
	for index := last.end.Index; index > lowest && digest.Count > targets[1]; index-- {
		if entry := g.log.getEntry(index); entry.isPresent() {
			if digest = digest.subtract(entry.computeDigest(index)); slices.Contains(targets[:], digest.Count) {
				milestones = append(milestones, digest)
			}
		}
	}
	return milestones
}

// collectDuplicates lists the entries whose request was applied more than once. The machine that drives the group
// needs them if its own replica skipped them.
func (g *groupChecker) collectDuplicates() {
	var ids []uint64
	for _, entry := range g.log.iterateAll() {
		if entry.requestID != 0 {
			ids = append(ids, entry.requestID)
		}
	}
	slices.Sort(ids)
	duplicated := make(map[uint64]bool)
	for i := 1; i < len(ids); i++ {
		if ids[i] == ids[i-1] {
			duplicated[ids[i]] = true
		}
	}
	for index, entry := range g.log.iterateAll() {
		if duplicated[entry.requestID] {
			g.summary.Duplicates = append(g.summary.Duplicates, Duplicate{index, entry.computeDigest(index).Sum})
		}
	}
}
