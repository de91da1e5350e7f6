package termraft_test

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
)

func useRealDisk(config *termraft.Config, directory string) {
	config.FS, config.DataDir = nil, filepath.Join(directory, fmt.Sprint(config.HostID))
}

// realCluster is three hosts with one group, on loopback sockets and the real filesystem. Each start takes a new port.
type realCluster struct {
	*testcluster.Cluster
	t        *testing.T
	logs     logBuffer
	machines map[hostID]*machine
}

func startRealCluster(t *testing.T, configure func(*termraft.Config)) *realCluster {
	t.Parallel()
	c := &realCluster{t: t, machines: make(map[hostID]*machine)}
	c.Cluster = testcluster.New(t, func(config *termraft.Config) {
		config.ElectionTimeout = 300 * time.Millisecond
		config.Logger = slog.New(slog.NewTextHandler(&c.logs, nil))
		if configure != nil {
			configure(config)
		}
	})
	for id := hostID(1); id <= 3; id++ {
		c.startHost(id)
	}
	requireNoError(t, c.Hosts[1].InitCluster(newTimeout(t, time.Minute)))
	return c
}

func (c *realCluster) startHost(id hostID) {
	c.machines[id] = &machine{}
	_, err := c.OpenHost(id).StartGroup(termraft.GroupConfig{
		ID: 1, InitialVoters: []hostID{1, 2, 3}, StateMachine: c.machines[id],
	})
	requireNoError(c.t, err)
}

func (c *realCluster) getReplica(id hostID) *termraft.Group {
	group, _ := c.Hosts[id].Group(1)
	return group
}

func (c *realCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout while waiting until %s; the hosts logged:\n%s", description, c.logs.String())
		}
	}
}

// commit commits an entry through host, and returns its index.
func (c *realCluster) commit(host hostID) (index uint64) {
	c.t.Helper()
	c.waitUntil("an entry commits", func() bool {
		result, err := c.getReplica(host).Propose(c.t.Context(), newPayload(0))
		index = result.Index
		return err == nil
	})
	return index
}

// expectCaughtUp checks that all running hosts vote and have applied the entry at index.
func (c *realCluster) expectCaughtUp(index uint64) {
	c.t.Helper()
	for id, host := range c.Hosts {
		requireNoError(c.t, host.WaitReady(newTimeout(c.t, time.Minute)))
		expectTrue(c.t, c.machines[id].getState().LastIndex >= index, "host %d lacks entry %d", id, index)
	}
}

// waitUntilStored waits until the entry at index is on every disk. A follower can apply an entry before it has stored it.
func (c *realCluster) waitUntilStored(index uint64) {
	c.t.Helper()
	c.waitUntil("every member has stored the entry", func() bool {
		for id := range c.Hosts {
			if status := c.getReplica(id).Status(); status.Role == termraft.Leader {
				return !slices.ContainsFunc(status.Members, func(member termraft.Member) bool { return member.MatchIndex < index })
			}
		}
		return false
	})
}

// copyDataDir replaces the directory of a stopped host with a file-by-file copy, and returns its path.
func (c *realCluster) copyDataDir(id hostID) string {
	path := c.GetDataDir(id)
	requireNoError(c.t, os.Rename(path, path+".original"))
	requireNoError(c.t, os.CopyFS(path, os.DirFS(path+".original")))
	return path
}

func TestHostsMoveToNewAddresses(t *testing.T) {
	c := startRealCluster(t, nil)
	for id := hostID(1); id <= 3; id++ {
		c.expectCaughtUp(c.commit(id))
		c.CloseHost(id)
		index := c.commit(id%3 + 1)
		c.startHost(id)
		c.expectCaughtUp(index)
		expectEqual(t, "identity resets", c.Hosts[id].Stats().IdentityResets, 1)
	}
}

func TestDefaultDialerWorksWithTheShortestElectionTimeout(t *testing.T) {
	c := startRealCluster(t, func(config *termraft.Config) {
		config.Dial, config.ElectionTimeout, config.FS = nil, 50*time.Millisecond, newMinimalConfig().FS
	})
	c.expectCaughtUp(c.commit(1))
}

func TestTLSBindsEachPeerToItsCertificate(t *testing.T) {
	authority, err := certs.NewAuthority("test", 0)
	requireNoError(t, err)
	certifiedIDs := map[hostID]uint64{1: 1, 2: 2, 3: 3}
	c := startRealCluster(t, func(config *termraft.Config) {
		if id, hasCertificate := certifiedIDs[config.HostID]; hasCertificate {
			keyPair, err := authority.IssueHost(id, certs.Options{})
			requireNoError(t, err)
			config.TLS, err = authority.NewTLSConfig(keyPair)
			requireNoError(t, err)
		}
	})
	c.expectCaughtUp(c.commit(1))
	c.CloseHost(3)
	index := c.commit(1)
	delete(certifiedIDs, 3)
	c.startHost(3)
	expectTrue(t, c.getReplica(3).ReadBarrier(t.Context()) != nil, "a host without a certificate has read")
	c.waitUntil("the refusal is logged", func() bool { return containsAll(c.logs.String(), []string{"level=WARN"}) })
	expectTrue(t, c.machines[3].getState().LastIndex < index, "a host without a certificate has received an entry")
	c.CloseHost(3)
	certifiedIDs[3] = 3
	c.startHost(3)
	c.expectCaughtUp(index)
}

func TestCopiedDataDirRejoinsUnlessItIsAdopted(t *testing.T) {
	c := startRealCluster(t, nil)
	for id, isAdopted := range map[hostID]bool{2: false, 3: true} {
		c.expectCaughtUp(c.commit(1))
		c.CloseHost(id)
		if path := c.copyDataDir(id); isAdopted {
			requireNoError(t, termraft.AdoptDataDir(path))
		}
		c.startHost(id)
		c.expectCaughtUp(c.commit(id))
		expectEqual(t, "identity is kept", c.Hosts[id].Stats().IdentityResets == 0, isAdopted)
	}
	empty := t.TempDir()
	expectMessage(t, termraft.AdoptDataDir(empty), empty)
}

func TestAdoptDataDirWorksAfterAStartWithoutQuorum(t *testing.T) {
	c := startRealCluster(t, nil)
	index := c.commit(1)
	c.expectCaughtUp(index)
	c.waitUntilStored(index)
	forEachHost := func(action func(hostID)) {
		for id := hostID(1); id <= 3; id++ {
			action(id)
		}
	}
	paths := make(map[hostID]string)
	forEachHost(c.CloseHost)
	forEachHost(func(id hostID) { paths[id] = c.copyDataDir(id) })
	forEachHost(c.startHost)
	c.waitUntil("the status asks for adoption", func() bool {
		status := c.getReplica(1).Status()
		return status.Recovering && status.Err != nil && containsAll(status.Err.Error(), []string{"adopt"})
	})
	forEachHost(c.CloseHost)
	forEachHost(func(id hostID) { requireNoError(t, termraft.AdoptDataDir(paths[id])) })
	forEachHost(c.startHost)
	c.expectCaughtUp(index)
}

// Every socket goes silent for ten election timeouts and never recovers. The hosts must replace them after the heal.
func TestF20SilentSocketsAreReplaced(t *testing.T) {
	var isCut atomic.Bool
	c := startRealCluster(t, wrapConnections(func(conn net.Conn, _, _ hostID) net.Conn {
		return netfault.DropWrites(conn, func([]byte) bool { return isCut.Load() })
	}))
	c.expectCaughtUp(c.commit(1))
	isCut.Store(true)
	time.Sleep(3 * time.Second)
	expectTrue(t, c.getReplica(1).ReadBarrier(t.Context()) != nil, "a read succeeded during the cut")
	isCut.Store(false)
	c.expectCaughtUp(c.commit(1))
}
