//go:build linux

// Package datapath provides the transport and the log file for the systems that bring none: etcd/raft and the floor.
package datapath

import (
	"bufio"
	"encoding/binary"
	"io"
	"log"
	"net"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

const (
	lengthBytes     = 4
	readBufferBytes = 256 << 10
	redialInterval  = 10 * time.Millisecond
)

// Mesh has one TCP connection from this host to each other host. A connection that fails is not re-established.
type Mesh struct {
	// queues has the unsent bytes for each host, and nil for this host.
	queues [load.HostCount]*load.Queue[byte]
}

// OpenMesh listens on addresses[host] and dials the others. It calls receive with one or more whole messages at a time,
// concurrently for different senders; the bytes are valid during the call.
func OpenMesh(addresses []string, host int, receive func(messages []byte)) (*Mesh, error) {
	err := ServeConnections(addresses[host], func(connection net.Conn) { readFrames(connection, receive) })
	if err != nil {
		return nil, err
	}
	mesh := &Mesh{}
	for peer, address := range addresses {
		if peer != host {
			mesh.queues[peer] = load.NewQueue[byte]()
			go writeFrames(address, mesh.queues[peer])
		}
	}
	return mesh, nil
}

// ServeConnections listens on address, and calls serve in a new goroutine for each connection.
func ServeConnections(address string, serve func(net.Conn)) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				log.Fatalf("accept on %s: %v", address, err)
			}
			go serve(connection)
		}
	}()
	return nil
}

// Send copies whole messages to the queue of peer. Everything queued during one write forms the next frame.
func (m *Mesh) Send(peer int, messages []byte) {
	if len(messages) > 0 {
		m.queues[peer].Push(messages...)
	}
}

func writeFrames(address string, queue *load.Queue[byte]) {
	connection, err := net.Dial("tcp", address)
	for err != nil {
		time.Sleep(redialInterval)
		connection, err = net.Dial("tcp", address)
	}
	var header [lengthBytes]byte
	var parts [2][]byte
	var frame net.Buffers
	queue.ConsumeBatches(func(messages []byte) {
		if err == nil {
			binary.LittleEndian.PutUint32(header[:], uint32(len(messages)))
			frame = append(parts[:0], header[:], messages)
			_, err = frame.WriteTo(connection)
		}
	})
}

func readFrames(connection net.Conn, receive func(messages []byte)) {
	defer func() { _ = connection.Close() }()
	reader := bufio.NewReaderSize(connection, readBufferBytes)
	var header [lengthBytes]byte
	var messages []byte
	for {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return
		}
		length := int(binary.LittleEndian.Uint32(header[:]))
		messages = slices.Grow(messages[:0], length)[:length]
		if _, err := io.ReadFull(reader, messages); err != nil {
			return
		}
		receive(messages)
	}
}
