package apply

import "bytes"

// arenaChunkBytes bounds the memory that a retained entry keeps alive besides its own.
const arenaChunkBytes = 4 << 10

// arena copies the data that a state machine is given, since the log and the peers' queues may still hold the original.
// It never reuses memory, so the copies stay valid.
type arena struct{ unused []byte }

func (a *arena) cloneBytes(data []byte) []byte {
	if len(data) == 0 || len(data) > arenaChunkBytes/8 {
		return bytes.Clone(data)
	}
	if len(data) > len(a.unused) {
		a.unused = make([]byte, arenaChunkBytes)
	}
	clone := a.unused[:len(data):len(data)]
	a.unused = a.unused[copy(clone, data):]
	return clone
}
