//go:build linux

package main

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/audit/internal/record"
)

// formationScenario creates groups under faults, moves them, and erases them from their initial voters while the other
// members are cut off. It avoids the two cases that docs/promises.md lists as undetectable.
type formationScenario struct {
	*cluster
	random *rand.Rand
	// victims are the one or three hosts that lose their data. The groups move to destinations, which keep theirs.
	victims, destinations      []*host
	initialVoters, finalVoters map[termraft.GroupID][]*host
	// backups holds an image of each victim from before the groups existed. Without images, the victims are wiped.
	backups map[*host]image
	// damaged is the host whose file is damaged while the groups form, or nil.
	damaged *host
	// erasedGroup is the group that loses every copy.
	erasedGroup termraft.GroupID
}

func (c *cluster) runFormationScenario(random *rand.Rand) {
	c.formAndEraseGroups(random, c.shuffleHosts(random))
}

// formAndEraseGroups takes the victims from the start of hosts, and the destinations from its end.
func (c *cluster) formAndEraseGroups(random *rand.Rand, hosts []*host) {
	victimCount := drawElement(random, 1, 3, 3)
	destinationCount := max(victimCount/2+1, 1+random.IntN(hostCount-victimCount))
	s := &formationScenario{
		cluster: c, random: random, victims: hosts[:victimCount], destinations: hosts[hostCount-destinationCount:],
		initialVoters: map[termraft.GroupID][]*host{}, finalVoters: map[termraft.GroupID][]*host{},
		backups: map[*host]image{},
	}
	if random.IntN(4) == 0 {
		for _, h := range s.victims {
			s.backups[h] = c.captureHostImage(h)
		}
	}
	s.planGroups(hosts)
	s.createGroups()
	if !slices.ContainsFunc(s.listGroups(), func(group termraft.GroupID) bool { return len(c.getMembers(group)) == 0 }) {
		c.runSteps(s.moveGroups, s.eraseInitialVoters, s.acceptDataLoss)
	}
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
	// This group loses every copy, which only a sole voter or a restored disk can detect.
	lostVoters := s.victims[:1]
	if len(s.backups) > 0 {
		lostVoters = s.victims
	}
	s.erasedGroup = addGroup(lostVoters, len(lostVoters), nil)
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
		if name == damagedFile {
			s.damaged = victim
		}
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

// waitForFormation waits until group commits. The only alternative is a veto by the damaged host, which cannot tell an
// empty replica from one that has lost its entries, and must report its tombstone; see docs/operations.md#lost-group.
func (s *formationScenario) waitForFormation(group termraft.GroupID) {
	// The leader of a group that has formed contacts the damaged host well before this time.
	vetoTime := time.Now().Add(5*time.Second + 5*s.ElectionTimeout)
	s.retryUntilSuccess("formation", func() error {
		err := s.makeCall(s.initialVoters[group][0], record.Propose, group)
		if err == nil {
			s.setVoters(group, s.initialVoters[group])
			s.startSessionClient(group)
		} else if s.damaged != nil && time.Now().After(vetoTime) {
			reply, _ := s.sendCommand(s.damaged, node.Command{Action: node.GetStatus, Group: group})
			if strings.Contains(reply.StatusError, "was deleted or has lost its entries") {
				s.writeEvent(record.Event{Kind: record.Vetoed, Host: uint64(s.damaged.id), Group: uint64(group)})
				return nil
			}
		}
		return err
	})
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
			s.recordDataLoss("restored disk", h, backup.restoreFiles(h.dataDirectory, false))
		} else {
			s.recordDataLoss("wiped disk", h, os.RemoveAll(h.dataDirectory))
		}
	}
	start := record.GetTime()
	runOnHosts(s.random, s.victims, s.restartHost)
	time.Sleep(4 * s.ElectionTimeout) // the last initial voter's turn to form a group comes after three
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

// acceptDataLoss lets one victim form erasedGroup again. That must not revive the groups of which a copy is left.
func (s *formationScenario) acceptDataLoss() {
	voters := s.initialVoters[s.erasedGroup]
	hosts := []*host{drawElement(s.random, voters...)}
	var tombstones []termraft.GroupID
	if s.damaged != nil {
		// Damage may have left a tombstone of the empty replica there, which the sole voter copies when it is vetoed.
		hosts, tombstones = append(hosts, s.damaged), append(tombstones, s.erasedGroup)
	}
	runOnHosts(s.random, hosts, s.stopHost)
	for _, h := range hosts {
		s.recordFault("accepted data loss", h)
		s.reportFailure("accept loss", termraft.AcceptDataLoss(h.dataDirectory, tombstones...))
	}
	s.writeEvent(record.Event{Kind: record.Fork, Group: uint64(s.erasedGroup), Text: record.ForkByAcceptance})
	runOnHosts(s.random, hosts, s.restartHost)
	s.injectFaults(s.random, drawElement(s.random, idleFaults...))
	s.waitForNewGroup(s.erasedGroup, voters)
	time.Sleep(4 * s.ElectionTimeout) // the other groups' turn to form comes within three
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
