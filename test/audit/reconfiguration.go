//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// sessionSlotCount is the capacity of a group's client table; see termraft.Group.RegisterClient.
const sessionSlotCount = 65536

// newReconfiguredCluster has groups of three voters, so that every membership change adds a host that lacks the group.
func newReconfiguredCluster(random *rand.Rand) *cluster {
	c := newMembersOnlyCluster(random)
	for group, voters := range c.voters {
		if group != fullGroup {
			c.voters[group] = slices.Clone(voters[:3])
		}
	}
	c.isReconfigured = true
	return c
}

// runReconfigurationRound changes an address and a membership, evicts a client and restarts a replica, all at once and
// during other faults.
func (c *cluster) runReconfigurationRound(random *rand.Rand) {
	c.injectFaults(random, append(drawFaults(random, transientFaults),
		(*cluster).moveAddress, (*cluster).changeMembership, (*cluster).evictClient, (*cluster).restartReplica)...)
	c.waitForRecovery()
}

// restartReplica stops and starts fullGroup within one process, sometimes after a panic of Apply has halted it there.
func (c *cluster) restartReplica(random *rand.Rand) {
	hosts := c.shuffleHosts(random)
	h := hosts[0]
	defer c.lockHosts(h)()
	sendAction := func(action node.Action) {
		c.recordFault(string(action), h)
		_, err := c.sendCommand(h, node.Command{Action: action, Group: fullGroup, InitialVoters: listHostIDs(hosts)})
		c.reportFailure("group restart", err)
	}
	if random.IntN(2) == 0 {
		sendAction(node.PanicInApply)
		c.waitForObservation(h, fullGroup, "halt", checkHalted)
		c.retryUntilSuccess("halt", func() error { return c.makeCall(hosts[1], record.Propose, fullGroup) })
	}
	sendAction(node.StopGroup)
	c.waitForObservation(h, fullGroup, "watch", checkObserversEnded)
	sendAction(node.StartGroup)
}

func checkHalted(reply node.Reply) bool {
	return reply.StatusCauses.Includes(termraft.ErrHalted)
}

// assignAddress gives the host id a new address in the address book of all later processes.
func (c *cluster) assignAddress(id termraft.HostID) error {
	address, release, err := loopback.ReserveAddress()
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addressReleases = append(c.addressReleases, release)
	c.Peers = maps.Clone(c.Peers)
	c.Peers[id] = address
	return nil
}

func (c *cluster) releaseAddresses() {
	for _, release := range c.addressReleases {
		release()
	}
}

func (c *cluster) getSettings() node.Settings {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.Settings
}

// moveAddress restarts a host on a new address. Until the others learn it, a foreign host with the same id has the old.
func (c *cluster) moveAddress(random *rand.Rand) {
	h, oldSettings := drawElement(random, c.hosts...), c.getSettings()
	c.recordFault("new address", h)
	unlock := c.lockHosts(h)
	c.stopHost(random, h)
	c.abortOnError(c.assignAddress(h.id))
	c.abortOnError(termraft.AdoptDataDir(h.dataDirectory)) // so that it must keep its votes
	c.restartHost(random, h)
	unlock()
	c.runForeignHosts(h, oldSettings)
	command := node.Command{Action: node.SetPeerAddress, Target: h.id, Address: c.getSettings().Peers[h.id]}
	runConcurrently(excludeHosts(c.hosts, h), func(other *host) {
		c.retryUntilSuccess("address", func() error {
			_, err := c.sendCommand(other, command)
			return err
		})
	})
}

// evictClient commits an entry of a new client, and registers other clients until they fill the table. Then every host
// must refuse the client, both for that entry and for a new one.
func (c *cluster) evictClient(random *rand.Rand) {
	c.recordFault("eviction of a client", c.hosts[0])
	sendUntilSuccess := func(command node.Command) node.Reply { return c.sendUntilSuccess("session", c.hosts, command) }
	register := node.Command{Operation: record.RegisterClient, Group: fullGroup}
	// An id with the top bit set is none of a host's own.
	first := node.Command{
		Operation: record.ProposeOnce, Group: fullGroup, Client: sendUntilSuccess(register).Client, Sequence: 1,
		Entry: 1<<63 | uint64(record.GetTime())<<2,
	}
	sendUntilSuccess(first)
	first.IsSessionInvalid = true
	reused, second := first, first
	reused.Entry, second.Entry, second.Sequence = first.Entry+1, first.Entry+2, 2
	c.waitForRefusal(drawElement(random, c.hosts...), reused, termraft.ErrSequenceReused)
	register.Window = termraft.MaxClientWindow
	// One series of registrations overflows the table. A delayed earlier call can renew the client during it.
	c.retryUntilSuccess("eviction", func() error {
		for range sessionSlotCount/(register.Window+3) + 1 {
			sendUntilSuccess(register)
		}
		reply, _ := c.sendCommand(drawElement(random, c.hosts...), first)
		return checkRefusal(reply, termraft.ErrClientEvicted)
	})
	runConcurrently(c.hosts, func(h *host) {
		c.waitForRefusal(h, second, termraft.ErrClientEvicted)
		c.waitForRefusal(h, first, termraft.ErrClientEvicted)
	})
}

// waitForRefusal repeats command on h until its error includes cause.
func (c *cluster) waitForRefusal(h *host, command node.Command, cause error) {
	c.retryUntilSuccess("eviction", func() error {
		reply, _ := c.sendCommand(h, command)
		return checkRefusal(reply, cause)
	})
}

func checkRefusal(reply node.Reply, cause error) error {
	if !reply.Causes.Includes(cause) {
		return fmt.Errorf("the error of ProposeOnce is %q, expected %w", reply.Error, cause)
	}
	return nil
}
