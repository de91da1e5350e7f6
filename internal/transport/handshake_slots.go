package transport

import (
	"sync"
	"time"
)

// A connection may send nothing for the election timeout divided by silenceDivisor while others wait for its slot.
// A peer sends its first bytes right after the connection's last handshake packet, whatever the distance.
const silenceDivisor = 4

// handshakeSlots bounds the accepted connections whose dialers have not been identified as peers, and so the file
// descriptors that other programs can hold through the peer port.
//
// While no slot is free, connections wait in the kernel's backlog. Closing them instead would make a peer among them
// report this host as down.
type handshakeSlots struct {
	slots chan struct{}

	mutex      sync.Mutex
	acceptedAt map[*socket]time.Time
}

func newHandshakeSlots(count int) *handshakeSlots {
	return &handshakeSlots{slots: make(chan struct{}, count), acceptedAt: map[*socket]time.Time{}}
}

// acquireSlot waits for a slot for conn. Meanwhile it closes the connections that have sent nothing for maxSilence, so
// that a backlog of those ends within a peer's dial. It reports false if closing is closed first.
func (h *handshakeSlots) acquireSlot(conn *socket, maxSilence time.Duration, closing <-chan struct{}) bool {
	for {
		select {
		case h.slots <- struct{}{}:
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.acceptedAt[conn] = time.Now()
			return true
		case <-time.After(maxSilence):
			for _, silent := range h.listSilentSockets(maxSilence) {
				silent.abort()
			}
		case <-closing:
			return false
		}
	}
}

func (h *handshakeSlots) listSilentSockets(maxSilence time.Duration) (silent []*socket) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for conn, acceptedAt := range h.acceptedAt {
		if conn.readBytes.Load() == 0 && time.Since(acceptedAt) >= maxSilence {
			silent = append(silent, conn)
		}
	}
	return silent
}

// releaseSlot frees the slot of conn, if it has one.
func (h *handshakeSlots) releaseSlot(conn *socket) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if _, hasSlot := h.acceptedAt[conn]; hasSlot {
		delete(h.acceptedAt, conn)
		<-h.slots
	}
}
