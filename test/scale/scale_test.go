// Package scale_test runs clusters of whole hosts in virtual time, and checks that the cost of one host does not grow
// with the cluster. See docs/internals/testing.md.
package scale_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

var (
	largeHostCount = flag.Int("hosts", 0, "number of hosts, a multiple of 5, of one cluster to run instead of the comparison")
	groupsPerSet   = flag.Int("groups-per-set", 1, "number of groups for each five hosts")
)

// cost holds the highest counts of any one host in a phase.
type cost struct {
	elapsed                                                          time.Duration
	socketCount, dialCount, messageCount, byteCount, medianByteCount int64
}

func (c cost) String() string {
	return fmt.Sprintf("%5.1f s %4d sockets %5d dials %5d messages %6d KiB (median %d KiB)", c.elapsed.Seconds(),
		c.socketCount, c.dialCount, c.messageCount, c.byteCount>>10, c.medianByteCount>>10)
}

func (c *cluster) measurePhase(p phase) (result cost) {
	if p.startsStopped {
		c.switchOff(c.nodes...)
		for _, n := range c.nodes {
			n.isOff.Store(false)
		}
	}
	for _, n := range c.nodes {
		n.peakSocketCount.Store(n.socketCount.Load())
		n.dialCount.Store(0)
		n.messageCount.Store(0)
		n.byteCount.Store(0)
	}
	startedAt := time.Now()
	p.run(c)
	if result.elapsed = time.Since(startedAt); result.elapsed > p.timeLimit {
		c.t.Errorf("%s takes %v with %d hosts, expected at most %v", p.name, result.elapsed, len(c.nodes), p.timeLimit)
	}
	time.Sleep(p.duration - result.elapsed)
	var byteCounts []int64
	for _, n := range c.listRunningNodes() {
		result.socketCount = max(result.socketCount, n.peakSocketCount.Load())
		result.dialCount = max(result.dialCount, n.dialCount.Load())
		result.messageCount = max(result.messageCount, n.messageCount.Load())
		byteCounts = append(byteCounts, n.byteCount.Load())
	}
	slices.Sort(byteCounts)
	result.byteCount, result.medianByteCount = byteCounts[len(byteCounts)-1], byteCounts[len(byteCounts)/2]
	c.t.Logf("%5d hosts, %-14s %v", len(c.nodes), p.name, result)
	return result
}

func measureCluster(t *testing.T, hostCount int) (costs []cost) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, hostCount, hostCount/voterCount**groupsPerSet)
		for _, p := range allPhases {
			costs = append(costs, c.measurePhase(p))
		}
	})
	return costs
}

func TestCostOfAHostDoesNotGrowWithTheCluster(t *testing.T) {
	const baseHostCount, maxGrowth = 100, 2
	if *largeHostCount != 0 {
		measureCluster(t, *largeHostCount)
		return
	}
	baseCosts := measureCluster(t, baseHostCount)
	for _, hostCount := range comparedHostCounts {
		for i, actual := range measureCluster(t, hostCount) {
			base := baseCosts[i]
			checkCount := func(name string, count, limit int64) {
				if count > limit {
					t.Errorf("%s with %d hosts: %d %s, expected at most %d", allPhases[i].name, hostCount, count, name, limit)
				}
			}
			checkCount("sockets", actual.socketCount, maxGrowth*base.socketCount)
			checkCount("dials", actual.dialCount, maxGrowth*base.dialCount)
			checkCount("messages", actual.messageCount, maxGrowth*base.messageCount)
			checkCount("bytes on the median host", actual.medianByteCount, maxGrowth*base.medianByteCount)
			// The catalog's members store a record of every host, and its nearest forwarders carry them.
			checkCount("bytes", actual.byteCount, maxGrowth*base.byteCount*int64(hostCount)/baseHostCount)
		}
	}
}
