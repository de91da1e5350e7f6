package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

var errNoLog = errors.New("it holds no write-ahead log")

// Open locks the directory, creates a log in it if there is none, and recovers the log. Everything that it returns is
// durable. It returns the same Loss, or a more severe one, until a batch with a host state has been written.
func Open(options Options) (*Log, wire.StoredHost, error) {
	log, host, err := openLog(&options)
	if err != nil {
		return nil, wire.StoredHost{}, fmt.Errorf("open data directory %q: %w", options.Directory, err)
	}
	return log, host, nil
}

func (o *Options) acceptsStoredIdentity() bool { return o.ClusterID == "" && o.HostID == 0 }

// drawLogID never returns zero, which stands for an unknown log id.
func (o *Options) drawLogID() uint64 { return o.Random.Uint64() | 1 }

func (o *Options) applyDefaults() error {
	o.SegmentBytes, o.BlockBytes = cmp.Or(o.SegmentBytes, defaultSegmentBytes), cmp.Or(o.BlockBytes, defaultBlockBytes)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.RunConcurrently == nil {
		o.RunConcurrently = runSequentially
	}
	switch {
	case o.FS == nil || o.Random == nil || o.Directory == "":
		return errors.New("the options FS, Directory and Random are required")
	case o.BlockBytes < 1 || o.BlockBytes > 1<<overlapShift || o.BlockBytes > o.SegmentBytes || o.SegmentBytes > maxSegmentBytes:
		return fmt.Errorf("BlockBytes is %d and SegmentBytes is %d, expected 0 < BlockBytes <= SegmentBytes <= %d",
			o.BlockBytes, o.SegmentBytes, maxSegmentBytes)
	}
	return nil
}

func openLog(options *Options) (*Log, wire.StoredHost, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, wire.StoredHost{}, err
	}
	if !options.acceptsStoredIdentity() {
		if err := options.FS.MakeDirectory(options.Directory); err != nil {
			return nil, wire.StoredHost{}, err
		}
	}
	lock, err := options.FS.LockDirectory(options.Directory)
	if err != nil {
		return nil, wire.StoredHost{}, err
	}
	l := &Log{
		directory: directory{fs: options.FS, path: options.Directory}, lock: lock, logger: options.Logger,
		segmentBytes: int64(options.SegmentBytes), blockBytes: int64(options.BlockBytes), runConcurrently: options.RunConcurrently,
		metadataMutex: make(channelMutex, 1), manifestMutex: make(channelMutex, 1), reserve: reserve.New(options.FS, options.Directory),
		handles: &handleCache{
			openFile: func(path string) (vfs.File, error) { return vfs.OpenSynchronous(options.FS, path) },
		},
	}
	r := &recovery{directory: l.directory}
	host, err := l.initialize(r, options)
	err = errors.Join(err, r.closeFiles())
	if err != nil {
		return nil, wire.StoredHost{}, errors.Join(err, l.closeFiles(), lock.Close())
	}
	return l, host, nil
}

// prepareMetadata loads the metadata and checks it against options, or creates it in an empty directory.
func (r *recovery) prepareMetadata(options *Options) error {
	if err := r.loadMetadata(); err != nil {
		return err
	}
	stored := &r.metadata
	switch {
	case r.hasMetadata:
		matchesOptions := stored.clusterID == options.ClusterID && stored.hostID == options.HostID
		if !matchesOptions && !options.acceptsStoredIdentity() {
			return fmt.Errorf("it belongs to ClusterID %q and HostID %d, not to ClusterID %q and HostID %d",
				stored.clusterID, stored.hostID, options.ClusterID, options.HostID)
		}
		// An earlier process may have left directory changes that are visible but not durable.
		return r.directory.syncEntries()
	case options.acceptsStoredIdentity() && r.listing.holdsLog():
		return fmt.Errorf("%w: %s; start the host to rebuild it", ErrCorrupt, r.findings[0])
	case options.acceptsStoredIdentity():
		return errNoLog
	}
	*stored = metadata{clusterID: options.ClusterID, hostID: options.HostID}
	if r.listing.holdsLog() {
		return nil
	}
	stored.logID = options.drawLogID()
	if err := r.directory.recordMarkerIdentity(&r.listing, stored); err != nil {
		return err
	}
	if err := r.directory.writeMetadata(*stored); err != nil {
		return err
	}
	return r.loadMetadata()
}

func (l *Log) initialize(r *recovery, options *Options) (host wire.StoredHost, err error) {
	if err = r.prepareMetadata(options); err != nil {
		return host, err
	}
	if err = r.recoverLog(l.handles); err != nil {
		return host, err
	}
	host = r.buildStoredHost()
	l.metadata, l.marker = r.metadata, r.listing.getOldestMarker()
	l.lastSegmentNumber = max(r.scanner.maxSegmentNumber, l.marker.segmentNumber)
	if count := len(r.listing.fileNumbers); count > 0 {
		l.lastFileNumber = r.listing.fileNumbers[count-1]
	}
	for _, file := range r.metadata.files { // a new file must not take the name of a missing one
		l.lastFileNumber = max(l.lastFileNumber, file.number)
	}
	if r.detectedLoss != wire.LossNone {
		l.logger.Warn("the data directory may lack data that was durable", "directory", l.directory.path,
			"damaged", r.detectedLoss == wire.LossDamaged, "findings", strings.Join(r.findings, "; "))
		l.metadata.loss, l.metadata.lossCount = host.Loss, max(r.metadata.lossCount, r.lastFrame.acknowledgedLoss)+1
		l.metadata.copySeed = 0
		// The new loss count invalidates the seals, and Adopt would clear LossCopied after a crash.
		if r.isIncompleteCopy {
			l.metadata.loss = wire.LossDamaged
		}
	}
	if l.metadata.pendingPatches = nil; r.detectedLoss != wire.LossDamaged {
		l.metadata.pendingPatches = listPatches(r.files)
	}
	// A start after a crash needs the copies, until their frames have been written again.
	if len(r.copiedFrames) > 0 || len(l.metadata.pendingPatches) > 0 {
		l.metadata.copySeed = r.metadata.getCopySeed()
	}
	l.allowsFields = l.metadata.version == formatVersion
	l.logID, l.lossCount = l.metadata.logID, l.metadata.lossCount
	if err = l.disposeOfUnlistedFiles(r); err != nil {
		return host, err
	}
	if r.detectedLoss == wire.LossDamaged {
		if err = l.rebuildLog(r, &host, options.drawLogID()); err == nil {
			err = l.directory.removePeerFiles(&r.listing)
		}
	} else if err = l.resumePeerFile(r); err == nil {
		err = l.resumeLog(r)
	}
	nextSeed := options.Random.Uint32() | 1
	if err == nil && r.hasCopyOfRewrittenFrame() {
		l.copyRestoredFrames(r, nextSeed)
	}
	if err == nil {
		err = l.advanceMarker()
	}
	if err == nil {
		err = l.renewSeed(nextSeed)
	}
	if err == nil {
		l.openSealFile()
		l.openCopyFile()
	}
	return host, err
}

// commitRecovery atomically stores any detected loss, the present identity of all files, and the format version.
func (l *Log) commitRecovery(listing *directoryListing) error {
	if err := l.directory.recordMarkerIdentity(listing, &l.metadata); err != nil {
		return err
	}
	if err := l.updateMetadata(nil); err != nil {
		return err
	}
	return l.directory.removeExtraMarkers(listing)
}

// resumeLog continues an undamaged log. The last frame, and those that it has overlapped, may have been read from the
// page cache alone, so resumeLog writes each again, as the first frame of a new segment.
func (l *Log) resumeLog(r *recovery) (err error) {
	l.files, r.files = r.files, nil
	for i, file := range l.files {
		file.size = r.metadata.files[i].size // a larger size may not be durable
		file.filledBytes = min(file.filledBytes, file.size)
	}
	if r.detectedLoss != wire.LossNone {
		for _, file := range l.files { // the tool that copied them probably did not sync them
			if err := file.handle.useFile(vfs.File.Sync); err != nil {
				return err
			}
		}
	}
	// An earlier build must refuse the directory before it holds a record that this build has encoded.
	if r.detectedLoss != wire.LossNone || r.metadata.version < untaggedFormatVersion || r.hasNewIdentity || len(l.metadata.pendingPatches) > 0 {
		if err := l.commitRecovery(&r.listing); err != nil {
			return err
		}
	}
	if err := l.writePatches(); err != nil {
		return err
	}
	l.index = index{segments: r.index.segments, hostState: r.index.hostState, peers: r.index.peers}
	lastFrames := r.copiedFrames
	if len(lastFrames) == 0 {
		lastFrames = r.tailFrames
	}
	if len(lastFrames) == 0 {
		lastFrames = []frame{{}}
	}
	originalOrdinal := l.index.getNewestOrdinal()
	// The last copied frame may have retired the first ones, which recovery has then not replayed.
	l.index.segments = slices.Clone(l.index.segments[:max(len(l.index.segments)-len(r.copiedFrames), 0)])
	l.writtenBytes = l.countUsedBytes()
	reusableFiles, otherFiles := r.partitionUnusedFiles(l.files)
	if l.marker == r.lastFrame.getMarker() {
		// The marker proves this copy of the last frame durable. Otherwise each start without a write would add a file.
		reusableFiles, otherFiles = append(reusableFiles, otherFiles...), nil
	}
	l.spares = reusableFiles
	if len(r.copiedFrames) == 0 && (r.isLastFrameDurable || r.canOverwriteLastFrame()) && l.lacksSpaceToCopy(lastFrames) {
		l.spares = append(otherFiles, l.spares...)
		l.index.installGroups(r.groups, func(stored location) location { return stored })
		if l.lastFrame = r.lastFrame.frameHeader; r.isLastFrameDurable {
			return nil
		}
		return l.rewriteInPlace(&lastFrames[len(lastFrames)-1])
	}

	writeLastFrames := func() (err error) {
		r.rewrittenFrames, err = l.rewriteFrames(lastFrames)
		return err
	}
	if len(lastFrames) == 1 {
		err = writeLastFrames()
	} else { // the first one alone would have a new checksum, which the second does not continue
		err = l.writeToUnlistedFiles(writeLastFrames)
	}
	if err != nil {
		return err
	}
	l.spares = append(otherFiles, l.spares...)
	l.index.installGroups(r.groups, func(stored location) location {
		for i := len(lastFrames) - 1; i >= 0; i-- {
			laterCount, ordinal := uint16(len(lastFrames)-1-i), originalOrdinal
			if len(r.copiedFrames) > 0 { // each has its own segment
				ordinal -= laterCount
			}
			if stored.ordinal == ordinal && int64(stored.offset) > lastFrames[i].offset {
				stored.ordinal = l.index.getNewestOrdinal() - laterCount
				stored.offset -= uint32(lastFrames[i].offset)
				break
			}
		}
		return stored
	})
	return nil
}

// rewriteFrames writes consecutive frames again, each as the first of a new segment, and returns those writes.
func (l *Log) rewriteFrames(frames []frame) (rewritten []frame, err error) {
	for i, original := range frames {
		header := original.frameHeader
		if header.overlapCount = 0; header.number == 0 {
			header = frameHeader{number: 1, oldestFrame: 1}
		} else if i > 0 {
			header.precedingChecksum = l.lastFrame.bodyChecksum
		}
		l.writeOffset, l.frameBuffer = 0, append(make([]byte, frameHeaderBytes), original.body...)
		written, err := l.writeFrame(header, false)
		if err != nil {
			return nil, err
		}
		l.commitFrame(&written)
		rewritten = append(rewritten, written.frame)
	}
	return rewritten, nil
}

// lacksSpaceToCopy reports whether a copy of frames might take more than a small part of the reserve.
func (l *Log) lacksSpaceToCopy(frames []frame) bool {
	neededBytes := int64(len(frames)-1) * minSegmentBytes // several frames need new files
	for i := range frames {
		neededBytes += frames[i].countFrameBytes()
	}
	space, err := vfs.MeasureSpace(l.directory.fs, l.directory.path)
	if err != nil || space.FreeBytes >= neededBytes {
		return false
	}
	// A write leaves its own size in the reserve, and the new segment's file takes some space too.
	reserveBytes, err := l.reserve.GetSize()
	return neededBytes > minSegmentBytes || err == nil && space.FreeBytes+reserveBytes < 2*(neededBytes+l.blockBytes)
}

// canOverwriteLastFrame reports whether a power loss may garble the last frame, which nothing proves durable.
// Above maxUnsealedBytes, such a frame either has a copy or was never acknowledged.
func (r *recovery) canOverwriteLastFrame() bool {
	return r.hasDurableOriginal || r.hasCopyOfLastFrame() || r.lastFrame.countFrameBytes() > maxUnsealedBytes
}

// rewriteInPlace makes last durable by overwriting it with its own bytes. The next frame starts a new segment.
func (l *Log) rewriteInPlace(last *frame) error {
	handle := l.index.segments[len(l.index.segments)-1].file.handle
	data := make([]byte, last.countFrameBytes())
	err := handle.useFile(func(file vfs.File) error {
		_, err := file.ReadAt(data[:frameHeaderBytes+len(last.body)], last.offset) // the file may end in the padding
		return err
	})
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(data[frameHeaderBytes:], last.body) { // the page cache has dropped a write that had failed
		return fmt.Errorf("frame %d has changed during recovery", last.number)
	}
	return handle.writeAndSync(data, last.offset)
}

// partitionUnusedFiles splits the files that hold no replayed segment into those that may be overwritten at once, and
// those that recovery might need until the last frame is known to be durable.
func (r *recovery) partitionUnusedFiles(files []*segmentFile) (reusableFiles, otherFiles []*segmentFile) {
	retiredSegments := r.segments[:r.findSegmentOf(r.durableOldestFrame)]
	redundantFiles := r.listRedundantRewrites()
	for _, file := range files {
		holdsFile := func(s *segment) bool { return s.file == file }
		if file.filledBytes == 0 || slices.ContainsFunc(retiredSegments, holdsFile) || slices.Contains(redundantFiles, file) {
			reusableFiles = append(reusableFiles, file)
		} else if !slices.ContainsFunc(r.index.segments, holdsFile) {
			otherFiles = append(otherFiles, file)
		}
	}
	return reusableFiles, otherFiles
}

// listRedundantRewrites returns the files in which interrupted starts have written the last frame again. If one of several equal
// writes was acknowledged, the seal or the marker names it, or the power has failed since, so that the oldest is durable.
func (r *recovery) listRedundantRewrites() (files []*segmentFile) {
	if r.detectedLoss != wire.LossNone || len(r.copiedFrames) > 0 { // the seal may be invalid, or name a damaged write
		return nil
	}
	last, hasOldest := &r.lastFrame, false
	for _, first := range r.firstFrames {
		isEarlierWrite := first.segmentNumber < last.segmentNumber && first.precedingChecksum == last.precedingChecksum
		if !isEarlierWrite || !last.hasSameRecordsAs(&first.frameHeader) {
			continue
		}
		if marker := first.getMarker(); hasOldest && marker != r.storedSeal && marker != r.listing.getOldestMarker() {
			files = append(files, first.file)
		}
		hasOldest = true
	}
	return files
}

// installGroups fills an index that has no groups, passing every location through translate.
func (x *index) installGroups(groups map[wire.GroupID]recoveredGroup, translate func(location) location) {
	for _, replayed := range x.segments {
		replayed.liveBytes = 0
	}
	installLocation := func(target *location) {
		if *target = translate(*target); target.getSize() > 0 {
			x.addLiveBytes(target.ordinal, target.getSize())
		}
	}
	x.groups = make(map[wire.GroupID]*groupIndex, len(groups))
	for id, recovered := range groups {
		group := new(recovered.index)
		x.groups[id], x.groupList = group, append(x.groupList, group)
		x.hasDeletion = x.hasDeletion || group.hardState.Tombstone // the previous run may have ended before it shrank
		x.addLiveBytes(group.stateOrdinal, groupStateBytes)
		installLocation(&group.snapshot)
		for i := range group.extents {
			installLocation(&group.extents[i].location)
		}
	}
	slices.SortFunc(x.groupList, func(a, b *groupIndex) int { return cmp.Compare(a.id, b.id) })
}
