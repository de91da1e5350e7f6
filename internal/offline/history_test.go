package offline

import (
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// buildSurvivor returns a voter of group 1 whose log ends at index 20.
func buildSurvivor(host wire.HostID, lineage uint64, termStarts ...wire.Position) survivingReplica {
	term := termStarts[len(termStarts)-1].Term
	return survivingReplica{&Replica{
		Membership: wire.Membership{Lineage: lineage, Voters: []wire.Member{{Host: host}}}, Group: 1,
		State: wire.HardState{Term: term}, CommitIndex: 20, Last: wire.Position{Index: 20, Term: term}, TermStarts: termStarts,
	}, &Report{HostID: host}}
}

func TestAdjacentCountersAloneSupersedeNoReplica(t *testing.T) {
	const clockTerm, otherOrigin = 1 << 50, 1 << 63
	first := wire.Position{Index: 1, Term: 1}
	served, unserved := wire.Position{Index: 10, Term: clockTerm}, wire.Position{Index: 20, Term: 2 * clockTerm}
	successorStart := wire.Position{Index: 1, Term: clockTerm}
	type starts = []wire.Position
	for name, test := range map[string]struct {
		// The lineage of host 2 has the next counter and the random bits of secondRandom.
		firstStarts, secondStarts starts
		secondRandom              uint64
		expectedSource            wire.HostID // zero for a refusal
		expectedSupersededCount   int
	}{
		"compacted recovery":                    {starts{first}, starts{served}, 0, 2, 1},
		"successor":                             {starts{first}, starts{successorStart}, otherOrigin, 2, 0},
		"recovery of a predecessor":             {starts{successorStart}, starts{first, unserved}, otherOrigin, 1, 0},
		"earlier release":                       {starts{first}, starts{first, served}, otherOrigin, 2, 1},
		"outdated recovery of earlier release":  {starts{{Index: 20, Term: 2}}, starts{first, unserved}, otherOrigin, 1, 1},
		"compacted successor or older recovery": {starts{first}, starts{served}, otherOrigin, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h, err := selectHistory([]survivingReplica{
				buildSurvivor(1, wire.MakeLineage(10, 0), test.firstStarts...),
				buildSurvivor(2, wire.MakeLineage(11, test.secondRandom), test.secondStarts...),
			}, nil)
			switch {
			case test.expectedSource == 0:
				if err == nil || !strings.Contains(err.Error(), "start host 1") {
					t.Errorf("the error is %v, expected a refusal", err)
				}
			case err != nil:
				t.Error(err)
			case h.candidates[0].host.HostID != test.expectedSource || len(h.superseded) != test.expectedSupersededCount:
				t.Errorf("host %d supersedes %d replicas, expected host %d and %d",
					h.candidates[0].host.HostID, len(h.superseded), test.expectedSource, test.expectedSupersededCount)
			}
		})
	}
}

// An earlier release has recovered the group on host 2, so the lineages have equal counters and different origins.
func TestConflictWithARecoveryByAnEarlierReleaseIsRefused(t *testing.T) {
	first, served := wire.Position{Index: 1, Term: 1}, wire.Position{Index: 10, Term: 1 << 50}
	for name, termStarts := range map[string][2][]wire.Position{
		"unserved promotion and compacted log": {{first, {Index: 20, Term: 1 << 51}}, {served}},
		"both have served":                     {{first, {Index: 10, Term: 1 << 51}}, {first, served}},
	} {
		_, err := selectHistory([]survivingReplica{
			buildSurvivor(1, wire.MakeLineage(11, 0), termStarts[0]...), buildSurvivor(2, wire.MakeLineage(11, 1<<63), termStarts[1]...),
		}, nil)
		if err == nil || !strings.Contains(err.Error(), "unrelated groups") {
			t.Errorf("%s: the error is %v, expected a refusal", name, err)
		}
	}
}

func TestAmbiguousReplicaIsRefusedUnlessOnlyTheNewestLineageHasAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		lostHosts      []wire.HostID
		expectsRefusal bool
	}{"the newest": {[]wire.HostID{3}, false}, "neither": {[]wire.HostID{3, 4}, true}, "both": {nil, true}} {
		earlier := buildSurvivor(1, wire.MakeLineage(10, 0), wire.Position{Index: 1, Term: 1})
		newest := buildSurvivor(2, wire.MakeLineage(11, 1<<63), wire.Position{Index: 10, Term: 1 << 50})
		options := RecoveryOptions{LostHosts: test.lostHosts}
		for _, survivor := range []survivingReplica{earlier, newest} {
			survivor.Voters = append(survivor.Voters, wire.Member{Host: survivor.host.HostID + 2})
			options.Reports = append(options.Reports, Report{HostID: survivor.host.HostID, IsIntact: true, Replicas: []Replica{*survivor.Replica}})
		}
		for _, survivor := range []survivingReplica{earlier, newest} {
			decision, err := newRecoveryPlanner(&options, &Inspection{Report: *survivor.host}).planGroup(survivor)
			if decision.Action != Keep || (err != nil) != test.expectsRefusal {
				t.Errorf("%s: host %d has the action %d and the error %v", name, survivor.host.HostID, decision.Action, err)
			}
		}
	}
}
