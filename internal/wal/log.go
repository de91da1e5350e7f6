// Package wal is the write-ahead log that all groups of a host share. docs/internals/disk-format.md describes its files.
//
// The package is passive and deterministic: it starts a goroutine only through Options.RunConcurrently, reads no clock
// and draws randomness only from Options.Random.
package wal

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

var (
	// ErrUnavailable reports entries or a snapshot that are compacted, truncated or absent.
	ErrUnavailable = errors.New("not in the write-ahead log")
	// ErrCorrupt reports stored data that failed its checksum, is malformed, or is lost to the filesystem.
	ErrCorrupt = errors.New("write-ahead log is corrupt")

	errClosed = errors.New("write-ahead log is closed")
)

const (
	defaultSegmentBytes = 16 << 20
	defaultBlockBytes   = 4 << 10
	minSegmentBytes     = 256 << 10 // the size of a new log's first segments, unless Options.SegmentBytes is smaller
	maxSegmentBytes     = 1 << 30
	maxBatchBytes       = 1 << 30
	maxSegmentCount     = 1<<16 - 1 // a location names its segment with 16 bits
)

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string
	// ClusterID and HostID must match the stored values. If both are zero, Open accepts the stored values and does not
	// create a log.
	ClusterID    string
	HostID       wire.HostID
	SegmentBytes int // the size to which segments grow; default 16 MiB
	BlockBytes   int // the alignment of every write; default 4 KiB
	Random       *rand.Rand
	Logger       *slog.Logger // optional
	// RunConcurrently calls both functions, and returns when both have. The default calls one after the other.
	RunConcurrently func(first, second func())
}

// segmentFile is a file that holds one segment after another.
type segmentFile struct {
	fileRecord
	handle      *cachedHandle
	filledBytes int64 // length of the prefix that has been written at least once
	busy        bool  // a spare on which Maintain is doing I/O
	failed      bool  // a write, a sync or a checksum failed, so the file is never reused
	discarded   bool  // the next metadata update omits and then deletes the file
	// patches replace damaged frames until Open has written them.
	patches []patch
}

// segment is a run of consecutive frames that starts at offset 0 of its file.
type segment struct {
	file       *segmentFile
	number     uint64
	firstFrame uint64
	liveBytes  int64
}

// Log is an open write-ahead log. Write, Maintain and the read methods may run concurrently with each other.
//
// The lock order is writeMutex, maintainMutex, metadataMutex, mutex. Write waits for metadataMutex only to raise the
// format version, and mutex is never held during I/O.
type Log struct {
	directory                directory
	lock                     io.Closer
	handles                  *handleCache
	reserve                  *reserve.File
	logger                   *slog.Logger
	segmentBytes, blockBytes int64
	logID                    uint64
	lossCount                uint32
	runConcurrently          func(first, second func())

	writeMutex        sync.Mutex
	frameBuffer       []byte
	peakFrameBytes    int64 // since the last releaseFrameBuffer
	writeOffset       int64 // in the newest segment; 0 if the next frame must start a segment
	lastSegmentNumber uint64
	prefersNewSegment bool // the newest segment is to be emptied
	allowsFields      bool // the durable metadata has formatVersion
	staging           staging
	overlap           overlap
	seals             sealWriter
	copies            copyWriter
	// peerFile holds the durable peer states that the next frame must include.
	peerFile             peerFile
	nextPeerFileIndex    int      // in peerFileNames, of the only file that a write may have left invalid
	durablePeerFileNames []string // their directory entries have been synced
	indexErr             error    // set if the index lacks part of a durable frame

	maintainMutex sync.Mutex
	marker        progressMarker
	// pieceBuffer holds the encodings of relocation.piece. Write consumes a piece before Maintain reads the next.
	pieceBuffer []byte
	// incompleteGroups have had a lost record since clearRepairedLoss last ran.
	incompleteGroups []*groupIndex
	// mayHaveStoredLoss says that the durable metadata may have been written with hasLostRecord.
	mayHaveStoredLoss bool

	manifestMutex channelMutex // held during a change of the quarantine, before mutex

	metadataMutex  channelMutex
	metadata       metadata
	deferMetadata  bool         // set while a damaged log is rebuilt, which one metadata update then commits
	unlistedFile   *segmentFile // created, but the metadata update that lists it failed
	lastFileNumber uint64

	mutex            sync.Mutex
	index            index
	files            []*segmentFile // all that the metadata lists
	spares           []*segmentFile // the files that hold no needed frame, in order of use
	lastFrame        frameHeader
	writtenBytes     int64  // recovered, or written since
	usedSegmentBytes int64  // of the newest segment
	meanBatchSize    int    // exponential moving average, in bytes; overlapping batches count as one
	retiredCount     uint64 // of segments; tells a reader that a file may have been reused
	schedule         schedule
	relocation       relocation
	reclamation      reclamation
	damagedGroups    []wire.GroupID
	directoryErr     error // the result of CheckDirectory
	closed           bool
}

// DiskBytes returns the total size of the segment files.
func (l *Log) DiskBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var totalBytes int64
	for _, file := range l.files {
		totalBytes += file.size
	}
	return totalBytes
}

// LocateLastFrame returns where the last call of Write has stored its frame, so that a test can damage that.
func (l *Log) LocateLastFrame() (path string, start, end int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getNewestFile().handle.path, l.usedSegmentBytes - l.lastFrame.countFrameBytes(), l.usedSegmentBytes
}

// GetReserve returns the disk space that the log uses when the volume is full.
func (l *Log) GetReserve() *reserve.File { return l.reserve }

// Close waits for Write and Maintain to return, records that the last batch is durable, and releases the directory.
// It first retires the segments with repaired damage. Further calls return nil.
func (l *Log) Close() error {
	if err := l.finishRetirement(); err != nil {
		l.logger.Warn("a damaged segment remains, so the next start may report a loss", "directory", l.directory.path, "error", err)
	}
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.maintainMutex.Lock()
	defer l.maintainMutex.Unlock()
	l.mutex.Lock()
	wasClosed := l.closed
	l.closed = true
	l.mutex.Unlock()
	if wasClosed {
		return nil
	}
	return errors.Join(l.clearRepairedLoss(), l.advanceMarker(), l.closeFiles(), l.lock.Close())
}

func (l *Log) closeFiles() error {
	l.overlap.closeSpareWrites()
	err := errors.Join(closeSegmentFiles(l.files), l.seals.closeFile(), l.copies.closeFile())
	if l.unlistedFile != nil {
		err = errors.Join(err, l.unlistedFile.handle.Close())
	}
	return err
}

func closeSegmentFiles(files []*segmentFile) (err error) {
	for _, file := range files {
		err = errors.Join(err, file.handle.Close())
	}
	return err
}

func roundUp(value, multiple int64) int64 { return (value + multiple - 1) / multiple * multiple }
