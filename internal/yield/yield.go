// Package yield lets a long background computation give way to the commit path, since goroutines have no priorities.
//
// A goroutine that returns from a sync, or whose socket has become readable, waits for a processor whose own queue is empty.
// A background goroutine keeps that queue filled for time slices of 10 ms. See journal/background-cpu.md.
package yield

import (
	"io"
	"time"
)

// Between two waits, the work runs for half as long as it has waited, so a saturated process does not starve it. The lower
// bound amortizes the wait's system calls, and the upper one is the runtime's time slice.
const minSlice, maxSlice = 200 * time.Microsecond, 10 * time.Millisecond

// Pacer divides the work of one goroutine into slices. The zero value is ready for use.
type Pacer struct{ sliceEnd time.Time }

// YieldIfDue must be called between steps of well under a millisecond. Once the slice has ended, it waits until a processor has
// run out of other work. The first call only begins a slice, so short work never waits.
func (p *Pacer) YieldIfDue() { p.runIfDue(waitForIdleProcessor) }

func (p *Pacer) runIfDue(wait func()) {
	startedAt := time.Now()
	if startedAt.Before(p.sliceEnd) {
		return
	}
	if !p.sliceEnd.IsZero() {
		wait()
	}
	now := time.Now()
	p.sliceEnd = now.Add(min(max(now.Sub(startedAt)/2, minSlice), maxSlice))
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
