// Package diagnosistest provides the cluster on which packages admin and metrics are tested.
package diagnosistest

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// Machine is a state machine without state.
type Machine struct{}

// Apply implements termraft.StateMachine.
func (Machine) Apply(termraft.Entry) any { return nil }

// Snapshot implements termraft.StateMachine.
func (Machine) Snapshot() (io.WriterTo, error) { return bytes.NewReader(nil), nil }

// Restore implements termraft.StateMachine.
func (Machine) Restore(io.Reader) error { return nil }

// Cluster is a cluster of Machines.
type Cluster = termrafttest.Cluster[Machine]

// StartCluster returns hostCount hosts, of which the first three are voters, once host 1 leads every group.
func StartCluster(t *testing.T, hostCount, groupCount int, jobs ...termraft.Job) *Cluster {
	cluster := termrafttest.NewCluster(t, termrafttest.Config[Machine]{
		HostCount: hostCount, VoterCount: 3, GroupCount: groupCount,
		NewStateMachine: func() Machine { return Machine{} },
		NewJobs:         func(Machine) []termraft.Job { return jobs },
		ConfigureHost:   func(config *termraft.Config) { config.DisableLeaderBalancing = true },
	})
	for group := range termraft.GroupID(groupCount) {
		cluster.SetLeader(group+1, 1)
	}
	return cluster
}

// StartSingleHost returns a host, on an in-memory disk, once it leads groupCount groups of one voter.
func StartSingleHost(t testing.TB, config termraft.Config, groupCount int, jobs ...termraft.Job) *termraft.Host {
	t.Helper()
	config.HostID, config.DataDir, config.FS = 1, "/data", vfs.NewMemory()
	config.Logger = slog.New(slog.DiscardHandler)
	if config.Listener == nil {
		config.ListenAddr = "127.0.0.1:0"
	}
	host, err := termraft.Open(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := host.Close(); err != nil {
			t.Error(err)
		}
	})
	if err := host.InitCluster(t.Context()); err != nil {
		t.Fatal(err)
	}
	for id := range termraft.GroupID(groupCount) {
		config := termraft.GroupConfig{
			ID: id + 1, InitialVoters: []termraft.HostID{1}, StateMachine: Machine{}, Jobs: jobs,
		}
		if _, err := host.StartGroup(config); err != nil {
			t.Fatal(err)
		}
	}
	if err := host.WaitReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	return host
}

// NewStuckJob returns a job whose child fails, and which then ignores its cancellation until release is called.
func NewStuckJob(name string, cause error) (job termraft.Job, release func()) {
	released := make(chan struct{})
	return termraft.Job{Name: name, Run: func(_ context.Context, term *termraft.Term) error {
		term.Go("child", func(context.Context) error { return cause })
		<-released
		return nil
	}}, sync.OnceFunc(func() { close(released) })
}
