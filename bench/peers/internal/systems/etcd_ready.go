//go:build linux

package systems

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/datapath"
)

// etcdWrite is the log records of one sync, and the messages that may be delivered once they are durable.
type etcdWrite struct {
	records   []byte
	responses []etcdEnvelope
}

// processReadyGroups handles one Ready of each dirty group, starts a write if none is in flight, and sends messages.
func (e *etcd) processReadyGroups() {
	e.readyGroups = append(e.readyGroups[:0], e.dirtyGroups...)
	e.dirtyGroups = e.dirtyGroups[:0]
	for _, group := range e.readyGroups {
		group.isDirty = false
		if len(group.requests) > 0 && !group.isDeferred {
			e.proposeRequests(group)
		}
		if group.node.HasReady() {
			e.processReady(group)
		}
	}
	if !e.isWriting {
		e.startWrite()
	}
	for peer, buffer := range e.sendBuffers {
		e.mesh.Send(peer, buffer)
		e.sendBuffers[peer] = buffer[:0]
	}
}

func (e *etcd) processReady(group *etcdGroup) {
	ready := group.node.Ready()
	e.storeAndApply(group, &ready)
	// Any other empty append only announces the commit index, which the next append or heartbeat also carries. A
	// follower needs it sooner only to acknowledge a proposal that it forwarded.
	needsEmptyAppends := group.mayProbe || e.environment.NeedsForwarding()
	group.mayProbe = false
	for _, message := range ready.Messages {
		switch {
		case message.GetTo() == raft.LocalAppendThread:
			e.nextWrite.addResponses(group.index, message.Responses)
		case message.GetTo() == raft.LocalApplyThread:
			for _, response := range message.Responses {
				_ = group.node.Step(response) // A local response is never refused.
			}
		case message.GetType() != raftpb.MsgApp || len(message.Entries) > 0 || needsEmptyAppends:
			e.deliverMessage(group, message)
		}
	}
	if group.node.HasReady() {
		e.markDirty(group)
	}
}

func (e *etcd) storeAndApply(group *etcdGroup, ready *raft.Ready) {
	if ready.SoftState != nil {
		group.isLeader.Store(ready.RaftState == raft.StateLeader)
	}
	if ready.MustSync {
		records := appendUvarints(e.nextWrite.records, uint64(group.index), ready.GetTerm(), ready.GetVote())
		e.nextWrite.records = appendEtcdEntries(records, ready.Entries)
	}
	_ = group.storage.Append(ready.Entries) // MemoryStorage.Append always returns nil.
	for _, entry := range ready.CommittedEntries {
		group.appliedIndex = entry.GetIndex()
		if len(entry.Data) > 0 {
			e.environment.Tracker.GetStateMachine(group.index).ApplyAndAcknowledge(entry.Data)
		}
	}
}

// deliverMessage steps a message that is addressed to this host, and encodes any other into its send buffer.
func (e *etcd) deliverMessage(group *etcdGroup, message *raftpb.Message) {
	host := int(message.GetTo() - 1)
	if host == e.environment.Host {
		_ = group.node.Step(message) // A local response is never refused.
		e.markDirty(group)
		return
	}
	envelope := etcdEnvelope{group.index, group.compactIndex, message}
	e.sendBuffers[host] = appendEtcdEnvelope(e.sendBuffers[host], envelope)
}

// startWrite hands nextWrite to the writer. Without records, its responses depend only on writes that are durable.
func (e *etcd) startWrite() {
	finished := e.currentWrite
	e.currentWrite = e.nextWrite
	e.nextWrite = etcdWrite{finished.records[:0], finished.responses[:0]}
	if len(e.currentWrite.records) == 0 {
		e.finishWrite()
		return
	}
	e.isWriting = true
	e.writes <- e.currentWrite.records
}

func (e *etcd) runWriter(logFile *datapath.LogFile) {
	for records := range e.writes {
		logFile.WriteDurably(records)
		e.events.Push(etcdEvent{kind: etcdWriteDone})
	}
}

// finishWrite releases the responses and the requests that waited for currentWrite.
func (e *etcd) finishWrite() {
	e.isWriting = false
	for _, response := range e.currentWrite.responses {
		e.deliverMessage(&e.groups[response.group], response.message)
	}
	clear(e.currentWrite.responses)
	for _, group := range e.deferredGroups {
		group.isDeferred = false
		e.markDirty(group)
	}
	e.deferredGroups = e.deferredGroups[:0]
}

// addResponses appends a group's responses, except for each acceptance that the next response implies.
func (w *etcdWrite) addResponses(group int, responses []*raftpb.Message) {
	for index, response := range responses {
		if index+1 == len(responses) || !impliesAcceptance(responses[index+1], response) {
			w.responses = append(w.responses, etcdEnvelope{group: group, message: response})
		}
	}
}

func impliesAcceptance(later, earlier *raftpb.Message) bool {
	return isAppendAcceptance(later) && isAppendAcceptance(earlier) && later.GetTo() == earlier.GetTo() &&
		later.GetTerm() == earlier.GetTerm() && later.GetIndex() >= earlier.GetIndex()
}

func isAppendAcceptance(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject()
}
