package termraft_test

import (
	"encoding/binary"
	"path/filepath"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	hostcore "github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// runUnfinalizedCluster runs test on five hosts whose minimum protocol version is 5.
func runUnfinalizedCluster(t *testing.T, test func(c *directoryCluster)) {
	runDeployment(t, 5, placement{1: listHosts(1, 3), 2: {1, 2, 4}, 3: {1, 2, 5}}, func(original *directoryCluster) {
		original.expectFinalization(transport.ProtocolVersion)
		c := original.startUnfinalizedCluster(original.takeBackup(1, termraft.BackupOptions{}))
		c.expectFinalization(5)
		test(c)
	})
}

// expectFinalization checks each host's minimum protocol version, and the formats of its directory and its backup.
func (c *directoryCluster) expectFinalization(minProtocolVersion uint32) {
	c.Helper()
	time.Sleep(recoveryBound)
	expected := [3]uint32{5, 2, 3}
	if minProtocolVersion > 5 {
		expected = [3]uint32{minProtocolVersion, 3, 4}
	}
	for _, id := range c.hostIDs {
		expectEqual(c.T, "the protocol, disk and backup versions", [3]uint32{
			uint32(c.describeCluster(id).MinProtocolVersion),
			binary.LittleEndian.Uint32(c.readMetadata(id)[len("termraft"):]),
			binary.LittleEndian.Uint32(c.takeBackup(id, termraft.BackupOptions{})[len("termraft backup\n"):]),
		}, expected)
	}
	c.expectCommands(1, 1, "first")
}

func (c *directoryCluster) readMetadata(id hostID) []byte {
	if c.disks[id] == nil {
		return readWholeFile(c.T, c.getDataDir(id), "metadata")
	}
	content, err := vfs.ReadFile(c.disks[id], filepath.Join(c.getDataDir(id), "metadata"))
	c.checkError(err)
	return content
}

func TestFormatsRiseOnlyAtTheFinalization(t *testing.T) {
	runUnfinalizedCluster(t, func(c *directoryCluster) {
		c.checkError(c.hosts[4].FinalizeUpgrade(c.newContext()))
		c.expectFinalization(transport.ProtocolVersion)
	})
}

func TestRebuildFinalizesTheUpgradeOnlyOnRequest(t *testing.T) {
	runVariants(t, map[string]bool{"requested": true, "not requested": false}, func(t *testing.T, isRequested bool) {
		runUnfinalizedCluster(t, func(c *directoryCluster) {
			options := termraft.CatalogRebuildOptions{LostHosts: listHosts(3, 5), FinalizeUpgrade: isRequested}
			c.wipeHosts(options.LostHosts...)
			c.checkError(c.hosts[2].RebuildCatalogWithOptions(c.newContext(), options))
			c.startHosts(options.LostHosts...)
			c.waitForVoters(c.hostIDs...)
			c.expectFinalization(map[bool]uint32{false: 5, true: 6}[isRequested])
		})
	})
}

func TestOfflineFinalizationSpreadsToTheCluster(t *testing.T) {
	runUnfinalizedCluster(t, func(c *directoryCluster) {
		c.stopHosts(5)
		c.checkError(storage.FinalizeUpgrade(hostcore.NewLogOptions(c.disks[5], c.getDataDir(5))))
		c.startHosts(5)
		c.expectFinalization(6)
	})
}

// Otherwise a host could store a tagged entry, become the leader, and send that entry to the previous release.
func TestHostLearnsOfTheFinalizationFromAPeerWithoutTheCatalog(t *testing.T) {
	runUnfinalizedCluster(t, func(c *directoryCluster) {
		c.stopHosts(listHosts(2, 5)...)
		c.checkError(storage.FinalizeUpgrade(hostcore.NewLogOptions(c.disks[2], c.getDataDir(2))))
		c.startHosts(2)
		c.waitWithin(recoveryBound, "host 1 has format version 3", func() bool { return c.readMetadata(1)[len("termraft")] == 3 })
		c.wipeHosts(2)
		c.startHosts(listHosts(2, 5)...)
		c.waitForVoters(c.hostIDs...)
		c.expectFinalization(6)
	})
}
