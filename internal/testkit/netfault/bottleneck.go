package netfault

import (
	"net"
	"slices"
	"sync"
	"time"
)

// PacketBytes is the unit in which data passes a Bottleneck.
const PacketBytes = 8 << 10

// Bottleneck is a link that connections share. Its one queue takes all that they write, up to SendBufferBytes of each,
// as a deep buffer does under TCP.
type Bottleneck struct {
	BytesPerSecond int
	// Delay follows the queue.
	Delay time.Duration

	mutex  sync.Mutex
	freeAt time.Time
}

// Transmit queues size bytes, and returns the time until they have passed the link.
func (b *Bottleneck) Transmit(size int) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delay := max(time.Until(b.freeAt), 0) + time.Duration(size)*time.Second/time.Duration(b.BytesPerSecond)
	b.freeAt = time.Now().Add(delay)
	return delay + b.Delay
}

// LimitWrites returns conn with its writes passing b. They must not overlap.
func (b *Bottleneck) LimitWrites(conn net.Conn) net.Conn {
	var packet []byte
	delayed := AddDelays(conn, func() time.Duration { return b.Transmit(len(packet)) }, func() time.Duration { return 0 })
	return HookWrites(delayed, func(conn net.Conn, data []byte) (int, error) {
		for packet = range slices.Chunk(data, PacketBytes) {
			if _, err := conn.Write(packet); err != nil {
				return 0, err
			}
		}
		return len(data), nil
	})
}
