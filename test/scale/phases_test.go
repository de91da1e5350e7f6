package scale_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
)

// A phase is measured for duration, or for as long as run takes if that is longer. run must end within timeLimit.
type phase struct {
	name                string
	duration, timeLimit time.Duration
	run                 func(*cluster)
	// startsStopped says that all hosts stop before the measurement.
	startsStopped bool
}

var (
	initPhase    = phase{name: "init", duration: 15 * time.Second, timeLimit: 60 * time.Second, run: (*cluster).initialize}
	restartPhase = phase{
		name: "cold restart", duration: 10 * time.Second, timeLimit: 15 * time.Second, run: (*cluster).restartHosts,
		startsStopped: true,
	}
	allPhases = []phase{
		initPhase,
		{name: "idle", duration: 5 * time.Second, run: func(*cluster) {}},
		{name: "clients", duration: 3 * time.Second, timeLimit: 10 * time.Second, run: (*cluster).startClients},
		restartPhase,
		{name: "catalog leader", duration: 10 * time.Second, timeLimit: 15 * time.Second, run: (*cluster).replaceCatalogLeader},
		// A new leader of the catalog begins the timeout again, and slow hosts hand their leaderships over.
		{name: "rack failure", duration: 25 * time.Second, timeLimit: 3*deadHostTimeout + 15*time.Second, run: (*cluster).failRack},
	}
)

func (c *cluster) initialize() {
	c.runOnNodes(c.nodes, func(_ context.Context, n *node) error {
		if err := c.openHost(n); err != nil {
			return err
		}
		return c.startInitialGroups(n)
	})
	c.runOnNodes(c.nodes[:1], func(ctx context.Context, n *node) error { return n.host.InitCluster(ctx) })
	c.waitForCommits()
}

// startClients starts clients on every host, each of which knows only that host and calls a group on other ones.
func (c *cluster) startClients() {
	const clientsPerHost = 2
	logger := slog.New(slog.DiscardHandler)
	for _, n := range c.nodes {
		listener, err := c.network.Listen(n.getClientAddress())
		if err != nil {
			c.t.Fatal(err)
		}
		server := remote.NewServer(n.host, remote.ServerOptions{
			Authorize: func(context.Context, net.Conn) error { return nil }, Logger: logger,
		})
		go func() { _ = server.Serve(listener) }()
		defer func() { _ = server.Shutdown(context.Background()) }()
	}
	c.runOnNodes(slices.Repeat(c.nodes, clientsPerHost), func(ctx context.Context, n *node) error {
		client, err := remote.NewClient(remote.ClientConfig{
			Seeds: []string{n.getClientAddress()},
			Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
				return c.network.Dial(ctx, "client", address)
			},
		})
		if err != nil {
			return err
		}
		defer func() { _ = client.Close() }()
		return client.Do(ctx, remote.Request{
			Group: termraft.GroupID(1 + int(n.id)*7%c.groupCount), Operation: remote.OperationProposeIdempotent, Data: []byte("command"),
		}).Err
	})
}

// restartSpread is the time within which all hosts start again. Until then they refuse connections.
const restartSpread = 3 * electionTimeout

func (c *cluster) restartHosts() {
	c.runOnNodes(c.nodes, func(_ context.Context, n *node) error {
		time.Sleep(time.Duration(rand.New(rand.NewPCG(1, uint64(n.id))).Int64N(int64(restartSpread))))
		return c.openHost(n)
	})
	c.waitForCommits()
	c.waitForCatalogReads()
}

// waitForCatalogReads returns once the catalog has answered every running host.
func (c *cluster) waitForCatalogReads() {
	c.runOnNodes(c.listRunningNodes(), func(ctx context.Context, n *node) (err error) {
		for ctx.Err() == nil {
			if _, err = n.host.LocateGroup(ctx, 1); err == nil {
				break
			}
		}
		return err
	})
}

func (c *cluster) replaceCatalogLeader() {
	previous := c.waitForCatalogLeader()
	c.switchOff(previous)
	c.waitForCatalogLeader()
	c.waitForCatalogReads()
	if err := c.openHost(previous); err != nil {
		c.t.Fatal(err)
	}
}

// rackHosts includes forwarders at every size, and at most two voters of each group.
var rackHosts = []termraft.HostID{18, 19, 35, 36, 52}

func (c *cluster) switchOffRack() {
	var rack []*node
	for _, id := range rackHosts {
		rack = append(rack, c.nodes[id-1])
	}
	c.switchOff(rack...)
}

func (n *node) hasPeerInRack() bool {
	peers := n.collectPeers()
	return slices.ContainsFunc(rackHosts, func(id termraft.HostID) bool { return peers[id] })
}

// failRack returns once the catalog has replaced the rack's voters.
func (c *cluster) failRack() {
	c.switchOffRack()
	time.Sleep(deadHostTimeout)
	c.waitUntil(fmt.Sprintf("no group lists hosts %v", rackHosts), func() bool {
		return !slices.ContainsFunc(c.listRunningNodes(), (*node).hasPeerInRack)
	})
	c.waitForCommits()
}
