package placement

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func limitSpace(view *View, spareBytes, replicaBytes int64) {
	for i := range view.Hosts {
		view.Hosts[i].HasSpaceLimit, view.Hosts[i].SpareBytes = true, spareBytes
	}
	for i := range view.Groups {
		view.Groups[i].ReplicaBytes = replicaBytes
	}
}

func TestRepairBeyondTheSpareSpaceIsBlocked(t *testing.T) {
	for _, hostCount := range []int{4, 20} {
		view := newRingView(hostCount, 0, 0, 40*hostCount, 3)
		settleView(t, view)
		limitSpace(view, 30, 10) // two replicas, and the next snapshot of one
		view.Hosts[0].Availability = Dead
		plan := settleView(t, view)
		// Two hosts may have all the groups of the dead one already.
		if count := len(plan.Moves); count < 2*(hostCount-3) || len(plan.Blocked) != plan.ReplicaCounts[0] {
			t.Errorf("%d hosts: %d replicas move, %d groups are blocked, and the dead host keeps %d",
				hostCount, count, len(plan.Blocked), plan.ReplicaCounts[0])
		} else if blocked := plan.Blocked[0]; blocked.Need != ReasonRepair || blocked.Cause != CauseNoSpace {
			t.Errorf("%d hosts: a blocked group is %+v, expected a repair without space", hostCount, blocked)
		}
	}
}

func TestEmptyGroupIsCreatedWithoutSpareSpace(t *testing.T) {
	for _, hostCount := range []int{4, 20} {
		view := newRingView(hostCount, 0, 0, 1, 3)
		limitSpace(view, -1, 0)
		if moves := MakePlan(view).Moves; len(moves) != 3 {
			t.Errorf("%d hosts: the moves are %+v, expected three initial voters", hostCount, moves)
		}
	}
}

func TestHostWithASmallDiskDoesNotStopTheBalancing(t *testing.T) {
	view := newRingView(20, 0, 0, 400, 5)
	settleView(t, view)
	view.Hosts = newRingView(26, 0, 0, 0, 0).Hosts
	limitSpace(view, 1000, 1)
	view.Hosts[25].SpareBytes = 0
	counts := settleView(t, view).ReplicaCounts
	requireLoadsNearMean(t, &View{Hosts: view.Hosts[:25]}, counts[:25])
	requireFewSets(t, view)
}

func TestOnlyHostsThatAreNotFullPauseTheRepair(t *testing.T) {
	for name, test := range map[string]struct {
		host                    Host
		isPaused, expectsRepair bool
	}{
		"full":               {host: Host{Availability: Full, IsDiskFull: true}, expectsRepair: true},
		"silent, while full": {host: Host{Availability: Silent, IsDiskFull: true}},
		"crashing":           {host: Host{Availability: Crashing}, isPaused: true},
	} {
		view := newRingView(9, 9, 0, 9, 3)
		for _, index := range []int{0, 4} {
			view.Hosts[index].Availability, view.Hosts[index].IsDiskFull = test.host.Availability, test.host.IsDiskFull
		}
		if plan := MakePlan(view); plan.IsMassFailure != test.isPaused || (len(plan.Moves) > 0) != test.expectsRepair {
			t.Errorf("%s: the plan is %+v, expected %+v", name, plan, test)
		}
	}
}

func TestHaltedVotersAreRemovedFirstAndAreNoMajority(t *testing.T) {
	view := newRingView(3, 3, 0, 1, 3)
	view.Groups[0].VoterCount = 2
	for _, halted := range view.Groups[0].Voters {
		view.Groups[0].Halted = []wire.HostID{halted}
		expected := []Move{{Group: 1, Remove: halted, Reason: ReasonVoterCount}}
		if moves := MakePlan(view).Moves; !slices.Equal(moves, expected) {
			t.Errorf("the moves are %+v, expected %+v", moves, expected)
		}
	}
	view.Groups[0].Halted = []wire.HostID{1, 2}
	expected := []BlockedGroup{{Group: 1, Need: ReasonVoterCount, Cause: CauseNoMajority}}
	if plan := MakePlan(view); len(plan.Moves) > 0 || !slices.Equal(plan.Blocked, expected) {
		t.Errorf("the plan is %+v, expected only the blocked groups %+v", plan, expected)
	}
}

func TestReportsGrowWithTheLogarithmOfTheUsedSpace(t *testing.T) {
	const capacityBytes = 1 << 40
	reported, reportCount := &Condition{}, 0
	for usedBytes := int64(0); usedBytes < capacityBytes; usedBytes += capacityBytes / 10_000 {
		sizes := []ReplicaSize{{Group: 1, Bytes: usedBytes / 2}, {Group: 2, Bytes: usedBytes / 2}}
		if c := NewCondition(capacityBytes, capacityBytes-usedBytes, sizes, nil); c.Outdates(reported) {
			reported = c
			reportCount++
		}
		if actual := capacityBytes - usedBytes - reported.MarginBytes; reported.SpareBytes > actual*5/4+reported.MarginBytes/2 {
			t.Fatalf("%d spare bytes are reported, but there are %d", reported.SpareBytes, actual)
		}
	}
	if reportCount > 80 {
		t.Errorf("filling the volume has caused %d reports, expected at most 80", reportCount)
	}
}

// newSkewedCondition describes a host with 1,000 replicas, of which groups 1 to largeCount have largeBytes.
func newSkewedCondition(largeCount int, largeBytes int64) *Condition {
	sizes := make([]ReplicaSize, 1000)
	for i := range sizes {
		if sizes[i] = (ReplicaSize{Group: wire.GroupID(i + 1), Bytes: 1 << 10}); i < largeCount {
			sizes[i].Bytes = largeBytes
		}
	}
	return NewCondition(1<<50, 1<<49, sizes, nil)
}

func TestReplicasFarAboveTheMeanAreReported(t *testing.T) {
	for largeCount, largeBytes := range map[int]int64{8: 20 << 20, 40: 5 << 30} {
		c := newSkewedCondition(largeCount, largeBytes)
		if estimate := c.GetReplicaBytes(wire.GroupID(largeCount)); estimate != largeBytes || len(c.Sizes) != largeCount {
			t.Errorf("%d sizes are listed and the estimate is %d bytes, expected %d and %d", len(c.Sizes), estimate, largeCount, largeBytes)
		}
		if !c.Outdates(newSkewedCondition(largeCount, largeBytes/2)) {
			t.Errorf("%d replicas have doubled to %d bytes without a report", largeCount, largeBytes)
		}
	}
}

func TestReplicasOfEqualSizeKeepAReportSmall(t *testing.T) {
	if count := len(newSkewedCondition(1000, 5<<30).Sizes); count > 32 {
		t.Errorf("%d sizes are listed, expected at most 32", count)
	}
}

func TestHundredsOfLargeReplicasAreNotUnderestimated(t *testing.T) {
	const largeCount, largeBytes = 300, 1 << 30
	c := newSkewedCondition(largeCount, largeBytes)
	if estimate := c.GetReplicaBytes(largeCount); estimate < largeBytes/2 {
		t.Fatalf("the estimate is %d bytes, expected about %d", estimate, largeBytes)
	}
	if estimate := c.GetReplicaBytes(largeCount + 1); estimate != 1<<10 {
		t.Fatalf("the estimate of a small replica is %d bytes, expected %d", estimate, 1<<10)
	}
}

func TestFullListOfSizesUnderestimatesNoReplica(t *testing.T) {
	const largeCount, largeBytes = maxListedSizeCount + 100, 1 << 30
	sizes := make([]ReplicaSize, 4*largeCount)
	for i := range sizes {
		if sizes[i].Group = wire.GroupID(i + 1); i < largeCount {
			sizes[i].Bytes = largeBytes
		}
	}
	c := NewCondition(1<<50, 1<<49, sizes, nil)
	if estimate := c.GetReplicaBytes(largeCount); estimate != largeBytes || len(c.Sizes) != maxListedSizeCount {
		t.Errorf("%d sizes are listed and the estimate is %d bytes, expected %d and %d", len(c.Sizes), estimate, maxListedSizeCount, largeBytes)
	}
}
