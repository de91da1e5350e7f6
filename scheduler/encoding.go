package scheduler

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	frameHeaderBytes = 4
	// maxFrameBytes fits the snapshot record of a task with the largest spec.
	maxFrameBytes = 9 << 20
	// ioBufferBytes is the size of the buffers through which snapshots are read and written.
	ioBufferBytes = 16 << 10
)

var errMalformedFrame = errors.New("malformed frame")

// appendField appends the length of value, then value.
func appendField[T string | []byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// appendNumbers appends each value as an unsigned varint.
func appendNumbers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// fieldReader consumes what appendField and appendNumbers wrote. After a failure every read returns zero.
type fieldReader struct {
	rest   []byte
	failed bool
}

func (r *fieldReader) fail() { r.rest, r.failed = nil, true }

func (r *fieldReader) readNumber() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

// readBounded reads a number and fails if it does not fit in T.
func readBounded[T ~uint8 | ~uint16 | ~uint32](r *fieldReader) T {
	value := r.readNumber()
	if uint64(T(value)) != value {
		r.fail()
		return 0
	}
	return T(value)
}

// readField returns a slice of the input.
func (r *fieldReader) readField() []byte {
	size := r.readNumber()
	if size > uint64(len(r.rest)) {
		r.fail()
		return nil
	}
	field := r.rest[:size]
	r.rest = r.rest[size:]
	return field
}

// readRest returns the unread input.
func (r *fieldReader) readRest() []byte {
	rest := r.rest
	r.rest = nil
	return rest
}

// beginFrame appends a placeholder for the frame's length. Pass start to endFrame after appending the body.
func beginFrame(buffer []byte) (extended []byte, start int) {
	return append(buffer, 0, 0, 0, 0), len(buffer)
}

func endFrame(buffer []byte, start int) []byte {
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameHeaderBytes))
	return buffer
}

// frameReader splits a snapshot into length-prefixed frames.
type frameReader struct {
	input  *bufio.Reader
	header [frameHeaderBytes]byte
	body   []byte
}

func newFrameReader(input io.Reader) *frameReader {
	return &frameReader{input: bufio.NewReaderSize(input, ioBufferBytes)}
}

// readFrame returns the body of the next frame, which is valid until the next call.
func (r *frameReader) readFrame() ([]byte, error) {
	if _, err := io.ReadFull(r.input, r.header[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(r.header[:])
	if size > maxFrameBytes {
		return nil, fmt.Errorf("%w: length %d exceeds the limit of %d bytes", errMalformedFrame, size, maxFrameBytes)
	}
	r.body = slices.Grow(r.body[:0], int(size))[:size]
	_, err := io.ReadFull(r.input, r.body)
	return r.body, err
}
