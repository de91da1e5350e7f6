package wal

import "slices"

// maxRetainedBufferBytes covers the doubled buffer of the largest batch that a host builds from small entries.
const maxRetainedBufferBytes = 12 << 20

// reserveBytes makes room for count more bytes. It at least doubles a buffer, where append would add only a quarter.
func reserveBytes(buffer []byte, count int) []byte {
	if count <= cap(buffer)-len(buffer) {
		return buffer
	}
	return slices.Grow(buffer, max(count, 2*cap(buffer)-len(buffer)))
}

// resetBuffer empties buffer for reuse. It drops a large buffer whose last use needed only a small part of it.
func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferBytes && len(buffer) < cap(buffer)/16 {
		return nil
	}
	return buffer[:0]
}
