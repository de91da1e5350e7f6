package history

import (
	"maps"
	"math"
	"slices"
)

// GroupSummary is what one machine knows about a group that other machines' knowledge must agree with.
type GroupSummary struct {
	Group    uint64           `json:"group"`
	Replicas []ReplicaSummary `json:"replicas,omitempty"`

	// Only the machine that drives the group sets these.
	LastAcknowledged   uint64         `json:"acknowledged,omitempty"` // the highest index that a client was told
	UnresolvedAttempts int64          `json:"unresolved,omitempty"`   // possibly appended, but in no known entry
	SkippedRanges      []SkippedRange `json:"skipped,omitempty"`

	// Only the other machines set this.
	Duplicates []Duplicate `json:"duplicates,omitempty"`
}

// ReplicaSummary is the final state of a replica.
type ReplicaSummary struct {
	Host       int      `json:"host"`
	Index      uint64   `json:"index"`
	Requests   Digest   `json:"requests"`
	Milestones []Digest `json:"milestones"` // digests of all entries, at the end and shortly before
	LostDisk   bool     `json:"lost_disk,omitempty"`
	HasCrashed bool     `json:"crashed,omitempty"` // see Options.CrashedHosts
}

// SkippedRange is a range of the log that no replica on the driving machine applied, and whose digest the acknowledged
// writes alone do not explain.
type SkippedRange struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"` // math.MaxUint64: the end of the log
	// Residual is the digest of the unexplained entries. At the end of the log, the final digest has yet to be added.
	Residual          Digest   `json:"residual"`
	AcknowledgedCount int64    `json:"acknowledged_count"`
	RetriedIndexes    []uint64 `json:"retried,omitempty"` // of acknowledged writes that may have other entries too
}

// Duplicate is an entry whose request has other entries too.
type Duplicate struct {
	Index uint64 `json:"i"`
	Hash  uint32 `json:"h"`
}

// CompareMachines completes the checks with the summaries of all machines, each of which is a [Result.Groups].
// A group with fewer than replicaCount final replicas is unverified.
func CompareMachines(machines [][]GroupSummary, replicaCount int, findings *Findings) {
	byGroup := make(map[uint64][]GroupSummary)
	for _, summaries := range machines {
		for _, summary := range summaries {
			byGroup[summary.Group] = append(byGroup[summary.Group], summary)
		}
	}
	for _, group := range slices.Sorted(maps.Keys(byGroup)) {
		merged := GroupSummary{Group: group}
		for _, summary := range byGroup[group] {
			merged.compareReplicas(summary.Replicas, findings)
			merged.Replicas = append(merged.Replicas, summary.Replicas...)
			merged.LastAcknowledged = max(merged.LastAcknowledged, summary.LastAcknowledged)
			merged.UnresolvedAttempts += summary.UnresolvedAttempts
			merged.SkippedRanges = append(merged.SkippedRanges, summary.SkippedRanges...)
			merged.Duplicates = append(merged.Duplicates, summary.Duplicates...)
		}
		merged.checkDurability(replicaCount, findings)
		merged.checkSkippedRanges(findings)
	}
}

// compareReplicas compares the replicas of one more machine with each of s.Replicas.
func (s *GroupSummary) compareReplicas(replicas []ReplicaSummary, findings *Findings) {
	for _, a := range s.Replicas {
		for _, b := range replicas {
			agree, isComparable := compareReplicaPair(a, b)
			if agree && !isComparable {
				findings.AddUnverified(RuleMachineAgreement, 1,
					"group %d: hosts %d and %d stopped at indexes %d and %d, with no digest in common",
					s.Group, a.Host, b.Host, a.Index, b.Index)
				continue
			}
			findings[RuleMachineAgreement].Checked++
			if !agree {
				findings.AddViolation(RuleMachineAgreement,
					"group %d: the final states of replicas on two machines contradict each other: %+v and %+v",
					s.Group, a, b)
			}
		}
	}
}

func compareReplicaPair(a, b ReplicaSummary) (agree, isComparable bool) {
	if a.Index > b.Index {
		a, b = b, a
	}
	if a.Index == b.Index {
		return a.Requests == b.Requests && slices.Equal(a.Milestones[:min(1, len(a.Milestones))],
			b.Milestones[:min(1, len(b.Milestones))]), true
	}
	agree, isComparable = isPlausible(b.Requests.subtract(a.Requests)), a.Requests == b.Requests
	for _, first := range a.Milestones {
		for _, second := range b.Milestones {
			if first.Count == second.Count {
				agree, isComparable = agree && first == second, true
			}
		}
	}
	return agree, isComparable
}

func (s *GroupSummary) checkDurability(replicaCount int, findings *Findings) {
	if expected := max(replicaCount, 1); len(s.Replicas) < expected && s.LastAcknowledged > 0 {
		findings.AddUnverified(RuleDurability, 1, "group %d: the machines reported %d final replicas, expected %d",
			s.Group, len(s.Replicas), expected)
	}
	for _, replica := range s.Replicas {
		rule := RuleDurability
		if replica.LostDisk {
			rule = RuleCatchUp
		}
		if replica.HasCrashed && replica.Index < s.LastAcknowledged {
			findings.AddUnverified(rule, 1, "host %d exited unexpectedly and stayed down, so it applied no later entry",
				replica.Host)
			continue
		}
		findings[rule].Checked++
		if replica.Index < s.LastAcknowledged {
			findings.AddViolation(rule, "group %d: host %d ended at index %d, but index %d was acknowledged",
				s.Group, replica.Host, replica.Index, s.LastAcknowledged)
		}
	}
}

// checkSkippedRanges explains the residual of each skipped range by the duplicates that other machines applied.
func (s *GroupSummary) checkSkippedRanges(findings *Findings) {
	var final ReplicaSummary
	for _, replica := range s.Replicas {
		if replica.Index > final.Index {
			final = replica
		}
	}
	unresolvedAttempts := s.UnresolvedAttempts
	for _, skipped := range s.SkippedRanges {
		if skipped.Through == math.MaxUint64 {
			if final.Index < max(s.LastAcknowledged, skipped.After) {
				findings.AddUnverified(RuleCommittedEntry, max(1, skipped.AcknowledgedCount),
					"group %d: no final replica has reached index %d", s.Group, max(s.LastAcknowledged, skipped.After))
				continue
			}
			skipped.Through, skipped.Residual = final.Index, skipped.Residual.add(final.Requests)
		}
		unresolvedAttempts -= max(0, skipped.Residual.Count)
		switch {
		case !isPlausible(skipped.Residual):
			findings.AddViolation(RuleDurability,
				"group %d: indexes %d to %d on host %d do not hold the %d writes acknowledged there (residual %+v)",
				s.Group, skipped.After+1, skipped.Through, final.Host, skipped.AcknowledgedCount, skipped.Residual)
		case unresolvedAttempts < 0:
			findings.AddViolation(RuleApplyCount,
				"group %d: indexes %d to %d hold %d unacknowledged writes, %d more than the attempts allow",
				s.Group, skipped.After+1, skipped.Through, skipped.Residual.Count, -unresolvedAttempts)
			unresolvedAttempts = 0
		case skipped.Residual.Count > 0 && skipped.Residual != s.sumUnacknowledgedDuplicates(skipped):
			findings.AddUnverified(RuleCommittedEntry, max(1, skipped.AcknowledgedCount),
				"group %d: the driving machine skipped indexes %d to %d, which hold %d unidentified writes",
				s.Group, skipped.After+1, skipped.Through, skipped.Residual.Count)
		}
	}
}

func (s *GroupSummary) sumUnacknowledgedDuplicates(skipped SkippedRange) Digest {
	excluded := make(map[uint64]bool)
	for _, index := range skipped.RetriedIndexes {
		excluded[index] = true
	}
	var sum Digest
	for _, duplicate := range s.Duplicates {
		if duplicate.Index > skipped.After && duplicate.Index <= skipped.Through && !excluded[duplicate.Index] {
			sum, excluded[duplicate.Index] = sum.add(Digest{1, duplicate.Hash}), true
		}
	}
	return sum
}
