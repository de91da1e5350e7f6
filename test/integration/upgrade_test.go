package termraft_test

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/scheduler"
	"github.com/lorimer-scheduling/termraft/vfs"
)

var sampleHostIDs = []termraft.HostID{1, 2, 3}

// clusterSample holds the data directories and a backup that testdata/generate wrote with an earlier release.
type clusterSample struct {
	Groups map[termraft.GroupID]sampleGroup
	// Files describes each file as it was on the original filesystem.
	Files map[string]vfs.FileInfo
	// Peers is absent for a release that did not store its address.
	Peers map[termraft.HostID]string

	isScheduler   bool
	formatVersion int
	disk          *vfs.Memory // all hosts share it
	// originalFiles is Files, indexed by the identities on disk.
	originalFiles map[vfs.Identity]vfs.FileInfo
}

type sampleGroup struct {
	Voters []termraft.HostID // empty if the group was deleted
	// Writes lists the acknowledged commands or task ids. The backup started after BackupWriteCount of them.
	Writes           []string
	BackupWriteCount int
	Client           termraft.ClientID // if set, the writes are its commands with sequence numbers from 1
}

// sampleFS reports the original identities, so that hosts find their own directories instead of copies.
type sampleFS struct {
	vfs.FS
	sample *clusterSample
}

func (f sampleFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(path)
	if original, isOriginal := f.sample.originalFiles[info.Identity]; isOriginal {
		original.Size = info.Size
		return original, err
	}
	return info, err
}

func (s *clusterSample) loadArchive(t *testing.T, path string) {
	archive, err := zip.OpenReader(path)
	requireNoError(t, err)
	manifest, err := fs.ReadFile(archive, "manifest.json")
	requireNoError(t, errors.Join(err, json.Unmarshal(manifest, s)))
	for name, original := range s.Files {
		content, err := fs.ReadFile(archive, name)
		requireNoError(t, errors.Join(err, s.disk.MakeDirectory(filepath.Dir(name))))
		file, err := s.disk.Create(name)
		requireNoError(t, err)
		_, err = file.WriteAt(content, 0)
		requireNoError(t, errors.Join(err, file.Sync(), file.Close(), s.disk.SyncDirectory(filepath.Dir(name))))
		info, err := s.disk.Stat(name)
		requireNoError(t, err)
		s.originalFiles[info.Identity] = original
	}
	requireNoError(t, archive.Close())
}

// sampleFormatVersions has the format version of each sample. Release 0.5.0 wrote cluster 2.
var sampleFormatVersions = map[string]int{"1-library": 1, "1-scheduler": 1, "2-library": 3, "2-scheduler": 3}

var samplesWithoutCatalog = []string{"1-library", "1-scheduler"}

func runOnClusterSamples(t *testing.T, test func(*testing.T, *clusterSample)) {
	runOnNamedSamples(t, slices.Sorted(maps.Keys(sampleFormatVersions)), test)
}

func runOnNamedSamples(t *testing.T, names []string, test func(*testing.T, *clusterSample)) {
	t.Parallel()
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			sample := &clusterSample{
				isScheduler: strings.HasSuffix(name, "scheduler"), formatVersion: sampleFormatVersions[name],
				disk: vfs.NewMemory(), originalFiles: map[vfs.Identity]vfs.FileInfo{},
			}
			sample.loadArchive(t, "testdata/cluster-"+name+".zip")
			synctest.Test(t, func(t *testing.T) { test(t, sample) })
		})
	}
}

// getUpgradedVersion returns the format version of a directory that this build has opened.
func (s *clusterSample) getUpgradedVersion() int { return max(s.formatVersion, 2) }

func getSampleDataDir(id termraft.HostID) string { return fmt.Sprint("host-", id) }

func (s *clusterSample) openHosts(t *testing.T, disk vfs.FS, clusterID string) (hosts []*termraft.Host) {
	network := memnet.New()
	peers := map[termraft.HostID]string{1: "host1.invalid:1", 2: "host2.invalid:1", 3: "host3.invalid:1"}
	maps.Copy(peers, s.Peers)
	for _, id := range sampleHostIDs {
		listener, err := network.Listen(peers[id])
		requireNoError(t, err)
		host, err := termraft.Open(termraft.Config{
			ClusterID: clusterID, HostID: id, DataDir: getSampleDataDir(id), FS: disk, Peers: peers, Listener: listener,
			InsecurePlaintext: true, Logger: slog.New(slog.DiscardHandler),
			Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
				return network.Dial(ctx, peers[id], address)
			},
		})
		requireNoError(t, err)
		hosts = append(hosts, host)
	}
	return hosts
}

// expectGroups runs the cluster on disk. Every voter must hold the writes of groups, keep its replica id and commit.
func (s *clusterSample) expectGroups(
	t *testing.T, disk vfs.FS, clusterID string, groups map[termraft.GroupID]sampleGroup,
) {
	hosts := s.openHosts(t, disk, clusterID)
	defer func() {
		for _, host := range hosts {
			requireNoError(t, host.Close())
		}
	}()
	machines := map[*termraft.Group]termraft.StateMachine{}
	for _, host := range hosts {
		for _, id := range host.StoredGroups() {
			expectTrue(t, len(groups[id].Voters) > 0, "host %d stores the unexpected group %d", host.ID(), id)
			config := termraft.GroupConfig{ID: id, StateMachine: &textMachine{}}
			if s.isScheduler {
				config.StateMachine = scheduler.NewStateMachine()
			}
			group, err := host.StartGroup(config)
			requireNoError(t, err)
			machines[group] = config.StateMachine
		}
	}
	for _, host := range hosts {
		requireNoError(t, host.WaitReady(newTimeout(t, time.Minute)))
	}
	for id, expected := range groups {
		for _, voter := range expected.Voters {
			group, isStored := hosts[voter-1].Group(id)
			if !isStored {
				t.Fatalf("host %d does not store group %d", voter, id)
			}
			expected.expectReplica(t, group, machines[group])
			expectEqual(t, "identity resets", hosts[voter-1].Stats().IdentityResets, 0)
		}
	}
}

func (g *sampleGroup) expectReplica(t *testing.T, group *termraft.Group, stateMachine termraft.StateMachine) {
	for i := 0; i < len(g.Writes) && g.Client != 0; i++ {
		result, _ := group.ProposeOnce(t.Context(), g.Client, uint64(i+1), []byte(g.Writes[i]))
		expectEqual(t, "outcome of a duplicate", result.Outcome, termraft.Committed)
	}
	_, err := group.Propose(t.Context(), nil)
	requireNoError(t, err)
	var members []termraft.HostID
	for _, member := range group.Status().Members {
		members = append(members, member.HostID)
	}
	expectTrue(t, slices.Equal(members, g.Voters), "group %d has members %v, expected %v", group.ID(), members, g.Voters)
	switch machine := stateMachine.(type) {
	case *textMachine:
		expectTrue(t, machine.getText() == strings.Join(g.Writes, ""),
			"group %d holds %.200q, expected %.40q", group.ID(), machine.getText(), g.Writes)
	case *scheduler.StateMachine:
		for _, id := range g.Writes {
			if task, _ := machine.GetTask(id); string(task.Spec) != strings.Repeat(id, 64) {
				t.Fatalf("the acknowledged task %s of group %d is %+v", id, group.ID(), task)
			}
		}
	}
}

func isReadOnly(operation vfs.Operation) bool {
	return slices.Contains([]vfs.Operation{
		vfs.OperationLockDirectory, vfs.OperationListDirectory, vfs.OperationStat, vfs.OperationOpen, vfs.OperationRead,
	}, operation)
}

// inspectFormatVersion requires that the directory is intact, and that the inspection only reads.
func inspectFormatVersion(t *testing.T, disk vfs.FS, id termraft.HostID) int {
	report, err := termraft.InspectDataDirFS(vfs.WithFaults(disk, func(operation vfs.Operation, path string) error {
		expectTrue(t, isReadOnly(operation), "Inspect performed the operation %q on %s", operation, path)
		return nil
	}), getSampleDataDir(id))
	requireNoError(t, err)
	expectTrue(t, report.Condition == termraft.ConditionIntact, "host %d has a loss: %q", id, report.Findings)
	return report.FormatVersion
}

func TestUpgradedClusterKeepsAcknowledgedWrites(t *testing.T) {
	runOnClusterSamples(t, func(t *testing.T, sample *clusterSample) {
		disk := sampleFS{sample.disk, sample}
		for _, expectedVersion := range []int{sample.formatVersion, sample.getUpgradedVersion()} {
			for _, id := range sampleHostIDs {
				expectEqual(t, "format version", inspectFormatVersion(t, disk, id), expectedVersion)
			}
			sample.expectGroups(t, disk, "sample", sample.Groups)
		}
	})
}

// Release 0.4.0 reads up to format version 2. It would drop the former cluster id, and the databases would halt for good.
func TestCopyWithANewClusterIDGetsThePresentFormatVersion(t *testing.T) {
	runOnClusterSamples(t, func(t *testing.T, sample *clusterSample) {
		disk, id := sampleFS{sample.disk, sample}, sampleHostIDs[0]
		requireNoError(t, termraft.AdoptDataDirWithOptions(termraft.AdoptOptions{DataDir: getSampleDataDir(id), FS: disk, NewClusterID: "drill"}))
		expectEqual(t, "format version", inspectFormatVersion(t, disk, id), 3)
	})
}

// All hosts lose power at the same operation, so that none can hide the loss of another.
func TestUpgradeSurvivesPowerLossAtEveryOperation(t *testing.T) {
	runOnClusterSamples(t, func(t *testing.T, sample *clusterSample) {
		random := rand.New(rand.NewPCG(1, 1))
		for limit, isInterrupted := 0, true; isInterrupted; limit++ {
			isInterrupted = false
			disk := sample.disk.Clone()
			wroteSegment := map[termraft.HostID]bool{}
			for _, id := range sampleHostIDs {
				operationCount := 0
				faulty := vfs.WithFaults(sampleFS{disk, sample}, func(operation vfs.Operation, path string) error {
					if isReadOnly(operation) { // a power loss here equals one before the next operation
						return nil
					}
					if operationCount++; operationCount > limit {
						isInterrupted = true
						return errInjected
					}
					if operation == vfs.OperationWrite && strings.Contains(path, "segment-") {
						wroteSegment[id] = true
					}
					return nil
				})
				options := wal.Options{FS: faulty, Directory: getSampleDataDir(id), Random: random}
				if _, _, err := storage.Open(options, storage.DefaultInlineBytes); err != nil {
					expectError(t, err, errInjected)
				}
			}
			for _, survivors := range []*rand.Rand{nil, random} {
				crashed := disk.Clone()
				crashed.Crash(survivors)
				for _, id := range sampleHostIDs {
					version := inspectFormatVersion(t, sampleFS{crashed, sample}, id)
					expectTrue(t, version == sample.getUpgradedVersion() || !wroteSegment[id], "host %d wrote a frame in format %d", id, version)
				}
				sample.expectGroups(t, sampleFS{crashed, sample}, "sample", sample.Groups)
			}
		}
	})
}

func TestBackupOfEarlierReleaseRestores(t *testing.T) {
	runOnClusterSamples(t, func(t *testing.T, sample *clusterSample) {
		backup, err := vfs.ReadFile(sample.disk, "backup")
		requireNoError(t, err)
		disk := vfs.NewMemory()
		for _, id := range sampleHostIDs {
			_, err = termraft.RestoreDataDir(termraft.RestoreOptions{
				DataDir: getSampleDataDir(id), ClusterID: "restored", HostID: id, UsedTerm: 1, FS: disk,
			}, bytes.NewReader(backup))
			requireNoError(t, err)
		}
		groups := map[termraft.GroupID]sampleGroup{}
		info, err := termraft.VerifyBackup(bytes.NewReader(backup))
		requireNoError(t, err)
		for id, group := range sample.Groups {
			index := slices.IndexFunc(info.Groups, func(g termraft.BackupGroup) bool { return g.ID == id })
			expectEqual(t, fmt.Sprint("presence of group ", id), index >= 0, group.BackupWriteCount > 0)
			if index >= 0 {
				group.Voters = info.Groups[index].Voters
				group.Writes = group.Writes[:group.BackupWriteCount]
				groups[id] = group
			}
		}
		sample.expectGroups(t, disk, "restored", groups)
	})
}
