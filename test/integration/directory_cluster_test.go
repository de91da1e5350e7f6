package termraft_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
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
	"github.com/lorimer-scheduling/termraft/vfs"
)

// commandList is a state machine that records every command. Apply returns the number of commands so far.
type commandList struct {
	mutex    sync.Mutex
	commands []string
	// gate, if set, blocks Apply until it is closed.
	gate chan struct{}
}

func newCommandList() *commandList { return &commandList{} }

func (l *commandList) Apply(entry termraft.Entry) any {
	if l.gate != nil {
		<-l.gate
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commands = append(l.commands, string(entry.Data))
	entry.EmitEvent("", entry.Data)
	return len(l.commands)
}

// ListState lists each command under the empty key.
func (l *commandList) ListState(_ termraft.KeySet, add func(string, []byte)) error {
	for _, command := range l.getCommands() {
		add("", []byte(command))
	}
	return nil
}

func (l *commandList) getCommands() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.commands)
}

func (l *commandList) Snapshot() (io.WriterTo, error) {
	content, err := json.Marshal(l.getCommands())
	return strings.NewReader(string(content)), err
}

func (l *commandList) Restore(reader io.Reader) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commands = nil
	return json.NewDecoder(reader).Decode(&l.commands)
}

// fileSizedCommand makes a snapshot too large to be stored inside the log.
var fileSizedCommand = strings.Repeat("x", 300<<10)

// directoryCluster runs hosts on real directories and an in-memory network, inside a synctest bubble. Unlike
// termrafttest it allows histories that diverge, which a recovery creates.
type directoryCluster struct {
	*testing.T
	clusterID, directory string
	groupCount           int
	snapshotLogBytes     int
	hostIDs              []termraft.HostID
	network              *memnet.Network
	hosts                map[termraft.HostID]*termraft.Host
	machines             map[*termraft.Group]*commandList
	// disks replaces the real filesystem of some hosts.
	disks map[termraft.HostID]vfs.FS
	// initialVoters is all hosts, unless a test changes it.
	initialVoters []termraft.HostID
	logs          logBuffer
	// placement holds more groups, which only their initial voters start.
	placement map[groupID][]hostID
	// addresses replaces the default address of some hosts.
	addresses map[hostID]string
	// configure, if set, changes a host's configuration before each start.
	configure func(*termraft.Config)
	// usesMemory gives every host an in-memory disk, and usesCallback a Config.OnUnknownGroup that starts any group.
	usesMemory, usesCallback bool
	callbackMachines         sync.Map // from replicaKey to *commandList
}

type replicaKey struct {
	host  hostID
	group groupID
}

func newDirectoryCluster(t *testing.T, clusterID string, hostCount, groupCount int) *directoryCluster {
	c := &directoryCluster{
		T: t, clusterID: clusterID, directory: t.TempDir(), groupCount: groupCount, network: memnet.New(),
		hosts: map[termraft.HostID]*termraft.Host{}, machines: map[*termraft.Group]*commandList{},
		disks: map[termraft.HostID]vfs.FS{}, placement: map[groupID][]hostID{}, addresses: map[hostID]string{},
		hostIDs: listHosts(1, hostID(hostCount)),
	}
	c.initialVoters = c.hostIDs
	t.Cleanup(c.stopAllHosts)
	return c
}

func listHosts(first, last hostID) (ids []hostID) {
	for id := first; id <= last; id++ {
		ids = append(ids, id)
	}
	return ids
}

// runRecoveryTest runs test on a started cluster in which every group has committed "first".
func runRecoveryTest(t *testing.T, hostCount, groupCount int, test func(c *directoryCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newDirectoryCluster(t, "original", hostCount, groupCount)
		c.startNewCluster(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		c.proposeToGroups(1, "first")
		test(c)
	})
}

func (c *directoryCluster) checkError(err error) {
	c.Helper()
	requireNoError(c.T, err)
}

func (c *directoryCluster) expectErrorText(err error, expected string) {
	c.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		c.Fatalf("the error is %v, expected one with %q", err, expected)
	}
}

func (c *directoryCluster) getDataDir(id termraft.HostID) string {
	return filepath.Join(c.directory, fmt.Sprint("host-", id))
}

func (c *directoryCluster) getAddress(id termraft.HostID) string {
	return cmp.Or(c.addresses[id], fmt.Sprintf("host%d.invalid:1", id))
}

func (c *directoryCluster) newHostConfig(id termraft.HostID) termraft.Config {
	c.Helper()
	ownAddress := c.getAddress(id)
	listener, err := c.network.Listen(ownAddress)
	c.checkError(err)
	if c.usesMemory && c.disks[id] == nil {
		c.disks[id] = vfs.NewMemory()
	}
	config := termraft.Config{
		ClusterID: c.clusterID, HostID: id, DataDir: c.getDataDir(id), Peers: map[termraft.HostID]string{},
		Listener: listener, InsecurePlaintext: true, Logger: slog.New(slog.NewTextHandler(&c.logs, nil)),
		FS: c.disks[id], SnapshotLogBytes: c.snapshotLogBytes,
		Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
			return c.network.Dial(ctx, ownAddress, address)
		},
	}
	for _, peer := range c.hostIDs {
		config.Peers[peer] = c.getAddress(peer)
	}
	if c.usesCallback {
		config.OnUnknownGroup = func(group groupID) (termraft.GroupConfig, bool) {
			machine := newCommandList()
			c.callbackMachines.Store(replicaKey{id, group}, machine)
			return termraft.GroupConfig{ID: group, StateMachine: machine}, true
		}
	}
	if c.configure != nil {
		c.configure(&config)
	}
	return config
}

// startHosts starts ids and their groups. Their Config.Peers lists c.hostIDs.
func (c *directoryCluster) startHosts(ids ...termraft.HostID) {
	c.Helper()
	for _, id := range ids {
		host, err := termraft.Open(c.newHostConfig(id))
		c.checkError(err)
		c.hosts[id] = host
		for group := range termraft.GroupID(c.groupCount) {
			c.startGroup(id, group+1, c.initialVoters)
		}
		for group, voters := range c.placement {
			if slices.Contains(voters, id) {
				c.startGroup(id, group, voters)
			}
		}
	}
}

func (c *directoryCluster) startGroup(host termraft.HostID, id termraft.GroupID, voters []termraft.HostID) {
	c.Helper()
	machine := newCommandList()
	group, err := c.hosts[host].StartGroup(termraft.GroupConfig{ID: id, InitialVoters: voters, StateMachine: machine})
	c.checkError(err)
	c.machines[group] = machine
}

// startNewCluster starts empty hosts, and initializes their cluster.
func (c *directoryCluster) startNewCluster(ids ...termraft.HostID) {
	c.Helper()
	c.startHosts(ids...)
	c.checkError(c.hosts[ids[0]].InitCluster(newTimeout(c.T, recoveryBound)))
}

func (c *directoryCluster) stopHosts(ids ...termraft.HostID) {
	c.Helper()
	for _, id := range ids {
		if host := c.hosts[id]; host != nil {
			delete(c.hosts, id)
			c.checkError(host.Close())
		}
	}
}

func (c *directoryCluster) stopAllHosts() { c.stopHosts(slices.Sorted(maps.Keys(c.hosts))...) }

func (c *directoryCluster) wipeHosts(ids ...termraft.HostID) {
	c.stopHosts(ids...)
	for _, id := range ids {
		delete(c.disks, id)
		c.checkError(os.RemoveAll(c.getDataDir(id)))
	}
}

func (c *directoryCluster) getGroup(host termraft.HostID, id termraft.GroupID) *termraft.Group {
	group, _ := c.hosts[host].Group(id)
	return group
}

// waitForVoters returns once each of ids is a caught-up voter of all groups.
func (c *directoryCluster) waitForVoters(ids ...termraft.HostID) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), 30*time.Second)
	defer cancel()
	for _, id := range ids {
		c.checkError(c.hosts[id].WaitReady(ctx))
	}
	c.checkError(ctx.Err())
}

// proposeToGroups commits command in all groups, and lets the followers store it.
func (c *directoryCluster) proposeToGroups(host termraft.HostID, command string) {
	c.Helper()
	var futures []*termraft.Future
	for _, group := range c.hosts[host].Groups() {
		futures = append(futures, group.ProposeAsync([]byte(command)))
	}
	for _, future := range futures {
		_, err := future.Wait()
		c.checkError(err)
	}
	time.Sleep(200 * time.Millisecond)
}

// readCommands is a linearizable read.
func (c *directoryCluster) readCommands(host termraft.HostID, id termraft.GroupID) []string {
	c.Helper()
	group := c.getGroup(host, id)
	if group == nil {
		c.Fatalf("group %d does not run on host %d", id, host)
	}
	if err := group.ReadBarrier(c.Context()); err != nil {
		c.Fatalf("read group %d on host %d: %v; the status is %+v", id, host, err, group.Status())
	}
	if machine := c.machines[group]; machine != nil {
		return machine.getCommands()
	}
	machine, _ := c.callbackMachines.Load(replicaKey{host, id})
	return machine.(*commandList).getCommands()
}

func (c *directoryCluster) expectCommands(host termraft.HostID, id termraft.GroupID, expected ...string) {
	c.Helper()
	if commands := c.readCommands(host, id); !slices.Equal(commands, expected) {
		c.Fatalf("group %d on host %d has the commands %.20q, expected %.20q", id, host, commands, expected)
	}
}

func (c *directoryCluster) expectCommandsEverywhere(expected ...string) {
	c.Helper()
	for id, host := range c.hosts {
		for _, group := range host.Groups() {
			c.expectCommands(id, group.ID(), expected...)
		}
	}
}

// inspectHosts passes each report through JSON, as the command line does.
func (c *directoryCluster) inspectHosts(ids ...termraft.HostID) []termraft.DataDirReport {
	c.Helper()
	reports := make([]termraft.DataDirReport, len(ids))
	for i, id := range ids {
		report, err := termraft.InspectDataDir(c.getDataDir(id))
		c.checkError(err)
		content, err := json.Marshal(report)
		c.checkError(err)
		c.checkError(json.Unmarshal(content, &reports[i]))
	}
	return reports
}

// readFiles returns the content of all files below directory, by path.
func (c *directoryCluster) readFiles(directory string) map[string]string {
	files := map[string]string{}
	c.checkError(filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}
