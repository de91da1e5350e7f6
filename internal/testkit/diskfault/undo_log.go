package diskfault

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"sync"
)

const (
	pageBytes   = 4096
	sectorBytes = 512
)

// undoLog holds the durable size of one file, and the durable content of the pages that have changed since.
type undoLog struct {
	mutex            sync.Mutex
	link             string
	size, syncedSize int64
	// epoch counts the syncs that have begun. A sync covers only the changes that completed before it began.
	epoch, syncedEpoch uint64
	pages              map[int64][]pageChange // by offset, ascending by epoch
}

// pageChange combines the modifications of one page in one epoch.
type pageChange struct {
	epoch           uint64
	previousContent []byte
	writtenBytes    int64
	// writer is the descriptor that wrote the page last. It is nil if the page was only truncated.
	writer      *file
	isTruncated bool
	// hasFailedSync says that, as on Linux, no later sync writes the page unless it is written again.
	hasFailedSync bool
}

// savePages reads the pages from start to end before they are modified, and calls update for each.
func (l *undoLog) savePages(source io.ReaderAt, start, end int64, update func(offset int64, change *pageChange)) error {
	if start >= end {
		return nil
	}
	start -= start % pageBytes
	content := make([]byte, (end-start+pageBytes-1)/pageBytes*pageBytes)
	if _, err := source.ReadAt(content, start); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	for offset := start; offset < end; offset += pageBytes {
		changes := l.pages[offset]
		var last pageChange
		if len(changes) > 0 {
			last = changes[len(changes)-1]
		}
		if len(changes) == 0 || last.epoch != l.epoch {
			last.epoch = l.epoch
			last.previousContent = content[offset-start:][:pageBytes]
			last.writtenBytes = 0
			changes = append(changes, last)
			l.pages[offset] = changes
		}
		update(offset, &changes[len(changes)-1])
	}
	return nil
}

// beginSync returns the function that records the result of a sync. If writer is not nil, the sync leaves out the
// pages of other descriptors.
func (l *undoLog) beginSync(writer *file) (finishSync func(err error)) {
	epoch := l.epoch
	size := l.size
	l.epoch++
	return func(err error) {
		if err == nil && epoch >= l.syncedEpoch {
			l.syncedEpoch = epoch
			l.syncedSize = size
		}
		for offset, changes := range l.pages {
			count := len(changes)
			for count > 0 && changes[count-1].epoch > epoch {
				count--
			}
			if count == 0 {
				continue
			}
			switch last := &changes[count-1]; {
			case writer != nil && last.writer != nil && last.writer != writer:
			case err != nil:
				last.hasFailedSync = true
			case last.hasFailedSync:
			case count == len(changes):
				delete(l.pages, offset)
			default:
				l.pages[offset] = changes[count:]
			}
		}
	}
}

func (l *undoLog) countUnsyncedBytes() (byteCount int64) {
	for _, changes := range l.pages {
		for _, change := range changes {
			byteCount += change.writtenBytes
		}
	}
	return byteCount
}

func (l *undoLog) undoWrites(lossRate float64) error {
	if len(l.pages) == 0 && l.size == l.syncedSize {
		return nil
	}
	target, err := os.OpenFile(l.link, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	isSizeLost := rand.Float64() < lossRate
	for start, changes := range l.pages {
		last := changes[len(changes)-1]
		for offset := int64(0); offset < pageBytes && err == nil; offset += sectorBytes {
			if last.hasFailedSync || last.isTruncated && isSizeLost || rand.Float64() < lossRate {
				_, err = target.WriteAt(changes[0].previousContent[offset:][:sectorBytes], start+offset)
			}
		}
	}
	size := l.size
	if isSizeLost {
		size = l.syncedSize
	}
	return errors.Join(err, target.Truncate(size), target.Close())
}
