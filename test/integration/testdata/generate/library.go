package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const (
	logOnlyGroup termraft.GroupID = iota + 1
	inlineSnapshotGroup
	fileSnapshotGroup
	changedMembersGroup
	deletedGroup
)

// textMachine has the snapshot encoding of the one in format_test.go.
type textMachine struct{ text string }

func (m *textMachine) Apply(entry termraft.Entry) any {
	m.text += string(entry.Data)
	return nil
}

func (m *textMachine) Snapshot() (io.WriterTo, error) { return strings.NewReader(m.text), nil }

func (m *textMachine) Restore(reader io.Reader) error {
	text, err := io.ReadAll(reader)
	m.text = string(text)
	return err
}

func openHosts(root string, m *manifest) map[termraft.HostID]*termraft.Host {
	listeners := map[termraft.HostID]net.Listener{}
	peers := map[termraft.HostID]string{}
	for _, id := range hostIDs {
		listeners[id] = listenOnLoopback()
		peers[id] = listeners[id].Addr().String()
	}
	m.Peers = peers
	hosts := map[termraft.HostID]*termraft.Host{}
	for _, id := range hostIDs {
		hosts[id] = requireValue(termraft.Open(termraft.Config{
			ClusterID: clusterID, HostID: id, DataDir: getDataDir(root, id), Peers: peers, Listener: listeners[id],
			SnapshotLogBytes: 1 << 30,
		}))
	}
	return hosts
}

// runLibraryCluster writes every kind of record, and closes the hosts.
func runLibraryCluster(root string, m *manifest) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	hosts := openHosts(root, m)
	requireNoError(hosts[1].InitCluster(ctx))
	getGroup := func(host termraft.HostID, id termraft.GroupID) *termraft.Group {
		group, _ := hosts[host].Group(id)
		return group
	}
	formGroup := func(id termraft.GroupID, voters ...termraft.HostID) {
		m.Groups[id] = &groupManifest{Voters: voters}
		for _, host := range voters {
			config := termraft.GroupConfig{ID: id, InitialVoters: voters, StateMachine: &textMachine{}}
			requireValue(hosts[host].StartGroup(config))
		}
		requireNoError(hosts[2].WaitReady(ctx))
	}
	proposeToGroups := func() {
		for id, group := range m.Groups {
			command := fmt.Sprintf("write %d of group %d;", len(group.Writes)+1, id)
			if id == fileSnapshotGroup && len(group.Writes) == 0 {
				command = strings.Repeat("0123456789", 30_000)
			}
			group.Writes = append(group.Writes, command)
			if id == inlineSnapshotGroup {
				requireValue(getGroup(2, id).ProposeOnce(ctx, group.Client, uint64(len(group.Writes)), []byte(command)))
			} else {
				requireValue(getGroup(2, id).Propose(ctx, []byte(command)))
			}
		}
	}

	formGroup(inlineSnapshotGroup, hostIDs...)
	formGroup(fileSnapshotGroup, hostIDs...)
	formGroup(changedMembersGroup, 1, 2)
	formGroup(deletedGroup, hostIDs...)
	m.Groups[inlineSnapshotGroup].Client = requireValue(getGroup(2, inlineSnapshotGroup).RegisterClient(ctx, 8))
	proposeToGroups()
	proposeToGroups()
	for _, host := range hostIDs {
		for _, id := range []termraft.GroupID{inlineSnapshotGroup, fileSnapshotGroup} {
			requireNoError(getGroup(host, id).ReadBarrier(ctx))
			requireValue(getGroup(host, id).Snapshot(ctx))
		}
	}
	backup := requireValue(os.Create(filepath.Join(root, "backup")))
	requireValue(hosts[2].Backup(ctx, backup, termraft.BackupOptions{}))
	requireNoError(backup.Close())
	for _, group := range m.Groups {
		group.BackupWriteCount = len(group.Writes)
	}

	formGroup(logOnlyGroup, hostIDs...)
	proposeToGroups()
	requireValue(hosts[3].StartGroup(termraft.GroupConfig{ID: changedMembersGroup, StateMachine: &textMachine{}}))
	requireNoError(getGroup(2, changedMembersGroup).ReplaceMember(ctx, 1, 3))
	for !getGroup(1, changedMembersGroup).Status().Removed {
		requireNoError(ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	m.Groups[changedMembersGroup].Voters = []termraft.HostID{2, 3}
	proposeToGroups()
	m.Groups[deletedGroup].Voters = nil
	requireNoError(hosts[1].DestroyGroup(ctx, deletedGroup))
	for _, host := range hosts {
		for slices.Contains(host.StoredGroups(), deletedGroup) {
			requireNoError(ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
	}
	for _, host := range hosts {
		requireNoError(host.Close())
	}
}
