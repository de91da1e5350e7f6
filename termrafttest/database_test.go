package termrafttest_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
	"github.com/lorimer-scheduling/termraft/vfs"
)

type fileContent struct {
	Index, Total uint64
	Label        string `json:",omitempty"`
	Tag          []byte `json:",omitempty"`
}

// fileCounter keeps its state in one file, which it replaces in SyncState. It may have one defect.
type fileCounter struct {
	fileContent
	disk         vfs.FS
	path, defect string
	restoreCount *atomic.Int32
	nextTag      []byte
}

func (c *fileCounter) Apply(entry termraft.Entry) any {
	if c.defect == "index before its changes" {
		c.Index, c.Tag = entry.Index, c.nextTag
		_ = c.writeFile() // it cannot fail in memory
	}
	if c.defect == "modified data" {
		clear(entry.Data)
	}
	if c.defect == "dropped label" && string(entry.Data) == "drop" {
		c.Label = ""
	}
	if c.defect != "no tag in Apply" {
		c.Tag = c.nextTag
	}
	c.Index = entry.Index
	c.Total += uint64(len(entry.Data))
	return c.Total
}

func (c *fileCounter) Snapshot() (io.WriterTo, error) {
	return strings.NewReader(fmt.Sprint(c.Index, c.Total)), nil
}

func (c *fileCounter) Restore(reader io.Reader) error {
	c.restoreCount.Add(1)
	c.Tag = c.nextTag
	_, err := fmt.Fscan(reader, &c.Index, &c.Total)
	return err
}

func (c *fileCounter) LoadAppliedIndex() (uint64, error) {
	if c.defect == "panic" {
		panic("not implemented")
	}
	return c.Index, nil
}

func (c *fileCounter) SetHistoryTag(tag string)        { c.nextTag = []byte(tag) }
func (c *fileCounter) LoadHistoryTag() (string, error) { return string(c.Tag), nil }
func (c *fileCounter) LoadLabel() (string, error)      { return c.Label, nil }

func (c *fileCounter) StoreLabel(label string) error {
	c.Label = label
	return nil
}

func (c *fileCounter) SyncState() (uint64, error) {
	if c.defect == "unsynced index" && c.Index > 0 {
		return c.Index, nil
	}
	return c.Index, c.writeFile()
}

func (c *fileCounter) writeFile() error {
	stored := c.fileContent
	if c.defect == "tag only in memory" {
		stored.Tag = nil
	}
	content, _ := json.Marshal(stored)
	_ = c.disk.Remove(c.path + ".new") // a power loss may have left it
	file, err := c.disk.Create(c.path + ".new")
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Sync(), file.Close(), c.disk.Rename(c.path+".new", c.path), c.disk.SyncDirectory("/"))
}

func newFileCounterConfig(defect string, restoreCount *atomic.Int32) termrafttest.Config[*fileCounter] {
	newCounter := func(_ termraft.HostID, group termraft.GroupID, disk vfs.FS) *fileCounter {
		c := &fileCounter{disk: disk, path: fmt.Sprint("/group-", group), defect: defect, restoreCount: restoreCount}
		if content, err := vfs.ReadFile(disk, c.path); !errors.Is(err, fs.ErrNotExist) {
			_ = json.Unmarshal(content, &c.fileContent) // the cluster reports an empty state
		}
		return c
	}
	return termrafttest.Config[*fileCounter]{
		NewDatabaseDisk: func() termrafttest.DatabaseDisk[*fileCounter] { return termrafttest.NewFileDisk(newCounter) },
		ConfigureHost:   func(config *termraft.Config) { config.SnapshotLogBytes = 1 },
		CheckEveryStep:  true,
	}
}

func TestDatabaseOutlastsRestartsAndIsRestoredAfterAWipe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var restoreCount atomic.Int32
		config := newFileCounterConfig("", &restoreCount)
		cluster := termrafttest.NewCluster(t, config)
		cluster.Propose(1, []byte("synced"))
		time.Sleep(10 * time.Second)
		cluster.Propose(1, []byte("unsynced"))
		for _, host := range cluster.GetHostIDs() {
			cluster.RestartHost(host)
		}
		cluster.WaitForReplicas(1)
		if count := restoreCount.Load(); count != 0 {
			t.Errorf("the restarts have caused %d restores, expected 0", count)
		}
		cluster.WipeDatabase(2)
		cluster.WaitForReplicas(1)
		if total := cluster.Propose(1, nil).Value; total != uint64(14) || restoreCount.Load() != 1 {
			t.Errorf("the total is %v after %d restores, expected 14 after 1", total, restoreCount.Load())
		}
	})
}

func TestReportsDefectiveDatabases(t *testing.T) {
	for defect, expected := range map[string][]string{
		"unsynced index":           {"a power loss breaks the database of group 1", "but LoadAppliedIndex then returns 0"},
		"index before its changes": {"after a power loss"},
		"no tag in Apply":          {"group 1", `LoadHistoryTag returns ""`},
		"tag only in memory":       {"a power loss breaks the database of group 1", `LoadHistoryTag returns ""`},
		"panic":                    {"LoadAppliedIndex of group 1", "not implemented"},
	} {
		t.Run(defect, func(t *testing.T) {
			expectReport(t, func(t termrafttest.TB) {
				cluster := termrafttest.NewCluster(t, newFileCounterConfig(defect, new(atomic.Int32)))
				cluster.Propose(1, []byte("x"))
				time.Sleep(10 * time.Second)
			}, expected...)
		})
	}
}

func TestReportsPanicOfADatabaseThatRunsAsAPlainStateMachine(t *testing.T) {
	expectReport(t, func(t termrafttest.TB) {
		termrafttest.NewCluster(t, termrafttest.Config[*fileCounter]{NewStateMachine: func() *fileCounter {
			return &fileCounter{disk: vfs.NewMemory(), path: "/state", defect: "panic", restoreCount: new(atomic.Int32)}
		}}).Propose(1, []byte("x"))
	}, "not implemented")
}

func TestReportsAVersionThatDivergesOnOneHost(t *testing.T) {
	expectReport(t, func(t termrafttest.TB) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*defectiveCounter]{
			NewReplica: func(host termraft.HostID, _ termraft.GroupID) *defectiveCounter {
				return &defectiveCounter{defect: map[termraft.HostID]string{2: "nondeterministic apply"}[host]}
			},
		})
		cluster.Propose(1, []byte("x"))
		cluster.WaitForReplicas(1)
	}, "a replay differs from host 2")
}
