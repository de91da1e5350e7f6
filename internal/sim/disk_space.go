package sim

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	// Every limitedSeedInterval-th seed has volumes of a limited size, if only the placement job changes its members.
	limitedSeedInterval = 2 * managedSeedInterval
	// foreignPath is the file of another program on a host's volume.
	foreignPath = "/foreign"
)

// limitVolumes replaces the fault that invents measurements by another program that takes real space.
func (s *settings) limitVolumes(random *rand.Rand) {
	s.volumeBytes = pick[int64](random, 2<<20, 4<<20)
	isInvented := func(kind faultKind) bool { return kind.name == "full disk" }
	s.triggeredFaultKinds = slices.DeleteFunc(slices.Clone(s.triggeredFaultKinds), isInvented)
	s.faultKinds = slices.DeleteFunc(s.faultKinds, isInvented)
	foreignFile := faultKind{name: "foreign file", inject: injectForeignFile}
	s.faultKinds = append(s.faultKinds, slices.Repeat([]faultKind{foreignFile}, 1+len(s.faultKinds)/4)...)
}

// measureVolume does what the engine's maintenance does for a volume of a known size, now and periodically.
func (p *process) measureVolume() {
	w := p.host.world
	if w.settings.volumeBytes == 0 {
		return
	}
	p.host.disk.memory.SetCapacity(w.settings.volumeBytes)
	if report, _ := p.storage.ManageSpace(); report.CapacityBytes > 0 { // it is valid even with an error
		p.PostCompletion(report)
	}
	p.startMaintenance()
	if p.storage.Log.NeedsWrite() {
		p.PostEvent(loop.RequestWrite{})
	}
	p.schedule(w.settings.electionTimeout/4, p.measureVolume)
}

// injectForeignFile leaves h no space, or less than its margin, for about as long as it takes to lose its replicas.
func injectForeignFile(h *host, duration time.Duration) {
	w, s := h.world, &h.world.settings
	duration += 3*s.electionTimeout + s.deadHostTimeout
	h.writeForeignFile(pick(w.random, 0, s.volumeBytes/8))
	h.disk.fullUntil = w.now + duration
	w.schedule(duration, func() {
		if w.now >= h.disk.fullUntil {
			h.removeForeignFile()
		}
	})
}

// writeForeignFile takes all the free space of h's volume but freeBytes.
func (h *host) writeForeignFile(freeBytes int64) {
	h.removeForeignFile()
	memory := h.disk.memory
	memory.SetCapacity(h.world.settings.volumeBytes)
	file, err := memory.Create(foreignPath)
	if err == nil {
		size := max(h.world.settings.volumeBytes-memory.UsedBytes()-freeBytes, 0)
		err = errors.Join(vfs.ExtendFile(file, 0, size), file.Sync(), file.Close(), memory.SyncDirectory("/"))
	}
	if err != nil {
		panic(err)
	}
}

func (h *host) removeForeignFile() {
	for _, memory := range []*vfs.Memory{h.disk.memory, h.disk.crashImage} {
		if memory != nil && memory.Remove(foreignPath) == nil {
			_ = memory.SyncDirectory("/") // it cannot fail without an injected fault
		}
	}
}

// reportOutdatedSpace gives the loop the measurement from before another program has filled the volume.
func (p *process) reportOutdatedSpace() {
	p.PostCompletion(task.SpaceReport{CapacityBytes: math.MaxInt32, AvailableBytes: math.MaxInt32})
}

// scheduleSpaceReports reports random remainders of a reserve while the volume is full, and then lifts the limit.
func (p *process) scheduleSpaceReports() {
	w := p.host.world
	p.schedule(w.settings.electionTimeout/4, func() {
		var report task.SpaceReport
		if w.now < p.host.disk.fullUntil {
			report.CapacityBytes = math.MaxInt32
			report.ReserveBytes = w.random.Int64N(int64(2 * w.settings.segmentBytes))
			p.scheduleSpaceReports()
		}
		p.PostCompletion(report)
	})
}
