package termraft_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// batchedGroupCount is enough for a backup to ask each host for its groups in batches.
const batchedGroupCount = 80

func listBatchedVoters(id groupID) []hostID { return listHosts(hostID(2+id%2), hostID(4+id%2)) }

// runBatchedDeployment runs test on five hosts. Each group has committed "first" and its id, and has no replica on host 1.
func runBatchedDeployment(t *testing.T, test func(c *directoryCluster)) {
	groups := placement{}
	for id := groupID(1); id <= batchedGroupCount; id++ {
		groups[id] = listBatchedVoters(id)
	}
	runDeployment(t, 5, groups, func(c *directoryCluster) {
		for id := range groups {
			c.commitCommand(3, id, fmt.Sprint(id))
		}
		test(c)
	})
}

// expectBatchedGroups restores backup, and checks each group for the commands of runBatchedDeployment and its laterCommands.
func (c *directoryCluster) expectBatchedGroups(backup []byte, laterCommands map[groupID][]string) {
	c.expectStaleFlags(backup, make([]bool, batchedGroupCount)...)
	restored := c.restoreCluster(backup)
	for id := groupID(1); id <= batchedGroupCount; id++ {
		restored.expectCommandsOn([]hostID{3}, id, append([]string{"first", fmt.Sprint(id)}, laterCommands[id]...)...)
	}
}

func TestBackupInBatchesAlsoTakesLargeAndStoppedGroups(t *testing.T) {
	runBatchedDeployment(t, func(c *directoryCluster) {
		// JSON escapes "<" in six bytes, so group 8 has a small log and a large snapshot.
		laterCommands := map[groupID][]string{7: {fileSizedCommand}, 8: {strings.Repeat("<", 16<<10)}}
		for id, commands := range laterCommands {
			c.commitCommand(3, id, commands[0])
		}
		for _, host := range listBatchedVoters(9) {
			c.checkError(c.getGroup(host, 9).Stop(c.Context()))
		}
		c.expectBatchedGroups(c.takeBackup(1, termraft.BackupOptions{}), laterCommands)
	})
}

func TestBackupInBatchesTakesNothingFromAHostThatIsCutOff(t *testing.T) {
	runBatchedDeployment(t, func(c *directoryCluster) {
		c.partitionHosts([]hostID{4}, []hostID{1, 2, 3, 5})
		laterCommands := map[groupID][]string{}
		for id := groupID(1); id <= batchedGroupCount; id++ {
			laterCommands[id] = []string{"last"}
			c.commitCommand(3, id, "last")
		}
		c.expectBatchedGroups(c.takeBackup(1, termraft.BackupOptions{}), laterCommands)
	})
}

func TestBackupInBatchesTurnsToOtherHostsAfterTheProbes(t *testing.T) {
	runBatchedDeployment(t, func(c *directoryCluster) {
		output := &firstWriteHook{hook: func() { c.stopHosts(4) }}
		_, err := c.hosts[1].Backup(c.Context(), output, termraft.BackupOptions{})
		c.checkError(err)
		c.expectBatchedGroups(output.Bytes(), nil)
	})
}

// firstWriteHook calls hook before its first write, which follows the probes of a backup.
type firstWriteHook struct {
	bytes.Buffer
	hook func()
}

func (w *firstWriteHook) Write(data []byte) (int, error) {
	if w.Len() == 0 {
		w.hook()
	}
	return w.Buffer.Write(data)
}

func TestBackupInBatchesEndsWithItsOutput(t *testing.T) {
	runBatchedDeployment(t, func(c *directoryCluster) {
		reader, writer := io.Pipe()
		time.AfterFunc(electionTimeout, func() { reader.CloseWithError(errInjected) })
		_, err := c.hosts[3].Backup(c.Context(), writer, termraft.BackupOptions{})
		expectError(c.T, err, errInjected)
	})
}
