// Package pipe connects a state machine's view and its staged restore, which both block, to the loop's bounded tasks.
// Each runs on a goroutine of its own, which ends with its group's context.
package pipe

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/lorimer-scheduling/termraft/internal/arraypool"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/internal/yield"
)

// ErrAborted is the error that a state machine gets once its transfer has ended.
var ErrAborted = errors.New("the transfer of the snapshot has been aborted")

// bufferBytes spares a state machine with small reads or writes a goroutine switch for each.
const bufferBytes = 64 << 10

// View is a state that can be written once.
type View interface {
	io.WriterTo
	io.Closer
}

// Producer reads the payload of a View.
type Producer struct {
	reader   *io.PipeReader
	checksum uint32
}

// StartProducer begins to write view, and closes it at the end of the payload, after Abort, or when ctx is done.
func StartProducer(ctx context.Context, view View) *Producer {
	reader, writer := io.Pipe()
	p := &Producer{reader: reader}
	stopWatching := context.AfterFunc(ctx, p.Abort)
	go func() {
		defer stopWatching()
		buffer := bufio.NewWriterSize(yield.NewWriter(writer), bufferBytes)
		// The wrapper hides ReadFrom, whose errors the buffer would not keep for Flush.
		_, err := guard.CallForValue(func() (int64, error) { return view.WriteTo(struct{ io.Writer }{buffer}) })
		if err = cmp.Or(err, guard.Call(view.Close)); err == nil {
			err = buffer.Flush()
		}
		if err != nil { // the wrapping keeps an io.EOF from ending the payload
			err = fmt.Errorf("write the view: %w", err)
		}
		writer.CloseWithError(err)
	}()
	return p
}

// ReadPiece returns the next byteCount bytes, or fewer if they are the last. checksum covers all bytes so far. data is from
// package arraypool. Calls must not overlap.
func (p *Producer) ReadPiece(byteCount int) (data []byte, checksum uint32, isLast bool, err error) {
	data = *arraypool.Borrow(min(byteCount, 4<<10)) // most states are small
	for len(data) < byteCount && err == nil {
		if len(data) == cap(data) {
			small := data
			data = append(*arraypool.Borrow(byteCount), small...)
			arraypool.Return(&small)
		}
		var count int
		count, err = p.reader.Read(data[len(data):min(cap(data), byteCount)])
		data = data[:len(data)+count]
	}
	p.checksum = wire.UpdateChecksum(p.checksum, data)
	if err == io.EOF { //nolint:errorlint // a wrapped one is the view's error
		return data, p.checksum, true, nil
	}
	return data, p.checksum, false, err
}

// Abort fails the view's writes and ReadPiece. It never blocks, and any goroutine may call it.
func (p *Producer) Abort() { p.reader.CloseWithError(ErrAborted) }
