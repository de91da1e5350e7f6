package sim

import (
	"path"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// unsealedTail tracks the frames that have only one synced record. It observes the files, and not what the loop reports.
type unsealedTail struct {
	frames []frameLocation
	// The current write has synced a segment file, and a frame's copy or the seal file.
	hasFrame, hasSecondRecord bool
}

type frameLocation struct {
	path       string
	start, end int64
}

func (t *unsealedTail) observeOperation(operation vfs.Operation, filePath string) {
	if name := path.Base(filePath); operation == vfs.OperationSync {
		t.hasFrame = t.hasFrame || strings.HasPrefix(name, "segment-")
		t.hasSecondRecord = t.hasSecondRecord || name == "frame-copies" || name == "seal"
	}
}

// recordFrame follows each successful write, and reports whether that is sealed.
func (p *process) recordFrame() (isSealed bool) {
	t := &p.host.disk.tail
	if t.hasSecondRecord {
		t.frames = nil
	}
	if t.hasSecondRecord || !t.hasFrame {
		return len(t.frames) == 0
	}
	var frame frameLocation
	frame.path, frame.start, frame.end = p.storage.Log.LocateLastFrame()
	t.frames = append(t.frames, frame)
	p.host.world.count("unsealed write")
	return false
}

// eraseFrames overwrites frames with zeros. The host may have deleted a file since, which holds nothing then.
func eraseFrames(memory *vfs.Memory, frames []frameLocation) (err error) {
	memory.SetCapacity(0)
	for _, frame := range frames {
		file, openErr := memory.Open(frame.path)
		if openErr != nil {
			continue
		}
		if _, err = file.WriteAt(make([]byte, frame.end-frame.start), frame.start); err == nil {
			err = file.Sync()
		}
		if _ = file.Close(); err != nil {
			break
		}
	}
	return err
}

// loseUnsealedTail cuts the power of h, whose disk then lacks its unsealed frames from the one at firstIndex on.
func (h *host) loseUnsealedTail(firstIndex int) {
	w, frames := h.world, h.disk.tail.frames[firstIndex:]
	h.disk.memory.Crash(nil)
	h.crash(true)
	if err := eraseFrames(h.disk.memory, frames); err != nil {
		w.fail("script", "erasing the tail of host %d: %v", h.id, err)
	}
	w.log("h%d loses %d unsealed frames", h.id, len(frames))
	w.count("lost an unsealed tail")
	h.hasForgotten = true // a peer's watermark or the progress marker may reveal the loss
	h.recordReplicaIDLoss()
	h.promises = selectSealedPromises(h.promises)
}

// injectTailLoss always hits the same host. Often all hosts lose power, so that no peer remembers what it has acknowledged.
func injectTailLoss(h *host, duration time.Duration) {
	w := h.world
	if w.faults.tailLossHost == nil {
		w.faults.tailLossHost = h
	}
	onForgetfulHost(func(h *host, duration time.Duration) {
		if count := len(h.disk.tail.frames); count > 0 && h.process != nil && h.disk.crashImage == nil && w.settings.volumeBytes == 0 {
			h.loseUnsealedTail(pick(w.random, 0, w.random.IntN(count)))
			w.schedule(pick(w.random, 0, duration), h.start)
			for _, other := range w.hosts {
				if other != h && w.drawChance(0.8) {
					other.restart(true, w.drawDuration(duration))
				}
			}
		}
	})(w.faults.tailLossHost, duration)
}

func selectSealedPromises(promises map[wire.GroupID]*promise) map[wire.GroupID]*promise {
	selected := make(map[wire.GroupID]*promise, len(promises))
	for id, p := range promises {
		sealed := *p
		sealed.acknowledgement = p.sealed
		selected[id] = &sealed
	}
	return selected
}
