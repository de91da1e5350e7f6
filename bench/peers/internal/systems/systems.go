//go:build linux

// Package systems contains one adapter for each system under test.
package systems

import (
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
)

// attemptTimeout is how long a peer's adapter waits for a proposal that may have been dropped silently.
const attemptTimeout = load.ElectionTimeout

// Environment is what an adapter needs to start one host.
type Environment struct {
	load.Config
	Host      int
	Addresses []string
	// DataDirectory exists and is empty. It is in the process's working directory, which a machine's hosts share.
	DataDirectory string
	Tracker       *load.Tracker
	// Volume is nil without an emulated volume.
	Volume *volume.Volume
	// SetLoopTimeSource receives the function that returns the working time of the system's event loop.
	SetLoopTimeSource func(getLoopTime func() time.Duration)
}

// Kind is a system's role in the comparison.
type Kind uint8

const (
	// Subject is termraft, through one of its interfaces.
	Subject Kind = iota
	// Peer is another Raft library; the best one is the denominator of each ratio.
	Peer
	// Floor is the replicated data path without a protocol.
	Floor
	// Harness has no replication, and measures the cost of the harness itself.
	Harness
)

// Definition describes one system.
type Definition struct {
	Name string
	Kind Kind
	// CanForward is set if a proposal may be submitted on a follower.
	CanForward bool
	// UsesAnyReplica sets load.Config.Forward for this system, whatever the workload.
	UsesAnyReplica bool
	// CanRead is set if the adapter implements linearizable reads.
	CanRead bool
	// SearchStartRate is the first rate, in proposals per second, of a search for the highest rate.
	SearchStartRate float64
	// IdleWarmUp is the least warm-up of an idle run.
	IdleWarmUp time.Duration
	// Prepare, if set, writes files that the hosts need into their working directory before they start.
	Prepare func(workingDirectory string, config load.Config) error
	// Open starts one host. The host runs until its process is killed.
	Open func(environment Environment) (load.System, error)
}

var definitions = append(listTermraftDefinitions(), []Definition{
	// Defined outside the adapter's file, so that it also exists in the builds of build-revision.
	{
		Name: "termraft-blocking-any", Kind: Subject, CanForward: true, UsesAnyReplica: true, CanRead: true,
		SearchStartRate: 250_000, Open: openTermraftBlocking,
	},
	{
		Name: "dragonboat", Kind: Peer, CanForward: true, SearchStartRate: 20_000,
		IdleWarmUp: dragonboatQuiesceDelay, Prepare: writeDragonboatSettings, Open: openDragonboat,
	},
	{Name: "etcd", Kind: Peer, CanForward: true, SearchStartRate: 300_000, Open: openEtcd},
	{Name: "etcd-any", Kind: Peer, CanForward: true, UsesAnyReplica: true, SearchStartRate: 200_000, Open: openEtcd},
	{
		Name: "dragonboat-any", Kind: Peer, CanForward: true, UsesAnyReplica: true, SearchStartRate: 20_000,
		IdleWarmUp: dragonboatQuiesceDelay, Prepare: writeDragonboatSettings, Open: openDragonboat,
	},
	{Name: "hashicorp", Kind: Peer, SearchStartRate: 2_000, Open: openHashicorp},
	{Name: "floor", Kind: Floor, SearchStartRate: 1_000_000, Open: openFloor},
	{Name: "harness", Kind: Harness, SearchStartRate: 8_000_000, Open: openHarnessOnly},
}...)

// ListNames returns the names of all systems.
func ListNames() []string {
	var names []string
	for _, definition := range definitions {
		names = append(names, definition.Name)
	}
	return names
}

// FindDefinition returns the system with the given name.
func FindDefinition(name string) (Definition, error) {
	index := slices.Index(ListNames(), name)
	if index < 0 {
		return Definition{}, fmt.Errorf("unknown system %q: expected one of %v", name, ListNames())
	}
	return definitions[index], nil
}

// CheckSupport returns an error if the system cannot run config.
func (d Definition) CheckSupport(config load.Config) error {
	if config.NeedsForwarding() && !d.CanForward {
		return fmt.Errorf("%s does not forward proposals to the leader", d.Name)
	}
	if config.ReadsPerWrite > 0 && !d.CanRead {
		return fmt.Errorf("the adapter of %s does not implement reads", d.Name)
	}
	return nil
}

// fixedLeadership implements the leadership methods of load.System for a system without elections.
type fixedLeadership struct {
	config load.Config
	host   int
}

func (f fixedLeadership) IsLeader(group int) bool { return f.config.GetHomeHost(group) == f.host }

func (fixedLeadership) TransferLeadership(group, target int) {
	panic(fmt.Sprintf("transfer of group %d to host %d: leadership is fixed", group, target))
}

// harnessOnly applies each proposal locally, during Submit.
type harnessOnly struct {
	fixedLeadership
	tracker *load.Tracker
	payload []byte
}

func openHarnessOnly(environment Environment) (load.System, error) {
	return &harnessOnly{fixedLeadership: fixedLeadership{environment.Config, environment.Host}, tracker: environment.Tracker}, nil
}

func (h *harnessOnly) Submit(request load.Request) {
	h.payload = h.tracker.AppendPayload(h.payload[:0], request)
	h.tracker.GetStateMachine(int(request.Group)).ApplyAndAcknowledge(h.payload)
}
