package sim

import (
	"errors"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	dataDirectory = "/data"
	sectorBytes   = 128
)

// disk is one host's disk and the faults that are in force on it.
type disk struct {
	memory *vfs.Memory
	backup *vfs.Memory

	// crashCountdown, if positive, is the number of operations after which the host crashes. crashImage is the disk at
	// that instant; the process then fails every operation until the simulator ends it.
	crashCountdown int
	crashImage     *vfs.Memory
	// hasLostPower says that the latest crash has left no unsynced write.
	hasLostPower bool

	errorRate                           float64
	errorUntil, stalledUntil, fullUntil time.Duration
	// Until slowUntil, an operation takes up to slowDelay.
	slowUntil, slowDelay time.Duration
	// extraDelay is added to every operation.
	extraDelay time.Duration
	writeCount int
	// isOverQuota fails every write, even within allocated space.
	isOverQuota bool
	tail        unsealedTail
}

// replace installs memory, or an empty disk if that is nil.
func (d *disk) replace(memory *vfs.Memory) {
	if memory == nil {
		memory = vfs.NewMemory()
	}
	memory.SetSectorBytes(sectorBytes)
	memory.SetCapacity(0)
	d.memory = memory
}

func (d *disk) isFaulty(now time.Duration) bool {
	return d.crashImage != nil || now < d.errorUntil || now <= d.fullUntil
}

func (d *disk) crash(w *world, isPowerLoss bool) {
	if d.crashImage != nil {
		d.memory = d.crashImage
	}
	d.crashImage, d.crashCountdown, d.hasLostPower = nil, 0, isPowerLoss
	d.tail.frames = nil // the next start seals them
	if isPowerLoss {
		d.memory.Crash(w.random)
	} else {
		d.memory.CloseAll()
	}
}

func (h *host) getFS() vfs.FS {
	w, d := h.world, &h.disk
	return vfs.WithFaults(d.memory, func(operation vfs.Operation, path string) error {
		d.tail.observeOperation(operation, path)
		if d.isOverQuota && operation == vfs.OperationWrite {
			return syscall.EDQUOT
		}
		if d.crashCountdown > 0 {
			if d.crashCountdown--; d.crashCountdown == 0 {
				d.crashImage = d.memory.Clone()
			}
		}
		if d.crashImage != nil || w.now < d.errorUntil && w.drawChance(d.errorRate) {
			return syscall.EIO
		}
		return nil
	})
}

// finishCrashAtOperation ends a process whose crash countdown has run out.
func (h *host) finishCrashAtOperation() {
	if w := h.world; h.disk.crashImage != nil {
		w.count("crash at an I/O step")
		h.crash(w.drawChance(0.7))
		w.schedule(w.drawDuration(2*w.settings.electionTimeout), h.start)
	}
}

// scheduleIO runs action after the disk's delay and after any stall.
func (p *process) scheduleIO(action func()) {
	w, d := p.host.world, &p.host.disk
	delay := w.settings.diskDelay
	if w.now < d.slowUntil {
		delay = d.slowDelay
	}
	p.schedule(w.drawDuration(delay)+d.extraDelay, func() {
		if w.now < d.stalledUntil {
			p.schedule(min(d.stalledUntil-w.now, w.settings.electionTimeout/4), func() { p.scheduleIO(action) })
		} else {
			action()
		}
	})
}

func (p *process) startMaintenance() {
	log := p.storage.Log
	if p.isMaintaining || !log.NeedsMaintenance() {
		return
	}
	p.isMaintaining = true
	p.scheduleIO(func() {
		err := log.Maintain()
		if groups := log.TakeDamagedGroups(); len(groups) > 0 {
			p.PostEvent(loop.GroupsDamaged{Groups: groups})
		}
		if p.isMaintaining = false; err == nil {
			p.startMaintenance()
		}
	})
}

// StartTask implements apply.Sink.
func (p *process) StartTask(work task.Task) {
	w := p.host.world
	p.scheduleIO(func() {
		p.storage.Run(work)
		if read, isRead := work.(*task.ReadEntries); isRead && errors.Is(read.Err, wal.ErrCorrupt) && p.host.hasFlippedBit {
			r := read.Group.Driver.(*replica)
			r.damagedIndex = max(r.damagedIndex, read.Last)
		}
		p.schedule(w.drawDuration(w.settings.diskDelay), func() { p.PostCompletion(work) })
	})
}
