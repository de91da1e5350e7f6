package wal

import "iter"

// WriteAtomically stores all of batches or none, whatever their total size. They go to new files, which one metadata
// update then lists. No other method may run meanwhile. After an error the log must be closed.
func (l *Log) WriteAtomically(batches iter.Seq[*Batch]) error {
	return l.writeToUnlistedFiles(func() error {
		var retiredFiles []*segmentFile
		for batch := range batches {
			if err := l.Write(batch); err != nil {
				return err
			}
			retiredFiles, l.spares = append(retiredFiles, l.spares...), nil
		}
		l.spares = retiredFiles
		return nil
	})
}

// writeToUnlistedFiles calls writeFrames, and then makes all its frames visible with one metadata update.
func (l *Log) writeToUnlistedFiles(writeFrames func() error) (err error) {
	listedFrame := l.lastFrame
	defer func() {
		if err != nil { // a progress marker beyond the listed files would make the next start report damage
			l.lastFrame = listedFrame
		}
	}()
	// The metadata on disk may list a spare, and a frame in it would be visible.
	spares := l.spares
	l.deferMetadata, l.writeOffset, l.spares = true, 0, nil
	if err = writeFrames(); err != nil {
		return err
	}
	l.deferMetadata, l.spares = false, append(spares, l.spares...)
	return l.updateMetadata(nil)
}
