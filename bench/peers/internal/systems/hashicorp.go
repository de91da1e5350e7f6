//go:build linux

package systems

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	wal "github.com/hashicorp/raft-wal"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/datapath"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

// hashicorpPreallocatedBytes is divided among a host's groups, each of which preallocates one log segment.
const hashicorpPreallocatedBytes = 256 << 20

type hashicorpAttempt struct {
	request load.Request
	future  raft.ApplyFuture
}

type hashicorpGroup struct {
	node *raft.Raft
	// requests decouples Submit from Raft.Apply, which blocks while the group is busy.
	requests *load.Queue[load.Request]
}

// hashicorpHost runs one Raft instance, with its own log and connections, for each group.
type hashicorpHost struct {
	environment Environment
	members     raft.Configuration
	groups      []hashicorpGroup
}

func openHashicorp(environment Environment) (load.System, error) {
	debug.SetGCPercent(peerGCPercent)
	h := &hashicorpHost{environment: environment}
	for host, address := range environment.Addresses {
		h.members.Servers = append(h.members.Servers,
			raft.Server{ID: raft.ServerID(strconv.Itoa(host)), Address: raft.ServerAddress(address)})
	}
	address, err := net.ResolveTCPAddr("tcp", environment.Addresses[environment.Host])
	if err != nil {
		return nil, err
	}
	layers := make([]groupStreamLayer, environment.GroupCount)
	for group := range layers {
		layers[group] = groupStreamLayer{group: uint32(group), address: address, accepted: make(chan net.Conn)}
		if err := h.startGroup(group, layers[group]); err != nil {
			return nil, err
		}
	}
	return h, datapath.ServeConnections(address.String(), func(connection net.Conn) {
		var group uint32
		if binary.Read(connection, binary.LittleEndian, &group) != nil || int(group) >= len(layers) {
			_ = connection.Close()
			return
		}
		layers[group].accepted <- connection
	})
}

func (h *hashicorpHost) startGroup(index int, layer groupStreamLayer) error {
	logger := hclog.NewNullLogger()
	directory := filepath.Join(h.environment.DataDirectory, strconv.Itoa(index))
	snapshots, err := raft.NewFileSnapshotStoreWithLogger(directory, 1, logger)
	if err != nil {
		return err
	}
	logDirectory := filepath.Join(directory, "log")
	if err := os.Mkdir(logDirectory, 0o700); err != nil {
		return err
	}
	segmentBytes := min(wal.DefaultSegmentSize, hashicorpPreallocatedBytes/h.environment.GroupCount)
	store, err := wal.Open(logDirectory, wal.WithSegmentSize(segmentBytes), wal.WithLogger(logger))
	if err != nil {
		return err
	}
	cache, err := raft.NewLogCache(max(512, 65536/h.environment.GroupCount), mountHashicorpVolume(store, h.environment.Volume))
	if err != nil {
		return err
	}
	settings := raft.DefaultConfig()
	settings.LocalID = h.members.Servers[h.environment.Host].ID
	settings.Logger = logger
	settings.HeartbeatTimeout = load.ElectionTimeout
	settings.ElectionTimeout = load.ElectionTimeout
	settings.LeaderLeaseTimeout = load.ElectionTimeout
	settings.BatchApplyCh = true
	settings.MaxAppendEntries = 1024
	transport := raft.NewNetworkTransportWithLogger(layer, 3, 10*time.Second, logger)
	if err := raft.BootstrapCluster(settings, cache, store, snapshots, transport, h.members); err != nil {
		return err
	}
	machine := hashicorpMachine{h.environment.Tracker.GetStateMachine(index)}
	node, err := raft.NewRaft(settings, machine, cache, store, snapshots, transport)
	if err != nil {
		return err
	}
	group := hashicorpGroup{node: node, requests: load.NewQueue[load.Request]()}
	h.groups = append(h.groups, group)
	go group.proposeRequests(h.environment.Tracker)
	return nil
}

// proposeRequests submits the group's requests, while a second goroutine waits for their futures in order.
func (g hashicorpGroup) proposeRequests(tracker *load.Tracker) {
	attempts := load.NewQueue[hashicorpAttempt]()
	go attempts.ConsumeBatches(func(batch []hashicorpAttempt) {
		for _, attempt := range batch {
			if err := attempt.future.Error(); err == nil {
				tracker.Acknowledge(attempt.request, tracker.GetTime())
			} else if errors.Is(err, raft.ErrNotLeader) {
				tracker.Fail(attempt.request, load.Refused, err)
			} else {
				tracker.Fail(attempt.request, load.Uncertain, err)
			}
		}
	})
	g.requests.ConsumeBatches(func(requests []load.Request) {
		for _, request := range requests {
			if !tracker.IsFinished(request) {
				attempts.Push(hashicorpAttempt{request, g.node.Apply(tracker.NewPayload(request), 0)})
			}
		}
	})
}

func (h *hashicorpHost) Submit(request load.Request) { h.groups[request.Group].requests.Push(request) }

func (h *hashicorpHost) IsLeader(group int) bool { return h.groups[group].node.State() == raft.Leader }

func (h *hashicorpHost) TransferLeadership(group, target int) {
	server := h.members.Servers[target]
	h.groups[group].node.LeadershipTransferToServer(server.ID, server.Address)
}

// groupStreamLayer is one group's share of the host's listener. A connection begins with the index of its group.
type groupStreamLayer struct {
	group    uint32
	address  net.Addr
	accepted chan net.Conn
}

func (l groupStreamLayer) Accept() (net.Conn, error) { return <-l.accepted, nil }

func (l groupStreamLayer) Addr() net.Addr { return l.address }

func (groupStreamLayer) Close() error { return nil }

func (l groupStreamLayer) Dial(address raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	connection, err := net.DialTimeout("tcp", string(address), timeout)
	if err != nil {
		return nil, err
	}
	if err := binary.Write(connection, binary.LittleEndian, l.group); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

type hashicorpMachine struct{ machine *load.StateMachine }

func (m hashicorpMachine) Apply(entry *raft.Log) any {
	m.machine.Apply(entry.Data)
	return nil
}

// ApplyBatch makes hashicorpMachine a raft.BatchingFSM.
func (m hashicorpMachine) ApplyBatch(entries []*raft.Log) []any {
	for _, entry := range entries {
		if entry.Type == raft.LogCommand {
			m.Apply(entry)
		}
	}
	return make([]any, len(entries))
}

func (m hashicorpMachine) Snapshot() (raft.FSMSnapshot, error) {
	return hashicorpSnapshot{m.machine.GetDigest()}, nil
}

func (m hashicorpMachine) Restore(reader io.ReadCloser) error { return m.machine.Restore(reader) }

type hashicorpSnapshot struct{ digest load.Digest }

func (s hashicorpSnapshot) Persist(sink raft.SnapshotSink) error {
	_, err := s.digest.WriteTo(sink)
	return err
}

func (hashicorpSnapshot) Release() {}
