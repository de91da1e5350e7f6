package wal

import "slices"

// minFilesPerVolume bounds the size of a segment file, so that spares and relocation need little of a small volume.
const minFilesPerVolume = 32

// reclamation returns space to the filesystem, which the log otherwise keeps for reuse. A pass relocates the live
// records of all present segments, including the newest, and deletes their files. See journal/full-disk.md.
type reclamation struct {
	volume Volume
	// batchBytes counts the padded batches of the current period. isQuiet says that the previous period had few.
	batchBytes int64
	isQuiet    bool
	// ignoredBytes is the part of Log.writtenBytes that no longer counts toward the size of new files.
	ignoredBytes int64
	// lastSegment is the newest segment that the running pass empties, or zero.
	lastSegment uint64
	// lastDamagedSegment is the newest segment in which a read has found damage, or zero.
	lastDamagedSegment uint64
	// residualBytes is the dead space that the previous pass has left, and that another would not free.
	residualBytes int64
}

// Volume describes the volume that holds the log.
type Volume struct {
	CapacityBytes int64 // zero if unknown
	IsScarce      bool  // little space is free
}

// EndPeriod is to be called about once a second. If a group has been deleted and the period had few writes, it starts
// to shrink the log. A busy log reuses the space instead.
func (l *Log) EndPeriod() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r := &l.reclamation
	r.isQuiet = r.batchBytes < minSegmentBytes
	r.batchBytes = 0
	if r.isQuiet || r.volume.IsScarce && l.hasDamagedSegment() { // the frames for which these retries wait may never come
		l.schedule.resumeFrame = 0
		l.relocation.retryFrame = 0
	}
	if r.isQuiet && l.index.hasDeletion {
		l.index.hasDeletion = false
		l.meanBatchSize = 0
		r.ignoredBytes = l.writtenBytes - l.index.liveBytes
		r.residualBytes = 0
		l.startPass()
		l.discardSurplus()
	}
}

// PlanReclamation selects the files that Maintain deletes and the segments that it empties. It does no I/O.
func (l *Log) PlanReclamation(volume Volume) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r := &l.reclamation
	r.volume = volume
	if !volume.IsScarce && r.lastSegment == 0 {
		return
	}
	l.discardSurplus()
	if r.lastSegment == 0 {
		l.startPass()
	} else if !l.isInPass(l.index.segments[0]) {
		r.lastSegment = 0
		// What has died during the pass is not residual. Padding and the unused ends of files are below this bound.
		r.residualBytes = min(l.countDeadBytes(), l.index.liveBytes)
	}
}

func (l *Log) isInPass(s *segment) bool { return s.number <= l.reclamation.lastSegment }

// countDeadBytes returns the space that the needed segments occupy beyond their live records.
func (l *Log) countDeadBytes() int64 {
	deadBytes := -l.index.liveBytes
	for _, used := range l.index.segments {
		deadBytes += used.file.filledBytes
	}
	return deadBytes
}

// startPass starts a pass if that frees more than a file, and more than an eighth of what it copies.
func (l *Log) startPass() {
	r := &l.reclamation
	deadBytes := l.countDeadBytes()
	r.residualBytes = min(r.residualBytes, deadBytes, l.index.liveBytes)
	if deadBytes-r.residualBytes > l.index.liveBytes/8+l.computeTargetFileBytes() {
		r.lastSegment = l.lastFrame.segmentNumber
	}
}

// discardSurplus discards all spares but preparedSpareCount of at most the size of a new file.
func (l *Log) discardSurplus() {
	keptCount := 0
	targetBytes := l.computeTargetFileBytes()
	for _, spare := range slices.Clone(l.spares) {
		if spare.busy || spare.size <= targetBytes && keptCount < preparedSpareCount {
			keptCount++
		} else {
			l.discardFile(spare)
		}
	}
}

// NeedsWrite reports whether space can be freed only by another Write, for which an empty batch suffices. It is false
// for a busy log with enough space and no damage, where that write would delay the next batch.
func (l *Log) NeedsWrite() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	segments := l.index.segments
	switch {
	case !l.reclamation.isQuiet && !l.reclamation.volume.IsScarce && !l.hasDamagedSegment():
		return false
	case !l.isInPass(segments[0]) && l.countDeadBytes() <= preparedSpareCount*l.computeTargetFileBytes():
		return false // the files would be kept as spares
	case len(segments) == 1:
		return l.isInPass(segments[0]) && len(l.spares) > 0
	}
	return segments[0].liveBytes == 0 || len(l.relocation.piece) > 0
}
