package wal

import "slices"

// maxRetainedBufferBytes covers the doubled buffer of the largest batch that a host builds from small entries.
const maxRetainedBufferBytes = 12 << 20

// maxQuietBufferBytes is what a buffer keeps of a burst once the log is quiet.
const maxQuietBufferBytes = minSegmentBytes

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

// releaseFrameBuffer frees the buffer of a burst if the log is quiet, and one that is much larger than every frame since
// the previous call, as after a relocation. It never waits for Write.
func (l *Log) releaseFrameBuffer() {
	if !l.writeMutex.TryLock() {
		return
	}
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	isQuiet := l.reclamation.isQuiet
	hasOldFile := slices.ContainsFunc(l.overlap.spare, func(p *PendingWrite) bool { return p.written.file != l.getNewestFile() })
	l.mutex.Unlock()
	size := int64(cap(l.frameBuffer))
	isSurplus := isQuiet && size > maxQuietBufferBytes || size > 8*l.peakFrameBytes
	if l.peakFrameBytes = int64(len(l.frameBuffer)); isSurplus {
		l.frameBuffer, l.copies.buffer = nil, nil
	}
	// After a failure, an abandoned write may still run.
	if (isQuiet || isSurplus || hasOldFile) && len(l.overlap.pending) == 0 && l.writeOffset > 0 {
		l.overlap.closeSpareWrites()
	}
}

// Shrink frees the buffer of a burst, and any entry data, of a batch that has been written.
func (b *Batch) Shrink() {
	if b.Reset(); cap(b.records) > maxQuietBufferBytes {
		b.records = nil
	}
}
