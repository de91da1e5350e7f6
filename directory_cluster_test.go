package termraft_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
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
	return len(l.commands)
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
}

func newDirectoryCluster(t *testing.T, clusterID string, hostCount, groupCount int) *directoryCluster {
	c := &directoryCluster{
		T: t, clusterID: clusterID, directory: t.TempDir(), groupCount: groupCount, network: memnet.New(),
		hosts: map[termraft.HostID]*termraft.Host{}, machines: map[*termraft.Group]*commandList{},
		disks: map[termraft.HostID]vfs.FS{},
	}
	for id := range termraft.HostID(hostCount) {
		c.hostIDs = append(c.hostIDs, id+1)
	}
	c.initialVoters = c.hostIDs
	t.Cleanup(func() { c.stopHosts(c.hostIDs...) })
	return c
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
	return fmt.Sprintf("host%d.invalid:1", id)
}

func (c *directoryCluster) startHosts(ids ...termraft.HostID) {
	c.Helper()
	for _, id := range ids {
		listener, err := c.network.Listen(c.getAddress(id))
		c.checkError(err)
		config := termraft.Config{
			ClusterID: c.clusterID, HostID: id, DataDir: c.getDataDir(id), Peers: map[termraft.HostID]string{},
			Listener: listener, InsecurePlaintext: true, Logger: slog.New(slog.NewTextHandler(&c.logs, nil)),
			FS: c.disks[id], SnapshotLogBytes: c.snapshotLogBytes,
			Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
				return c.network.Dial(ctx, c.getAddress(id), address)
			},
		}
		for _, peer := range c.hostIDs {
			config.Peers[peer] = c.getAddress(peer)
		}
		host, err := termraft.Open(config)
		c.checkError(err)
		c.hosts[id] = host
		for groupID := range termraft.GroupID(c.groupCount) {
			c.startGroup(id, groupID+1, c.initialVoters)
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

func (c *directoryCluster) wipeHosts(ids ...termraft.HostID) {
	c.stopHosts(ids...)
	for _, id := range ids {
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

func (c *directoryCluster) expectCommands(host termraft.HostID, id termraft.GroupID, expected ...string) {
	c.Helper()
	group := c.getGroup(host, id)
	c.checkError(group.ReadBarrier(c.Context()))
	if commands := c.machines[group].getCommands(); !slices.Equal(commands, expected) {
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
