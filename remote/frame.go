package remote

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
)

const (
	frameHeaderBytes = 4
	maxFrameBytes    = 9 << 20
	readBufferBytes  = 16 << 10
	// smallReadBufferBytes is enough for a connection until it gets smallReadFrameCount frames at a time.
	smallReadBufferBytes, smallReadFrameCount = 512, 8
	// flushBytes is the size at which buffered replies are written even if more are ready.
	flushBytes = 64 << 10
	// chunkBytes is the unit in which a large transfer makes progress.
	chunkBytes = 64 << 10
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
type frameReader struct {
	input *bufio.Reader
	// onProgress, if set, is called after each chunk of a frame but the last.
	onProgress func()
	// isInLargeFrame, if set, points to whether the reader waits for the rest of a frame of several chunks.
	isInLargeFrame *bool
}

// observedConn calls onInput after each read that has returned data.
type observedConn struct {
	net.Conn
	onInput func()
}

func (c observedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.onInput()
	}
	return count, err
}

func newFrameReader(input io.Reader) frameReader {
	return frameReader{input: bufio.NewReaderSize(input, readBufferBytes)}
}

func newSmallFrameReader(input io.Reader) frameReader {
	return frameReader{input: bufio.NewReaderSize(input, smallReadBufferBytes)}
}

// growFor returns the reader that continues the stream, after frameCount frames have come from one read.
func (r frameReader) growFor(frameCount int) frameReader {
	if frameCount >= smallReadFrameCount {
		r.input = bufio.NewReaderSize(r.input, readBufferBytes) // r.input itself, if that is large already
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
		return r.readChunks(size)
	}
	data, err := r.input.Peek(size)
	if err != nil {
		return nil, err
	}
	_, err = r.input.Discard(size)
	return data, err
}

// readChunks allocates in proportion to the bytes that have arrived, because size is only the sender's claim.
func (r frameReader) readChunks(size int) (data []byte, err error) {
	if r.isInLargeFrame != nil && size > chunkBytes {
		*r.isInLargeFrame = true
		defer func() { *r.isInLargeFrame = false }()
	}
	for start := 0; start < size && err == nil; start = len(data) {
		if start > 0 && r.onProgress != nil {
			r.onProgress()
		}
		end := min(start+chunkBytes, size)
		if end > cap(data) {
			data = append(make([]byte, 0, min(max(2*start, end), size)), data...)
		}
		data = data[:end]
		_, err = io.ReadFull(r.input, data[start:])
	}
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

// flushBuffer writes buffer and returns it empty for reuse, unless a large frame has grown it. It calls onProgress after
// each chunk but the last.
func flushBuffer(output io.Writer, buffer []byte, onProgress func()) (_ []byte, err error) {
	for start := 0; start < len(buffer) && err == nil; start += chunkBytes {
		if start > 0 {
			onProgress()
		}
		_, err = output.Write(buffer[start:min(start+chunkBytes, len(buffer))])
	}
	if cap(buffer) > 4*flushBytes {
		return nil, err
	}
	return buffer[:0], err
}
