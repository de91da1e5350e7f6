package leadership

import (
	"testing"
	"time"
)

func TestPlansConvergeWithoutOvershoot(t *testing.T) {
	var b Balancer
	groupCount := 101
	peerLoad := 0
	for now := time.Duration(0); now < time.Minute; now += 100 * time.Millisecond {
		plan := b.MakePlan(now, time.Second, groupCount, groupCount*IdleWeight, []int{peerLoad})
		for plan.HasBudget() && plan.Take(IdleWeight, peerLoad) {
			groupCount--
			peerLoad += IdleWeight
		}
	}
	if groupCount != 51 {
		t.Errorf("the host keeps %d of 101 groups, expected 51", groupCount)
	}
}

func TestOnlyBusyGroupDoesNotMove(t *testing.T) {
	const weight = 100 * IdleWeight
	var b Balancer
	for _, now := range []time.Duration{time.Hour, 2 * time.Hour} {
		if plan := b.MakePlan(now, time.Second, 1, weight, []int{0}); plan.Take(weight, 0) {
			t.Errorf("at %v the group moves, although it would then have to move back", now)
		}
	}
}

func TestWeightIsUnbiasedAfterAStartAndAnAbsence(t *testing.T) {
	const rate = 1000
	var meter Meter
	for second := range uint64(30) {
		commit := 1e6 + second*rate
		if second >= 10 && second < 20 {
			commit = 0 // no leader is known
		}
		weight := meter.Update(time.Hour+time.Duration(second)*time.Second, time.Second, commit)
		if difference := IdleWeight + rate - weight; second > 0 && max(difference, -difference) > 1 {
			t.Fatalf("the weight after %d s is %d, expected %d", second, weight, IdleWeight+rate)
		}
	}
}

func TestOverloadedHostMovesOneGroupInEachInterval(t *testing.T) {
	b := Balancer{IsOverloaded: true}
	transferCount := 0
	for now := time.Hour; now < time.Hour+9*time.Second; now += 100 * time.Millisecond {
		plan := b.MakePlan(now, time.Second, 100, 100*IdleWeight, []int{0})
		for plan.HasBudget() && plan.Take(IdleWeight, 0) {
			transferCount++
		}
	}
	if transferCount != 3 {
		t.Errorf("%d groups have moved in 9 election timeouts, expected 3", transferCount)
	}
}

func TestBusyGroupMovesOthersOnlyIfItStays(t *testing.T) {
	const groupCount, idleLoad, busyWeight = 300, 300 * IdleWeight, 9000
	peerLoads := []int{idleLoad, idleLoad}
	var balancer Balancer
	now := time.Hour
	hasBudgetAfter := func(duration time.Duration, load int) (hasBudget bool) {
		for end := now + duration; now < end; now += time.Second / 10 {
			plan := balancer.MakePlan(now, time.Second, groupCount+(load-idleLoad)/busyWeight, load, peerLoads)
			hasBudget = hasBudget || plan.HasBudget()
		}
		return hasBudget
	}
	for range 10 {
		if hasBudgetAfter(time.Second, idleLoad) || hasBudgetAfter(time.Second, idleLoad+busyWeight) {
			t.Fatal("groups move for a busy group that stays for one election timeout")
		}
	}
	if !hasBudgetAfter(2*time.Second, idleLoad+busyWeight) {
		t.Error("no group moves for a busy group that stays for three election timeouts")
	}
	hasBudgetAfter(time.Second, idleLoad)
	if peerLoads[0] = 0; !hasBudgetAfter(time.Second/10, idleLoad+busyWeight) {
		t.Error("a peer without groups does not get any at once")
	}
}
