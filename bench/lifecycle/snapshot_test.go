package lifecycle

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// source is a host whose one group has a snapshot.
type source struct {
	config  termraft.Config
	host    *termraft.Host
	address string
	group   *termraft.Group
	machine *stateMachine
}

func (s *source) saveSnapshot(b *testing.B) {
	_, err := s.group.Propose(b.Context(), []byte("entry"))
	require.NoError(b, err)
	_, err = s.group.Snapshot(b.Context())
	require.NoError(b, err)
}

// requireRestored waits until group has applied the source's log, and checks that machine restored its snapshot.
func (s *source) requireRestored(b *testing.B, group *termraft.Group, machine *stateMachine) {
	index := s.group.Status().CommitIndex
	callUntilSuccess(b, func(ctx context.Context) error { return group.WaitApplied(ctx, index) })
	if actual, expected := machine.checksum.Load(), s.machine.checksum.Load(); actual != expected {
		b.Fatalf("the restored snapshot has checksum %08x, expected %08x", actual, expected)
	}
}

func runForEachSize(b *testing.B, run func(*testing.B, *source)) {
	for _, mebibytes := range []int64{1, 32, 1024} {
		b.Run(fmt.Sprint("MiB=", mebibytes), func(b *testing.B) {
			s := &source{config: newConfig(b, 1), machine: &stateMachine{snapshotBytes: mebibytes << 20}}
			s.host, s.address = openHost(b, s.config)
			defer func() { require.NoError(b, s.host.Close()) }()
			initializeCluster(b, s.host)
			s.group = startGroup(b, s.host, 1, s.machine, 1)
			s.saveSnapshot(b)
			b.SetBytes(s.machine.snapshotBytes)
			run(b, s)
		})
	}
}

func BenchmarkSaveSnapshot(b *testing.B) {
	runForEachSize(b, func(b *testing.B, s *source) {
		for b.Loop() {
			s.saveSnapshot(b)
		}
	})
}

// BenchmarkRestoreSnapshot runs from Open until the state machine has restored the snapshot.
func BenchmarkRestoreSnapshot(b *testing.B) {
	runForEachSize(b, func(b *testing.B, s *source) {
		require.NoError(b, s.host.Close())
		for b.Loop() {
			host, _ := openHost(b, s.config)
			machine := &stateMachine{snapshotBytes: s.machine.snapshotBytes}
			s.requireRestored(b, startGroup(b, host, 1, machine), machine)
			b.StopTimer()
			require.NoError(b, host.Close())
			b.StartTimer()
		}
	})
}

// BenchmarkTransferSnapshot runs from AddMember until an empty host has received and restored the snapshot.
func BenchmarkTransferSnapshot(b *testing.B) {
	runForEachSize(b, func(b *testing.B, s *source) {
		time.Sleep(3 * termraft.DefaultElectionTimeout) // until the source has compacted its log
		for id := termraft.HostID(2); b.Loop(); id++ {
			b.StopTimer()
			host, address := openHost(b, newConfig(b, id))
			require.NoError(b, host.SetPeerAddress(1, s.address))
			require.NoError(b, s.host.SetPeerAddress(id, address))
			machine := &stateMachine{snapshotBytes: s.machine.snapshotBytes}
			group := startGroup(b, host, 1, machine)
			b.StartTimer()
			require.NoError(b, s.group.AddMember(b.Context(), id))
			s.requireRestored(b, group, machine)
			b.StopTimer()
			callUntilSuccess(b, func(ctx context.Context) error { return s.group.RemoveMember(ctx, id) })
			require.NoError(b, host.Close())
			b.StartTimer()
		}
	})
}
