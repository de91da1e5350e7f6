package wal

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func listPaths(t testing.TB, filesystem vfs.FS, directory, prefix string) (paths []string) {
	names, err := filesystem.ListDirectory(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths
}

func readFiles(t testing.TB, filesystem vfs.FS, directory string) map[string][]byte {
	contents := map[string][]byte{}
	for _, path := range listPaths(t, filesystem, directory, "") {
		content, err := vfs.ReadFile(filesystem, path)
		require.NoError(t, err)
		contents[path] = content
	}
	return contents
}

// overwriteFile keeps the identity of an existing file, as cp does.
func overwriteFile(t testing.TB, filesystem vfs.FS, path string, content []byte) {
	file, err := filesystem.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		file, err = filesystem.Create(path)
	}
	require.NoError(t, err)
	require.NoError(t, file.Truncate(0))
	_, err = file.WriteAt(content, 0)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close(), filesystem.SyncDirectory(filepath.Dir(path))))
}

func createClosedLog(t testing.TB, random *rand.Rand, batchCount int) (*vfs.Memory, []*hostModel) {
	memory := newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, random))
	history := writeHistory(t, log, random, nil, batchCount)
	require.NoError(t, log.Close())
	return memory, history
}

// requireLoss opens and closes the log.
func requireLoss(t *testing.T, options Options, expected wire.Loss) {
	t.Helper()
	log, host := openTestLog(t, options)
	if require.NoError(t, log.Close()); host.Loss != expected {
		t.Fatalf("Loss is %d, expected %d", host.Loss, expected)
	}
}

// matchesEarlierLog reports whether stored is the snapshot and a prefix of the entries of the group in state.
func matchesEarlierLog(log *Log, stored wire.StoredGroup, state groupModel) bool {
	if stored.Base.Index < state.base.Index || stored.LastIndex > state.getLastIndex() ||
		stored.Base != state.getPosition(stored.Base.Index) ||
		stored.CommitIndex > max(state.commitIndex, state.snapshot.Position.Index) {
		return false
	}
	state.entries = state.entries[stored.Base.Index-state.base.Index : stored.LastIndex-state.base.Index]
	if stored.Snapshot.Membership == nil && stored.Base.Index == 0 { // the entries from index 1 on need no snapshot
		state.snapshot, state.payload = wire.Snapshot{}, nil
	}
	state.base, state.hardState, state.commitIndex = stored.Base, stored.HardState, stored.CommitIndex
	expected := state.buildStoredGroup(stored.ID)
	expected.LogBytes, expected.LogSpans = stored.LogBytes, stored.LogSpans
	return reflect.DeepEqual(stored, expected) && state.compareContent(log, stored.ID) == nil
}

func requireEarlierState(t *testing.T, log *Log, host wire.StoredHost, history []*hostModel) {
	t.Helper()
	for _, group := range host.Groups {
		if group.LastIndex == 0 {
			if !group.HardState.Tombstone {
				t.Fatalf("group %+v has no log and no tombstone", group)
			}
			continue
		}
		matchesState := func(h *hostModel) bool { return matchesEarlierLog(log, group, h.groups[group.ID]) }
		if !slices.ContainsFunc(history, matchesState) {
			t.Fatalf("group %+v equals no earlier state", group)
		}
		for _, position := range append([]wire.Position{group.Base}, group.TermStarts...) {
			if position.Term > group.HardState.Term {
				t.Fatalf("group %+v has an entry above its term", group)
			}
		}
	}
}

// Catalog case F28 (b). A flip in padding or in a spare changes nothing; any other flip is reported.
func TestBitFlipIsHarmlessOrReported(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		memory, history := createClosedLog(t, random, 20+random.IntN(150))
		damagedCount := 0
		for _, path := range listPaths(t, memory, testDirectory, "") {
			info, err := memory.Stat(path)
			require.NoError(t, err)
			for bitIndex := random.Int64N(100); bitIndex < info.Size*8; bitIndex += 1 + random.Int64N(info.Size) {
				damaged := memory.Clone()
				require.NoError(t, damaged.FlipBit(path, bitIndex))
				log, host := openTestLog(t, newTestOptions(damaged, random))
				if host.Loss == wire.LossNone {
					requireOneOf(t, log, host, history[len(history)-1])
				} else if damagedCount++; host.Loss == wire.LossDamaged {
					requireEarlierState(t, log, host, history)
				} else {
					t.Fatalf("Loss is %d after a flip of bit %d of %s", host.Loss, bitIndex, path)
				}
			}
		}
		if damagedCount == 0 {
			t.Fatal("no bit flip was reported")
		}
	})
}

// Without Close or Maintain, the progress marker is old. Only damage to the very last frame may then go unnoticed.
func TestDamageAfterCrashIsReported(t *testing.T) {
	random, memory := newRandom(1), newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, random))
	type framePosition struct {
		path   string
		offset int64
	}
	var frames []framePosition
	model := newHostModel()
	for len(frames) < 30 {
		var batch *Batch
		batch, model = model.generateBatch(random)
		require.NoError(t, log.Write(batch))
		file := log.index.getSegment(log.index.getNewestOrdinal()).file
		frames = append(frames, framePosition{
			log.directory.joinPath(formatSegmentName(file.number)), log.writeOffset - log.lastFrame.countFrameBytes(),
		})
	}
	memory.Crash(nil)
	for i, position := range frames {
		damages := map[string]func(*vfs.Memory){
			"removal": func(m *vfs.Memory) { require.NoError(t, m.Remove(position.path)) },
			"truncation": func(m *vfs.Memory) {
				overwriteFile(t, m, position.path, readFiles(t, m, testDirectory)[position.path][:position.offset])
			},
		}
		for name, offset := range map[string]int64{"header": 25, "body": frameHeaderBytes + 1} {
			flipBit := func(m *vfs.Memory) { require.NoError(t, m.FlipBit(position.path, (position.offset+offset)*8)) }
			if i < len(frames)-1 {
				damages[name] = func(m *vfs.Memory) {
					flipBit(m)
					destroyCopies(t, m)
				}
			}
			t.Run(name+" beside the copies", func(t *testing.T) {
				damaged := memory.Clone()
				flipBit(damaged)
				for range 2 { // the second start reads what the first has written
					reopened, host := openTestLog(t, newTestOptions(damaged, random))
					if host.Loss != wire.LossDamaged {
						requireOneOf(t, reopened, host, model)
					}
					damaged.Crash(nil)
				}
			})
		}
		for name, applyDamage := range damages {
			t.Run(name, func(t *testing.T) {
				damaged := memory.Clone()
				applyDamage(damaged)
				requireLoss(t, newTestOptions(damaged, random), wire.LossDamaged)
			})
		}
	}
}

func TestMissingMetadataKeepsAllGroups(t *testing.T) {
	random := newRandom(2)
	memory, history := createClosedLog(t, random, 200)
	require.NoError(t, memory.Remove(filepath.Join(testDirectory, metadataName)))
	if err := Adopt(memory, testDirectory); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Adopt returned %v, expected ErrCorrupt", err)
	}
	log, host := openTestLog(t, newTestOptions(memory, random))
	if host.Loss != wire.LossDamaged {
		t.Fatalf("Loss is %d, expected LossDamaged", host.Loss)
	}
	require.NoError(t, history[len(history)-1].compareContent(log))
}

func TestLossIsReportedUntilHostStateIsWritten(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		memory, history := createClosedLog(t, random, 60)
		expected := wire.LossDamaged
		switch segmentPaths := listPaths(t, memory, testDirectory, segmentPrefix); random.IntN(4) {
		case 0:
			memory, expected = memory.CloneWithNewIdentity(), wire.LossCopied
		case 1:
			require.NoError(t, memory.Remove(filepath.Join(testDirectory, metadataName)))
		case 2:
			require.NoError(t, memory.Remove(segmentPaths[len(segmentPaths)-1]))
		default:
			require.NoError(t, memory.Remove(segmentPaths[random.IntN(len(segmentPaths))]))
		}
		require.NoError(t, memory.SyncDirectory(testDirectory))
		checkAfterCrash := func(vfs.Operation, string) error {
			crashed := memory.Clone()
			crashed.Crash(random)
			if log, host := openTestLog(t, newTestOptions(crashed, random)); host.Loss != expected {
				t.Fatalf("Loss is %d, expected %d", host.Loss, expected)
			} else if expected == wire.LossDamaged {
				requireEarlierState(t, log, host, history)
			}
			return nil
		}
		log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(memory, checkAfterCrash), random))
		var batch Batch
		batch.PutPeerState(wire.PeerState{Host: 2})
		for range 20 {
			require.NoError(t, log.Write(&batch))
			runMaintenance(t, log)
		}
		memory.Crash(random)

		log, _ = openTestLog(t, newTestOptions(memory, random))
		batch.PutHostState(wire.HostState{Generation: 9})
		require.NoError(t, log.Write(&batch))
		memory.Crash(random)
		requireLoss(t, newTestOptions(memory, random), wire.LossNone)
		requireLoss(t, newTestOptions(memory.CloneWithNewIdentity(), random), wire.LossCopied)
	})
}

// Catalog case F29.
func TestRestoreOverExistingFilesIsReported(t *testing.T) {
	runSeeds(t, *seedCount*4, func(t *testing.T, random *rand.Rand) {
		memory := newTestMemory()
		log, _ := openTestLog(t, newTestOptions(memory, random))
		history := writeHistory(t, log, random, nil, 50)
		backup, backupState := readFiles(t, memory, testDirectory), history[len(history)-1]
		history = writeHistory(t, log, random, history, 1+random.IntN(40))
		if random.IntN(2) == 0 {
			require.NoError(t, log.Close())
		}
		memory.Crash(random)

		for path, content := range backup {
			partial := memory.Clone()
			overwriteFile(t, partial, path, content)
			require.NoError(t, partial.SyncDirectory(testDirectory))
			if restored, host := openTestLog(t, newTestOptions(partial, newRandom(1))); host.Loss == wire.LossNone {
				// An unchanged file, or a rollback to no earlier than the progress marker.
				requireOneOf(t, restored, host, history[max(len(history)-1-2*int(log.getIntervalFrames()), 0):]...)
			}
		}
		for path, content := range backup {
			overwriteFile(t, memory, path, content)
		}
		log, host := openTestLog(t, newTestOptions(memory, random))
		if requireOneOf(t, log, host, backupState); host.Loss != wire.LossCopied {
			t.Fatalf("Loss is %d, expected LossCopied", host.Loss)
		}
	})
}

func TestAdoptClearsOnlyLossCopied(t *testing.T) {
	random := newRandom(4)
	original, history := createClosedLog(t, random, 50)
	for _, opensFirst := range []bool{false, true} {
		for _, expected := range []wire.Loss{wire.LossNone, wire.LossDamaged} {
			memory := original.CloneWithNewIdentity()
			if expected == wire.LossDamaged {
				require.NoError(t, memory.Remove(listPaths(t, memory, testDirectory, segmentPrefix)[0]))
			}
			if opensFirst {
				requireLoss(t, newTestOptions(memory, random), max(expected, wire.LossCopied))
			}
			require.NoError(t, Adopt(memory, testDirectory))
			memory.Crash(nil)
			requireLoss(t, newTestOptions(memory, random), expected)
			if log, host := openTestLog(t, newTestOptions(memory, random)); expected == wire.LossNone {
				requireOneOf(t, log, host, history[len(history)-1])
			}
		}
	}
}

func TestIdentityOnOperatingSystem(t *testing.T) {
	options := newTestOptions(vfs.OS(), newRandom(5))
	options.Directory = filepath.Join(t.TempDir(), "first")
	log, _ := openTestLog(t, options)
	writeHistory(t, log, options.Random, nil, 30)
	require.NoError(t, log.Close())

	for _, path := range listPaths(t, options.FS, options.Directory, "") {
		require.NoError(t, errors.Join(os.Chmod(path, 0o640), os.Chown(path, os.Getuid(), os.Getgid())))
	}
	require.NoError(t, os.Rename(options.Directory, options.Directory+"-renamed"))
	options.Directory += "-renamed"
	requireLoss(t, options, wire.LossNone)

	for _, prefix := range []string{metadataName, markerPrefix, segmentPrefix} {
		path := listPaths(t, options.FS, options.Directory, prefix)[0]
		content, err := os.ReadFile(path)
		require.NoError(t, errors.Join(err, os.WriteFile(path+".copy", content, 0o600), os.Rename(path+".copy", path)))
		requireLoss(t, options, wire.LossCopied)
		require.NoError(t, Adopt(options.FS, options.Directory))
		requireLoss(t, options, wire.LossNone)
	}

	backup := readFiles(t, options.FS, options.Directory)
	requireLoss(t, options, wire.LossNone)
	for path, content := range backup {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	requireLoss(t, options, wire.LossCopied)
}

func TestOpenRefusesForeignDirectoryAndChangesNothing(t *testing.T) {
	random := newRandom(6)
	original, _ := createClosedLog(t, random, 10)
	for expectedText, change := range map[string]func(*Options){
		`not to ClusterID "other"`: func(o *Options) { o.ClusterID = "other" },
		"and HostID 2":             func(o *Options) { o.HostID = 2 },
		"BlockBytes is -1":         func(o *Options) { o.BlockBytes = -1 },
		"does not exist":           func(o *Options) { o.ClusterID, o.HostID, o.Directory = "", 0, "/absent" },
		"holds no write-ahead log": func(o *Options) { o.ClusterID, o.HostID, o.Directory = "", 0, "/" },
		"is locked": func(o *Options) {
			_, err := o.FS.LockDirectory(o.Directory)
			require.NoError(t, err)
		},
		"format version is 4": func(o *Options) {
			content := append(binary.LittleEndian.AppendUint32([]byte(metadataMagic), 4), "other fields"...)
			content = binary.LittleEndian.AppendUint32(content, wire.UpdateChecksum(0, content))
			overwriteFile(t, o.FS, filepath.Join(o.Directory, metadataName), content)
		},
	} {
		options := newTestOptions(original.Clone(), random)
		change(&options)
		expectedFiles := readFiles(t, options.FS, testDirectory)
		if _, _, err := Open(options); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("Open returned %v, expected an error with %q", err, expectedText)
		}
		if !reflect.DeepEqual(readFiles(t, options.FS, testDirectory), expectedFiles) {
			t.Errorf("Open changed the directory before it failed with %q", expectedText)
		}
	}
	requireLoss(t, Options{FS: original, Directory: testDirectory, Random: random}, wire.LossNone)
}

func TestInspectDescribesDamageAndChangesNothing(t *testing.T) {
	memory, history := createClosedLog(t, newRandom(7), 50)
	description, err := Inspect(memory, testDirectory)
	require.NoError(t, errors.Join(err, history[len(history)-1].compareStoredHost(description.Host)))
	if description.ClusterID != "test" || description.HostID != 1 || description.FormatVersion != untaggedFormatVersion {
		t.Fatalf("description is %+v", description)
	}
	missingPath := listPaths(t, memory, testDirectory, segmentPrefix)[0]
	require.NoError(t, memory.Remove(missingPath))
	expectedFiles := readFiles(t, memory, testDirectory)
	description, err = Inspect(memory, testDirectory)
	require.NoError(t, err)
	if description.Host.Loss != wire.LossDamaged ||
		description.Findings[0] != filepath.Base(missingPath)+" is missing" {
		t.Fatalf("description is %+v, expected a finding about %s", description, missingPath)
	}
	if !reflect.DeepEqual(readFiles(t, memory, testDirectory), expectedFiles) {
		t.Fatal("Inspect changed the directory")
	}
}
