package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/vfs"
)

// minFileBatchCount makes a file last for much longer than Maintain takes to create the next one.
const minFileBatchCount = 256

// computeTargetFileBytes returns the size of a new segment file. It grows with the amount written, so that a new or
// quiet host stays small, and with the size of the batches, so that Write need not create files after a sudden load.
func (l *Log) computeTargetFileBytes() int64 {
	size := int64(minSegmentBytes)
	limitBytes := max(l.writtenBytes-l.reclamation.ignoredBytes, minFileBatchCount*int64(l.meanBatchSize))
	if capacityBytes := l.reclamation.volume.CapacityBytes; capacityBytes > 0 {
		limitBytes = min(limitBytes, capacityBytes/minFilesPerVolume)
	}
	for size < l.segmentBytes && size*4 <= limitBytes {
		size *= 4
	}
	return roundUp(min(size, l.segmentBytes), l.blockBytes)
}

// getMaxFileBytes returns the size up to which Write extends a file instead of creating the next.
func (l *Log) getMaxFileBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if capacityBytes := l.reclamation.volume.CapacityBytes; capacityBytes > 0 {
		return min(l.segmentBytes, capacityBytes/minFilesPerVolume)
	}
	return l.segmentBytes
}

// countUsedBytes returns the total size of the files that hold needed segments.
func (l *Log) countUsedBytes() (usedBytes int64) {
	for _, used := range l.index.segments {
		usedBytes += used.file.size
	}
	return usedBytes
}

// reserveSpace returns where to write the next frame. Offset zero starts a segment.
func (l *Log) reserveSpace(frameBytes int64) (file *segmentFile, offset int64, err error) {
	var current *segmentFile
	if l.writeOffset > 0 {
		current = l.getNewestFile()
		if l.writeOffset+frameBytes <= current.size {
			if l.prefersNewSegment && len(l.index.segments) < maxSegmentCount {
				if spare, _ := l.takeSpare(frameBytes); spare != nil {
					return spare, 0, nil
				}
			}
			return current, l.writeOffset, nil
		}
	}
	if len(l.index.segments) >= maxSegmentCount {
		return nil, 0, fmt.Errorf("the log has reached its limit of %d segments", maxSegmentCount)
	}
	spare, targetBytes := l.takeSpare(frameBytes)
	if spare != nil {
		return spare, 0, nil
	}
	// Creating a file costs four syncs. Extending the current one costs none, and leaves that work to Maintain.
	if current != nil && l.writeOffset+frameBytes <= l.getMaxFileBytes() {
		return current, l.writeOffset, nil
	}
	if l.metadataMutex.TryLock() {
		defer l.metadataMutex.Unlock()
		file, err = l.addFile(max(targetBytes, frameBytes))
		return file, 0, err
	}
	// Maintain is doing I/O on the metadata. Extending the current file avoids waiting for it.
	if current == nil || l.writeOffset > maxSegmentBytes {
		return nil, 0, errors.New("no segment file is available until the running metadata update ends")
	}
	return current, l.writeOffset, nil
}

// takeSpare removes and returns the first available spare of at least minBytes, or returns the size for a new file.
func (l *Log) takeSpare(minBytes int64) (spare *segmentFile, targetBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	position := slices.IndexFunc(l.spares, func(file *segmentFile) bool { return !file.busy && file.size >= minBytes })
	if position < 0 {
		return nil, l.computeTargetFileBytes()
	}
	spare = l.spares[position]
	l.spares = slices.Delete(l.spares, position, position+1)
	return spare, 0
}

// releaseFile makes a file that holds nothing needed the first spare, or discards it if it has failed.
func (l *Log) releaseFile(file *segmentFile) {
	if file.failed {
		l.discardFile(file)
	} else {
		l.spares = slices.Insert(l.spares, 0, file)
	}
}

func (l *Log) discardFile(file *segmentFile) {
	l.spares = slices.DeleteFunc(l.spares, func(spare *segmentFile) bool { return spare == file })
	file.discarded, l.schedule.metadataIsStale = true, true
}

// changeDirectory runs a repeatable change that needs little space, which the reserve supplies on a full volume.
func (l *Log) changeDirectory(change func() error) error {
	return l.reserve.RunWrite(l.blockBytes, 0, change)
}

// addFile creates a sparse segment file and lists it in the metadata. The caller holds metadataMutex.
func (l *Log) addFile(size int64) (*segmentFile, error) {
	if l.unlistedFile == nil {
		l.lastFileNumber++
		name := formatSegmentName(l.lastFileNumber)
		var info vfs.FileInfo
		err := l.changeDirectory(func() (err error) {
			info, err = l.directory.createFile(name, func(file vfs.File, _ vfs.FileInfo) error { return file.Truncate(size) })
			return err
		})
		if err != nil {
			return nil, err
		}
		l.unlistedFile = &segmentFile{
			handle:     l.handles.newHandle(l.directory.joinPath(name)),
			fileRecord: fileRecord{number: l.lastFileNumber, size: size, identity: info.Identity},
		}
	}
	// After an error the metadata on disk may list the file, so it is kept for the next attempt.
	file := l.unlistedFile
	if err := l.updateMetadata(file); err != nil {
		return nil, err
	}
	l.unlistedFile = nil
	return file, nil
}

// updateMetadata writes the list of files, with addedFile if that is not nil, and then deletes the discarded files.
// The caller holds metadataMutex.
func (l *Log) updateMetadata(addedFile *segmentFile) error {
	var discardedFiles []*segmentFile
	l.metadata.files = nil
	l.mutex.Lock()
	for _, file := range l.files {
		if file.discarded {
			discardedFiles = append(discardedFiles, file)
		} else {
			l.metadata.files = append(l.metadata.files, file.fileRecord)
		}
	}
	l.mutex.Unlock()
	if addedFile != nil {
		l.metadata.files = append(l.metadata.files, addedFile.fileRecord)
	}
	if !l.deferMetadata {
		if err := l.changeDirectory(func() error { return l.directory.writeMetadata(l.metadata) }); err != nil {
			return err
		}
	}

	l.mutex.Lock()
	l.files = slices.DeleteFunc(l.files, func(file *segmentFile) bool { return slices.Contains(discardedFiles, file) })
	l.schedule.metadataIsStale = slices.ContainsFunc(l.files, func(file *segmentFile) bool { return file.discarded })
	if addedFile != nil {
		l.files = append(l.files, addedFile)
	}
	l.mutex.Unlock()
	for _, file := range discardedFiles {
		path := l.directory.joinPath(formatSegmentName(file.number))
		if err := errors.Join(file.handle.Close(), l.directory.fs.Remove(path)); err != nil {
			l.logger.Warn("cannot delete an unused segment file; the next start deletes it", "path", path, "error", err)
		}
	}
	return nil
}
