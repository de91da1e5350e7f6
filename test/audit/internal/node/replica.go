//go:build linux

package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

func (n *node) newReplica(id termraft.GroupID) *replica {
	r := &replica{machine: machine{node: n, groupID: id, replicaID: n.lastID.Add(1)}, started: make(chan struct{})}
	r.stateMachine = r.addExtensions()
	r.isPolling = rand.IntN(3) > 0
	return r
}

// handleDeletion is GroupConfig.OnDeleted. It sometimes leaves the database, as a crash before the call does.
func (r *replica) handleDeletion() {
	if rand.IntN(2) == 0 {
		database{&r.machine}.writeState(state{})
	}
	r.isRetired.Store(true)
	r.isStopping.Store(true)
	r.isDeleted.Store(true)
}

func (r *replica) newGroupConfig(voters []termraft.HostID) termraft.GroupConfig {
	return termraft.GroupConfig{
		ID: r.groupID, InitialVoters: voters, StateMachine: r.stateMachine, OnDeleted: r.handleDeletion,
		Jobs: []termraft.Job{{Name: "audit", Run: r.runJob}},
	}
}

func (n *node) startReplica(id termraft.GroupID, voters []termraft.HostID) error {
	n.replicaMutex.Lock()
	defer n.replicaMutex.Unlock()
	if previous := n.replicas[id]; previous != nil && !previous.isStopping.Load() {
		return nil
	}
	if !slices.Contains(voters, n.Host) {
		voters = nil
	}
	r := n.newReplica(id)
	group, err := n.host.StartGroup(r.newGroupConfig(voters))
	if err == nil {
		r.startWorkload(group)
	}
	return err
}

func (r *replica) stopGroup() error {
	ctx, cancel := context.WithTimeout(context.Background(), storageTimeout)
	defer cancel()
	r.isStopping.Store(true)
	err := r.group.Stop(ctx)
	r.isRetired.Store(err == nil)
	return err
}

// startWorkload publishes the replica. The caller holds node.replicaMutex.
func (r *replica) startWorkload(group *termraft.Group) {
	r.group, r.node.replicas[r.groupID] = group, r
	close(r.started)
	r.startObservers()
	for range clientsPerReplica {
		go r.runClient()
	}
}

// startStoredReplicas starts the groups that an earlier process has joined on demand, and then enables joinGroup.
func (n *node) startStoredReplicas() error {
	if !n.JoinsOnDemand {
		return nil
	}
	for _, id := range n.host.StoredGroups() {
		if err := n.startReplica(id, nil); err != nil {
			return err
		}
	}
	n.replicaMutex.Lock()
	defer n.replicaMutex.Unlock()
	n.joiningReplicas = map[termraft.GroupID]*replica{}
	return nil
}

// joinGroup is Config.OnUnknownGroup. It declines the first call for each group, so the call must be repeated.
func (n *node) joinGroup(id termraft.GroupID) (termraft.GroupConfig, bool) {
	defer n.joinCalls.Add(-1)
	if n.joinCalls.Add(1) != 1 {
		n.writeEvent(record.Event{Kind: record.Defect, Rule: "unknown group", Text: "two calls run at once"})
	}
	time.Sleep(n.ElectionTimeout / 8)
	n.replicaMutex.Lock()
	defer n.replicaMutex.Unlock()
	if n.joiningReplicas == nil || n.replicas[id] != nil && !n.replicas[id].isDeleted.Load() {
		return termraft.GroupConfig{}, false
	}
	if r := n.joiningReplicas[id]; r != nil && !r.isDeleted.Load() {
		return r.newGroupConfig(nil), true
	}
	n.joiningReplicas[id] = n.newReplica(id)
	go n.joiningReplicas[id].waitForStart()
	return termraft.GroupConfig{}, false
}

// waitForStart starts the workload once the host has started the replica.
func (r *replica) waitForStart() {
	for ; !r.isDeleted.Load(); time.Sleep(2 * time.Millisecond) {
		if group, isRunning := r.node.host.Group(r.groupID); isRunning && group.GetStateMachine() == r.stateMachine {
			r.node.writeEvent(record.Event{Kind: record.Fault, Text: "start through OnUnknownGroup"})
			r.node.replicaMutex.Lock()
			defer r.node.replicaMutex.Unlock()
			r.startWorkload(group)
			return
		}
	}
}
