//go:build linux

package main

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// disasterScenario follows the runbooks of docs/recovery.md that begin a new log, under load and between faults.
type disasterScenario struct {
	*cluster
	random *rand.Rand
	// initialVoters is also the membership in the backups.
	initialVoters votersByGroup
	backups       []backup
	// usedTerm is the UsedTerm of the latest restore or recovery.
	usedTerm uint64
}

type backup struct {
	content []byte
	term    uint64
	// fork is the event that describes a restore of this backup.
	fork record.Event
}

// runDisasterScenario takes backups, and runs a recovery, a restore and one of four further steps in random order. So
// a restore often follows a step that has raised the terms far above those in the backups.
func (c *cluster) runDisasterScenario(random *rand.Rand) {
	s := &disasterScenario{cluster: c, random: random, initialVoters: maps.Clone(c.voters)}
	steps := []func(){s.recoverSurvivors, s.restoreCluster}
	steps = append(steps, drawElement(random, s.recoverSurvivors, s.restoreCluster, s.recreateGroup, s.moveDirectories))
	random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	s.takeBackups()
	c.runSteps(steps...)
}

// takeBackups backs up each group on a random host, member or not, during faults.
func (s *disasterScenario) takeBackups() {
	groups := s.getGroups()
	s.backups = make([]backup, len(groups))
	var calls sync.WaitGroup
	for i, group := range groups {
		random := forkRandom(s.random)
		calls.Go(func() {
			s.sleepUpTo(random, 3)
			s.retryUntilSuccess("backup", func() (err error) {
				s.backups[i], err = s.takeBackup(drawElement(random, s.hosts...), group)
				return err
			})
		})
	}
	s.injectFaults(s.random, drawFaults(s.random, transientFaults)...)
	s.waitForRecovery()
	calls.Wait()
}

func (c *cluster) getBackupPath(group termraft.GroupID) string {
	return filepath.Join(c.directory, fmt.Sprintf("group%d.backup", group))
}

func (c *cluster) takeBackup(h *host, group termraft.GroupID) (backup, error) {
	start, path := record.GetTime(), c.getBackupPath(group)
	reply, err := c.sendCommand(h, node.Command{Action: node.WriteBackup, Group: group, Path: path})
	if err != nil {
		return backup{}, fmt.Errorf("host %d, group %d: %w", h.id, group, err)
	}
	content, err := os.ReadFile(path)
	return backup{content: content, term: reply.Backup.Term, fork: record.Event{
		Kind: record.Fork, Text: record.ForkByRestore, Group: uint64(group), Start: start,
		CommitIndex: reply.Backup.Index,
	}}, err
}

// restoreCluster replaces the cluster by a new one from the backups, with their voters or with all hosts.
func (s *disasterScenario) restoreCluster() {
	s.recordFault("restore of all hosts", s.hosts[0])
	runOnHosts(s.random, s.hosts, s.stopHost)
	s.ClusterID += "-restored"
	voters := drawElement(s.random, nil, listHostIDs(s.hosts))
	if s.UsesTLS() {
		s.Authority = newAuthority(s.ClusterID)
	}
	s.drawUsedTerm()
	runOnHosts(s.random, s.hosts, func(random *rand.Rand, h *host) { s.restoreHost(random, h, voters) })
	for _, b := range s.backups {
		s.writeEvent(record.Event{Kind: record.MajorityLost, Group: b.fork.Group})
		b.fork.Value = s.usedTerm
		s.writeEvent(b.fork)
		group, members := termraft.GroupID(b.fork.Group), s.hosts
		if voters == nil {
			members = s.getHosts(s.initialVoters[group])
		}
		s.setVoters(group, members)
	}
	s.resumeHosts(s.hosts)
}

// resumeHosts starts hosts at random moments, injects faults at once, and waits until all members are voters.
func (s *disasterScenario) resumeHosts(hosts []*host) {
	runOnHosts(s.random, hosts, func(random *rand.Rand, h *host) {
		s.sleepUpTo(random, 1)
		s.restartHost(random, h)
	})
	// The other faults assume that fullGroup has five voters.
	s.injectFaults(s.random, drawElement(s.random, membershipNeutralFaults...))
	s.waitForRecovery()
}

// drawLostHosts returns two to four hosts, such that each group has a survivor.
func (s *disasterScenario) drawLostHosts() []*host {
	lost := s.shuffleHosts(s.random)[:drawElement(s.random, 3, 3, 4)]
	for _, group := range s.getGroups() {
		for len(excludeHosts(s.getMembers(group), lost...)) == 0 {
			lost = lost[1:]
		}
	}
	return lost
}

// recoverSurvivors loses hosts during a partition, so that the survivors' logs differ, and recovers the survivors. One
// lost host may return with its old disk. Then all lost hosts return empty.
func (s *disasterScenario) recoverSurvivors() {
	// The first wait makes each survivor apply what is committed now, and the second gives it the time to sync that.
	retainedTime := record.GetTime()
	s.runSteps(s.waitUntilSettled, func() { time.Sleep(s.ElectionTimeout / 2) }, s.waitUntilSettled)
	lost, sides := s.drawLostHosts(), s.shuffleHosts(s.random)
	survivors := excludeHosts(s.hosts, lost...)
	s.recordFault(fmt.Sprintf("recovery on %d survivors", len(survivors)), survivors[0])
	heal := s.partitionHosts(s.random, sides[:2], sides[2:])
	s.sleepUpTo(s.random, 3)
	runConcurrently(lost, s.killHost)
	lostGroups := slices.DeleteFunc(s.getGroups(), func(group termraft.GroupID) bool {
		return s.hasMajorityWithout(group, lost...)
	})
	for _, group := range lostGroups {
		s.writeEvent(record.Event{Kind: record.MajorityLost, Group: uint64(group)})
	}
	runOnHosts(s.random, survivors, func(random *rand.Rand, h *host) {
		s.sleepUpTo(random, 2)
		s.stopHost(random, h)
	})
	heal()
	s.reportFailure("recover", s.recoverDirectories(survivors, lost, lostGroups, retainedTime))
	runOnHosts(s.random, survivors, s.restartHost)
	s.waitForCommits(lost...)
	if s.random.IntN(2) == 0 {
		s.runStaleHost(lost[0], lostGroups)
	}
	for _, h := range lost {
		s.recordDataLoss("wiped disk", h, os.RemoveAll(h.dataDirectory))
	}
	s.resumeHosts(lost)
}

// recoverDirectories expects exactly one promotion for each of lostGroups, and none for another group.
func (s *disasterScenario) recoverDirectories(
	survivors, lost []*host, lostGroups []termraft.GroupID, retainedTime time.Duration,
) error {
	s.drawUsedTerm()
	options := termraft.RecoveryOptions{LostHosts: listHostIDs(lost), UsedTerm: s.usedTerm, TrustClock: true}
	for _, h := range survivors {
		report, err := termraft.InspectDataDir(h.dataDirectory)
		if err != nil {
			return err
		}
		options.Reports = append(options.Reports, report)
	}
	var promotedGroups []termraft.GroupID
	for _, h := range survivors {
		options.DataDir = h.dataDirectory
		plan, err := s.recoverHost(h, options)
		if err != nil {
			return err
		}
		for _, group := range plan.Groups {
			if group.Action != termraft.RecoveryPromote {
				continue
			}
			promotedGroups = append(promotedGroups, group.Replica.Group)
			if group.Replica.Group != termraft.CatalogGroupID {
				s.writeEvent(record.Event{
					Kind: record.Fork, Text: record.ForkByRecovery, Group: uint64(group.Replica.Group),
					Start: retainedTime, CommitIndex: max(group.SourceCommitIndex, group.Replica.SnapshotIndex),
					Index: group.SourceLast.Index, Term: group.SourceLast.Term, Value: s.usedTerm,
				})
			}
		}
	}
	slices.Sort(promotedGroups)
	// The catalog chooses its own voters, so it may or may not need a promotion.
	if len(promotedGroups) > 0 && promotedGroups[0] == termraft.CatalogGroupID {
		promotedGroups = promotedGroups[1:]
	}
	if !slices.Equal(promotedGroups, lostGroups) {
		return fmt.Errorf("the promoted groups are %v, expected %v", promotedGroups, lostGroups)
	}
	return nil
}

// runStaleHost runs a lost host on its old disk for a while. Its calls belong to the logs that have no majority.
func (s *disasterScenario) runStaleHost(h *host, recoveredGroups []termraft.GroupID) {
	start := record.GetTime()
	s.recordDataLoss("old disk after a recovery", h, nil)
	s.startHost(h, false)
	time.Sleep(2 * s.ElectionTimeout)
	s.sleepUpTo(s.random, 2)
	s.killHost(h)
	for _, group := range recoveredGroups {
		if slices.Contains(s.getMembers(group), h) {
			s.writeEvent(record.Event{Kind: record.StaleHost, Host: uint64(h.id), Group: uint64(group), Start: start})
		}
	}
}

// recreateGroup deletes a group on all its members. It must not form again until they accept the loss.
func (s *disasterScenario) recreateGroup() {
	group := drawElement(s.random, s.getGroups()[1:]...)
	members, initialVoters := s.getMembers(group), s.getHosts(s.initialVoters[group])
	s.recordFault("deletion of a group", members[0])
	runConcurrently(members, func(h *host) {
		_, err := s.sendCommand(h, node.Command{Action: node.DeleteGroup, Group: group})
		s.reportFailure("delete", err)
		s.waitForObservation(h, group, "watch", checkObserversEnded)
	})
	s.removeGroup(group)
	s.losePowerEverywhere(s.random)
	time.Sleep(4 * s.ElectionTimeout)
	runConcurrently(initialVoters, func(h *host) { s.waitForStatusError(h, group) })
	runOnHosts(s.random, s.hosts, s.stopHost)
	for _, h := range s.hosts {
		if termraft.AcceptDataLoss(h.dataDirectory, group, fullGroup) == nil {
			s.reportDefect("accept loss", errors.New("AcceptDataLoss accepted a group that has entries"))
		}
		err := termraft.AcceptDataLoss(h.dataDirectory, group)
		if !errors.Is(err, termraft.ErrGroupNotFound) || slices.Contains(members, h) { // others may never have stored it
			s.reportFailure("accept loss", err)
		}
	}
	s.writeEvent(record.Event{Kind: record.Fork, Group: uint64(group), Text: record.ForkByAcceptance})
	s.resumeHosts(s.hosts)
	s.waitForNewGroup(group, initialVoters)
}
