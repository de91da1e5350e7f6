package termraft_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/transport"
)

// newNextRelease returns the configuration of a release whose protocol writes frames in hexadecimal, and the number of
// frames that its hosts have decoded.
func newNextRelease() (configure func(*termraft.Config), frameCount *atomic.Int64) {
	frameCount = new(atomic.Int64)
	return func(config *termraft.Config) {
		codec := transport.Codec{
			Encode: func(frame []byte) ([]byte, error) { return hex.AppendEncode(nil, frame), nil },
			Decode: func(frame []byte) ([]byte, error) {
				frameCount.Add(1)
				return hex.AppendDecode(nil, frame)
			},
		}
		config.Listener = transport.CodecListener{
			Listener: config.Listener, Codecs: map[uint64]transport.Codec{transport.ProtocolVersion + 1: codec},
		}
	}, frameCount
}

// rollHosts restarts each of hosts with configure, while another host proposes to group 1. Every proposal must commit.
func (c *directoryCluster) rollHosts(configure func(*termraft.Config), hosts ...hostID) {
	c.Helper()
	c.configure = configure
	for _, host := range hosts {
		other := host%3 + 1
		commands, group := c.readCommands(other, 1), c.getGroup(other, 1)
		ctx, cancel := context.WithCancel(c.Context())
		result := make(chan error, 1)
		go func() {
			var err error
			for ; err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				commands = append(commands, fmt.Sprint(len(commands)))
				_, err = group.Propose(c.Context(), []byte(commands[len(commands)-1]))
			}
			result <- err
		}()
		c.checkError(c.hosts[host].CheckSafeToStop(c.Context()))
		c.stopHosts(host)
		time.Sleep(electionTimeout / 2)
		c.startHosts(host)
		c.waitForVoters(host)
		time.Sleep(electionTimeout)
		cancel()
		c.checkError(<-result)
		c.expectCommandsOn(listHosts(1, 3), 1, commands...)
	}
}

func (c *directoryCluster) finalizeUpgrade(expectedVersion uint64) {
	c.Helper()
	c.checkError(c.hosts[1].FinalizeUpgrade(c.newContext()))
	for host := range c.hosts {
		expectEqual(c.T, "minimum protocol version", c.describeCluster(host).MinProtocolVersion, expectedVersion)
	}
}

func TestClusterRollsToTheNextProtocolAndBackUnderLoad(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		nextRelease, frameCount := newNextRelease()
		c.rollHosts(nextRelease, 1)
		expectEqual(c.T, "frames in the next version while one host has it", frameCount.Load(), 0)
		c.rollHosts(nextRelease, 2)
		c.finalizeUpgrade(transport.ProtocolVersion)
		c.rollHosts(nextRelease, 3)
		c.rollHosts(nil, 1, 2)
		expectTrue(c.T, frameCount.Swap(0) > 100, "the hosts have not used the next version")
		c.rollHosts(nil, 3)
		expectEqual(c.T, "frames in the next version after the rollback", frameCount.Load(), 0)
		c.finalizeUpgrade(transport.ProtocolVersion)

		c.rollHosts(nextRelease, 1, 2, 3)
		c.finalizeUpgrade(transport.ProtocolVersion + 1)
		c.stopHosts(3)
		c.configure = nil
		_ = expectOpenError(c.T, c.newHostConfig(3), "finalized its upgrade")
		c.wipeHosts(3)
		c.startHosts(3)
		c.expectErrorText(c.hosts[3].WaitReady(c.newContext()), "protocol version")
		c.configure = nextRelease
		c.restartHosts(3)
		c.waitForVoters(3)
		c.expectCommands(3, 1, c.readCommands(1, 1)...)
	})
}

func TestFinalizeUpgradeCountsAStoppedHostUntilItIsDecommissioned(t *testing.T) {
	runDeployment(t, 6, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.stopAllHosts()
		c.configure, _ = newNextRelease()
		c.startHosts(listHosts(1, 5)...)
		c.waitForVoters(listHosts(1, 5)...)
		c.finalizeUpgrade(transport.ProtocolVersion)
		isOutdated := func(host termraft.ClusterHost) bool { return host.MaxProtocolVersion == transport.ProtocolVersion }
		expectEqual(c.T, "index of the outdated host", slices.IndexFunc(c.describeCluster(1).Hosts, isOutdated), 5)
		c.checkError(c.hosts[1].DecommissionHost(c.newContext(), 6))
		c.finalizeUpgrade(transport.ProtocolVersion + 1)
	})
}

func runUpgradedCluster(t *testing.T, test func(c *directoryCluster)) {
	runDeployment(t, 7, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.stopAllHosts()
		c.configure, _ = newNextRelease()
		c.startHosts(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		time.Sleep(recoveryBound)
		test(c)
	})
}

// See journal/bugs/finalization-beside-a-rollback.md.
func TestHostThatIsRolledBackWhileTheFinalizationWaitsPreventsIt(t *testing.T) {
	runUpgradedCluster(t, func(c *directoryCluster) {
		c.stopHosts(6)
		result, caller, ctx := make(chan error, 1), c.hosts[1], newTimeout(c.T, 20*recoveryBound)
		go func() { result <- caller.FinalizeUpgrade(ctx) }()
		time.Sleep(recoveryBound)
		c.stopHosts(7)
		c.startHosts(6)
		time.Sleep(recoveryBound)
		c.configure = nil
		c.startHosts(7)
		c.checkError(<-result)
		expectEqual(c.T, "minimum protocol version", c.describeCluster(1).MinProtocolVersion, transport.ProtocolVersion)
		c.rollHosts(nil, 1, 2, 3)
	})
}

func TestEveryHostRefusesTheOlderBuildBeforeTheFinalizationCommits(t *testing.T) {
	runUpgradedCluster(t, func(c *directoryCluster) {
		c.checkError(c.hosts[1].FinalizeUpgrade(c.newContext()))
		disks := maps.Clone(c.disks)
		for id := range disks {
			disks[id] = c.cloneDisk(id)
		}
		c.stopAllHosts()
		c.disks, c.configure = disks, nil
		for _, id := range c.hostIDs {
			_ = expectOpenError(c.T, c.newHostConfig(id), "finalized its upgrade")
		}
	})
}
