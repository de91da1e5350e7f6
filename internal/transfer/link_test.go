package transfer

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	testMemoryBytes        = 256 << 20
	testDiskBytesPerSecond = 256 << 20
)

type linkSettings struct {
	bytesPerSecond, snapshotBytes int
	roundTrip, jitter             time.Duration
}

type linkEvent struct {
	at  time.Duration
	run func()
}

// linkModel runs one transfer through a bottleneck with an unbounded queue, and a disk.
type linkModel struct {
	linkSettings
	*Receiver
	link                              *raft.Link
	events                            []linkEvent
	linkFreeAt, diskFreeAt, arrivalAt time.Duration
	// queueDelays holds what a small message would have waited in each millisecond.
	queueDelays                      []time.Duration
	bufferedBytes, peakBufferedBytes int
}

func computeDuration(byteCount, bytesPerSecond int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
}

func (m *linkModel) scheduleEvent(at time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(m.events, at+1, func(e linkEvent, at time.Duration) int {
		return cmp.Compare(e.at, at)
	})
	m.events = slices.Insert(m.events, index, linkEvent{at, run})
}

func (m *linkModel) repeatEvent(interval time.Duration, run func()) {
	m.scheduleEvent(m.environment.Now+interval, func() {
		run()
		m.repeatEvent(interval, run)
	})
}

func (m *linkModel) writeChunks(work task.Task) {
	write := work.(*task.WriteChunk)
	byteCount := 0
	for _, part := range write.Parts {
		byteCount += len(part)
	}
	m.diskFreeAt = max(m.diskFreeAt, m.environment.Now) + computeDuration(byteCount, testDiskBytesPerSecond)
	m.scheduleEvent(m.diskFreeAt, func() {
		m.bufferedBytes -= byteCount
		m.HandleWritten(write)
	})
}

var chunkData [maxChunkBytes]byte

func (m *linkModel) answerRequests() {
	e := m.environment
	for frame := wire.NewDecoder(m.link.Buffers[wire.LaneControl]); frame.Len() > 0; {
		body := wire.NewDecoder(wire.DecodeMessage(&frame, new(wire.Envelope)))
		request := wire.DecodeChunkRequest(&body)
		answer := wire.Chunk{Index: request.Index, Offset: request.Offset, Data: chunkData[:request.MaxBytes]}
		m.bufferedBytes += len(answer.Data)
		m.peakBufferedBytes = max(m.peakBufferedBytes, m.bufferedBytes)
		m.linkFreeAt = max(m.linkFreeAt, e.Now) + computeDuration(len(answer.Data), m.bytesPerSecond)
		jitter := time.Duration(e.Random.Int64N(int64(m.jitter) + 1))
		m.arrivalAt = max(m.arrivalAt, m.linkFreeAt+m.roundTrip+jitter)
		m.scheduleEvent(m.arrivalAt, func() { m.HandleChunk(1, m.link, answer) })
	}
	m.link.Buffers[wire.LaneControl] = nil
}

// runLinkModel returns after the last write.
func runLinkModel(settings linkSettings) *linkModel {
	e := &raft.Environment{
		Host: 1, ElectionTimeout: time.Second, Random: rand.New(rand.NewPCG(1, 1)),
		Limits: raft.Limits{MemoryBytes: testMemoryBytes, FrameBytes: 1 << 30},
	}
	m := &linkModel{linkSettings: settings, link: e.GetLink(2)}
	m.Receiver = NewReceiver(e, 1<<20, m.writeChunks)
	offered := &wire.Snapshot{Position: wire.Position{Index: testIndex}, Size: uint64(settings.snapshotBytes)}
	m.Enqueue(1, raft.NewReplica(e, &wire.StoredGroup{ID: 1}), offered, m.link)
	m.repeatEvent(e.GetHeartbeatInterval(), func() { m.Maintain(1) })
	m.repeatEvent(time.Millisecond, func() { m.queueDelays = append(m.queueDelays, max(m.linkFreeAt-e.Now, 0)) })
	for m.IsReceiving(1) {
		m.StartQueued()
		m.answerRequests()
		event := m.events[0]
		m.events = m.events[1:]
		e.Now = event.at
		event.run()
	}
	slices.Sort(m.queueDelays)
	return m
}

func TestTransferFillsTheLinkWithoutAQueue(t *testing.T) {
	const millisecond = time.Millisecond
	for name, settings := range map[string]linkSettings{
		"100 KiB/s, 1 ms":         {100 << 10, 8 << 20, millisecond, 0},
		"1 MiB/s, 300 ms":         {1 << 20, 20 << 20, 300 * millisecond, 0},
		"12 MiB/s, 1 ms":          {12 << 20, 30 << 20, millisecond, 0},
		"12 MiB/s, 80 ms":         {12 << 20, 60 << 20, 80 * millisecond, 0},
		"12 MiB/s, 40 to 80 ms":   {12 << 20, 120 << 20, 40 * millisecond, 40 * millisecond},
		"120 MiB/s, 0.3 ms":       {120 << 20, 100 << 20, 300 * time.Microsecond, 0},
		"120 MiB/s, 1 to 6 ms":    {120 << 20, 100 << 20, millisecond, 5 * millisecond},
		"120 MiB/s, 80 ms":        {120 << 20, 300 << 20, 80 * millisecond, 0},
		"120 MiB/s, 80 to 85 ms":  {120 << 20, 300 << 20, 80 * millisecond, 5 * millisecond},
		"faster than disk, 80 ms": {1200 << 20, 400 << 20, 80 * millisecond, 0},
	} {
		m := runLinkModel(settings)
		idealDuration := computeDuration(m.snapshotBytes, min(m.bytesPerSecond, testDiskBytesPerSecond))
		utilization := float64(idealDuration) / float64(m.environment.Now)
		queueDelay := m.queueDelays[len(m.queueDelays)*9/10]
		maxQueueDelay := m.roundTrip/2 + 2*m.jitter + computeDuration(2*minWindowBytes, m.bytesPerSecond)
		t.Logf("%s: utilization %.2f, queue delay %v at p50, %v at p90 and %v at most, %d KiB buffered", name, utilization,
			m.queueDelays[len(m.queueDelays)/2], queueDelay, slices.Max(m.queueDelays), m.peakBufferedBytes>>10)
		if utilization < 0.8 || queueDelay > maxQueueDelay || m.peakBufferedBytes > testMemoryBytes/8+2<<20 {
			t.Errorf("%s: expected a utilization of 0.8, a p90 below %v and an eighth of the memory", name, maxQueueDelay)
		}
	}
}
