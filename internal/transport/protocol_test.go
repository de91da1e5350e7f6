package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var (
	defaultVersions = VersionRange{ProtocolVersion, ProtocolVersion}
	validHello      = hello{versions: defaultVersions, clusterID: testClusterID, from: 1, to: 2, lane: wire.LaneData}
)

func dialRaw(t *testing.T, network *memnet.Network) net.Conn {
	conn := requireValue(network.Dial(t.Context(), formatAddress(1), formatAddress(2)))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// openRawConnection completes a plaintext handshake with host 2.
func openRawConnection(t *testing.T, network *memnet.Network, version uint64) net.Conn {
	conn, request := dialRaw(t, network), validHello
	request.versions = VersionRange{version, version}
	requireValue(conn.Write(request.encode()))
	expectEqual(t, "reply", requireValue(readReply(conn)), reply{timeout: testTimeout, version: version})
	return conn
}

func TestHandshakeRefusalsNameTheCause(t *testing.T) {
	encodeWith := func(change func(*hello)) []byte {
		request := validHello
		change(&request)
		return request.encode()
	}
	for cause, request := range map[string][]byte{
		"protocol version 1":   encodeWith(func(h *hello) { h.versions = VersionRange{1, 1} }),
		"protocol version 2":   encodeWith(func(h *hello) { h.versions = VersionRange{2, 2} }),
		"protocol version 8":   encodeWith(func(h *hello) { h.versions = VersionRange{8, 8} }),
		"dialer is in cluster": encodeWith(func(h *hello) { h.clusterID = "other" }),
		"expected host 7":      encodeWith(func(h *hello) { h.to = 7 }),
		"host id 0":            encodeWith(func(h *hello) { h.from = 0 }),
		"host id 2":            encodeWith(func(h *hello) { h.from = 2 }),
		"lane 3":               encodeWith(func(h *hello) { h.lane = wire.LaneCount }),
		"does not speak":       []byte("GET / HTTP/1.1\r\n\r\n"),
		"malformed":            appendFrame([]byte(handshakeMagic), []byte{ProtocolVersion}),
		"exceeds the limit":    appendFrameHeader([]byte(handshakeMagic), 1<<30, 0),
	} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			target := startHost(t, network, 2)
			for range 3 {
				conn := dialRaw(t, network)
				requireValue(conn.Write(request))
				expectErrorText(t, errors.New(requireValue(readReply(conn)).refusal), cause)
			}
			target.expectOneWarning(t, cause)
		})
	}
}

func TestBadFrameClosesConnectionWithCause(t *testing.T) {
	flipBit := func(offset int) []byte {
		frame := appendFrame(nil, []byte("payload"))
		frame[offset] ^= 1
		return frame
	}
	for cause, frame := range map[string][]byte{
		"header checksum mismatch":       flipBit(1),
		"checksum mismatch in a payload": flipBit(frameHeaderBytes),
		"exceeds the limit":              appendFrameHeader(nil, 1<<30, 0),
		"in fragments exceeds":           appendSignal(nil, signalFragment, wire.AppendUvarint(nil, uint64(math.MaxUint64))),
		"between fragments":              appendSignal(nil, signalFragment, []byte{1, 0}),
		"invalid signal 63":              appendSignal(nil, 99, nil),
		"invalid signal 01":              appendSignal(nil, signalKeepalive, nil),
		"invalid signal 02":              startSignal{}.encode(),
	} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			target := startHost(t, network, 2)
			conn, start := openRawConnection(t, network, ProtocolVersion), time.Now()
			before := appendFrame(startSignal{}.encode(), []byte("before"))
			requireValue(conn.Write(slices.Concat(before, frame, appendFrame(nil, nil))))
			requireValue(io.ReadAll(conn))
			expectEqual(t, "time until the close", time.Since(start), 0)
			target.expectFrames(t, "before")
			target.expectOneWarning(t, cause)
		})
	}
}

func TestReaderMemoryFollowsArrivedBytes(t *testing.T) {
	truncated := append(appendFrameHeader(nil, 1<<30, 0), 1, 2, 3)
	reader := frameReader{source: bytes.NewReader(truncated), maxFrameBytes: 1 << 30}
	_, _, err := reader.readFrame()
	expectEqual(t, "error", err, io.EOF)
	expectEqual(t, "capacity after a header", cap(reader.input.data), minReadBytes)

	reader = frameReader{source: bytes.NewReader(appendFrame(nil, make([]byte, 1<<20))), maxFrameBytes: 1 << 20}
	frame, _, _ := reader.readFrame()
	expectEqual(t, "frame length", len(frame), 1<<20)
	_, _, err = reader.readFrame()
	expectEqual(t, "error", err, io.EOF)
	if capacity := cap(reader.input.data); capacity > 2*smallBufferBytes {
		t.Fatalf("a drained reader holds %d bytes", capacity)
	}
}

func TestInvalidConfigIsRefusedAndListenerClosed(t *testing.T) {
	for cause, change := range map[string]func(*Config){
		"ClusterID":     func(c *Config) { c.ClusterID = "" },
		"HostID":        func(c *Config) { c.HostID = 0 },
		"Timeout":       func(c *Config) { c.Timeout = 0 },
		"Deliver":       func(c *Config) { c.Deliver = nil },
		"MaxFrameBytes": func(c *Config) { c.MaxFrameBytes = 0 },
		"MaxQueueBytes": func(c *Config) { c.MaxQueueBytes = -1 },
		"Codecs[5]":     func(c *Config) { c.Codecs = map[uint64]Codec{5: {}} },
	} {
		expectConfigError(t, cause, change)
	}
	network := memnet.New()
	config := makeConfig(&testHost{}, network, 1)
	config.Listener = requireValue(network.Listen("0.0.0.0:1"))
	_, err := New(config)
	expectErrorText(t, err, `listener: address "0.0.0.0:1" is not a loopback`)
	config.Listener, config.InsecurePlaintext = requireValue(network.Listen("0.0.0.0:1")), true
	requireValue(New(config)).Close()
}

func expectConfigError(t *testing.T, cause string, change func(*Config)) {
	t.Helper()
	config := makeConfig(&testHost{}, memnet.New(), 1)
	change(&config)
	_, err := New(config)
	expectErrorText(t, err, cause)
	expectEqual(t, "listener is closed", errors.Is(config.Listener.Close(), net.ErrClosed), true)
}

func TestCheckAddress(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "127.8.9.1:80", "[::1]:1", "[::ffff:127.0.0.1]:1", "localhost:1"} {
		expectEqual(t, address, CheckAddress(address, true), nil)
	}
	for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "localhost.example:1", "192.0.2.1:1"} {
		expectEqual(t, address, CheckAddress(address, false), nil)
		expectErrorText(t, CheckAddress(address, true), address)
	}
	for _, address := range []string{"host", "host:", "host:http", "host:65536", "::1:1", " host:1", "tcp://host:1"} {
		expectErrorText(t, CheckAddress(address, false), address)
	}
}

// FuzzFrameReader checks that the accepted frames re-encode to a prefix of the input, however the input is split.
func FuzzFrameReader(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, []byte("frame")), nil), uint16(0))
	f.Add(appendFrameHeader(nil, 1<<32-1, 0), uint16(9000))
	f.Add(startSignal{}.encode(), uint16(1))
	f.Add(appendFrameHeader(nil, 1<<20, 0), uint16(minReadBytes-frameHeaderBytes))
	f.Fuzz(func(t *testing.T, tail []byte, firstFrameBytes uint16) {
		input := append(appendFrame(nil, bytes.Repeat([]byte{7}, int(firstFrameBytes))), tail...)
		var results [][]byte
		wrappers := []func(io.Reader) io.Reader{iotest.DataErrReader, iotest.HalfReader, iotest.OneByteReader}
		for _, wrap := range wrappers {
			reader := frameReader{source: wrap(bytes.NewReader(input)), maxFrameBytes: 1 << 20}
			var encoded []byte
			for frame, isSignal, err := reader.readFrame(); err == nil; frame, isSignal, err = reader.readFrame() {
				length := uint32(len(frame))
				if isSignal {
					length |= signalLengthBit
				}
				encoded = append(appendFrameHeader(encoded, length, wire.UpdateChecksum(0, frame)), frame...)
			}
			results = append(results, encoded)
			if !bytes.HasPrefix(input, encoded) || len(encoded) < len(input)-len(tail) ||
				!bytes.Equal(encoded, results[0]) {
				t.Fatalf("input %x decoded as %x", input, encoded)
			}
		}
	})
}

// FuzzHandshake parses the input both as a message and as the body of one, and checks that results round-trip.
func FuzzHandshake(f *testing.F) {
	for _, message := range [][]byte{validHello.encode(), reply{timeout: 1}.encode(), reply{refusal: "no"}.encode()} {
		f.Add(message)
		f.Add(message[len(handshakeMagic)+frameHeaderBytes:])
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, message := range [][]byte{input, appendFrame([]byte(handshakeMagic), input)} {
			if request, err := readHello(bytes.NewReader(message), defaultVersions); err == nil {
				decoded := requireValue(readHello(bytes.NewReader(request.encode()), defaultVersions))
				expectEqual(t, "hello", fmt.Sprintf("%#v", decoded), fmt.Sprintf("%#v", request))
			}
			response, err := readReply(bytes.NewReader(message))
			if err == nil && len(response.refusal) <= maxRefusalBytes {
				expectEqual(t, "reply", requireValue(readReply(bytes.NewReader(response.encode()))), response)
			}
		}
	})
}
