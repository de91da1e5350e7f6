// Package yield lets a long background computation give way to the commit path, since goroutines have no priorities.
//
// A goroutine that returns from a sync, or whose socket has become readable, waits for a processor whose own queue is empty.
// A background goroutine keeps that queue filled for time slices of 10 ms. See journal/background-cpu.md.
package yield

import (
	"io"
	"sync"
	"time"
)

// Between two waits, the work runs for half as long as it has waited, so a saturated process does not starve it. The lower
// bound amortizes the wait's system calls, and the upper one is the runtime's time slice.
const minSlice, maxSlice = 200 * time.Microsecond, 10 * time.Millisecond

// maxQueueTime is the wait that earns maxSlice.
const maxQueueTime = 2 * maxSlice

// Pacer divides the work of one goroutine into slices. The zero value is ready for use.
type Pacer struct {
	stepStartedAt time.Time
	remainingTime time.Duration
}

// YieldIfDue must be called between steps of well under a millisecond. Once the slice has ended, it waits until a processor has
// run out of other work. The first call only begins a slice, so short work never waits.
func (p *Pacer) YieldIfDue() { p.runIfDue(func() { runInTurn(time.Now(), waitForIdleProcessor) }) }

func (p *Pacer) runIfDue(wait func()) {
	now := time.Now()
	if p.stepStartedAt.IsZero() {
		p.stepStartedAt, p.remainingTime = now, minSlice
	}
	// A longer step was blocked, such as by the wait of another Pacer of the same stream, and that time is no work.
	p.remainingTime -= min(now.Sub(p.stepStartedAt), minSlice)
	if p.stepStartedAt = now; p.remainingTime > 0 {
		return
	}
	wait()
	p.stepStartedAt = time.Now()
	p.remainingTime = min(max(p.stepStartedAt.Sub(now)/2, minSlice), maxSlice)
}

// turnMutex is no channel, because goroutines of different testing/synctest bubbles share it.
var turnMutex sync.Mutex

// runInTurn serializes the calls of wait, so that an idle processor resumes one slice at a time. It skips wait after
// maxQueueTime since queuedAt. Otherwise all pacers of a saturated process would share one slice for each pass of the run queue.
func runInTurn(queuedAt time.Time, wait func()) {
	turnMutex.Lock()
	defer turnMutex.Unlock()
	if time.Since(queuedAt) < maxQueueTime {
		wait()
	}
}

type pacedWriter struct {
	writer io.Writer
	pacer  Pacer
}

// NewWriter returns a writer that paces its caller.
func NewWriter(writer io.Writer) io.Writer { return &pacedWriter{writer: writer} }

// Write implements io.Writer.
func (w *pacedWriter) Write(data []byte) (int, error) {
	w.pacer.YieldIfDue()
	return w.writer.Write(data)
}

type pacedReader struct {
	reader io.Reader
	pacer  Pacer
}

// NewReader returns a reader that paces its caller.
func NewReader(reader io.Reader) io.Reader { return &pacedReader{reader: reader} }

// Read implements io.Reader.
func (r *pacedReader) Read(data []byte) (int, error) {
	r.pacer.YieldIfDue()
	return r.reader.Read(data)
}
