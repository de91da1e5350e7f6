package termraft

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestSlowProposalQueueDoesNotAllocate(t *testing.T) {
	delivered := make(chan struct{})
	enqueueReport := wrapSlowProposalCallback(
		func(context.Context, SlowProposal) { delivered <- struct{}{} }, slog.Default(),
	)
	allocationCount := testing.AllocsPerRun(1000, func() {
		enqueueReport(t.Context(), SlowProposal{})
		<-delivered
	})
	if allocationCount != 0 {
		t.Errorf("allocations for each report = %v, expected 0", allocationCount)
	}
}

type statelessMachine struct{}

func (statelessMachine) Apply(Entry) any                { return nil }
func (statelessMachine) Snapshot() (io.WriterTo, error) { return strings.NewReader(""), nil }
func (statelessMachine) Restore(io.Reader) error        { return nil }

func BenchmarkSlowProposalCallback(b *testing.B) {
	for name, threshold := range map[string]time.Duration{"unset": 0, "none slow": time.Hour, "all slow": 1} {
		b.Run(name, func(b *testing.B) {
			config := Config{
				ClusterID: "benchmark", HostID: 1, DataDir: "/data", FS: vfs.NewMemory(), ListenAddr: "127.0.0.1:0",
				Logger: slog.New(slog.DiscardHandler), SlowProposalThreshold: threshold,
			}
			if threshold != 0 {
				config.OnSlowProposal = func(context.Context, SlowProposal) {}
			}
			host, err := Open(config)
			require.NoError(b, err)
			defer func() { require.NoError(b, host.Close()) }()
			group, err := host.StartGroup(GroupConfig{ID: 1, InitialVoters: []HostID{1}, StateMachine: statelessMachine{}})
			require.NoError(b, err, host.InitCluster(b.Context()), host.WaitReady(b.Context()))
			var futures [64]*Future
			for i := 0; b.Loop(); i = (i + 1) % len(futures) {
				if futures[i] != nil {
					if _, err := futures[i].Wait(); err != nil {
						b.Fatal(err)
					}
				}
				futures[i] = group.ProposeAsync([]byte("command"))
			}
		})
	}
}
