package termraft_test

import (
	"regexp"
	"strconv"
	"testing"
	"time"
)

func TestStartIsLoggedWithRecoveredState(t *testing.T) {
	runCluster(t, options{groupCount: 4}, func(_ *testing.T, c *fixture) {
		c.expectLog("this host has started", "host=2", "initialized=false", "stored_groups=0", "election_timeout=1s")
		c.expectLog("won elections: the group had no leader since its replica started")
		c.waitForLeaders()
		c.RestartHost(2)
		c.expectLog("this host has started", "host=2", "initialized=true", "stored_groups=4", "recovery_time=")
	})
}

func TestElectionIsLoggedWithItsReason(t *testing.T) {
	const previousLeader = "previous_leaders=[1]"
	runCases(t, options{}, map[string]func(*fixture){
		"crash": func(c *fixture) {
			c.CrashHost(1)
			c.expectLog("WARN", "lost their leader: the leader's host refuses connections", previousLeader)
			c.expectLog("won elections: the leader's host refuses connections", previousLeader)
		},
		"partition": func(c *fixture) {
			c.IsolateHost(1)
			c.getReplica(2).ProposeAsync(newPayload(0))
			c.expectLog("won elections: the leader's host stopped answering", previousLeader)
			c.expectLog("lost their leader: this host led, and resigned", "host=1")
		},
		"drain": func(c *fixture) {
			requireNoError(c.t, c.GetHost(1).Drain(c.t.Context()))
			c.expectLog("won elections: the leader's host is draining", previousLeader)
		},
		"step-down": func(c *fixture) {
			c.ForceStepDown(1)
			c.expectLog("won elections: the leader handed over", previousLeader)
			expectTrue(c.t, !c.logs.hasLine("lost their leader"), "a handover is logged as a failure")
		},
		"transfer": func(c *fixture) {
			c.setLeader(3)
			c.expectLog("won elections: a caller requested a transfer", "host=3", previousLeader)
		},
	}, func(_ *testing.T, c *fixture, runCase func(*fixture)) {
		c.setLeader(1)
		runCase(c)
	})
}

func TestElectionLogCountsEveryElectionInFewLines(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		const stepDownCount = 200
		c.setLeader(1)
		for range stepDownCount {
			c.ForceStepDown(1)
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(4 * time.Second)
		lines := regexp.MustCompile(`the leader handed over.* count=(\d+)`).FindAllStringSubmatch(c.logs.String(), -1)
		electionCount := 0
		for _, line := range lines {
			count, err := strconv.Atoi(line[1])
			requireNoError(t, err)
			electionCount += count
		}
		expectEqual(t, "count of logged elections", electionCount, stepDownCount)
		expectTrue(t, len(lines) <= 15, "three hosts logged %d lines, expected at most 15", len(lines))
	})
}
