//go:build linux

package systems

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/datapath"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

// A floor message is a kind, the sending host, and a count. A proposal's count is its group, and its payload follows.
// An acknowledgement's count is the number of the recipient's proposals that became durable on the sender.
const (
	floorProposal = iota
	floorAcknowledgement
	floorHeaderBytes = 6
)

// floor is the data path with no protocol. Each host sends its proposals to all others, and acknowledges them once a
// majority has synced them. There are no elections, commit notices, checksums or recovery; a follower applies what it
// has synced.
type floor struct {
	fixedLeadership
	environment Environment
	mesh        *datapath.Mesh
	logFile     *datapath.LogFile
	// unwritten has the proposal messages, local and received, for the next write.
	unwritten *load.Queue[byte]
	// submitBuffer belongs to Submit, and sendBuffer to writeBatch.
	submitBuffer []byte
	sendBuffer   []byte

	mutex sync.Mutex
	// uncommitted has the local proposal messages after the first committedCount, from offset uncommittedOffset.
	uncommitted       []byte
	uncommittedOffset int
	committedCount    int
	durableCounts     [load.HostCount]int
}

func openFloor(environment Environment) (load.System, error) {
	f := &floor{
		fixedLeadership: fixedLeadership{environment.Config, environment.Host},
		environment:     environment,
		unwritten:       load.NewQueue[byte](),
	}
	var err error
	if f.logFile, err = datapath.CreateLogFile(environment.DataDirectory, environment.Volume); err != nil {
		return nil, err
	}
	if f.mesh, err = datapath.OpenMesh(environment.Addresses, environment.Host, f.receiveMessages); err != nil {
		return nil, err
	}
	go f.unwritten.ConsumeBatches(f.writeBatch)
	return f, nil
}

func (f *floor) appendHeader(buffer []byte, kind byte, count int) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer, kind, byte(f.host)), uint32(count))
}

func decodeFloorHeader(message []byte) (kind byte, sender, count int) {
	return message[0], int(message[1]), int(binary.LittleEndian.Uint32(message[2:]))
}

func (f *floor) getProposalBytes() int { return floorHeaderBytes + f.environment.PayloadBytes }

func (f *floor) Submit(request load.Request) {
	header := f.appendHeader(f.submitBuffer[:0], floorProposal, int(request.Group))
	f.submitBuffer = f.environment.Tracker.AppendPayload(header, request)
	f.unwritten.Push(f.submitBuffer...)
}

func (f *floor) receiveMessages(messages []byte) {
	for len(messages) > 0 {
		length := 0
		for length < len(messages) && messages[length] == floorProposal {
			length += f.getProposalBytes()
		}
		if length > 0 {
			f.unwritten.Push(messages[:length]...)
		} else {
			_, sender, count := decodeFloorHeader(messages)
			f.addDurableCount(sender, count)
			length = floorHeaderBytes
		}
		messages = messages[length:]
	}
}

// writeBatch sends the local proposals of batch, syncs all of it, and acknowledges it.
func (f *floor) writeBatch(batch []byte) {
	var counts [load.HostCount]int
	f.sendBuffer = f.sendBuffer[:0]
	for message := range slices.Chunk(batch, f.getProposalBytes()) {
		_, sender, _ := decodeFloorHeader(message)
		counts[sender]++
		if sender == f.host {
			f.sendBuffer = append(f.sendBuffer, message...)
		}
	}
	f.mutex.Lock()
	f.uncommitted = append(f.uncommitted, f.sendBuffer...)
	f.mutex.Unlock()
	for peer := range load.HostCount {
		if peer != f.host {
			f.mesh.Send(peer, f.sendBuffer)
		}
	}
	f.logFile.WriteDurably(batch)
	for sender, count := range counts {
		if sender == f.host {
			f.addDurableCount(sender, count)
		} else if count > 0 {
			f.sendBuffer = f.appendHeader(f.sendBuffer[:0], floorAcknowledgement, count)
			f.mesh.Send(sender, f.sendBuffer)
		}
	}
	for message := range slices.Chunk(batch, f.getProposalBytes()) {
		if _, sender, _ := decodeFloorHeader(message); sender != f.host {
			f.applyMessage(message)
		}
	}
}

// addDurableCount records that host synced count more local proposals, and applies those that a majority has synced.
func (f *floor) addDurableCount(host, count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.durableCounts[host] += count
	sorted := f.durableCounts
	slices.Sort(sorted[:])
	for ; f.committedCount < sorted[load.HostCount/2]; f.committedCount++ {
		f.applyMessage(f.uncommitted[f.uncommittedOffset:][:f.getProposalBytes()])
		f.uncommittedOffset += f.getProposalBytes()
	}
	if f.uncommittedOffset > len(f.uncommitted)/2 {
		f.uncommitted = append(f.uncommitted[:0], f.uncommitted[f.uncommittedOffset:]...)
		f.uncommittedOffset = 0
	}
}

func (f *floor) applyMessage(message []byte) {
	_, _, group := decodeFloorHeader(message)
	f.environment.Tracker.GetStateMachine(group).ApplyAndAcknowledge(message[floorHeaderBytes:])
}
