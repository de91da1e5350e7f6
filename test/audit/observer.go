//go:build linux

package main

import (
	"fmt"
	"math"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
)

// listObserverRules returns, by rule, what must become true of a settled replica whose members' lowest AppVersion is
// getVersion().
func listObserverRules(getVersion func() uint64) map[string]func(node.Reply) bool {
	return map[string]func(node.Reply) bool{
		"watch": func(r node.Reply) bool {
			return r.Observers.WatchedTerm == r.Status.Term && r.Observers.WatchedLeader == r.Status.Leader
		},
		"wait applied": func(r node.Reply) bool {
			return r.Observers.AwaitedIndex == 0 || r.Observers.AwaitedIndex > r.Status.AppliedIndex
		},
		"job restart": func(r node.Reply) bool {
			return r.Observers.JobTerm == r.Observers.LedTerm && r.Observers.ReportedJobTerm == r.Observers.LedTerm
		},
		"app version": func(r node.Reply) bool {
			return r.Observers.LedTerm == 0 || r.Observers.MinAppVersion == getVersion()
		},
	}
}

func checkObserversEnded(r node.Reply) bool { return r.Observers.RunningCount == 0 }

// waitForObservers waits until Watch, WaitApplied, the job and MinAppVersion have caught up with the replica on h.
func (c *cluster) waitForObservers(h *host, group termraft.GroupID, members []*host) {
	getVersion := func() uint64 {
		version := uint64(math.MaxUint64)
		for _, member := range members {
			version = min(version, member.process.Load().boot)
		}
		return version
	}
	for rule, isSatisfied := range listObserverRules(getVersion) {
		c.waitForObservation(h, group, rule, isSatisfied)
	}
	if reply, err := c.sendCommand(h, node.Command{Action: node.GetStatus, Group: group}); err == nil {
		c.waitForObservation(h, group, "change stream", func(r node.Reply) bool {
			return r.Observers.StreamedCount >= reply.Observers.Count
		})
		c.waitForObservation(h, group, "events", func(r node.Reply) bool {
			return r.Observers.NotifiedCount >= reply.Observers.Count
		})
	}
}

func (c *cluster) waitForObservation(h *host, group termraft.GroupID, rule string, isSatisfied func(node.Reply) bool) {
	c.retryUntilSuccess(rule, func() error {
		reply, err := c.sendCommand(h, node.Command{Action: node.GetStatus, Group: group})
		if err == nil && !isSatisfied(reply) {
			err = fmt.Errorf("host %d, group %d: observers %+v, status %+v", h.id, group, reply.Observers, reply.Status)
		}
		return err
	})
}
