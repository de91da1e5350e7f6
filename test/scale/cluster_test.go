package scale_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/remote"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	electionTimeout = termraft.DefaultElectionTimeout
	deadHostTimeout = 10 * electionTimeout
	voterCount      = 5
	// The first members of the catalog need these times for a connection and for a write, as on a saturated machine.
	slowAcceptTime, slowWriteTime = 10 * time.Millisecond, 50 * time.Millisecond
	slowBytesPerSecond            = 10 << 20
	// phaseTimeout is the target for the first start.
	phaseTimeout = 60 * time.Second
)

type emptyMachine struct{}

func (emptyMachine) Apply(termraft.Entry) any       { return nil }
func (emptyMachine) Snapshot() (io.WriterTo, error) { return strings.NewReader(""), nil }
func (emptyMachine) Restore(io.Reader) error        { return nil }

// node is one machine.
type node struct {
	counters
	id      termraft.HostID
	address string
	disk    *vfs.Memory
	host    *termraft.Host // nil while the node is off
	isOff   atomic.Bool

	mutex     sync.Mutex
	busyUntil time.Time
}

func (n *node) isSlow() bool { return n.id <= voterCount }

func (n *node) getClientAddress() string { return fmt.Sprintf("host-%d:2", n.id) }

// cluster runs whole hosts in virtual time. Each five consecutive hosts begin with the same managed groups.
type cluster struct {
	t              *testing.T
	groupCount     int
	network        *memnet.Network
	nodes          []*node
	nodesByAddress map[string]*node
	// peers and deadHostTimeout are the hosts' settings.
	peers           map[termraft.HostID]string
	deadHostTimeout time.Duration
	// hasSparsePeers restricts the Peers of a host to its initial voters and one of the first hosts.
	hasSparsePeers bool
	// hasOnePeer restricts those of all but the first hosts to host 1.
	hasOnePeer bool
	// hasSlowLinks delays each write to a connection, and limits the rate of the slow hosts.
	hasSlowLinks bool
	// writeTime is that of the slow hosts. The first dial between two hosts takes up to firstContactDelay.
	writeTime         atomic.Int64
	firstContactDelay time.Duration
	contactTimes      sync.Map // of each pair of hosts, when their first dial may proceed
}

func newCluster(t *testing.T, hostCount, groupCount int) *cluster {
	c := &cluster{
		t: t, groupCount: groupCount, network: memnet.New(), nodesByAddress: map[string]*node{},
		peers: map[termraft.HostID]string{}, deadHostTimeout: deadHostTimeout,
	}
	c.writeTime.Store(int64(slowWriteTime))
	for id := range termraft.HostID(hostCount) {
		n := &node{id: id + 1, address: fmt.Sprintf("host-%d:1", id+1), disk: vfs.NewMemory()}
		c.nodes = append(c.nodes, n)
		c.nodesByAddress[n.address] = n
		c.peers[n.id] = n.address
	}
	t.Cleanup(func() {
		c.switchOff(c.listRunningNodes()...)
		// Close may time out during a slow sync, which must return before the bubble ends.
		time.Sleep(time.Duration(c.writeTime.Swap(0)))
	})
	return c
}

func (c *cluster) listRunningNodes() (nodes []*node) {
	for _, n := range c.nodes {
		if n.host != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// runOnNodes calls run for all nodes at once, and ends the test if a call fails.
func (c *cluster) runOnNodes(nodes []*node, run func(context.Context, *node) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), phaseTimeout)
	defer cancel()
	var wait sync.WaitGroup
	errs := make([]error, len(nodes))
	for i, n := range nodes {
		wait.Go(func() { errs[i] = run(ctx, n) })
	}
	wait.Wait()
	for i, err := range errs {
		if err != nil {
			c.t.Fatalf("host %d of %d: %v", nodes[i].id, len(c.nodes), err)
		}
	}
}

func (c *cluster) getPeers(n *node) map[termraft.HostID]string {
	if c.hasOnePeer && !n.isSlow() {
		return map[termraft.HostID]string{1: c.peers[1]}
	}
	if !c.hasSparsePeers {
		return c.peers
	}
	peers := map[termraft.HostID]string{1 + n.id%voterCount: c.peers[1+n.id%voterCount]}
	for _, voter := range c.listInitialVoters(n) {
		peers[voter] = c.peers[voter]
	}
	return peers
}

func (c *cluster) listInitialVoters(n *node) (voters []termraft.HostID) {
	for _, voter := range c.nodes[int(n.id-1)/voterCount*voterCount:][:voterCount] {
		voters = append(voters, voter.id)
	}
	return voters
}

func (c *cluster) openHost(n *node) error {
	listener, err := c.network.Listen(n.address)
	if err != nil {
		return err
	}
	n.isOff.Store(false)
	n.host, err = termraft.Open(termraft.Config{
		ClusterID: "scale", HostID: n.id, Peers: c.getPeers(n), AdvertiseAddr: n.address, DataDir: "/data", InsecurePlaintext: true,
		DeadHostTimeout: c.deadHostTimeout, Logger: slog.New(slog.DiscardHandler),
		Metadata: map[string]string{remote.AddressKey: n.getClientAddress()},
		Listener: &countedListener{Listener: listener, own: n, cluster: c},
		Dial: func(ctx context.Context, peer termraft.HostID, _ string) (net.Conn, error) {
			return c.dialPeer(ctx, n, c.nodes[peer-1])
		},
		FS: vfs.WithFaults(n.disk, func(operation vfs.Operation, _ string) error {
			if n.isSlow() && operation == vfs.OperationSync {
				time.Sleep(time.Duration(c.writeTime.Load()))
			}
			return nil
		}),
		OnUnknownGroup: func(id termraft.GroupID) (termraft.GroupConfig, bool) {
			return termraft.GroupConfig{ID: id, StateMachine: emptyMachine{}}, true
		},
	})
	return err
}

func (c *cluster) startInitialGroups(n *node) error {
	setIndex, setCount, voters := int(n.id-1)/voterCount, len(c.nodes)/voterCount, c.listInitialVoters(n)
	for index := setIndex; index < c.groupCount; index += setCount {
		if _, err := n.host.StartGroup(termraft.GroupConfig{
			ID: termraft.GroupID(index + 1), InitialVoters: voters, VoterCount: voterCount, StateMachine: emptyMachine{},
		}); err != nil {
			return err
		}
	}
	return nil
}

// switchOff ends the hosts without a handover. Their peers get no answer from then on.
func (c *cluster) switchOff(nodes ...*node) {
	for _, n := range nodes {
		n.isOff.Store(true)
	}
	if len(nodes) < len(c.nodes)/2 {
		for _, n := range nodes {
			c.network.Reset(n.address)
		}
	}
	c.runOnNodes(nodes, func(_ context.Context, n *node) error {
		_ = n.host.Close()
		n.host = nil
		return nil
	})
}

// proposeUntilRemoved returns nil once a proposal has succeeded, or the replica has been removed.
func proposeUntilRemoved(ctx context.Context, group *termraft.Group) error {
	for !group.Status().Removed {
		if _, err := group.Propose(ctx, []byte("command")); err == nil {
			break
		} else if ctx.Err() != nil {
			return fmt.Errorf("group %d with status %+v: %w", group.ID(), group.Status(), err)
		}
		time.Sleep(electionTimeout / 10)
	}
	return nil
}

// waitForCommits returns once every running host is ready, and has committed an entry in each of its groups.
func (c *cluster) waitForCommits() {
	c.t.Helper()
	var committed sync.Map
	c.runOnNodes(c.listRunningNodes(), func(ctx context.Context, n *node) error {
		if err := n.host.WaitReady(ctx); err != nil {
			return err
		}
		for _, group := range n.host.Groups() {
			if _, isTaken := committed.LoadOrStore(group.ID(), true); isTaken {
				continue
			}
			if err := proposeUntilRemoved(ctx, group); err != nil {
				return err
			}
		}
		return nil
	})
	for id := range termraft.GroupID(c.groupCount) {
		if _, exists := committed.Load(id + 1); !exists {
			c.t.Fatalf("no host runs group %d", id+1)
		}
	}
}

func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(phaseTimeout); !isDone(); time.Sleep(electionTimeout / 4) {
		if time.Now().After(deadline) {
			c.t.Fatalf("with %d hosts, timed out waiting until %s", len(c.nodes), description)
		}
	}
}

func (c *cluster) waitForCatalogLeader() (leader *node) {
	c.t.Helper()
	c.waitUntil("the catalog has a leader", func() bool {
		for _, n := range c.listRunningNodes() {
			if status := n.host.GetCatalogStatus().Replica; status != nil && status.Role == termraft.Leader {
				leader = n
			}
		}
		return leader != nil
	})
	return leader
}
