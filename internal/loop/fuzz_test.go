package loop_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	electionTimeout = time.Second
	groupID         = 1
	incarnation     = 7
	seedCount       = 600
)

// driver runs one Loop, as host 1, with real storage. It carries out each output at once. Its peers exist only as
// the frames that generator makes up.
type driver struct {
	testing.TB
	generator
	loop    *loop.Loop
	machine apply.Machine
	input   loop.Input
	now     time.Duration
	// bypassedCount is the number of records that have gone from their batch to the state machine.
	bypassedCount uint64
}

type emptyStateMachine struct{}

func (emptyStateMachine) Apply(wire.Position, []byte) any { return nil }
func (emptyStateMachine) Snapshot() (io.WriterTo, error) {
	return bytes.NewReader([]byte("state")), nil
}
func (emptyStateMachine) Restore(io.Reader) error { return nil }

func newDriver(t testing.TB, seed uint64) *driver {
	random := rand.New(rand.NewPCG(seed, 0))
	store, stored, err := storage.Open(wal.Options{
		FS: vfs.NewMemory(), Directory: "/data", ClusterID: "fuzz", HostID: 1, SegmentBytes: 16 << 10, BlockBytes: 128,
		Random: random, Logger: slog.New(slog.DiscardHandler),
	}, 16)
	if err != nil {
		t.Fatal(err)
	}
	stored.State.Incarnation = incarnation
	d := &driver{TB: t, now: time.Second}
	d.loop = loop.New(loop.Config{
		Host: 1, ElectionTimeout: electionTimeout, Random: random,
		Limits: loop.GetDefaultLimits(1<<20, 100),
	}, &stored, d.now)
	group := task.NewGroup(groupID, []wire.HostID{1, 2, 3})
	d.machine = apply.Machine{Group: group, StateMachine: emptyStateMachine{}, Storage: store, Sink: d}
	d.PostEvent(loop.StartGroup{Group: group})
	d.step(0)
	d.generator = generator{random: random, replica: d.loop.GetReplica(groupID)}
	return d
}

func (d *driver) PostCompletion(completion task.Completion) {
	d.PostEvent(loop.Completed{Completion: completion})
}

func (d *driver) PostEvent(event loop.Event)    { d.input.Events = append(d.input.Events, event) }
func (d *driver) PostApplied(group *task.Group) { d.input.Applied = append(d.input.Applied, group) }

func (d *driver) StartTask(work task.Task) {
	d.machine.Storage.Run(work)
	d.PostCompletion(work)
}

func getAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// step returns whether the loop reported an invalid frame.
func (d *driver) step(delay time.Duration, frames ...loop.Frame) (hasNotice bool) {
	input := d.input
	before := getAllocatedBytes()
	d.input = loop.Input{}
	d.now = d.now + delay
	input.Frames = frames
	output := d.loop.Step(d.now, &input)
	maxBytes := 4 << 20 // the runtime reports small allocations late, in batches
	for _, frame := range frames {
		maxBytes += 1000 * len(frame.Data)
	}
	if allocatedBytes := getAllocatedBytes() - before; allocatedBytes > uint64(maxBytes) {
		d.Fatalf("a step allocated %d bytes, expected at most %d", allocatedBytes, maxBytes)
	}
	for _, frame := range output.Frames {
		if !parseFrame(frame.JoinAttachment().Data, d.observeMessage) {
			d.Fatalf("the loop sent the malformed frame %x", frame.Data)
		}
	}
	if r := d.loop.GetReplica(groupID); r.GetCommit() < r.GetBase().Index || r.GetCommit() > r.GetLastIndex() {
		panic(fmt.Sprintf("commit index %d is outside the log from %v to %d",
			r.GetCommit(), r.GetBase(), r.GetLastIndex()))
	}
	if write := output.Write; write.Batch != nil {
		d.PostEvent(loop.WriteResult{Number: write.Number, Err: d.machine.Storage.Log.Write(write.Batch)})
	}
	for _, batch := range output.Applies {
		if batch.Record == nil {
			d.machine.Run(batch.Items)
		} else {
			d.machine.Run(apply.ExpandRecord(slices.Clone(batch.Items), new(wire.Decoder), batch.Record, false))
			batch.ReleasedCount.Add(1)
			d.bypassedCount++
		}
	}
	for _, work := range output.Tasks {
		d.StartTask(work)
	}
	return slices.ContainsFunc(output.LogRecords, func(n loop.LogRecord) bool {
		return n.Peer != 0 && (n.Err != nil || n.Message == "dropped a frame of another incarnation")
	})
}

// parseFrame reports whether the structure of frame is valid, apart from its bodies.
func parseFrame(frame []byte, visit func(wire.MessageKind, *wire.Decoder)) bool {
	_, messages, err := wire.SplitFrame(frame)
	for decoder := wire.NewDecoder(messages); err == nil && decoder.Len() > 0; err = decoder.Err() {
		var envelope wire.Envelope
		body := wire.NewDecoder(wire.DecodeMessage(&decoder, &envelope))
		visit(envelope.Kind, &body)
	}
	return err == nil
}

func (d *driver) deliverFrame(frame loop.Frame) {
	isValid := parseFrame(frame.Data, func(wire.MessageKind, *wire.Decoder) {})
	if hasNotice := d.step(time.Millisecond, frame); !isValid && !hasNotice {
		d.Fatalf("the malformed frame %x caused no notice", frame.Data)
	}
}

// runSteps delivers count frames, between timeouts and local calls. mutationRate is the share that is corrupted.
func (d *driver) runSteps(count int, mutationRate float64) {
	if d.drawBool() { // otherwise an empty replica gets its first entry from a peer
		d.PostEvent(loop.StoreFirstEntry{ID: groupID, Membership: d.buildMembership(wire.Position{Index: 1, Term: 1})})
	}
	for range count {
		frame := d.generateFrame()
		if d.random.Float64() < mutationRate {
			frame.Data = d.mutateFrame(frame.Data)
		}
		d.deliverFrame(frame)
		switch choice := d.random.IntN(20); {
		case choice < 2:
			call := &request.Request{Kind: request.Kind(choice), StartedAt: d.now} // a proposal or a read
			d.input.Submissions = append(d.input.Submissions, loop.Submission{Group: d.machine.Group, Request: call})
		case choice < 4:
			for range 1 + d.random.IntN(4) {
				d.step(electionTimeout / 3)
			}
		}
	}
}

// Frames that no correct peer sends may end a replica's usefulness, but must not crash its host.
func TestStepSurvivesArbitraryFrames(t *testing.T) {
	var total loop.Stats
	var commitCount, bypassedCount, commitReportCount uint64
	for seed := range uint64(seedCount) {
		d := newDriver(t, seed)
		func() {
			defer func() {
				if value := recover(); value != nil {
					t.Errorf("seed %d panics", seed)
					panic(value)
				}
			}()
			d.runSteps(300, float64(seed%3)/8)
		}()
		stats := d.loop.GetStats()
		total.ElectionsWon.Add(stats.ElectionsWon.Load())
		total.SnapshotsSaved.Add(stats.SnapshotsSaved.Load())
		total.SnapshotsReceived.Add(stats.SnapshotsReceived.Load())
		commitCount += min(d.replica.GetCommit(), 1)
		bypassedCount += d.bypassedCount
		commitReportCount += d.commitReportCount
	}
	counts := []uint64{commitCount, total.ElectionsWon.Load(), total.SnapshotsSaved.Load(),
		total.SnapshotsReceived.Load(), bypassedCount, commitReportCount}
	if slices.Min(counts) < 20 {
		t.Errorf("the frames reach too few commits, elections, snapshots, installs, bypasses and reports: %v", counts)
	}
}

// FuzzStep brings a replica into the state that seed selects, delivers one frame, and lets its consequences run.
func FuzzStep(f *testing.F) {
	const warmUpStepCount = 60
	for seed := range uint8(100) {
		d := newDriver(f, uint64(seed))
		d.runSteps(warmUpStepCount, 0)
		frame := d.generateFrame()
		f.Add(seed, uint8(frame.Peer-2), frame.Data)
	}
	f.Fuzz(func(t *testing.T, seed, peer uint8, data []byte) {
		d := newDriver(t, uint64(seed))
		d.runSteps(warmUpStepCount, 0)
		d.deliverFrame(loop.Frame{Peer: wire.HostID(2 + peer%3), Data: data})
		d.runSteps(20, 0)
	})
}
