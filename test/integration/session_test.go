package termraft_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func (c *directoryCluster) registerClient(window int) termraft.ClientID {
	c.Helper()
	client, err := c.getGroup(1, 1).RegisterClient(c.Context(), window)
	c.checkError(err)
	return client
}

// expectOnce proposes to group 1, and checks the outcome and the cause.
func (c *directoryCluster) expectOnce(
	host termraft.HostID, client termraft.ClientID, sequence uint64, command string,
	outcome termraft.Outcome, cause error,
) termraft.Result {
	c.Helper()
	result, err := c.getGroup(host, 1).ProposeOnce(c.Context(), client, sequence, []byte(command))
	if result.Outcome != outcome || !errors.Is(err, cause) || termraft.IsRetryable(err) ||
		errors.Is(err, termraft.ErrOutcomeUnknown) != (outcome == termraft.Unknown) {
		c.Fatalf("sequence %d gave %+v and %v, expected %v and %v", sequence, result, err, outcome, cause)
	}
	result.Leader = 0
	return result
}

func TestProposeOnceReportsOriginalAcrossRestartsAndSnapshots(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		client := c.registerClient(1)
		original := c.expectOnce(1, client, 1, "once", termraft.Committed, nil)
		c.checkError(c.getGroup(3, 1).ReadBarrier(c.Context()))
		_, err := c.getGroup(3, 1).Snapshot(c.Context())
		c.checkError(err)
		c.stopHosts(1, 2, 3)
		c.startHosts(1, 2, 3)
		c.waitForVoters(1, 2, 3)
		replayed := c.expectOnce(2, client, 1, "once", termraft.Committed, nil)
		if replayed != original || original.Value != 2 {
			c.Fatalf("the duplicate is %+v, expected %+v with the value 2", replayed, original)
		}
		original.Value = nil
		restored := c.expectOnce(3, client, 1, "once", termraft.Committed, termraft.ErrValueUnavailable)
		if restored != original {
			c.Fatalf("the duplicate is %+v, expected %+v", restored, original)
		}
		c.expectCommandsEverywhere("first", "once")
	})
}

func TestReusedSequenceIsRefusedForCommandsThatEndInTheirChecksum(t *testing.T) {
	runRecoveryTest(t, 1, 1, func(c *directoryCluster) {
		for _, polynomial := range []uint32{crc32.Castagnoli, crc32.IEEE} {
			appendChecksum := func(command string) string {
				return string(binary.LittleEndian.AppendUint32([]byte(command), crc32.Checksum([]byte(command), crc32.MakeTable(polynomial))))
			}
			client := c.registerClient(1)
			c.expectOnce(1, client, 1, appendChecksum("pay 10"), termraft.Committed, nil)
			c.expectOnce(1, client, 1, appendChecksum("pay 10"), termraft.Committed, nil)
			c.expectOnce(1, client, 1, appendChecksum("pay 99"), termraft.Unknown, termraft.ErrSequenceReused)
		}
	})
}

func TestRetryAcrossTheFinalizationIsADuplicate(t *testing.T) {
	runUnfinalizedCluster(t, func(c *directoryCluster) {
		client := c.registerClient(1)
		original := c.expectOnce(1, client, 1, "once", termraft.Committed, nil)
		c.checkError(c.hosts[1].FinalizeUpgrade(c.newContext()))
		time.Sleep(recoveryBound)
		expectEqual(c.T, "the index of the retry", c.expectOnce(1, client, 1, "once", termraft.Committed, nil).Index, original.Index)
	})
}

func TestProposeOnceRefusals(t *testing.T) {
	runRecoveryTest(t, 1, 1, func(c *directoryCluster) {
		client := c.registerClient(2)
		c.expectOnce(1, client, 2, "b", termraft.Committed, nil)
		c.expectOnce(1, client, 1, "a", termraft.Committed, nil)
		c.expectOnce(1, client, 2, "other", termraft.Unknown, termraft.ErrSequenceReused)
		c.expectOnce(1, client, 3, "c", termraft.Committed, nil)
		c.expectOnce(1, client, 1, "a", termraft.Unknown, termraft.ErrSequenceExpired)
		c.expectOnce(1, client, 0, "zero", termraft.NotLeader, termraft.ErrInvalidSession)
		c.expectOnce(1, 0, 1, "zero", termraft.NotLeader, termraft.ErrInvalidSession)
		oversized := string(make([]byte, termraft.DefaultMaxEntryBytes+1))
		c.expectOnce(1, client, 4, oversized, termraft.NotLeader, termraft.ErrTooLarge)
		for _, window := range []int{-1, 0, termraft.MaxClientWindow + 1} {
			_, err := c.getGroup(1, 1).RegisterClient(c.Context(), window)
			c.expectErrorText(err, fmt.Sprint("window is ", window))
		}
		c.checkError(c.getGroup(1, 1).UnregisterClient(c.Context(), client))
		c.expectOnce(1, client, 3, "c", termraft.Unknown, termraft.ErrClientEvicted)

		evicted, active := c.registerClient(1), c.registerClient(1)
		c.expectOnce(1, evicted, 1, "d", termraft.Committed, nil)
		for range 10 {
			c.expectOnce(1, active, 1, "e", termraft.Committed, nil)
			c.registerClient(termraft.MaxClientWindow)
		}
		c.expectOnce(1, evicted, 1, "d", termraft.Unknown, termraft.ErrClientEvicted)
		c.expectCommandsEverywhere("first", "b", "a", "c", "d", "e")
	})
}

// A duplicate's own entry commits at another index than the original, so that index must not be reported.
func TestProposeOnceIsUnknownUntilApplied(t *testing.T) {
	runRecoveryTest(t, 1, 1, func(c *directoryCluster) {
		client, group := c.registerClient(1), c.getGroup(1, 1)
		c.expectOnce(1, client, 1, "once", termraft.Committed, nil)
		gate := make(chan struct{})
		defer close(gate)
		c.machines[group].gate = gate
		group.ProposeAsync([]byte("blocks"))
		c.expectOnce(1, client, 1, "once", termraft.Unknown, termraft.ErrTimeout)
	})
}

func TestProposeOnceAppliesOnceUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, disablesRelays := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) { runSessionFaults(t, seed+1, disablesRelays) })
		}
	}
}

// runSessionFaults pipelines one client's commands through random hosts, and retries each until it has committed.
func runSessionFaults(t *testing.T, seed uint64, disablesRelays bool) {
	const window, roundCount = 8, 40
	cluster := termrafttest.NewCluster(t, termrafttest.Config[*commandList]{
		NewStateMachine: newCommandList, Seed: seed,
		ConfigureHost: func(config *termraft.Config) {
			config.SnapshotLogBytes = 1
			config.DisableRelays = disablesRelays // a relay bypasses the cut that causes the unknown outcomes
		},
	})
	client, err := cluster.GetGroup(cluster.WaitForLeader(1), 1).RegisterClient(t.Context(), window)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	var unknownCount atomic.Int64
	proposeUntilCommitted := func(sequence uint64) uint64 {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if group := cluster.GetGroup(termraft.HostID(1+rand.IntN(3)), 1); group != nil {
				result, _ := group.ProposeOnceAsync(client, sequence, fmt.Append(nil, sequence)).Wait()
				if result.Outcome == termraft.Committed {
					return result.Index
				}
				if result.Outcome == termraft.Unknown {
					unknownCount.Add(1)
				}
			}
		}
		return 0
	}
	random := rand.New(rand.NewPCG(seed, 0))
	indexes := make([]uint64, window*roundCount+1)
	for round := range uint64(roundCount) {
		// A follower that hears nothing still forwards, so its proposals commit and yet end as Unknown.
		leader := cluster.WaitForLeader(1)
		cluster.CutOneWay(leader, leader%3+1)
		var calls sync.WaitGroup
		for sequence := round*window + 1; sequence <= (round+1)*window; sequence++ {
			calls.Go(func() {
				indexes[sequence] = proposeUntilCommitted(sequence)
				if index := proposeUntilCommitted(sequence); index == 0 || index != indexes[sequence] {
					t.Errorf("sequence %d committed at index %d, then at %d", sequence, indexes[sequence], index)
				}
			})
		}
		time.Sleep(time.Duration(random.Int64N(int64(4 * time.Second))))
		crashed := termraft.HostID(1 + random.IntN(3))
		cluster.CrashHost(crashed)
		cluster.HealNetwork()
		cluster.StartHost(crashed)
		calls.Wait()
	}
	cluster.WaitForReplicas(1)
	expected := make([]string, window*roundCount)
	sortedIndexes := slices.Sorted(slices.Values(indexes[1:]))
	for sequence, index := range indexes[1:] {
		expected[slices.Index(sortedIndexes, index)] = fmt.Sprint(sequence + 1)
	}
	commands := cluster.GetStateMachine(1, 1).getCommands()
	if !slices.Equal(commands, expected) || disablesRelays && unknownCount.Load() == 0 {
		t.Fatalf("the commands are %v after %d unknown outcomes, expected %v", commands, unknownCount.Load(), expected)
	}
	t.Logf("seed %d: %d unknown outcomes", seed, unknownCount.Load())
}
