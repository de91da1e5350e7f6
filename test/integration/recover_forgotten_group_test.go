package termraft_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// runWithForgottenGroup runs test once host 1 has created group 1 again, because its recovered catalog had missed it.
// Host 2 is stopped, and has the only copy of the earlier group.
func runWithForgottenGroup(t *testing.T, test func(c *directoryCluster)) {
	runDeployment(t, 3, placement{2: {1}}, func(c *directoryCluster) {
		c.stopHosts(1)
		c.usesCallback = true
		c.restartHosts(2, 3)
		c.createGroup(2, 1, 2, 3)
		c.commitCommand(2, 1, "forgotten")
		c.stopHosts(2)
		c.wipeHosts(3)
		c.recoverSurvivors([]hostID{1}, 2, 3)
		time.Sleep(recoveryBound)
		c.hostIDs = listHosts(1, 5)
		c.startHosts(3, 4, 5)
		c.waitForVoters(1, 3, 4, 5)
		c.createGroup(1, 1, 1)
		c.commitCommand(1, 1, "created again")
		time.Sleep(recoveryBound)
		test(c)
	})
}

func TestStaleBackupOnAReturnedHostSavesItsForgottenGroup(t *testing.T) {
	runVariants(t, map[string][]hostID{"the catalog answers": nil, "it has no majority": {3, 4, 5}}, func(t *testing.T, downHosts []hostID) {
		runWithForgottenGroup(t, func(c *directoryCluster) {
			c.startHosts(2)
			time.Sleep(recoveryBound)
			c.stopHosts(downHosts...)
			time.Sleep(recoveryBound)

			restored := newDirectoryCluster(c.T, "restored", 1, 1)
			c.checkError(restored.restoreHost(1, c.takeBackup(2, termraft.BackupOptions{Groups: []groupID{1}, AllowStale: true})))
			restored.startHosts(1)
			restored.waitForCommands(1, 1, "forgotten")
		})
	})
}

// The lineage counter of the successor is that of a recovery of the forgotten group.
func TestStaleBackupSavesAForgottenGroupWhoseSuccessorDoesNotServe(t *testing.T) {
	variants := map[string]func(c *directoryCluster){
		"it is destroyed": func(c *directoryCluster) { c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1)) },
		"it has no majority": func(c *directoryCluster) {
			c.checkError(c.getGroup(1, 1).AddMember(c.Context(), 4))
			c.waitForMembers(1, 1, 4)
			time.Sleep(recoveryBound)
			c.stopHosts(3, 4, 5)
		},
	}
	runVariants(t, variants, func(t *testing.T, stopSuccessor func(c *directoryCluster)) {
		runWithForgottenGroup(t, func(c *directoryCluster) {
			c.stopHosts(1)
			c.setLineageCounter(2, 1, findLineage(c.inspectDisks(1)[0], 1)>>wire.LineageCounterShift-1)
			c.startHosts(1)
			c.waitForVoters(1)
			stopSuccessor(c)
			c.startHosts(2)
			time.Sleep(recoveryBound)

			for _, groups := range [][]groupID{nil, {1}} {
				restored := newDirectoryCluster(c.T, "restored", 1, 1)
				c.checkError(restored.restoreHost(1, c.takeBackup(2, termraft.BackupOptions{Groups: groups, AllowStale: true})))
				restored.startHosts(1)
				restored.waitForCommands(1, 1, "forgotten")
			}
		})
	})
}

func (c *directoryCluster) setLineageCounter(host hostID, id groupID, counter uint64) {
	c.Helper()
	c.changeLineage(host, id, func(lineage uint64) uint64 { return wire.MakeLineage(counter, lineage<<(64-wire.LineageCounterShift)) })
}

// changeLineage changes the random lineage of group id on a stopped host, whose log must begin at index 1.
func (c *directoryCluster) changeLineage(host hostID, id groupID, mapLineage func(uint64) uint64) {
	c.Helper()
	log, stored, err := wal.Open(wal.Options{FS: c.disks[host], Directory: c.getDataDir(host), Random: rand.New(rand.NewPCG(1, 2))})
	c.checkError(err)
	group := stored.Groups[slices.IndexFunc(stored.Groups, func(g wire.StoredGroup) bool { return groupID(g.ID) == id })]
	entries, err := log.ReadEntries(group.ID, 1, group.LastIndex, 1<<20)
	c.checkError(err)
	expectEqual(c.T, "the number of entries", uint64(len(entries)), group.LastIndex)
	for _, membership := range group.Memberships {
		changed := *membership
		changed.Lineage = mapLineage(membership.Lineage)
		entries[membership.Position.Index-1].Data = changed.AppendTo(nil)
	}
	var batch wal.Batch
	batch.AppendEntries(group.ID, entries, group.CommitIndex)
	batch.SetSequence(stored.Sequence)
	c.checkError(errors.Join(log.Write(&batch), log.Close()))
}

func findLineage(report termraft.DataDirReport, id groupID) uint64 {
	return report.Replicas[slices.IndexFunc(report.Replicas, func(r termraft.ReplicaReport) bool { return r.Group == id })].Lineage
}

func TestRecoveryOfAForgottenGroupDoesNotReplaceTheRunningOne(t *testing.T) {
	runVariants(t, map[string][]hostID{"the catalog answers": {3}, "it has no majority": {3, 4, 5}}, func(t *testing.T, lostHosts []hostID) {
		runWithForgottenGroup(t, func(c *directoryCluster) {
			c.startHosts(2)
			time.Sleep(recoveryBound)
			c.stopHosts(lostHosts...)
			c.recoverSurvivors([]hostID{2}, lostHosts...)
			time.Sleep(2 * recoveryBound)
			c.expectNoAnswers(1, 2)
			c.expectCommands(1, 1, "created again")
		})
	})
}
