package wal

import "iter"

// WriteAtomically stores all of batches or none, whatever their total size. They go to new files, which one metadata
// update then lists. No other method may run meanwhile. After an error the log must be closed.
func (l *Log) WriteAtomically(batches iter.Seq[*Batch]) (err error) {
	listedFrame := l.lastFrame
	defer func() {
		if err != nil { // a progress marker beyond the listed files would make the next start report damage
			l.lastFrame = listedFrame
		}
	}()
	l.deferMetadata = true
	l.writeOffset = 0
	var spares []*segmentFile
	for batch := range batches {
		// The metadata on disk may list a spare, and a frame in it would be visible.
		spares = append(spares, l.spares...)
		l.spares = nil
		if err := l.Write(batch); err != nil {
			return err
		}
	}
	l.spares = append(spares, l.spares...)
	l.deferMetadata = false
	return l.updateMetadata(nil)
}
