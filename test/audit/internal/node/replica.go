//go:build linux

package node

import (
	"context"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

func (n *node) newReplica(id termraft.GroupID) *replica {
	return &replica{machine: machine{node: n, groupID: id}, started: make(chan struct{})}
}

func (r *replica) newGroupConfig(voters []termraft.HostID) termraft.GroupConfig {
	return termraft.GroupConfig{
		ID: r.groupID, InitialVoters: voters, StateMachine: &r.machine,
		Jobs: []termraft.Job{{Name: "audit", Run: r.runJob}},
	}
}

func (n *node) startReplica(id termraft.GroupID, voters []termraft.HostID) error {
	n.replicaMutex.Lock()
	defer n.replicaMutex.Unlock()
	if previous := n.replicas[id]; previous != nil {
		if !previous.isStopping.Load() {
			return nil
		}
		n.writeEvent(record.Event{Kind: record.Restore, Group: uint64(id)}) // the new state machine is empty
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
	if n.joiningReplicas == nil || n.replicas[id] != nil {
		return termraft.GroupConfig{}, false
	}
	if r := n.joiningReplicas[id]; r != nil {
		return r.newGroupConfig(nil), true
	}
	n.joiningReplicas[id] = n.newReplica(id)
	go n.joiningReplicas[id].waitForStart()
	return termraft.GroupConfig{}, false
}

// waitForStart starts the workload once the host has started the replica.
func (r *replica) waitForStart() {
	for ; ; time.Sleep(2 * time.Millisecond) {
		if group, isRunning := r.node.host.Group(r.groupID); isRunning {
			r.node.writeEvent(record.Event{Kind: record.Fault, Text: "start through OnUnknownGroup"})
			r.node.replicaMutex.Lock()
			defer r.node.replicaMutex.Unlock()
			r.startWorkload(group)
			return
		}
	}
}
