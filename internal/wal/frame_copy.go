package wal

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// After a power loss, a damaged last frame without a durable seal looks like a torn one. Syncing the seal would double the
// latency of a write, so a copy of the frame goes to a second file instead, concurrently with the frame. Recovery takes the
// invalid last frames from their copies, which is correct for a torn frame too. See journal/bugs/damage-that-resembles-a-torn-tail.md.
const (
	copyFileName = "frame-copies"
	// A frame above maxCopyBytes syncs its seal instead, so that large entries are written once. See also Batch.RequireCopy.
	maxCopyBytes = 1 << 20
)

// getCopySeed stands for the file number in the header checksums of copies. Without a copySeed, they become
// invalid together with the seals, because they may be from a later state of the log. It never returns zero.
func (m *metadata) getCopySeed() uint32 { return cmp.Or(m.copySeed, m.computeSealSeed(), 1) }

// byteRange is the part of a file from start up to end. The zero value is empty.
type byteRange struct{ start, end int64 }

// selectDisjointRange returns byteCount bytes at offset zero if those end before r, and otherwise directly after r.
func (r byteRange) selectDisjointRange(byteCount int64) byteRange {
	if byteCount > r.start {
		return byteRange{r.end, r.end + byteCount}
	}
	return byteRange{0, byteCount}
}

// copyWriter is the state of the file of copies. writeMutex guards it.
type copyWriter struct {
	handle    *cachedHandle // nil if the file could not be created
	seed      uint32
	fileBytes int64
	lastCopy  byteRange // of the last sealed frame; empty if a durable seal or the progress marker covers that
	buffer    []byte
	// isRequired is Batch.requiresCopy of the batch that is being written.
	isRequired bool
	// predecessor, unless its number is zero, is an unsealed frame that starts buffer, and joins the next copy.
	predecessor frameHeader
	// CheckDirectory sets needsNewFile if the file is missing, or if hasCreationFailed.
	needsNewFile, hasCreationFailed atomic.Bool
}

// copyResult is the outcome of copying a frame. Without an error, an empty range means that no copy was made.
type copyResult struct {
	byteRange
	frameStart int64 // after the predecessor's copy
	err        error
}

// RunOnTwoGoroutines is the Options.RunConcurrently of a real host.
func RunOnTwoGoroutines(first, second func()) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(second)
	first()
}

func runSequentially(first, second func()) {
	first()
	second()
}

// renewSeed gives the copies and seals of this run a seed of their own, once the progress marker covers the last frame. A
// restore that leaves their files in place then invalidates them, even if it changes no file's identity.
func (l *Log) renewSeed(seed uint32) error {
	l.metadata.copySeed = seed
	err := l.updateMetadata(nil)
	if !reserve.IsVolumeFull(err) {
		return err
	}
	stored, err := l.directory.readMetadata() // it has either seed
	l.metadata.copySeed = stored.copySeed
	return cmp.Or(err, l.directory.syncEntries())
}

// hasCopyOfRewrittenFrame reports whether the start is about to supersede a copy. That may be the only other durable write of its
// frame, even if recovery has read a valid one: an interrupted start may have restored that into the page cache alone.
func (r *recovery) hasCopyOfRewrittenFrame() bool {
	return len(r.rewrittenFrames) > 0 && slices.ContainsFunc(r.copies, func(c frame) bool { return c.number >= r.rewrittenFrames[0].number })
}

// copyRestoredFrames copies r.rewrittenFrames, so that a frame with a copy keeps one. The progress marker is about to supersede
// the old copies, and renewSeed follows that, so it writes one set for each seed. After a failure, the marker still reveals
// damage to those frames.
func (l *Log) copyRestoredFrames(r *recovery, nextSeed uint32) {
	last := &r.copies[len(r.copies)-1]
	oldCopies, copyBytes := byteRange{r.copies[0].offset, last.offset + last.countFrameBytes()}, int64(0)
	for _, restored := range r.rewrittenFrames {
		copyBytes += 2 * restored.countFrameBytes()
	}
	target, data := oldCopies.selectDisjointRange(copyBytes), make([]byte, copyBytes)
	offset := target.start
	for _, seed := range []uint32{l.metadata.getCopySeed(), nextSeed} {
		for _, restored := range r.rewrittenFrames {
			restored.encodeInto(data[offset-target.start:], uint64(seed), offset)
			copy(data[offset-target.start+frameHeaderBytes:], restored.body)
			offset += restored.countFrameBytes()
		}
	}
	handle := l.handles.newHandle(l.directory.joinPath(copyFileName))
	if err := errors.Join(handle.writeAndSync(data, target.start), handle.Close()); err != nil {
		l.logger.Warn("cannot copy the rewritten frames", "path", handle.path, "error", err)
		l.copies.needsNewFile.Store(!reserve.IsVolumeFull(err))
		return
	}
	l.copies.lastCopy = target
}

// openCopyFile reuses the file of the previous run, once the progress marker covers the last frame.
func (l *Log) openCopyFile() {
	c, path := &l.copies, l.directory.joinPath(copyFileName)
	c.seed = l.metadata.getCopySeed()
	if info, err := l.directory.fs.Stat(path); err == nil {
		c.handle, c.fileBytes = l.handles.newHandle(path), info.Size
	} else {
		l.replaceCopyFile()
	}
}

func (l *Log) replaceCopyFile() {
	c, d := &l.copies, l.directory
	_ = c.closeFile() // each write has reported its error
	err := d.removeIfPresent(copyFileName)
	if err == nil {
		_, err = d.createFile(copyFileName, func(vfs.File, vfs.FileInfo) error { return nil })
	}
	if err == nil {
		err = d.syncEntries()
	}
	if err == nil {
		c.handle = l.handles.newHandle(d.joinPath(copyFileName))
	}
	if hadFailed := c.hasCreationFailed.Swap(err != nil); err != nil && !hadFailed {
		l.logger.Warn("each write takes two consecutive syncs until a file can be created", "path", d.joinPath(copyFileName), "error", err)
	}
}

func (l *Log) checkCopyFile() {
	_, err := l.directory.fs.Stat(l.directory.joinPath(copyFileName))
	if errors.Is(err, fs.ErrNotExist) || l.copies.hasCreationFailed.Load() {
		l.copies.needsNewFile.Store(true)
	}
}

func (c *copyWriter) closeFile() error {
	handle := c.handle
	if c.handle, c.fileBytes = nil, 0; handle == nil {
		return nil
	}
	return handle.Close()
}

// writeWithCopy is writeToSegment for l.frameBuffer, which holds written, and sets written.copied.
func (l *Log) writeWithCopy(written *writtenFrame) (err error) {
	l.runConcurrently(
		func() { err = l.writeToSegment(written.file, l.frameBuffer, written.offset) },
		func() { written.copied = l.copyFrame(&written.frameHeader) },
	)
	return err
}

// retainPredecessor precedes the encoding of a sealed frame. A commit may wait for its seal because of the last frame, which is
// then as repairable as if it had been sealed itself.
func (l *Log) retainPredecessor() {
	if s, c := &l.seals, &l.copies; s.isLastFrameUnsealed && s.isLastFrameBuffered && len(l.frameBuffer) > 0 && len(l.frameBuffer) < maxCopyBytes {
		c.predecessor, c.buffer = l.lastFrame, append(reserveBytes(resetBuffer(c.buffer), len(l.frameBuffer)), l.frameBuffer...)
	}
}

// copyFrame makes a copy of l.frameBuffer durable, without overwriting that of the last sealed frame. The file stays below
// three times the largest copy, and shrinks when the log is quiet or space is scarce.
func (l *Log) copyFrame(header *frameHeader) copyResult {
	c, frameBytes := &l.copies, header.countFrameBytes()
	if c.lastCopy.end == 0 && c.needsNewFile.Swap(false) {
		l.replaceCopyFile()
	}
	limitBytes := min(maxCopyBytes, l.getMaxFileBytes()/4)
	if c.handle == nil || c.needsNewFile.Load() || l.deferMetadata || frameBytes > limitBytes && !c.isRequired {
		return copyResult{}
	}
	var precedingBytes int64
	if c.predecessor.number != 0 && c.predecessor.countFrameBytes()+frameBytes <= limitBytes {
		precedingBytes = c.predecessor.countFrameBytes()
	}
	target := c.lastCopy.selectDisjointRange(precedingBytes + frameBytes)
	l.mutex.Lock()
	isQuiet, isScarce := l.reclamation.isQuiet, l.reclamation.volume.IsScarce
	l.mutex.Unlock()
	keptBytes := min(minSegmentBytes, limitBytes)
	if isScarce && target.end > keptBytes && !c.isRequired {
		return copyResult{}
	}
	var err error
	if (isQuiet || isScarce) && c.fileBytes > keptBytes && max(target.end, c.lastCopy.end) <= keptBytes {
		c.fileBytes, c.buffer, err = keptBytes, slices.Clone(c.buffer[:precedingBytes]), c.handle.truncateAndSync(keptBytes)
	}
	if err == nil {
		c.fileBytes, c.buffer = max(c.fileBytes, target.end), append(reserveBytes(c.buffer[:precedingBytes], len(l.frameBuffer)), l.frameBuffer...)
		if precedingBytes > 0 {
			c.predecessor.encodeInto(c.buffer, uint64(c.seed), target.start)
		}
		header.encodeInto(c.buffer[precedingBytes:], uint64(c.seed), target.start+precedingBytes)
		err = c.handle.writeAndSync(c.buffer, target.start)
	}
	if reserve.IsVolumeFull(err) || errors.Is(err, syscall.EMFILE) { // the seal needs neither space nor a descriptor
		return copyResult{}
	}
	if err != nil {
		c.needsNewFile.Store(true)
	}
	return copyResult{byteRange: target, frameStart: target.start + precedingBytes, err: err}
}

// canReplace reports whether h is the successor of last, or a later write under the same frame number.
func (h *frameHeader) canReplace(last *frameHeader) bool {
	if h.number == last.number {
		return h.segmentNumber > last.segmentNumber && h.precedingChecksum == last.precedingChecksum
	}
	return h.number == last.number+1 && h.segmentNumber >= last.segmentNumber && h.precedingChecksum == last.bodyChecksum
}

// hasValidRecords detects a copy that a retry has partly overwritten. The two differ only in their records' checksums, which
// can cancel out in that of the body.
func (f *frame) hasValidRecords() bool {
	body := f.body
	for record := cutRecord(body); isRecordValid(record, f.segmentNumber); record = cutRecord(body) {
		body = body[len(record):]
	}
	return len(body) == 0
}

// readCopies returns the valid copies, and the highest frame number of any copy. An unreadable copy counts as an invalid one.
func (r *recovery) readCopies() (copies []frame, maxFrameNumber uint64, err error) {
	path, handles := r.directory.joinPath(copyFileName), &handleCache{openFile: r.directory.fs.OpenReadOnly}
	info, err := r.directory.fs.Stat(path)
	r.copyFile = &segmentFile{
		handle:     handles.newHandle(path),
		fileRecord: fileRecord{number: uint64(r.metadata.getCopySeed()), size: min(info.Size, math.MaxUint32)},
	}
	scanner := frameScanner{logID: r.metadata.logID}
	scanner.selectFile(r.copyFile)
	for hasNext := err == nil; hasNext; {
		var next frame
		if next, hasNext, err = scanner.readFrame(0); hasNext && next.hasValidRecords() {
			next.body = slices.Clone(next.body)
			copies = append(copies, next)
		}
	}
	r.maxCopySegment = scanner.maxSegmentNumber
	// A later write must outrank the copy of a failed one.
	r.scanner.maxSegmentNumber = max(r.scanner.maxSegmentNumber, scanner.maxSegmentNumber)
	if vfs.IsDataLoss(err) {
		err = nil
	}
	return copies, scanner.maxFrameNumber, err
}

// selectCopyChain returns the consecutive copies that can replace last as the end of the log, each the latest write of its frame.
func selectCopyChain(copies []frame, last frameHeader) (chain []frame) {
	for {
		var latest frame
		for _, next := range copies {
			if next.canReplace(&last) && next.segmentNumber > latest.segmentNumber {
				latest = next
			}
		}
		if latest.number == 0 {
			return chain
		}
		chain, last = append(chain, latest), latest.frameHeader
	}
}

// selectChainAfterRewrite returns the copies that follow the last valid frame, if an interrupted start has restored that from
// its own copy. The rewrite has another checksum than the one that those copies continue.
func (r *recovery) selectChainAfterRewrite(copies []frame) []frame {
	if len(r.tailFrames) == 0 {
		return nil
	}
	last := &r.tailFrames[len(r.tailFrames)-1]
	if !r.listing.getOldestMarker().isBefore(last.getMarker()) { // the start has completed, without those copies
		return nil
	}
	for _, original := range copies {
		if original.segmentNumber >= last.segmentNumber || !last.hasSameRecordsAs(&original.frameHeader) {
			continue
		}
		if chain := selectCopyChain(copies, original.frameHeader); len(chain) > 0 && chain[0].number > last.number {
			chain[0].precedingChecksum = last.bodyChecksum
			return chain
		}
	}
	return nil
}

// hasSameRecordsAs reports whether other is the header of a write of f, to any segment.
func (f *frame) hasSameRecordsAs(other *frameHeader) bool {
	if f.number != other.number || f.bodyBytes != other.bodyBytes {
		return false
	}
	body := slices.Clone(f.body)
	sealRecords(body, other.segmentNumber)
	return wire.UpdateChecksum(other.precedingChecksum, body) == other.bodyChecksum
}

// addCopiedFrames ends r.segments with one for each copy of an invalid frame after last. If they do not reach the latest write
// that may have been acknowledged, the damage is still reported.
func (r *recovery) addCopiedFrames(last frameHeader, sealed *progressMarker) error {
	if len(r.listing.markers) != 1 { // as in readSealedFrame
		return nil
	}
	copies, maxFrameNumber, err := r.readCopies()
	if r.copies = copies; maxFrameNumber > sealed.frameNumber+1 {
		*sealed = progressMarker{frameNumber: maxFrameNumber - 1}
	}
	// The frames after a failed write may be valid, although its retry has superseded them.
	for _, tail := range slices.Backward(r.tailFrames) {
		if slices.ContainsFunc(copies, func(c frame) bool { return c.number == tail.number && c.canReplace(&tail.frameHeader) }) {
			last = tail.frameHeader
		}
	}
	chain := selectCopyChain(copies, last)
	if len(chain) == 0 {
		chain = r.selectChainAfterRewrite(copies)
	}
	if err != nil || len(chain) == 0 {
		// A copy from a later segment that continues nothing follows a retry that was durable.
		isRetry := func(c frame) bool { return c.segmentNumber > last.segmentNumber && c.number <= last.number+1 }
		if r.detectedLoss == wire.LossNone && slices.ContainsFunc(copies, isRetry) {
			r.reportLoss(wire.LossDamaged, "only superseded writes up to frame %d are valid", last.number)
		}
		return err
	}
	end := chain[len(chain)-1].getMarker()
	if end.frameNumber < maxFrameNumber { // that frame may have been acknowledged too
		r.reportLoss(wire.LossDamaged, "frame %d and its copy are invalid, and so is its predecessor", maxFrameNumber)
	}
	// Copies of a superseded write are no part of the log.
	if durable := selectLaterMarker(*sealed, r.listing.getOldestMarker()); end.frameNumber < durable.frameNumber || !end.isBefore(durable) {
		r.copiedFrames = chain
		for _, copied := range chain {
			r.addSegment(&segment{file: r.copyFile, number: copied.segmentNumber, firstFrame: copied.number})
		}
	}
	return nil
}

// hasCopyOfLastFrame reports whether the next recovery could restore r.lastFrame. A detected loss invalidates the copies.
func (r *recovery) hasCopyOfLastFrame() bool {
	return r.detectedLoss == wire.LossNone && slices.ContainsFunc(r.copies, func(c frame) bool { return c.frameHeader == r.lastFrame.frameHeader })
}

// adoptCopyFile makes the copies durable and preserves their seed, or removes them if recovery ignores them.
func (r *recovery) adoptCopyFile() error {
	d := r.directory
	if len(r.listing.markers) != 1 {
		r.metadata.copySeed = 0
		return d.removeIfPresent(copyFileName)
	}
	r.metadata.copySeed = r.metadata.getCopySeed()
	if err := vfs.SyncFile(d.fs, d.joinPath(copyFileName)); !vfs.IsDataLoss(err) {
		return err
	}
	return nil
}
