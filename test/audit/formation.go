//go:build linux

package main

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/diskfault"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// formationScenario creates groups under faults, moves them, and erases them from their initial voters while the other
// members are cut off.
type formationScenario struct {
	*cluster
	random *rand.Rand
	// victims are the one or three hosts that lose their data. The groups move to destinations, which keep theirs.
	victims, destinations      []*host
	initialVoters, finalVoters map[termraft.GroupID][]*host
	// backups holds an image of each victim from before the groups existed. Without images, the victims are wiped.
	backups map[*host]diskfault.Image
	// erasedGroup is the group that loses every copy.
	erasedGroup termraft.GroupID
}

func (c *cluster) runFormationScenario(random *rand.Rand) {
	hosts := c.shuffleHosts(random)
	victimCount := drawElement(random, 1, 3, 3)
	destinationCount := 1 + random.IntN(hostCount-victimCount)
	s := &formationScenario{
		cluster: c, random: random, victims: hosts[:victimCount], destinations: hosts[hostCount-destinationCount:],
		initialVoters: map[termraft.GroupID][]*host{}, finalVoters: map[termraft.GroupID][]*host{},
		backups: map[*host]diskfault.Image{},
	}
	if random.IntN(4) == 0 {
		for _, h := range s.victims {
			s.backups[h] = c.captureHostImage(h)
		}
	}
	s.planGroups(hosts)
	c.runSteps(s.createGroups, s.moveGroups, s.eraseInitialVoters, s.recreateErasedGroup)
}

func (s *formationScenario) planGroups(hosts []*host) {
	addGroup := func(initialVoters []*host, retainedCount int, added []*host) termraft.GroupID {
		group := fullGroup + 1 + termraft.GroupID(len(s.initialVoters))
		s.initialVoters[group] = initialVoters
		s.finalVoters[group] = slices.Concat(initialVoters[:retainedCount], added)
		return group
	}
	// The first group keeps its majority, and the next two may lose it.
	addGroup(s.victims, s.random.IntN(min(2, len(s.destinations))), s.destinations)
	addGroup(s.victims, s.random.IntN(len(s.victims)+1), s.destinations)
	addGroup(s.victims[:1], s.random.IntN(2), s.destinations[s.random.IntN(len(s.destinations)):])
	s.erasedGroup = addGroup(s.victims, len(s.victims), nil)
	mixedVoters := hosts[s.random.IntN(3):]
	addGroup(mixedVoters, len(mixedVoters), nil)
}

func (s *formationScenario) listGroups() []termraft.GroupID {
	return slices.Sorted(maps.Keys(s.initialVoters))
}

// createGroups starts each group on each host at another moment, during faults that may include one loss of data.
func (s *formationScenario) createGroups() {
	faults := drawFaults(s.random, transientFaults)
	if len(s.backups) == 0 && s.random.IntN(2) == 0 {
		// Only victims[0] is a sole voter.
		victim, name := drawElement(s.random, excludeHosts(s.hosts, s.victims[0])...), drawDataLoss(s.random)
		faults[0] = s.prepareDataLoss(s.random, victim, name)
	}
	for _, group := range s.listGroups() {
		s.recordFault("group creation", s.initialVoters[group][0])
		spread := drawElement(s.random, 0.0, 2, 3)
		faults = append(faults, func(c *cluster, random *rand.Rand) {
			c.sleepUpTo(random, 2)
			runOnHosts(random, c.hosts, func(random *rand.Rand, h *host) {
				c.sleepUpTo(random, spread)
				c.startGroup(h, group, listHostIDs(s.initialVoters[group]))
			})
		})
	}
	s.injectFaults(s.random, faults...)
	s.waitForCommits()
	runConcurrently(s.listGroups(), s.waitForFormation)
	s.waitUntilSettled()
}

// waitForFormation waits until group commits.
func (s *formationScenario) waitForFormation(group termraft.GroupID) {
	voters := s.initialVoters[group]
	s.retryUntilSuccess("formation", func() error { return s.makeCall(voters[0], record.Propose, group) })
	s.setVoters(group, voters)
	s.startSessionClient(group)
}

// startGroup starts group in the current and in every later process of h.
func (c *cluster) startGroup(h *host, group termraft.GroupID, initialVoters []termraft.HostID) {
	c.mutex.Lock()
	h.initialVoters[group] = initialVoters
	c.mutex.Unlock()
	_, err := c.sendCommand(h, node.Command{Action: node.StartGroup, Group: group, InitialVoters: initialVoters})
	if err != nil && !errors.Is(err, errExited) {
		c.reportDefect("formation", fmt.Errorf("host %d, StartGroup of group %d: %w", h.id, group, err))
	}
}

func (s *formationScenario) moveGroups() {
	var moves sync.WaitGroup
	for _, group := range s.listGroups() {
		random := forkRandom(s.random)
		moves.Go(func() {
			s.sleepUpTo(random, 1)
			s.moveGroup(random, group, s.finalVoters[group])
		})
	}
	s.injectFaults(s.random, drawElement(s.random, transientFaults...))
	s.waitForCommits()
	moves.Wait()
	s.waitUntilSettled()
}

// hasMajority reports whether a majority of the voters of group is in hosts and is no victim.
func (s *formationScenario) hasMajority(group termraft.GroupID, hosts []*host) bool {
	return s.hasMajorityWithout(group, slices.Concat(excludeHosts(s.hosts, hosts...), s.victims)...)
}

// eraseInitialVoters gives the victims the time to form second groups, and then ends the cut during further faults.
func (s *formationScenario) eraseInitialVoters() {
	isolated := excludeHosts(s.hosts, s.destinations...)
	groupsWithoutQuorum := slices.DeleteFunc(s.getGroups(), func(group termraft.GroupID) bool {
		return s.hasMajority(group, isolated)
	})
	s.recordFault("loss of all initial voters", s.victims[0])
	heal := s.partitionHosts(s.random, isolated, s.destinations)
	runConcurrently(s.victims, s.killHost)
	lostGroups := s.removeLostGroups()
	for _, h := range s.victims {
		if backup, exists := s.backups[h]; exists {
			s.recordDataLoss("restored disk", h, backup.RestoreFiles(false))
		} else {
			s.recordDataLoss("wiped disk", h, os.RemoveAll(h.dataDirectory))
		}
	}
	start := record.GetTime()
	runOnHosts(s.random, s.victims, s.restartHost)
	time.Sleep(4 * s.ElectionTimeout)
	s.sleepUpTo(s.random, 2)
	s.writeNoQuorum("P5 formation", start, isolated, groupsWithoutQuorum...)
	s.injectFaults(s.random, append(drawFaults(s.random, idleFaults)[1:], func(*cluster, *rand.Rand) { heal() })...)
	s.waitForCommits()
	for group, members := range lostGroups {
		runConcurrently(members, func(h *host) { s.waitForStatusError(h, group) })
	}
	s.waitUntilSettled()
}

// removeLostGroups records the groups that have no majority without the victims, and returns their members.
func (s *formationScenario) removeLostGroups() map[termraft.GroupID][]*host {
	lostGroups := map[termraft.GroupID][]*host{}
	for _, group := range s.getGroups() {
		if !s.hasMajority(group, s.hosts) {
			lostGroups[group] = s.getMembers(group)
			s.removeGroup(group)
		}
	}
	return lostGroups
}

// recreateErasedGroup creates erasedGroup again. That must not revive the groups of which a copy is left.
func (s *formationScenario) recreateErasedGroup() {
	if 2*len(s.victims) > hostCount { // every host is a voter of the catalog
		s.rebuildCatalog()
	}
	s.acceptDataLoss(s.victims[0])
	s.injectFaults(s.random, drawElement(s.random, idleFaults...))
	s.waitForNewGroup(s.erasedGroup, s.victims)
	time.Sleep(4 * s.ElectionTimeout)
}

func (s *formationScenario) acceptDataLoss(h *host) {
	s.stopHost(s.random, h)
	s.recordFault("accepted data loss", h)
	s.reportFailure("accept loss", termraft.AcceptDataLoss(h.dataDirectory))
	s.writeEvent(record.Event{Kind: record.Fork, Group: uint64(s.erasedGroup), Text: record.ForkByAcceptance})
	s.restartHost(s.random, h)
}

// rebuildCatalog replaces the catalog without the wiped victims and the hosts that never run. No fork is recorded yet,
// so erasedGroup violates a rule if the new catalog has forgotten it.
func (s *formationScenario) rebuildCatalog() {
	h := drawElement(s.random, excludeHosts(s.hosts, s.victims...)...)
	s.recordFault("rebuild of the catalog", h)
	command := node.Command{Action: node.RebuildCatalog}
	if len(s.backups) == 0 {
		command.LostHosts = listHostIDs(s.victims)
	}
	for id := termraft.HostID(hostCount + bystanderCount + 1); s.hasLargeBook && id <= largeBookSize; id++ {
		command.LostHosts = append(command.LostHosts, id)
	}
	s.retryUntilSuccess("rebuild", func() error {
		_, err := s.sendCommand(h, command)
		return err
	})
	time.Sleep(4 * s.ElectionTimeout)
}

// waitForNewGroup waits until group has formed and commits.
func (c *cluster) waitForNewGroup(group termraft.GroupID, voters []*host) {
	c.retryUntilSuccess("formation", func() error { return c.makeCall(voters[0], record.Propose, group) })
	c.setVoters(group, voters)
	c.waitUntilSettled()
}

func (c *cluster) waitForStatusError(h *host, group termraft.GroupID) {
	c.retryUntilSuccess("P5 status", func() error {
		reply, err := c.sendCommand(h, node.Command{Action: node.GetStatus, Group: group})
		if err == nil && reply.StatusError == "" {
			return fmt.Errorf("host %d, group %d: no majority, but Status.Err is nil: %+v", h.id, group, reply.Status)
		}
		return err
	})
}
