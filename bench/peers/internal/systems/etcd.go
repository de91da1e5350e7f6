//go:build linux

package systems

import (
	"bytes"
	"errors"
	"io"
	"log"
	"runtime/debug"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/datapath"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

const (
	// ticksPerElection is the election timeout of etcd/raft and dragonboat, in heartbeat intervals.
	ticksPerElection = 10
	tickInterval     = load.ElectionTimeout / ticksPerElection
	// peerGCPercent replaces GOGC for etcd/raft and hashicorp/raft.
	peerGCPercent = 400
)

var errAttemptTimeout = errors.New("the proposal was not applied within the attempt timeout")

type etcdEventKind uint8

const (
	etcdMessage etcdEventKind = iota
	etcdProposal
	etcdTick
	// etcdWakeUp starts another iteration for groups that became ready during the last one.
	etcdWakeUp
	// etcdWriteDone reports that the write in flight is durable.
	etcdWriteDone
)

type etcdEvent struct {
	kind     etcdEventKind
	envelope etcdEnvelope
	request  load.Request
}

// etcdStorage has no snapshots: only entries that all replicas hold are compacted.
type etcdStorage struct{ *raft.MemoryStorage }

func (etcdStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

type etcdGroup struct {
	index        int
	node         *raft.RawNode
	storage      etcdStorage
	isLeader     atomic.Bool
	isDirty      bool
	requests     []load.Request
	appliedIndex uint64
	// compactIndex is known to be on all replicas.
	compactIndex uint64
	// isDeferred is set while requests wait for the end of the write in flight.
	isDeferred bool
	// mayProbe is set if, since the last Ready, the group received a message that an empty append may have to answer.
	mayProbe bool
}

type etcdAttempt struct {
	request  load.Request
	deadline time.Duration
}

// etcd drives one RawNode per group from one loop. A second goroutine writes and syncs one log file for all groups. It
// has no recovery, checksums or snapshots, and acknowledges a proposal directly from the loop.
type etcd struct {
	environment Environment
	mesh        *datapath.Mesh
	writes      chan []byte
	events      *load.Queue[etcdEvent]
	groups      []etcdGroup
	// The remaining fields belong to the loop.
	dirtyGroups    []*etcdGroup
	readyGroups    []*etcdGroup
	deferredGroups []*etcdGroup
	attempts       []etcdAttempt
	sendBuffers    [load.HostCount][]byte
	// nextWrite accumulates while currentWrite is in flight.
	nextWrite    etcdWrite
	currentWrite etcdWrite
	isWriting    bool
}

func openEtcd(environment Environment) (load.System, error) {
	debug.SetGCPercent(peerGCPercent)
	e := &etcd{
		environment: environment,
		writes:      make(chan []byte, 1),
		events:      load.NewQueue[etcdEvent](),
		groups:      make([]etcdGroup, environment.GroupCount),
	}
	for index := range e.groups {
		if err := e.startGroup(index); err != nil {
			return nil, err
		}
	}
	logFile, err := datapath.CreateLogFile(environment.DataDirectory, environment.Volume)
	if err != nil {
		return nil, err
	}
	if e.mesh, err = datapath.OpenMesh(environment.Addresses, environment.Host, e.receiveMessages); err != nil {
		return nil, err
	}
	go e.runWriter(logFile)
	go e.events.ConsumeBatches(e.handleEvents)
	go func() {
		for range time.Tick(tickInterval) {
			e.events.Push(etcdEvent{kind: etcdTick})
		}
	}()
	return e, nil
}

func (e *etcd) startGroup(index int) error {
	group := &e.groups[index]
	group.index = index
	group.storage = etcdStorage{raft.NewMemoryStorage()}
	members := &raftpb.ConfState{}
	for host := range load.HostCount {
		members.Voters = append(members.Voters, uint64(host+1))
	}
	metadata := &raftpb.SnapshotMetadata{ConfState: members, Index: new(uint64(1)), Term: new(uint64(1))}
	err := group.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata})
	if err != nil {
		return err
	}
	group.node, err = raft.NewRawNode(&raft.Config{
		ID:                 uint64(e.environment.Host + 1),
		ElectionTick:       ticksPerElection,
		HeartbeatTick:      1,
		Storage:            group.storage,
		MaxSizePerMsg:      1 << 20,
		MaxInflightMsgs:    256,
		CheckQuorum:        true,
		PreVote:            true,
		AsyncStorageWrites: true,
		Logger:             &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil || e.environment.GetHomeHost(index) != e.environment.Host {
		return err
	}
	e.markDirty(group)
	return group.node.Campaign()
}

func (e *etcd) Submit(request load.Request) {
	e.events.Push(etcdEvent{kind: etcdProposal, request: request})
}

func (e *etcd) IsLeader(group int) bool { return e.groups[group].isLeader.Load() }

func (e *etcd) TransferLeadership(group, target int) {
	message := &raftpb.Message{Type: raftpb.MsgTransferLeader.Enum(), From: new(uint64(target + 1))}
	e.events.Push(etcdEvent{envelope: etcdEnvelope{group: group, message: message}})
}

func (e *etcd) receiveMessages(messages []byte) {
	events := make([]etcdEvent, 0, 64)
	for decoder := etcdDecoder(bytes.Clone(messages)); len(decoder) > 0; {
		events = append(events, etcdEvent{envelope: decoder.readEnvelope()})
	}
	e.events.Push(events...)
}

func (e *etcd) markDirty(group *etcdGroup) {
	if !group.isDirty {
		group.isDirty = true
		e.dirtyGroups = append(e.dirtyGroups, group)
	}
}

func (e *etcd) handleEvents(events []etcdEvent) {
	for _, event := range events {
		switch event.kind {
		case etcdWakeUp:
		case etcdWriteDone:
			e.finishWrite()
		case etcdTick:
			e.tickGroups()
		case etcdMessage:
			group := &e.groups[event.envelope.group]
			group.compactIndex = max(group.compactIndex, event.envelope.compactIndex)
			group.mayProbe = group.mayProbe || !isAppendAcceptance(event.envelope.message)
			_ = group.node.Step(event.envelope.message) // A dropped forwarded proposal times out on its sender.
			e.markDirty(group)
		case etcdProposal:
			e.queueRequest(event.request)
		}
	}
	e.processReadyGroups()
	if len(e.dirtyGroups) > 0 {
		e.events.Push(etcdEvent{kind: etcdWakeUp})
	}
}

// queueRequest defers a request while a write is in flight. It could not be written any sooner, and all of a group's
// deferred requests then share one append message for each follower.
func (e *etcd) queueRequest(request load.Request) {
	group := &e.groups[request.Group]
	group.requests = append(group.requests, request)
	switch {
	case !e.isWriting:
		e.markDirty(group)
	case !group.isDeferred:
		group.isDeferred = true
		e.deferredGroups = append(e.deferredGroups, group)
	}
}

func (e *etcd) tickGroups() {
	for index := range e.groups {
		group := &e.groups[index]
		group.node.Tick()
		e.markDirty(group)
		if group.isLeader.Load() && group.compactIndex < group.appliedIndex {
			lowest := group.appliedIndex
			group.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
				lowest = min(lowest, progress.Match)
			})
			group.compactIndex = max(group.compactIndex, lowest)
		}
		_ = group.storage.Compact(min(group.compactIndex, group.appliedIndex)) // Fails only if already compacted.
	}
	results := e.environment.Tracker
	now := results.GetTime()
	remaining := e.attempts[:0]
	for _, attempt := range e.attempts {
		switch {
		case results.IsFinished(attempt.request):
		case attempt.deadline <= now:
			results.Fail(attempt.request, load.Uncertain, errAttemptTimeout)
		default:
			remaining = append(remaining, attempt)
		}
	}
	e.attempts = remaining
}

// proposeRequests submits the group's queued requests as one message.
func (e *etcd) proposeRequests(group *etcdGroup) {
	results := e.environment.Tracker
	entries := make([]*raftpb.Entry, len(group.requests))
	for index, request := range group.requests {
		entries[index] = &raftpb.Entry{Data: results.NewPayload(request)}
	}
	from := uint64(e.environment.Host + 1)
	err := group.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &from, Entries: entries})
	deadline := results.GetTime() + attemptTimeout
	for _, request := range group.requests {
		if err != nil {
			results.Fail(request, load.Refused, err)
		} else {
			e.attempts = append(e.attempts, etcdAttempt{request, deadline})
		}
	}
	group.requests = group.requests[:0]
}
