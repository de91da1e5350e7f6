package remote

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	frameHeaderBytes = 4
	maxFrameBytes    = 9 << 20
	readBufferBytes  = 16 << 10
	// smallReadBufferBytes is enough for a connection until it gets smallReadFrameCount frames at a time.
	smallReadBufferBytes, smallReadFrameCount = 512, 8
	// flushBytes is the size at which buffered replies are written even if more are ready.
	flushBytes = 64 << 10
)

var errMalformedFrame = errors.New("malformed frame")

// appendFrame appends a frame whose body is header, as unsigned varints, and then payload.
func appendFrame(buffer, payload []byte, header ...uint64) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, frameHeaderBytes)...)
	for _, number := range header {
		buffer = binary.AppendUvarint(buffer, number)
	}
	buffer = append(buffer, payload...)
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameHeaderBytes))
	return buffer
}

// decodeNumbers reads an unsigned varint from data into each target, and returns the bytes that follow.
func decodeNumbers(data []byte, targets ...*uint64) ([]byte, error) {
	for index, target := range targets {
		number, size := binary.Uvarint(data)
		if size <= 0 {
			return nil, fmt.Errorf("%w: it has %d numbers, expected %d", errMalformedFrame, index, len(targets))
		}
		*target = number
		data = data[size:]
	}
	return data, nil
}

// frameReader splits a stream into frames.
type frameReader struct{ input *bufio.Reader }

func newFrameReader(input io.Reader) frameReader {
	return frameReader{bufio.NewReaderSize(input, readBufferBytes)}
}

func newSmallFrameReader(input io.Reader) frameReader {
	return frameReader{bufio.NewReaderSize(input, smallReadBufferBytes)}
}

// growFor returns the reader that continues the stream, after frameCount frames have come from one read.
func (r frameReader) growFor(frameCount int) frameReader {
	if frameCount >= smallReadFrameCount {
		return newFrameReader(r.input) // r.input itself, if that is large already
	}
	return r
}

// readFrame returns the body of the next frame, which is valid until the next call.
func (r frameReader) readFrame() ([]byte, error) {
	header, err := r.readBytes(frameHeaderBytes)
	if err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(header)
	if size > maxFrameBytes {
		return nil, fmt.Errorf("%w: length %d exceeds the limit of %d bytes", errMalformedFrame, size, maxFrameBytes)
	}
	return r.readBytes(int(size))
}

func (r frameReader) readBytes(size int) ([]byte, error) {
	if size > r.input.Size() {
		data := make([]byte, size)
		_, err := io.ReadFull(r.input, data)
		return data, err
	}
	data, err := r.input.Peek(size)
	if err != nil {
		return nil, err
	}
	_, err = r.input.Discard(size)
	return data, err
}

// hasBufferedFrame reports whether readFrame would return without reading from the stream.
func (r frameReader) hasBufferedFrame() bool {
	bodyBytes := r.input.Buffered() - frameHeaderBytes
	if bodyBytes < 0 {
		return false
	}
	header, err := r.input.Peek(frameHeaderBytes)
	return err == nil && binary.LittleEndian.Uint32(header) <= uint32(bodyBytes)
}

// flushBuffer writes buffer and returns it empty for reuse, unless a large frame has grown it.
func flushBuffer(output io.Writer, buffer []byte) ([]byte, error) {
	_, err := output.Write(buffer)
	if cap(buffer) > 4*flushBytes {
		return nil, err
	}
	return buffer[:0], err
}
