//go:build linux

package systems

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/client"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/logger"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/lni/dragonboat/v4/statemachine"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

const (
	// dragonboatQuiesceDelay covers the 20 election timeouts after which an idle group quiesces.
	dragonboatQuiesceDelay = 23 * load.ElectionTimeout
	// dragonboatGCPercent is lower than peerGCPercent, which gave no lower p99 and more memory.
	dragonboatGCPercent = 200
	// maxTanGroupCount limits the tan store, which preallocates 64 MiB and syncs separately for each replica.
	maxTanGroupCount = 4
	// dragonboatPollInterval is the period at which result channels are examined for failures.
	dragonboatPollInterval = 2 * time.Millisecond
)

var errDragonboatDropped = errors.New("dragonboat dropped the proposal")

// writeDragonboatSettings writes the settings that dragonboat reads from the working directory at initialization.
func writeDragonboatSettings(workingDirectory string, loadConfig load.Config) error {
	settings := map[string]int{
		"StreamConnections":              1,
		"PendingProposalShards":          1,
		"NodeHostRequestStatePoolShards": 1,
		"IncomingReadIndexQueueLength":   16,
		"IncomingProposalQueueLength":    max(1024, loadConfig.Window),
	}
	if loadConfig.GroupCount > maxTanGroupCount {
		// Each replica allocates these queues, and the garbage collector scans them.
		settings["ReceiveQueueLength"] = 256
		settings["InMemEntrySliceSize"] = 128
		settings["MinEntrySliceFreeSize"] = 32
		settings["SendQueueLength"] = max(2048, 4*loadConfig.GroupCount)
	}
	data, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(workingDirectory, "dragonboat-soft-settings.json"), data, 0o600)
}

type dragonboatAttempt struct {
	request load.Request
	state   *dragonboat.RequestState
}

// dragonboatHost acknowledges a proposal from the state machine, which saves the goroutine that would wait on each
// proposal's result channel. One goroutine polls those channels for failures.
type dragonboatHost struct {
	environment Environment
	nodeHost    *dragonboat.NodeHost
	sessions    []*client.Session
	attempts    *load.Queue[dragonboatAttempt]
	payload     []byte
}

func openDragonboat(environment Environment) (load.System, error) {
	debug.SetGCPercent(dragonboatGCPercent)
	for _, name := range []string{"raft", "rsm", "transport", "dragonboat", "logdb", "config", "tan", "pebblekv"} {
		logger.GetLogger(name).SetLevel(logger.ERROR)
	}
	expert := config.ExpertConfig{
		Engine: config.EngineConfig{ExecShards: 1, CommitShards: 1, ApplyShards: 1, SnapshotShards: 2, CloseShards: 1},
		LogDB:  config.GetTinyMemLogDBConfig(),
	}
	expert.FS = mountDragonboatVolume(environment.Volume)
	expert.LogDB.Shards = 1
	expert.LogDB.KVWriteBufferSize = 16 << 20
	if environment.GroupCount <= maxTanGroupCount {
		expert.LogDBFactory = tan.Factory
	}
	nodeHost, err := dragonboat.NewNodeHost(config.NodeHostConfig{
		NodeHostDir:    environment.DataDirectory,
		RTTMillisecond: uint64(tickInterval.Milliseconds()),
		RaftAddress:    environment.Addresses[environment.Host],
		Expert:         expert,
	})
	if err != nil {
		return nil, err
	}
	d := &dragonboatHost{environment: environment, nodeHost: nodeHost, attempts: load.NewQueue[dragonboatAttempt]()}
	for group := range environment.GroupCount {
		if err := d.startGroup(group); err != nil {
			return nil, err
		}
	}
	go d.pollAttempts()
	return d, nil
}

func (d *dragonboatHost) startGroup(group int) error {
	members := map[uint64]dragonboat.Target{}
	for host, address := range d.environment.Addresses {
		members[uint64(host+1)] = address
	}
	createMachine := func(_, _ uint64) statemachine.IStateMachine {
		return dragonboatMachine{d.environment.Tracker.GetStateMachine(group)}
	}
	d.sessions = append(d.sessions, d.nodeHost.GetNoOPSession(uint64(group+1)))
	return d.nodeHost.StartReplica(members, false, createMachine, config.Config{
		ShardID:            uint64(group + 1),
		ReplicaID:          uint64(d.environment.Host + 1),
		ElectionRTT:        ticksPerElection,
		HeartbeatRTT:       1,
		CheckQuorum:        true,
		PreVote:            true,
		SnapshotEntries:    2_000_000,
		CompactionOverhead: 100_000,
		Quiesce:            d.environment.IsIdle(),
	})
}

func (d *dragonboatHost) Submit(request load.Request) {
	d.payload = d.environment.Tracker.AppendPayload(d.payload[:0], request)
	state, err := d.nodeHost.Propose(d.sessions[request.Group], d.payload, attemptTimeout)
	if err != nil {
		d.environment.Tracker.Fail(request, load.Refused, err)
		return
	}
	d.attempts.Push(dragonboatAttempt{request, state})
}

func (d *dragonboatHost) pollAttempts() {
	var pending, submitted []dragonboatAttempt
	for {
		if len(pending) == 0 {
			submitted = d.attempts.TakeAll(submitted)
		} else {
			submitted = d.attempts.TakeQueued(submitted)
		}
		// The sleep grows with the backlog, so that polling takes a bounded share of a core.
		time.Sleep(dragonboatPollInterval + time.Duration(len(pending))*time.Microsecond)
		pending = slices.DeleteFunc(append(pending, submitted...), d.collectResult)
	}
}

// collectResult reports whether attempt has ended, and records it if it failed.
func (d *dragonboatHost) collectResult(attempt dragonboatAttempt) bool {
	select {
	case result := <-attempt.state.ResultC():
		if result.Dropped() {
			d.environment.Tracker.Fail(attempt.request, load.Refused, errDragonboatDropped)
		} else if !result.Completed() {
			d.environment.Tracker.Fail(attempt.request, load.Uncertain, errAttemptTimeout)
		}
		attempt.state.Release()
		return true
	default:
		return false
	}
}

func (d *dragonboatHost) IsLeader(group int) bool {
	leader, _, isKnown, err := d.nodeHost.GetLeaderID(uint64(group + 1))
	return err == nil && isKnown && leader == uint64(d.environment.Host+1)
}

func (d *dragonboatHost) TransferLeadership(group, target int) {
	_ = d.nodeHost.RequestLeaderTransfer(uint64(group+1), uint64(target+1)) // The caller observes IsLeader.
}

type dragonboatMachine struct{ machine *load.StateMachine }

func (m dragonboatMachine) Update(entry statemachine.Entry) (statemachine.Result, error) {
	m.machine.ApplyAndAcknowledge(entry.Cmd)
	return statemachine.Result{}, nil
}

func (m dragonboatMachine) Lookup(any) (any, error) { return m.machine.GetDigest(), nil }

func (m dragonboatMachine) SaveSnapshot(
	writer io.Writer, _ statemachine.ISnapshotFileCollection, _ <-chan struct{},
) error {
	_, err := m.machine.GetDigest().WriteTo(writer)
	return err
}

func (m dragonboatMachine) RecoverFromSnapshot(
	reader io.Reader, _ []statemachine.SnapshotFile, _ <-chan struct{},
) error {
	return m.machine.Restore(reader)
}

func (dragonboatMachine) Close() error { return nil }
