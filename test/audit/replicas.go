//go:build linux

package main

import (
	"math/rand/v2"
	"os"
	"slices"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

func newRemoteCluster(random *rand.Rand) *cluster {
	c := newMembersOnlyCluster(random)
	c.hasRemoteClients = true
	return c
}

// runReplicaRound takes replicas out of service in each of four ways, in random order, and returns them during faults.
func (c *cluster) runReplicaRound(random *rand.Rand) {
	steps := []func(*rand.Rand){c.divergeReplica, c.downgradeHost, c.demoteVoters, c.loseDatabases}
	for _, index := range random.Perm(len(steps)) {
		c.runSteps(func() { steps[index](random) }, c.waitForRecovery)
	}
}

// runDuringFaults calls all actions at once, during up to three of choices.
func (c *cluster) runDuringFaults(random *rand.Rand, choices []fault, actions ...func()) {
	faults := drawFaults(random, choices)
	for _, action := range actions {
		faults = append(faults, func(*cluster, *rand.Rand) { action() })
	}
	c.injectFaults(random, faults...)
}

// rebuildHealthyReplica calls RebuildReplica once. Whether or not that finishes, all rules apply to the replica.
func (c *cluster) rebuildHealthyReplica(random *rand.Rand) {
	group := drawElement(random, c.getGroups()...)
	h := drawElement(random, c.getMembers(group)...)
	c.recordFault("rebuild of a healthy replica", h)
	_, _ = c.sendCommand(h, node.Command{Action: node.RebuildReplica, Group: group})
}

func (c *cluster) waitForHalt(h *host, rule string, cause error) {
	c.waitForObservation(h, fullGroup, rule, func(reply node.Reply) bool {
		return reply.StatusCauses.Includes(cause)
	})
}

// divergeReplica corrupts one state. That replica must halt, serve nothing even after a restart, and be rebuilt.
func (c *cluster) divergeReplica(random *rand.Rand) {
	victims := c.shuffleHosts(random)[:1]
	c.recordFault(string(node.CorruptState), victims[0])
	c.broadcastCommand(victims, node.Command{Action: node.CorruptState, Group: fullGroup})
	c.waitForHalt(victims[0], "divergence", termraft.ErrDiverged)
	start := record.GetTime()
	if random.IntN(2) == 0 {
		c.reportFailure("divergence", c.closeHost(victims[0]))
		c.restartHost(random, victims[0])
	}
	c.recordNoQuorum(random, "divergence", nil)
	c.writeNoQuorum("divergence", start, victims, fullGroup)
	c.runDuringFaults(random, transientFaults, func() {
		c.sendUntilSuccess("rebuild replica", victims, node.Command{Action: node.RebuildReplica, Group: fullGroup})
	})
	c.waitForObservation(victims[0], fullGroup, "rebuild replica", func(reply node.Reply) bool {
		return reply.Observers.Corruption == 0
	})
}

// downgradeHost requires the members' version, and runs one host with an older one during faults. It sometimes has an
// empty disk, so that it needs a snapshot.
func (c *cluster) downgradeHost(random *rand.Rand) {
	h := drawElement(random, c.hosts...)
	c.recordFault("downgrade", h)
	c.sendUntilSuccess("required version", c.hosts, node.Command{Action: node.RequireAppVersion, Group: fullGroup})
	c.sleepUpTo(random, drawElement(random, 0.0, 3))
	c.stopHost(random, h)
	if random.IntN(3) == 0 {
		c.recordDataLoss("wiped disk", h, os.RemoveAll(h.dataDirectory))
		c.forceSnapshots(random)
	}
	h.isDowngraded.Store(true)
	c.restartHost(random, h)
	c.runDuringFaults(random, transientFaults)
	c.waitForHalt(h, "required version", termraft.ErrAppVersion)
	c.stopHost(random, h)
	h.isDowngraded.Store(false)
	c.restartHost(random, h)
}

// demoteVoters leaves fullGroup with three voters and two non-voters. Those must serve and stay non-voters, and must
// give no majority to a voter with which they are cut off.
func (c *cluster) demoteVoters(random *rand.Rand) {
	hosts := c.shuffleHosts(random)
	nonVoters := hosts[:2]
	changeMembers := func(operation record.Operation) {
		for _, h := range nonVoters {
			c.recordFault(string(operation), h)
			c.sendUntilSuccess("membership", c.hosts, node.Command{Operation: operation, Group: fullGroup, Target: h.id})
		}
	}
	c.runDuringFaults(random, membershipNeutralFaults, func() { changeMembers(record.AddNonVoter) })
	term := c.waitForNonVoters(nonVoters)
	if random.IntN(2) == 0 {
		c.killHost(nonVoters[0])
		c.recordDataLoss("wiped disk of a non-voter", nonVoters[0], os.RemoveAll(nonVoters[0].dataDirectory))
		c.restartHost(random, nonVoters[0])
	}
	heal := c.partitionHosts(random, hosts[:3], hosts[3:])
	c.recordNoQuorum(random, "non-voter", hosts[:3])
	c.sendUntilSuccess("non-voter", hosts[3:], node.Command{Operation: record.Propose, Group: fullGroup})
	heal()
	c.waitForNonVoters(nonVoters)
	for _, h := range nonVoters {
		c.writeEvent(record.Event{Kind: record.NonVoter, Host: uint64(h.id), Group: uint64(fullGroup), Term: term})
	}
	changeMembers(record.AddMember)
}

// waitForNonVoters waits until every host serves fullGroup and lists exactly nonVoters. It returns their highest term.
func (c *cluster) waitForNonVoters(nonVoters []*host) (term uint64) {
	isUnexpected := func(member termraft.Member) bool {
		isExpected := slices.Contains(listHostIDs(nonVoters), member.HostID)
		return member.NonVoter != isExpected || member.Voter == isExpected
	}
	for _, h := range c.hosts {
		c.retryUntilSuccess("non-voter", func() error { return c.checkServing(h, fullGroup) })
		c.waitForObservation(h, fullGroup, "non-voter", func(reply node.Reply) bool {
			status := reply.Status
			term = max(term, status.Term)
			return len(status.Members) == hostCount && !status.ChangingMembers &&
				!slices.ContainsFunc(status.Members, isUnexpected)
		})
	}
	return term
}

// loseDatabases gives one host empty or outdated databases beside its intact log, during faults.
func (c *cluster) loseDatabases(random *rand.Rand) {
	h := drawElement(random, c.hosts...)
	image := h.databaseDirectory + "-image"
	c.runWhilePaused(h, func() { c.abortOnError(os.CopyFS(image, os.DirFS(h.databaseDirectory))) })
	c.forceSnapshots(random)
	c.injectFaults(random, append(drawFaults(random, transientFaults), func(c *cluster, random *rand.Rand) {
		defer c.lockHosts(h)()
		c.stopHost(random, h)
		c.abortOnError(os.RemoveAll(h.databaseDirectory))
		if random.IntN(2) == 0 {
			c.recordFault("outdated databases", h)
			c.abortOnError(os.Rename(image, h.databaseDirectory))
		} else {
			c.recordFault("empty databases", h)
			c.abortOnError(os.RemoveAll(image))
		}
		c.restartHost(random, h)
	})...)
}
