package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

const (
	// preparedSpareCount is 2 so that Write finds a spare while Maintain works on the other.
	preparedSpareCount = 2
	zeroFillBytes      = 256 << 10
	// Above maxZeroFillBatchBytes a batch, writing each block twice costs more than allocating it during Write.
	maxZeroFillBatchBytes = 64 << 10
)

var zeroBytes [zeroFillBytes]byte

// schedule paces maintenance. The log has no clock, so it counts frames.
type schedule struct {
	markedFrame       uint64 // named by the progress marker
	deletionFrame     uint64 // the last frame when Maintain last deleted a file, or found no surplus
	resumeFrame       uint64 // after an error, NeedsMaintenance is false before this frame
	metadataIsStale   bool
	isMarkerRequested bool // by Batch.RequestMarker
	demand            demand
}

// getIntervalFrames returns the number of frames between periodic steps: 256 with the default options.
func (l *Log) getIntervalFrames() uint64 { return uint64(max(l.segmentBytes/l.blockBytes/16, 4)) }

func (l *Log) isMarkerDue() bool {
	return l.schedule.isMarkerRequested || l.lastFrame.number >= l.schedule.markedFrame+l.getIntervalFrames()
}

// demand remembers how many segments the log has needed. Snapshots free them in bursts, so under a steady load their
// number keeps falling to a fraction of its peak.
type demand struct {
	// peakCount is the highest number in the current window, which ends at the segment endNumber.
	peakCount, previousPeakCount int
	endNumber                    uint64
	// hasDeleted says that a surplus file has been deleted. The peak before that may be one of the start, and not recur.
	hasDeleted bool
}

// demandWindowTurns is the length of a window, in multiples of the peak: a load that repeats does so sooner.
const demandWindowTurns = 4

// recordSegment notes that the segment with number has begun, and that count are needed now.
func (d *demand) recordSegment(number uint64, count int) {
	if !d.hasDeleted {
		return
	}
	if number > d.endNumber {
		d.endNumber = number + uint64(demandWindowTurns*max(d.peakCount, count))
		d.previousPeakCount, d.peakCount = d.peakCount, 0
	}
	d.peakCount = max(d.peakCount, count)
}

// hasSurplus leaves room for the number of needed segments to double or to return to its recent peak, so that a steady
// load deletes no file. That peak is void once the log is quiet, or a group has been deleted.
func (l *Log) hasSurplus() bool {
	keptCount := 2 * len(l.index.segments)
	if d := &l.schedule.demand; !l.reclamation.isQuiet && !l.index.hasDeletion {
		keptCount = max(keptCount, d.peakCount, d.previousPeakCount)
	}
	return len(l.index.segments)+len(l.spares) > keptCount+2*preparedSpareCount
}

// findUnpreparedSpare returns one of the spares that are used next, if it is too small or needs zero-filling.
func (l *Log) findUnpreparedSpare() *segmentFile {
	targetBytes := l.computeTargetFileBytes()
	for _, spare := range l.spares[:min(len(l.spares), preparedSpareCount)] {
		if spare.size < targetBytes {
			return spare
		}
	}
	if len(l.spares) > 0 && l.isZeroFillDue(l.spares[0]) {
		return l.spares[0]
	}
	return nil
}

// isZeroFillDue paces the filling of the next spare, so that it ends when three quarters of the newest segment are
// written. Filled in one burst, a spare would delay every sync for that time. See journal/wal-io.md.
func (l *Log) isZeroFillDue(spare *segmentFile) bool {
	if spare.filledBytes >= spare.size || l.meanBatchSize > maxZeroFillBatchBytes || len(l.index.segments) == 0 {
		return false
	}
	if l.reclamation.volume.IsScarce {
		return spare.filledBytes == 0 // enough for a start that can allocate nothing
	}
	current := l.getNewestFile()
	return float64(spare.filledBytes)/float64(spare.size) <= float64(l.usedSegmentBytes)/float64(current.size)*4/3
}

func (l *Log) hasUrgentMaintenance() bool {
	return len(l.spares) < preparedSpareCount || l.schedule.metadataIsStale || l.findUnpreparedSpare() != nil ||
		l.needsRelocationStep()
}

// NeedsMaintenance reports whether Maintain has work to do. It does no I/O.
func (l *Log) NeedsMaintenance() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.closed && l.lastFrame.number >= l.schedule.resumeFrame && (l.isMarkerDue() || l.hasUrgentMaintenance())
}

// Maintain does one bounded step of background work: it reads live records for Write to relocate, prepares or deletes
// a spare file, and advances the progress marker. An error leaves the log usable.
//
// A call while NeedsMaintenance is false brings the marker up to date, deletes one surplus file and closes unused
// files, so a periodic call suits a host that writes little.
func (l *Log) Maintain() error {
	l.maintainMutex.Lock()
	defer l.maintainMutex.Unlock()
	if l.closed {
		return errClosed
	}
	l.mutex.Lock()
	isIdleCall := !l.isMarkerDue() && !l.hasUrgentMaintenance()
	advancesMarker := isIdleCall || l.isMarkerDue()
	if !l.hasSurplus() {
		l.schedule.deletionFrame = l.lastFrame.number
	} else if isIdleCall || l.lastFrame.number >= l.schedule.deletionFrame+4*l.getIntervalFrames() {
		l.schedule.deletionFrame = l.lastFrame.number
		l.schedule.demand.hasDeleted = true
		l.discardFile(l.spares[len(l.spares)-1])
	}
	l.mutex.Unlock()

	if isIdleCall {
		l.handles.evictFiles(idleOpenFiles)
		l.pieceBuffer = nil
		l.releaseFrameBuffer()
	}
	err := errors.Join(l.runRelocationStep(), l.clearRepairedLoss(), l.maintainFileList(), l.prepareSpare())
	if advancesMarker {
		err = errors.Join(err, l.advanceMarker())
	}
	if err != nil {
		l.mutex.Lock()
		l.schedule.resumeFrame = l.lastFrame.number + l.getIntervalFrames()
		l.mutex.Unlock()
		return fmt.Errorf("maintain the write-ahead log: %w", err)
	}
	return nil
}

// maintainFileList adds a missing spare, and deletes the discarded files.
func (l *Log) maintainFileList() error {
	l.mutex.Lock()
	needsSpare, isStale := len(l.spares) < preparedSpareCount, l.schedule.metadataIsStale
	targetBytes := l.computeTargetFileBytes()
	l.mutex.Unlock()
	if !needsSpare && !isStale {
		return nil
	}
	l.metadataMutex.Lock()
	defer l.metadataMutex.Unlock()
	if !needsSpare {
		return l.updateMetadata(nil)
	}
	file, err := l.addFile(targetBytes)
	if err == nil {
		l.mutex.Lock()
		l.spares = append(l.spares, file)
		l.mutex.Unlock()
	}
	return err
}

// prepareSpare extends a spare to the target size, or zero-fills one piece of it. A later Write to a filled block
// changes no filesystem metadata, which makes its sync much faster.
func (l *Log) prepareSpare() error {
	l.mutex.Lock()
	spare := l.findUnpreparedSpare()
	if spare == nil {
		l.mutex.Unlock()
		return nil
	}
	spare.busy = true
	size, filledBytes := max(spare.size, l.computeTargetFileBytes()), spare.filledBytes
	l.mutex.Unlock()

	var err error
	if size > spare.size {
		err = l.extendSpare(spare, size)
	} else {
		piece := zeroBytes[:min(size-filledBytes, zeroFillBytes)]
		err = l.writeBlocks(spare.handle, piece, filledBytes)
		filledBytes += int64(len(piece))
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if spare.busy, spare.filledBytes = false, filledBytes; err != nil {
		l.discardFile(spare)
	}
	return err
}

// extendSpare records the new size before any frame depends on it, so that recovery notices a truncated file.
func (l *Log) extendSpare(spare *segmentFile, size int64) error {
	if err := spare.handle.truncateAndSync(size); err != nil {
		return err
	}
	l.metadataMutex.Lock()
	defer l.metadataMutex.Unlock()
	l.mutex.Lock()
	spare.size = size
	l.mutex.Unlock()
	return l.updateMetadata(nil)
}

// CheckDirectory fails if the next start would not find the log, as after a deletion of the directory or of one of its files.
// Writes to the open files would still succeed, so they then fail too, until a later call succeeds.
func (l *Log) CheckDirectory() error {
	l.maintainMutex.Lock()
	defer l.maintainMutex.Unlock()
	_, err := l.directory.fs.Stat(l.directory.joinPath(l.marker.formatName())) // the only file that is never created again
	if err == nil {
		err = l.checkListedFiles()
	}
	if err != nil {
		err = fmt.Errorf("check the data directory: %w", err)
	} else if _, sealErr := l.directory.fs.Stat(l.directory.joinPath(sealName)); errors.Is(sealErr, fs.ErrNotExist) {
		l.seals.isUnlinked.Store(true)
	}
	l.checkCopyFile()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.directoryErr = err
	return err
}

// checkListedFiles fails if the metadata, or a segment file that it lists, is missing. It discards a missing spare.
func (l *Log) checkListedFiles() error {
	l.mutex.Lock()
	files := slices.Clone(l.files)
	l.mutex.Unlock()
	// The listing only saves calls of Stat. It may fail for lack of a descriptor, or miss a file that is being replaced.
	listing, _ := l.directory.listFiles()
	for _, file := range files {
		if _, isPresent := slices.BinarySearch(listing.fileNumbers, file.number); isPresent {
			continue
		}
		_, err := l.directory.fs.Stat(file.handle.path)
		l.mutex.Lock()
		if errors.Is(err, fs.ErrNotExist) && slices.Contains(l.spares, file) {
			l.discardFile(file)
		}
		isDiscarded := file.discarded // Write may have deleted it meanwhile
		l.mutex.Unlock()
		if err != nil && !isDiscarded {
			return err
		}
	}
	if listing.hasMetadata {
		return nil
	}
	_, err := l.directory.fs.Stat(l.directory.joinPath(metadataName))
	return err
}

// advanceMarker durably renames the progress marker after the last frame.
func (l *Log) advanceMarker() error {
	l.mutex.Lock()
	marker := l.lastFrame.getMarker()
	l.schedule.markedFrame, l.schedule.isMarkerRequested = marker.frameNumber, false
	l.mutex.Unlock()
	if marker == l.marker {
		return nil
	}
	err := l.changeDirectory(func() error {
		return l.directory.fs.Rename(l.directory.joinPath(l.marker.formatName()), l.directory.joinPath(marker.formatName()))
	})
	if err != nil {
		return err
	}
	l.marker = marker
	return l.directory.syncEntries()
}
