package termraft_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// removeCatalog leaves only the program's groups in plan.
func removeCatalog(plan *termraft.RecoveryPlan) {
	plan.Groups = slices.DeleteFunc(plan.Groups, func(group termraft.GroupRecovery) bool {
		return group.Replica.Group == termraft.CatalogGroupID
	})
}

func (c *directoryCluster) recoverHost(
	id termraft.HostID, reports []termraft.DataDirReport, lostHosts ...termraft.HostID,
) (*termraft.RecoveryPlan, error) {
	plan, err := termraft.RecoverDataDir(termraft.RecoveryOptions{
		DataDir: c.getDataDir(id), LostHosts: lostHosts, Reports: reports, FS: c.disks[id], TrustClock: true,
	})
	return &plan, err
}

// expectRecovery recovers a host, and checks the numbers of promoted and discarded replicas.
func (c *directoryCluster) expectRecovery(
	id termraft.HostID, reports []termraft.DataDirReport, lostHosts []termraft.HostID, promoteCount, discardCount int,
) {
	c.Helper()
	plan, err := c.recoverHost(id, reports, lostHosts...)
	c.checkError(err)
	removeCatalog(plan)
	actual := [2]int{plan.CountActions(termraft.RecoveryPromote), plan.CountActions(termraft.RecoveryDiscard)}
	if expected := [2]int{promoteCount, discardCount}; actual != expected {
		c.Fatalf("host %d promotes and discards %v replicas, expected %v", id, actual, expected)
	}
}

func TestRecoverRegrowsManyGroupsFromOneSurvivor(t *testing.T) {
	runRecoveryTest(t, 3, 300, func(c *directoryCluster) {
		// Groups 1 and 2 get a snapshot in the log and in a file. The others still hold their first membership entry.
		_, err := c.getGroup(1, 2).Propose(c.Context(), []byte(fileSizedCommand))
		c.checkError(err)
		for id := range termraft.GroupID(2) {
			_, err = c.getGroup(1, id+1).Snapshot(c.Context())
			c.checkError(err)
		}
		c.proposeToGroups(1, "second")
		oldTerm := c.getGroup(1, 1).Status().Term
		c.wipeHosts(2, 3)
		options := termraft.RecoveryOptions{DataDir: c.getDataDir(1), LostHosts: []termraft.HostID{2, 3}, TrustClock: true}
		if _, err = termraft.RecoverDataDir(options); !errors.Is(err, vfs.ErrLocked) {
			c.Fatalf("the recovery of a running host gave %v, expected ErrLocked", err)
		}
		c.stopHosts(1)

		files := c.readFiles(options.DataDir)
		plan, err := termraft.PlanRecovery(options)
		c.checkError(err)
		removeCatalog(&plan)
		if plan.CountActions(termraft.RecoveryPromote) != 300 || !maps.Equal(files, c.readFiles(options.DataDir)) {
			c.Fatal("PlanRecovery must promote 300 groups and change no file")
		}
		c.expectRecovery(1, nil, options.LostHosts, 300, 0)
		c.expectRecovery(1, nil, options.LostHosts, 0, 0)

		c.startHosts(1, 2, 3)
		c.waitForVoters(1, 2, 3)
		c.stopHosts(1)
		c.proposeToGroups(2, "third")
		c.expectCommands(3, 2, "first", fileSizedCommand, "second", "third")
		for id := range termraft.GroupID(300) {
			if id+1 != 2 {
				c.expectCommands(3, id+1, "first", "second", "third")
			}
		}
		if term := c.getGroup(2, 1).Status().Term; term < oldTerm+1_000_000 {
			c.Fatalf("the term is %d, expected a million above %d", term, oldTerm)
		}
	})
}

// A learner receives this log in several appends, of which the first holds a membership from before the recovery.
func TestRecoverReplicatesLongLog(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		c.stopHosts(1)
		c.snapshotLogBytes = 1 << 30
		c.startHosts(1)
		expected := []string{"first"}
		for range 8 {
			c.proposeToGroups(1, fileSizedCommand)
			expected = append(expected, fileSizedCommand)
		}
		c.wipeHosts(2, 3)
		c.stopHosts(1)
		c.expectRecovery(1, nil, []termraft.HostID{2, 3}, 1, 0)
		c.startHosts(1, 2, 3)
		c.waitForVoters(1, 2, 3)
		c.expectCommandsEverywhere(expected...)
	})
}

func TestRecoverFencesReturningMajority(t *testing.T) {
	runRecoveryTest(t, 3, 4, func(c *directoryCluster) {
		c.stopHosts(1)
		c.proposeToGroups(2, "lost")
		c.stopHosts(2, 3)
		c.expectRecovery(1, nil, []termraft.HostID{2, 3}, 4, 0)
		c.startHosts(1)
		c.waitForVoters(1)
		c.proposeToGroups(1, "recovered")

		for run := range 2 { // the second start shows that the fence is durable and needs no further contact
			c.startHosts(2, 3)
			for range 5 {
				for _, group := range slices.Concat(c.hosts[2].Groups(), c.hosts[3].Groups()) {
					if result, _ := group.Propose(c.Context(), []byte("split")); result.Outcome != termraft.NotLeader {
						c.Fatalf("a returned host's proposal is %v, expected not leader", result.Outcome)
					}
				}
			}
			if group := c.getGroup(2, 1); group.ReadBarrier(c.Context()) == nil || group.Status().Err == nil {
				c.Fatalf("in run %d a returned host serves reads or reports no error: %+v", run, group.Status())
			}
			c.stopHosts(1, 2, 3)
		}

		// Host 2 discards only its superseded replicas, with the survivor's report. Host 3 is wiped.
		c.expectRecovery(2, c.inspectHosts(1, 2), nil, 0, 4)
		c.wipeHosts(3)
		c.startHosts(1, 2, 3)
		c.waitForVoters(1, 2, 3)
		c.expectCommandsEverywhere("first", "recovered")
	})
}

func TestRecoverTakesNewestLogOfTwoSurvivors(t *testing.T) {
	runRecoveryTest(t, 5, 2, func(c *directoryCluster) {
		// Host N has a command of group N that the other survivor lacks.
		for _, id := range []termraft.HostID{1, 2} {
			c.checkError(c.getGroup(3-id, termraft.GroupID(id)).Stop(c.Context()))
			time.Sleep(2 * time.Second)
			_, err := c.getGroup(id, termraft.GroupID(id)).Propose(c.Context(), []byte("second"))
			c.checkError(err)
		}
		lostHosts := []termraft.HostID{3, 4, 5}
		c.wipeHosts(lostHosts...)
		c.stopHosts(1, 2)
		_, err := c.recoverHost(1, nil, lostHosts...)
		c.expectErrorText(err, "host 2 may hold a newer log")

		reports := c.inspectHosts(1, 2)
		for _, id := range []termraft.HostID{1, 2} {
			c.expectRecovery(id, reports, lostHosts, 1, 1)
			c.expectRecovery(id, reports, lostHosts, 0, 0)
		}
		c.startHosts(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first", "second")
	})
}

func TestRecoverKeepsGroupsThatHaveMajority(t *testing.T) {
	runRecoveryTest(t, 3, 2, func(c *directoryCluster) {
		for _, id := range []termraft.HostID{2, 3} {
			c.checkError(c.hosts[id].DeleteGroup(c.Context(), 2))
		}
		c.stopHosts(1, 2, 3)
		files := c.readFiles(c.getDataDir(1))
		c.expectRecovery(1, nil, []termraft.HostID{3}, 0, 0)
		if !maps.Equal(files, c.readFiles(c.getDataDir(1))) {
			c.Fatal("a recovery with nothing to do changed a file")
		}
		c.expectRecovery(1, c.inspectHosts(1, 2, 3), nil, 1, 0)
		c.startHosts(1, 2, 3)
		c.waitForVoters(1, 2, 3)
		c.expectCommandsEverywhere("first")
		if term := c.getGroup(1, 1).Status().Term; term > 100 {
			c.Fatalf("group 1 has term %d, so it was recovered too", term)
		}
	})
}

func TestRecoverIsNotUndoneByRollbackDetection(t *testing.T) {
	runRecoveryTest(t, 3, 2, func(c *directoryCluster) {
		// Host 1 returns to a copy that is older than the watermark that host 2 holds for it.
		c.stopHosts(1)
		copyDirectory := filepath.Join(c.directory, "copy")
		c.checkError(os.CopyFS(copyDirectory, os.DirFS(c.getDataDir(1))))
		c.startHosts(1)
		c.waitForVoters(1)
		c.proposeToGroups(1, "lost")
		c.stopHosts(2)
		c.wipeHosts(1, 3)
		c.checkError(os.Rename(copyDirectory, c.getDataDir(1)))
		if condition := c.inspectHosts(1)[0].Condition; condition != termraft.ConditionCopied {
			c.Fatalf("the condition is %q, expected copied", condition)
		}
		c.expectRecovery(1, nil, []termraft.HostID{2, 3}, 2, 0)
		c.startHosts(1)
		c.waitForVoters(1)
		c.startHosts(2)
		time.Sleep(5 * time.Second)
		c.proposeToGroups(1, "recovered")
		if count := c.hosts[1].Stats().IdentityResets; count != 0 {
			c.Fatalf("host 1 replaced its ids %d times, expected 0", count)
		}
		c.wipeHosts(2)
		c.startHosts(2, 3)
		c.waitForVoters(1, 2, 3)
		c.expectCommandsEverywhere("first", "recovered")
	})
}

func TestRecoverAfterBlockLevelRollback(t *testing.T) {
	for name, hasKeptGroup := range map[string]bool{"all groups recovered": false, "one group kept": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRollbackRecovery(t, hasKeptGroup) })
		})
	}
}

// runRollbackRecovery expects rollback detection to act only if a replica has kept the id that it had before.
func runRollbackRecovery(t *testing.T, hasKeptGroup bool) {
	c, disk := newDirectoryCluster(t, "original", 3, 1), vfs.NewMemory()
	c.disks[1] = disk
	c.startNewCluster(1, 2, 3)
	var expectedResetCount uint64
	if hasKeptGroup {
		expectedResetCount = 1
		c.startGroup(1, 9, []termraft.HostID{1})
	}
	c.waitForVoters(1, 2, 3)
	c.proposeToGroups(1, "first")
	c.disks[1] = disk.Clone()
	c.proposeToGroups(1, "lost")
	c.stopHosts(1, 2, 3)
	c.expectRecovery(1, nil, []termraft.HostID{2, 3}, 1, 0)
	c.startHosts(1, 2)
	time.Sleep(5 * time.Second)
	if count := c.hosts[1].Stats().IdentityResets; count != expectedResetCount {
		c.Fatalf("host 1 replaced its ids %d times, expected %d", count, expectedResetCount)
	}
	c.stopHosts(1)
	c.wipeHosts(2, 3)
	c.expectRecovery(1, nil, []termraft.HostID{2, 3}, 2*int(expectedResetCount), 0)
	c.startHosts(1, 2, 3)
	if hasKeptGroup {
		c.startGroup(1, 9, nil)
	}
	c.waitForVoters(1, 2, 3)
	c.expectCommandsEverywhere("first")
}

// The newer last term does not win if that log contradicts an entry that the other survivor knows to be committed.
func TestRecoverPrefersCommittedEntriesToNewerTerm(t *testing.T) {
	runRecoveryTest(t, 5, 1, func(c *directoryCluster) {
		c.proposeToGroups(1, "second")
		c.stopHosts(c.hostIDs...)
		reports := c.inspectHosts(1, 2)
		other := &reports[1].Replicas[1] // after the catalog
		other.CommitIndex = 2
		other.Last.Term += 5
		other.TermStarts = append(other.TermStarts[:3], termraft.Position{Index: 3, Term: other.Last.Term})
		c.expectRecovery(1, reports, []termraft.HostID{3, 4, 5}, 1, 0)
	})
}

func TestRecoverRefusesInconsistentInput(t *testing.T) {
	runRecoveryTest(t, 5, 1, func(c *directoryCluster) {
		c.stopHosts(1, 2)
		outdated := c.inspectHosts(1, 2)
		c.startHosts(1, 2)
		c.waitForVoters(1, 2)
		c.proposeToGroups(1, "second")
		c.stopHosts(c.hostIDs...)
		otherCluster, unrelated := c.inspectHosts(1, 2), c.inspectHosts(1, 2)
		otherCluster[1].ClusterID = "other"
		unrelated[1].Replicas[1].Lineage++
		files := c.readFiles(c.getDataDir(1))
		for expected, reports := range map[string][]termraft.DataDirReport{
			"has changed since this host's report": outdated,
			`is of cluster "other"`:                otherCluster,
			"unrelated groups":                     unrelated,
			"must include that of this host":       c.inspectHosts(2),
			"host 2 has two reports":               c.inspectHosts(1, 2, 2),
			"host 3 is both a survivor":            c.inspectHosts(1, 2, 3),
		} {
			_, err := c.recoverHost(1, reports, 3, 4, 5)
			c.expectErrorText(err, expected)
		}
		if !maps.Equal(files, c.readFiles(c.getDataDir(1))) {
			c.Fatal("a refused recovery changed a file")
		}
	})
}

func TestRecoverRefusesToSkipItsOwnHostOrALostOne(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		c.stopHosts(c.hostIDs...)
		files := c.readFiles(c.getDataDir(1))
		for skippedHost, expected := range map[hostID]string{
			0: "host ids must be positive",
			1: "host 1 is both this survivor and one of the skipped hosts",
			2: "host 2 is both lost, which gives up its votes, and skipped",
		} {
			_, err := termraft.RecoverDataDir(termraft.RecoveryOptions{
				DataDir: c.getDataDir(1), FS: c.disks[1], LostHosts: listHosts(2, 3), SkippedHosts: []hostID{skippedHost}, TrustClock: true,
			})
			c.expectErrorText(err, expected)
		}
		expectTrue(c.T, maps.Equal(files, c.readFiles(c.getDataDir(1))), "a refused recovery changed a file")
	})
}

// runWithCrashes calls run on clones of disk, which fail from each filesystem operation in turn and then lose power.
// It passes each resulting disk to check, and ends after the first run that has met no failure.
func runWithCrashes(disk *vfs.Memory, run func(vfs.FS) error, check func(crashed *vfs.Memory, runErr error)) {
	for limit, count := 0, 1; count > limit; {
		limit, count = limit+1, 0
		clone := disk.Clone()
		err := run(vfs.WithFaults(clone, func(vfs.Operation, string) error {
			if count++; count > limit {
				return syscall.EIO
			}
			return nil
		}))
		clone.Crash(rand.New(rand.NewPCG(uint64(limit), 0)))
		check(clone, err)
	}
}

func TestRecoverSurvivesCrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, disk := newDirectoryCluster(t, "original", 3, 2), vfs.NewMemory()
		c.disks[1] = disk
		c.startNewCluster(1, 2, 3)
		c.waitForVoters(1, 2, 3)
		c.proposeToGroups(1, "first")
		_, err := c.getGroup(1, 1).Snapshot(t.Context())
		c.checkError(err)
		c.stopHosts(1, 2, 3)
		runWithCrashes(disk, func(faulty vfs.FS) error {
			c.disks[1] = faulty
			_, err := c.recoverHost(1, nil, 2, 3)
			return err
		}, func(crashed *vfs.Memory, runErr error) {
			if c.disks[1] = crashed; runErr != nil {
				_, err := c.recoverHost(1, nil, 2, 3)
				c.checkError(err)
			}
			c.startHosts(1)
			c.waitForVoters(1)
			c.expectCommandsEverywhere("first")
			c.stopHosts(1)
		})
	})
}
