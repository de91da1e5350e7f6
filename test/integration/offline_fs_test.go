package termraft_test

import (
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestOfflineFunctionsUseCustomFilesystem(t *testing.T) {
	t.Parallel()
	sample := &clusterSample{disk: vfs.NewMemory(), originalFiles: map[vfs.Identity]vfs.FileInfo{}}
	sample.loadArchive(t, "testdata/cluster-1-library.zip")
	directory := getSampleDataDir(1)
	inspectDirectory := func() termraft.DataDirReport {
		report, err := termraft.InspectDataDirFS(sample.disk, directory)
		requireNoError(t, err)
		return report
	}
	expectEqual(t, "condition", inspectDirectory().Condition, termraft.ConditionCopied)
	requireNoError(t, termraft.AdoptDataDirFS(sample.disk, directory))
	expectEqual(t, "condition", inspectDirectory().Condition, termraft.ConditionIntact)
	expectMessage(t, termraft.AcceptDataLossFS(sample.disk, directory, logOnlyGroup), "group 1 has entries")
	syncCount := 0
	requireNoError(t, termraft.AcceptDataLossFS(vfs.WithFaults(sample.disk, func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync {
			syncCount++
		}
		return nil
	}), directory, deletedGroup))
	expectTrue(t, syncCount > 0, "AcceptDataLossFS has stored nothing")
}
