package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A frame is a header of three little-endian 32-bit values, then the payload. The values are the payload's length, the
// payload's CRC-32C, and the CRC-32C of those two. Without the last, a corrupt length would stall the stream until that
// many bytes had arrived.
const (
	frameHeaderBytes = 12
	// signalLengthBit in the length marks a signal. maxSignalBytes covers all that follow one batch, with their headers.
	signalLengthBit = 1 << 31
	maxSignalBytes  = 64
	minReadBytes    = 256
	maxReadBytes    = 256 << 10 // keeps a read and the checksum pass over it within the CPU cache
)

var errBadFrame = errors.New("bad frame")

func appendFrameHeader(output []byte, length, checksum uint32) []byte {
	output = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(output, length), checksum)
	return binary.LittleEndian.AppendUint32(output, wire.UpdateChecksum(0, output[len(output)-8:]))
}

func appendFrame(output, payload []byte) []byte {
	return append(appendFrameHeader(output, uint32(len(payload)), wire.UpdateChecksum(0, payload)), payload...)
}

// frameReader splits a stream into frames. Its buffer grows only when full, so never on the strength of a header.
type frameReader struct {
	source        io.Reader
	maxFrameBytes int
	input         buffer
	offset        int // of the first unconsumed byte in input.data
	err           error
}

// readFrame returns the next payload, which is valid until the next call. It returns io.EOF at the end of the stream.
func (r *frameReader) readFrame() (payload []byte, isSignal bool, err error) {
	for {
		input := r.input.data[r.offset:]
		payload, size, err := parseFrame(input, r.maxFrameBytes)
		if size > 0 || err != nil {
			r.offset += size
			return payload, size > 0 && binary.LittleEndian.Uint32(input)&signalLengthBit != 0, err
		}
		if r.err != nil {
			return nil, false, r.err
		}
		r.fillBuffer()
	}
}

func (r *frameReader) hasPartialFrame() bool { return r.offset < len(r.input.data) }

// fillBuffer discards the consumed bytes and reads once.
func (r *frameReader) fillBuffer() {
	input := &r.input
	filledBytes := len(input.data)
	wasFull := filledBytes == cap(input.data)
	if r.offset == filledBytes {
		input.reset() // the read may block for long, so it must not hold a large array
	} else if r.offset > 0 {
		input.data = input.data[:copy(input.data, input.data[r.offset:])]
	}
	r.offset = 0
	switch pendingBytes := len(input.data); {
	case pendingBytes == cap(input.data):
		input.reserve(max(pendingBytes, minReadBytes))
	case wasFull && pendingBytes > 0 && filledBytes < maxReadBytes:
		input.reserve(2*filledBytes - pendingBytes)
	}
	start := len(input.data)
	size, err := r.source.Read(input.data[start:min(cap(input.data), start+maxReadBytes)])
	input.data, r.err = input.data[:start+size], err
}

// parseFrame returns the payload and encoded size of the frame that starts input. The size is 0 if it is incomplete.
func parseFrame(input []byte, maxFrameBytes int) (payload []byte, size int, err error) {
	if len(input) < frameHeaderBytes {
		return nil, 0, nil
	}
	lengthField := binary.LittleEndian.Uint32(input)
	length := lengthField &^ signalLengthBit
	if length != lengthField {
		maxFrameBytes = maxSignalBytes + maxFragmentBytes
	}
	switch {
	case binary.LittleEndian.Uint32(input[8:]) != wire.UpdateChecksum(0, input[:8]):
		return nil, 0, fmt.Errorf("%w: header checksum mismatch", errBadFrame)
	case length > uint32(maxFrameBytes):
		return nil, 0, fmt.Errorf("%w: length %d exceeds the limit of %d bytes", errBadFrame, length, maxFrameBytes)
	case int(length) > len(input)-frameHeaderBytes:
		return nil, 0, nil
	}
	size = frameHeaderBytes + int(length)
	payload = input[frameHeaderBytes:size:size]
	if binary.LittleEndian.Uint32(input[4:]) != wire.UpdateChecksum(0, payload) {
		return nil, 0, fmt.Errorf("%w: checksum mismatch in a payload of %d bytes", errBadFrame, length)
	}
	return payload, size, nil
}
