package termraft_test

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
)

// Each archive in testdata holds what one release wrote: host 1's data directory in "data", and its backup in "backup".
// An archive is never changed or removed. After a change of format, add one with:
//
//	go test ./test/integration -run TestEveryReleasedFormatOpens -add-format-archive testdata/format-N.zip
var addedArchivePath = flag.String("add-format-archive", "", "path of a new archive to write with this build")

// The groups in an archive. Host 1 is the only voter of each.
const (
	logOnlyGroup        groupID = iota + 1
	inlineSnapshotGroup         // with one session command in the snapshot, and one after it
	fileSnapshotGroup
	changedMembersGroup // host 2 was a voter, and host 3 is a learner
	deletedGroup
)

// archivedEntries holds each group's entries. A group that has a snapshot took it after the first entry.
var archivedEntries = map[groupID][]string{
	logOnlyGroup:        {"first;", "second;"},
	inlineSnapshotGroup: {"in the snapshot;", "in the log;"},
	fileSnapshotGroup:   {strings.Repeat("0123456789", 30_000), "in the log;"},
	changedMembersGroup: {"two voters;", "one voter;"},
	deletedGroup:        {"deleted;"},
}

// textMachine concatenates its entries, and its snapshot is that text. The archives depend on this.
type textMachine struct {
	mutex sync.Mutex
	text  string
}

func (m *textMachine) getText() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.text
}

func (m *textMachine) Apply(entry termraft.Entry) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.text += string(entry.Data)
	return len(m.text)
}

func (m *textMachine) Snapshot() (io.WriterTo, error) { return strings.NewReader(m.getText()), nil }

func (m *textMachine) Restore(reader io.Reader) error {
	text, err := io.ReadAll(reader)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.text = string(text)
	return err
}

// newArchiveConfig returns the configuration of a host that dials nobody and takes no snapshot by itself.
func newArchiveConfig(t *testing.T, id hostID, directory string) termraft.Config {
	listener, err := memnet.New().Listen("127.0.0.1:7201")
	requireNoError(t, err)
	return termraft.Config{
		ClusterID: "archive", HostID: id, DataDir: directory, Listener: listener,
		SnapshotLogBytes: 1 << 30,
		Dial:             func(context.Context, hostID, string) (net.Conn, error) { return nil, errInjected },
		Logger:           slog.New(slog.DiscardHandler), DisableLeaderBalancing: true,
	}
}

func startTextGroup(t *testing.T, host *termraft.Host, id groupID, voters ...hostID) (*termraft.Group, *textMachine) {
	t.Helper()
	stateMachine := &textMachine{}
	group, err := host.StartGroup(termraft.GroupConfig{ID: id, InitialVoters: voters, StateMachine: stateMachine})
	requireNoError(t, err)
	return group, stateMachine
}

// writeArchivedGroups writes every group to hosts[0], and returns the client of inlineSnapshotGroup.
func writeArchivedGroups(t *testing.T, hosts [2]*termraft.Host, addresses [2]string) termraft.ClientID {
	ctx, groups := t.Context(), map[groupID]*termraft.Group{}
	for id := range archivedEntries {
		groups[id], _ = startTextGroup(t, hosts[0], id, 1)
	}
	requireNoError(t, errors.Join(hosts[0].InitCluster(ctx), hosts[0].WaitReady(ctx)))
	client, err := groups[inlineSnapshotGroup].RegisterClient(ctx, 4)
	requireNoError(t, errors.Join(err, hosts[0].SetPeerAddress(2, addresses[1]), hosts[1].SetPeerAddress(1, addresses[0])))
	startTextGroup(t, hosts[1], changedMembersGroup)
	changed := groups[changedMembersGroup]
	requireNoError(t, errors.Join(changed.AddMember(ctx, 2), hosts[1].WaitReady(ctx)))
	for id, entries := range archivedEntries {
		for i, entry := range entries {
			if id == inlineSnapshotGroup {
				_, err = groups[id].ProposeOnce(ctx, client, uint64(i+1), []byte(entry))
			} else {
				_, err = groups[id].Propose(ctx, []byte(entry))
			}
			switch requireNoError(t, err); {
			case i == 0 && (id == inlineSnapshotGroup || id == fileSnapshotGroup):
				_, err = groups[id].Snapshot(ctx)
			case i == 0 && id == changedMembersGroup:
				err = changed.RemoveMember(ctx, 2)
			}
			requireNoError(t, err)
		}
	}
	// Host 3 gets the address of host 2, which refuses it.
	requireNoError(t, errors.Join(hosts[0].SetPeerAddress(3, addresses[1]), changed.AddMember(ctx, 3)))
	requireNoError(t, hosts[0].DestroyGroup(ctx, deletedGroup))
	for slices.Contains(hosts[0].StoredGroups(), deletedGroup) {
		time.Sleep(time.Millisecond)
	}
	return client
}

func writeArchive(t *testing.T, path string) {
	root := t.TempDir()
	var hosts [2]*termraft.Host
	var addresses [2]string
	for i, directory := range []string{filepath.Join(root, "data"), t.TempDir()} {
		config := newArchiveConfig(t, hostID(i+1), directory)
		config.Listener = testcluster.ListenOnLoopback(t)
		config.Dial, addresses[i] = nil, config.Listener.Addr().String()
		hosts[i] = openHost(t, config)
	}
	client := writeArchivedGroups(t, hosts, addresses)
	requireNoError(t, errors.Join(hosts[0].Close(), hosts[1].Close()))

	// A backup takes snapshots, so it is made from a copy.
	copied := t.TempDir()
	requireNoError(t, errors.Join(os.CopyFS(copied, os.DirFS(filepath.Join(root, "data"))), termraft.AdoptDataDir(copied)))
	host := openHost(t, newArchiveConfig(t, 1, copied))
	for _, id := range host.StoredGroups() {
		startTextGroup(t, host, id)
	}
	var backup, archive bytes.Buffer
	_, err := host.Backup(t.Context(), &backup, termraft.BackupOptions{})
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(root, "backup"), backup.Bytes(), 0o600),
		os.WriteFile(filepath.Join(root, "client"), fmt.Append(nil, client), 0o600)))
	writer := zip.NewWriter(&archive)
	requireNoError(t, errors.Join(writer.AddFS(os.DirFS(root)), writer.Close()))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	requireNoError(t, err)
	_, err = archive.WriteTo(file)
	requireNoError(t, errors.Join(err, file.Close()))
}

func extractArchive(t *testing.T, path string) (root string) {
	archive, err := zip.OpenReader(path)
	requireNoError(t, err)
	root = t.TempDir()
	requireNoError(t, errors.Join(os.CopyFS(root, archive), archive.Close()))
	return root
}

func readWholeFile(t *testing.T, elements ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(elements...))
	requireNoError(t, err)
	return content
}

// expectArchivedState checks that host has the entries and the sessions of the archive in root, and can commit more.
func expectArchivedState(t *testing.T, host *termraft.Host, root string) {
	t.Helper()
	var client termraft.ClientID
	_, err := fmt.Sscan(string(readWholeFile(t, root, "client")), &client)
	requireNoError(t, err)
	expectEqual(t, "stored groups", fmt.Sprint(host.StoredGroups()), "[1 2 3 4]")
	stateMachines := map[groupID]*textMachine{}
	for _, id := range host.StoredGroups() {
		_, stateMachines[id] = startTextGroup(t, host, id, 1)
	}
	requireNoError(t, host.WaitReady(newTimeout(t, time.Minute)))
	for id, stateMachine := range stateMachines {
		group, _ := host.Group(id)
		for i, entry := range archivedEntries[id] {
			if id == inlineSnapshotGroup {
				result, _ := group.ProposeOnce(t.Context(), client, uint64(i+1), []byte(entry))
				expectEqual(t, "outcome of a duplicate", result.Outcome, termraft.Committed)
			}
		}
		_, err = group.Propose(t.Context(), []byte("new;"))
		requireNoError(t, err)
		actual, expected := stateMachine.getText(), strings.Join(archivedEntries[id], "")+"new;"
		expectTrue(t, actual == expected,
			"group %d holds %d bytes, %.60q, expected %d", id, len(actual), actual, len(expected))
	}
}

func expectArchivedReport(t *testing.T, directory string) {
	t.Helper()
	report, err := termraft.InspectDataDir(directory)
	requireNoError(t, err)
	expectEqual(t, "condition", report.Condition, termraft.ConditionIntact)
	var actual []string
	isCatalog := func(r termraft.ReplicaReport) bool { return r.Group == termraft.CatalogGroupID } // format 1 has none
	for _, r := range slices.DeleteFunc(report.Replicas, isCatalog) {
		actual = append(actual, fmt.Sprintf("%d: %d voters, learners %v, snapshot %t%s, tombstone %t",
			r.Group, len(r.Voters), r.Learners, r.SnapshotIndex > 0, r.SnapshotError, r.Tombstone))
	}
	expected := []string{
		"1: 1 voters, learners [], snapshot false, tombstone false",
		"2: 1 voters, learners [], snapshot true, tombstone false",
		"3: 1 voters, learners [], snapshot true, tombstone false",
		"4: 1 voters, learners [{3 0 0}], snapshot false, tombstone false",
		"5: 0 voters, learners [], snapshot false, tombstone true",
	}
	expectTrue(t, slices.Equal(actual, expected), "the replicas are %q, expected %q", actual, expected)
	_, hasPeer := report.PeerGenerations[2]
	expectTrue(t, hasPeer, "the peers are %v, expected host 2", report.PeerGenerations)
}

func TestEveryReleasedFormatOpens(t *testing.T) {
	t.Parallel()
	if *addedArchivePath != "" {
		writeArchive(t, *addedArchivePath)
	}
	paths, err := filepath.Glob("testdata/format-*.zip")
	expectTrue(t, err == nil && len(paths) > 0, "testdata holds no archive: %v", err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			// In real time, a call on a busy machine can reach its timeout.
			synctest.Test(t, func(t *testing.T) { expectArchiveOpens(t, path) })
		})
	}
}

func expectArchiveOpens(t *testing.T, path string) {
	// A restore refuses a clock that is behind the archive's time.
	time.Sleep(time.Until(time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC)))
	root := extractArchive(t, path)
	directory := filepath.Join(root, "data")
	requireNoError(t, termraft.AdoptDataDir(directory))
	expectArchivedReport(t, directory)
	host := openHost(t, newArchiveConfig(t, 1, directory))
	expectArchivedState(t, host, root)
	expectEqual(t, "identity resets", host.Stats().IdentityResets, 0)

	config := newArchiveConfig(t, 1, filepath.Join(root, "restored"))
	config.ClusterID = "restored"
	_, err := termraft.RestoreDataDir(
		termraft.RestoreOptions{DataDir: config.DataDir, ClusterID: config.ClusterID, HostID: 1, TrustClock: true},
		bytes.NewReader(readWholeFile(t, root, "backup")))
	requireNoError(t, err)
	host = openHost(t, config)
	requireNoError(t, host.DeclareHostLost(newTimeout(t, time.Minute), 3)) // a member in the backup
	expectArchivedState(t, host, root)
}

// describeFiles lists the name, the modification time and the checksum of everything under root.
func describeFiles(t *testing.T, root string) (description string) {
	requireNoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			description += fmt.Sprintln(path, info.ModTime())
		}
		if err == nil && !info.IsDir() {
			description += fmt.Sprintln(crc32.ChecksumIEEE(readWholeFile(t, path)))
		}
		return err
	}))
	return description
}

func TestNewerFormatIsRefusedAndLeftUntouched(t *testing.T) {
	t.Parallel()
	const newerVersion = 1000
	root := extractArchive(t, "testdata/format-1.zip")
	directory := filepath.Join(root, "data")
	// A later format keeps only the magic, the version and the final checksum of the metadata.
	metadata := append(binary.LittleEndian.AppendUint32([]byte("termraft"), newerVersion), "unknown fields"...)
	metadata = binary.LittleEndian.AppendUint32(metadata, crc32.Checksum(metadata, crc32.MakeTable(crc32.Castagnoli)))
	requireNoError(t, os.WriteFile(filepath.Join(directory, "metadata"), metadata, 0o600))
	backup := readWholeFile(t, root, "backup")
	binary.LittleEndian.PutUint32(backup[len("termraft backup\n"):], newerVersion)
	before := describeFiles(t, root)

	_, openErr := termraft.Open(newArchiveConfig(t, 1, directory))
	_, inspectErr := termraft.InspectDataDir(directory)
	_, recoverErr := termraft.RecoverDataDir(termraft.RecoveryOptions{DataDir: directory, LostHosts: []hostID{2}, TrustClock: true})
	_, verifyErr := termraft.VerifyBackup(bytes.NewReader(backup))
	for _, err := range []error{openErr, inspectErr, recoverErr, verifyErr, termraft.AdoptDataDir(directory)} {
		expectMessage(t, err, "format version", fmt.Sprint(newerVersion), "this build reads only")
	}
	expectEqual(t, "files", describeFiles(t, root), before)
}
