package wal

import "errors"

// closingPieceBytes is how much one write of Close relocates. No batch waits for it.
const closingPieceBytes = 4 << 20

// scheduleRetirement extends the pass to a damaged segment, whose file is then deleted. Until then recovery would report
// its invalid frame as a loss, even if the frame holds no live record. Segments retire in order, so all older ones do too.
func (l *Log) scheduleRetirement(damaged *segment) {
	r := &l.reclamation
	damaged.file.failed = true
	r.lastDamagedSegment = max(r.lastDamagedSegment, damaged.number)
	r.lastSegment = max(r.lastSegment, damaged.number)
}

func (l *Log) hasDamagedSegment() bool {
	return l.index.segments[0].number <= l.reclamation.lastDamagedSegment
}

// HasDamagedSegment reports whether recovery still needs a segment in which a read has found damage. It does no I/O.
func (l *Log) HasDamagedSegment() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.closed && l.hasDamagedSegment()
}

// finishRetirement empties and retires the segments up to the last damaged one. It fails if a damaged record is still live.
func (l *Log) finishRetirement() error {
	for l.HasDamagedSegment() {
		l.maintainMutex.Lock()
		l.mutex.Lock()
		l.relocation.retryFrame = 0
		l.mutex.Unlock()
		err := errors.Join(l.maintainFileList(), l.relocatePiece(closingPieceBytes))
		l.maintainMutex.Unlock()
		if err == nil {
			err = l.Write(&Batch{})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
