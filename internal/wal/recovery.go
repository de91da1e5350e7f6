package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// recovery reads a data directory without changing it.
type recovery struct {
	directory    directory
	listing      directoryListing
	metadata     metadata
	hasMetadata  bool // the metadata file is valid
	files        []*segmentFile
	scanner      frameScanner
	copyFile     *segmentFile // set by readCopies
	copies       []frame      // the valid ones in copyFile
	copiedFrames []frame      // consecutive; each is the only frame of one of the last segments, whose file is copyFile
	// rewrittenFrames are the writes with which Open has replaced copiedFrames or tailFrames.
	rewrittenFrames []frame

	// firstFrames holds the header of each segment's first valid frame, in the order of the segments, also of superseded ones.
	firstFrames []firstFrame
	// storedSeal is the result of readSealedFrame.
	storedSeal progressMarker
	// sealedBodyChecksum is the bodyChecksum of that frame, unless a release before 0.6.0 has written the seal.
	sealedBodyChecksum uint32
	// sealOffset is that of storedSeal in its file.
	sealOffset int64

	// tailFrames holds the last frame of the newest segment, after the predecessors that it has overlapped.
	tailFrames []frame
	// endFrame, unless it is zero, is the last frame of the newest segment before a torn one.
	endFrame uint64
	// gaps lists the missing or invalid frames that a valid one follows.
	gaps []frameGap
	// isLastFrameDurable says that the seal or the progress marker names the write that lastFrame was read from, or that a
	// later header proves it durable.
	isLastFrameDurable bool
	// hasDurableOriginal says that only an earlier write of lastFrame is proved durable. An interrupted start has repeated it.
	hasDurableOriginal bool
	// maxCopySegment is the highest segment number in a valid header of copyFile.
	maxCopySegment uint64

	segments           []*segment // those that are not superseded, oldest first, including retired ones
	index              index
	lastFrame          frame
	durableOldestFrame uint64 // where recovery would start if lastFrame were lost; zero if unknown
	groups             map[wire.GroupID]recoveredGroup
	peerFile           peerFile           // the one that index includes, or the zero value
	peerFileIndex      int                // of peerFile in peerFileNames
	quarantine         QuarantineManifest // as Open will store it, except for the paths

	detectedLoss wire.Loss
	findings     []string // the evidence for detectedLoss
	// hasNewIdentity says that a file's identity has a field that the metadata lacks, and that would reveal a later copy.
	hasNewIdentity   bool
	isIncompleteCopy bool // see wire.StoredHost
}

// firstFrame is the first valid frame of the newest segment in file.
type firstFrame struct {
	frameHeader
	file *segmentFile
}

// maxFindingCount bounds the description of a widely damaged directory.
const maxFindingCount = 16

func (r *recovery) reportLoss(loss wire.Loss, format string, arguments ...any) {
	if len(r.findings) < maxFindingCount || loss > r.detectedLoss {
		r.findings = append(r.findings, fmt.Sprintf(format, arguments...))
	}
	r.detectedLoss = max(r.detectedLoss, loss)
}

// getLoss returns the more severe of the detected loss and an earlier one that no batch has acknowledged.
func (r *recovery) getLoss() wire.Loss {
	if r.metadata.lossCount > r.lastFrame.acknowledgedLoss {
		return max(r.detectedLoss, r.metadata.loss)
	}
	return r.detectedLoss
}

// loadMetadata lists the directory and reads its metadata, unless it holds no log.
func (r *recovery) loadMetadata() (err error) {
	if r.listing, err = r.directory.listFiles(); err != nil || !r.listing.holdsLog() {
		return err
	}
	r.metadata, err = r.directory.readMetadata()
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) {
		r.reportLoss(wire.LossDamaged, "cannot read the metadata: %v", err)
		return nil
	}
	r.hasMetadata = err == nil
	return err
}

func (r *recovery) closeFiles() error {
	if r.copyFile == nil {
		return closeSegmentFiles(r.files)
	}
	return errors.Join(closeSegmentFiles(r.files), r.copyFile.handle.Close())
}

// recoverLog follows loadMetadata. The caller calls closeFiles, also after an error.
func (r *recovery) recoverLog(handles *handleCache) error {
	if err := r.openFiles(handles); err != nil {
		return err
	}
	if err := r.checkMetadataAndMarker(); err != nil {
		return err
	}
	initial := *r
	sealed, err := r.replayLog()
	if err == nil && r.patchGaps() {
		err = r.copyFile.handle.Close()
		if *r = initial; err == nil {
			sealed, err = r.replayLog()
		}
	}
	if err != nil {
		return err
	}
	if r.detectedLoss == wire.LossCopied && sealed.frameNumber > r.scanner.maxFrameNumber {
		sealed, r.isIncompleteCopy = progressMarker{}, true // a running host's seal may have been copied after its segments
	}
	sealed = selectLaterMarker(sealed, r.listing.getOldestMarker())
	if r.lastFrame.number >= sealed.frameNumber && r.lastFrame.segmentNumber < sealed.segmentNumber {
		r.reportLoss(wire.LossDamaged, "only a superseded write of frame %d is valid", sealed.frameNumber)
	}
	// A torn tail starts with an invalid frame that no header proves durable.
	durableFrame := max(r.scanner.latestProof.frameNumber, sealed.frameNumber)
	if !r.isLastFrameDurable && r.lastFrame.number > 0 && r.lastFrame.number <= durableFrame {
		// A proof concerns no write to a later segment than its own.
		proofSegment := max(sealed.segmentNumber, r.maxCopySegment)
		if r.scanner.latestProof.frameNumber >= r.lastFrame.number {
			proofSegment = max(proofSegment, r.scanner.latestProof.segmentNumber)
		}
		r.isLastFrameDurable = r.lastFrame.segmentNumber <= proofSegment
		r.hasDurableOriginal = !r.isLastFrameDurable
	}
	for len(r.tailFrames) > 1 && r.tailFrames[0].number <= durableFrame {
		r.tailFrames = r.tailFrames[1:]
	}
	if r.lastFrame.number < durableFrame {
		r.reportLoss(wire.LossDamaged, "frame %d was durable, but the last valid frame is %d",
			durableFrame, r.lastFrame.number)
	}
	if err := r.applyPeerFile(); err != nil {
		return err
	}
	r.resolveGroups()
	if r.detectedLoss == wire.LossDamaged {
		if err := r.salvageSoleVoters(); err != nil {
			return err
		}
	}
	return r.loadQuarantine()
}

// replayLog fills the index, and returns the latest frame that a seal or a copy proves durable.
func (r *recovery) replayLog() (sealed progressMarker, err error) {
	r.index = index{groups: map[wire.GroupID]*groupIndex{}, recovering: true}
	r.groups = map[wire.GroupID]recoveredGroup{}
	if err = r.findSegments(); err != nil {
		return sealed, err
	}
	r.storedSeal, err = r.readSealedFrame()
	if sealed = r.storedSeal; err == nil {
		err = r.replaySegments(&sealed)
	}
	last := r.lastFrame.getMarker()
	r.isLastFrameDurable = last.frameNumber > 0 && (last == r.storedSeal || last == r.listing.getOldestMarker())
	return sealed, err
}

func (r *recovery) openFiles(handles *handleCache) error {
	records := r.metadata.files
	if !r.hasMetadata {
		for _, number := range r.listing.fileNumbers {
			records = append(records, fileRecord{number: number})
		}
	}
	for _, record := range records {
		name := formatSegmentName(record.number)
		handle := handles.newHandle(r.directory.joinPath(name))
		var info vfs.FileInfo
		err := handle.useFile(func(vfs.File) (err error) { // opening first, as in syncAndStat
			info, err = r.directory.fs.Stat(handle.path)
			return err
		})
		if err != nil {
			err = errors.Join(err, handle.Close())
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
			r.reportLoss(wire.LossDamaged, "%s is missing", name)
			continue
		case err != nil:
			return err
		case info.Size < record.size:
			r.reportLoss(wire.LossDamaged, "%s has %d bytes, expected at least %d", name, info.Size, record.size)
		case r.hasMetadata:
			r.checkIdentity(name, info.Identity, record.identity)
		}
		r.files = append(r.files, &segmentFile{handle: handle, fileRecord: fileRecord{
			number: record.number, size: min(info.Size, math.MaxUint32), identity: info.Identity,
		}})
	}
	return nil
}

func (r *recovery) checkMetadataAndMarker() error {
	if !r.hasMetadata {
		return r.inferLogID()
	}
	info, err := r.directory.fs.Stat(r.directory.joinPath(metadataName))
	if err != nil {
		return err
	}
	r.checkIdentity(metadataName, info.Identity, r.metadata.identity)
	if len(r.listing.markers) != 1 {
		r.reportLoss(wire.LossCopied, "found %d progress markers, expected 1", len(r.listing.markers))
		return nil
	}
	name := r.listing.markers[0].formatName()
	if info, err = r.directory.fs.Stat(r.directory.joinPath(name)); err != nil {
		return err
	}
	r.checkIdentity(name, info.Identity, r.metadata.markerIdentity)
	if info.ModificationTime != r.metadata.markerTime {
		r.reportLoss(wire.LossCopied, "the modification time of %s has changed", name)
	}
	return nil
}

func (r *recovery) checkIdentity(name string, actual, recorded vfs.Identity) {
	if actual.DiffersFrom(recorded) {
		r.reportLoss(wire.LossCopied, "%s is a copy", name)
	} else if actual != recorded && actual.BirthTime != 0 {
		r.hasNewIdentity = true
	}
}

// inferLogID takes the log id from the oldest file that starts with a valid header. It drops the files of other logs,
// which an interrupted rebuild has left.
func (r *recovery) inferLogID() error {
	var foreignFiles []*segmentFile
	for _, file := range r.files {
		r.scanner.selectFile(file)
		data, err := r.scanner.peekBytes(frameHeaderBytes)
		if err != nil {
			return err
		}
		if header, valid := decodeFrameHeader(data, file.number, 0); valid {
			if r.metadata.logID = cmp.Or(r.metadata.logID, header.logID); header.logID != r.metadata.logID {
				foreignFiles = append(foreignFiles, file)
			}
		}
	}
	r.files = slices.DeleteFunc(r.files, func(file *segmentFile) bool { return slices.Contains(foreignFiles, file) })
	return closeSegmentFiles(foreignFiles)
}

// findSegments orders the files by their first valid frame. A segment supersedes all frames of earlier segments that
// are numbered at or above its own first frame: those were being retried.
func (r *recovery) findSegments() error {
	if r.scanner.logID = r.metadata.logID; r.scanner.logID == 0 {
		return nil
	}
	for _, file := range r.files {
		first, found, err := r.findFirstFrame(file)
		if err != nil {
			return err
		}
		if found {
			file.filledBytes = file.size
			r.firstFrames = append(r.firstFrames, firstFrame{first, file})
		}
	}
	slices.SortStableFunc(r.firstFrames, func(a, b firstFrame) int { return cmp.Compare(a.segmentNumber, b.segmentNumber) })
	for _, first := range r.firstFrames {
		r.addSegment(&segment{file: first.file, number: first.segmentNumber, firstFrame: first.number})
	}
	return nil
}

// addSegment appends newest to r.segments, and drops the segments that it supersedes entirely.
func (r *recovery) addSegment(newest *segment) {
	for n := len(r.segments); n > 0 && r.segments[n-1].firstFrame >= newest.firstFrame; n-- {
		r.segments = r.segments[:n-1]
	}
	r.segments = append(r.segments, newest)
}

// findFirstFrame returns the header of the first valid frame of the newest segment in file.
//
// Without a valid frame at offset zero, it reads the whole file. The gap before a staged frame may still hold frames of the
// file's previous segment. If one of those named the segment, the frames after the damage would count as never written.
func (r *recovery) findFirstFrame(file *segmentFile) (first frameHeader, found bool, err error) {
	r.scanner.selectFile(file)
	for {
		next, hasNext, err := r.scanner.readFrame(0)
		if hasNext && (!found || next.segmentNumber > first.segmentNumber) {
			first, found = next.frameHeader, true
		}
		if !hasNext || next.offset == 0 {
			return first, found, err
		}
	}
}

// visitFrames calls visit for each valid frame of r.segments[position] that is not superseded.
func (r *recovery) visitFrames(position int, visit func(frame) error) error {
	if r.segments[position].file == r.copyFile {
		return visit(r.copiedFrames[r.segments[position].firstFrame-r.copiedFrames[0].number])
	}
	lastNumber := cmp.Or(r.endFrame, math.MaxUint64)
	if position+1 < len(r.segments) {
		lastNumber = r.segments[position+1].firstFrame - 1
	}
	r.scanner.selectFile(r.segments[position].file)
	for {
		next, found, err := r.scanner.readFrame(r.segments[position].number)
		if !found || next.number > lastNumber {
			return err
		}
		if err = visit(next); err != nil || next.number == lastNumber {
			return err
		}
	}
}

// findSegmentOf returns the position in r.segments of the segment that would hold frameNumber.
func (r *recovery) findSegmentOf(frameNumber uint64) (position int) {
	for position+1 < len(r.segments) && r.segments[position+1].firstFrame <= frameNumber {
		position++
	}
	return position
}

// findTail sets tailFrames and endFrame, and returns the last frame. A frame after an invalid one that it has overlapped
// was never acknowledged, unless something proves that one durable, which is then reported as damage.
func (r *recovery) findTail() (last frame, err error) {
	err = r.visitFrames(len(r.segments)-1, func(next frame) error {
		if last.number > 0 && next.number > last.number+1 && next.getDurableFrame() <= last.number {
			r.endFrame = last.number
			return nil
		}
		var buffer []byte
		r.tailFrames = slices.DeleteFunc(r.tailFrames, func(earlier frame) bool {
			isDurable := earlier.number <= next.getDurableFrame()
			if isDurable {
				buffer = earlier.body[:0]
			}
			return isDurable
		})
		next.body = append(buffer, next.body...)
		last, r.tailFrames, r.endFrame = next, append(r.tailFrames, next), 0
		return nil
	})
	return last, err
}

func (r *recovery) replaySegments(sealed *progressMarker) error {
	if len(r.segments) == 0 {
		return nil
	}
	last, err := r.findTail()
	if err == nil {
		err = r.addCopiedFrames(last.frameHeader, sealed)
	}
	if count := len(r.copiedFrames); count > 0 {
		last = r.copiedFrames[count-1]
	}
	start := r.findSegmentOf(last.oldestFrame)
	if count := len(r.segments) - start; count > maxSegmentCount {
		return fmt.Errorf("%w: it has %d segments, above the limit of %d", ErrCorrupt, count, maxSegmentCount)
	}
	for position := start; position < len(r.segments) && err == nil; position++ {
		r.index.segments = append(r.index.segments, r.segments[position])
		err = r.visitFrames(position, func(next frame) error { return r.replayFrame(next, last.oldestFrame) })
	}
	r.lastFrame.body = last.body
	return err
}

func (r *recovery) replayFrame(next frame, oldestFrame uint64) error {
	previous := &r.lastFrame
	expectedNumber := max(previous.number+1, oldestFrame)
	if next.number < expectedNumber {
		return nil
	}
	if next.number > expectedNumber || previous.number > 0 && next.precedingChecksum != previous.bodyChecksum {
		r.reportLoss(wire.LossDamaged, "frames are missing or invalid between frames %d and %d, at offset %d of %s",
			expectedNumber-1, next.number, next.offset,
			formatSegmentName(r.index.getSegment(r.index.getNewestOrdinal()).file.number))
		r.gaps = append(r.gaps, frameGap{
			previous: frame{frameHeader: previous.frameHeader, offset: previous.offset}, next: next.frameHeader, oldestFrame: oldestFrame,
		})
		r.resolveGroups()
	}
	r.durableOldestFrame, r.lastFrame = min(previous.oldestFrame, oldestFrame), next
	return r.index.applyFrame(next.body, next.offset)
}

// resolveGroups ends a run of consecutive frames. Entries of different runs are never combined, because the frames
// between them may have truncated the log: each group keeps the log of the latest run that yields one.
func (r *recovery) resolveGroups() {
	for _, group := range r.index.groupList {
		wasDeleted := group.history.deleted
		resolved := group.resolveHistory()
		if !resolved.intact && r.detectedLoss != wire.LossDamaged {
			r.reportLoss(wire.LossDamaged, "the log of group %d has a hole", group.id)
		}
		earlier := r.groups[group.id].stored
		hardState := cmp.Or(group.hardState, earlier.HardState)
		if resolved.stored.LastIndex == 0 && earlier.LastIndex > 0 && !wasDeleted {
			resolved = r.groups[group.id]
		}
		resolved.stored.HardState = hardState
		r.groups[group.id] = resolved
	}
	clear(r.index.groups)
	r.index.groupList = nil
}

// buildStoredHost returns the result of recovery.
func (r *recovery) buildStoredHost() wire.StoredHost {
	host := wire.StoredHost{
		State: r.index.hostState, Sequence: r.lastFrame.sequence, Loss: r.getLoss(), Peers: slices.Clone(r.index.peers),
		IsIncompleteCopy: r.isIncompleteCopy,
	}
	host.State.Boots = slices.Clone(host.State.Boots)
	for _, group := range r.groups {
		if host.Loss == wire.LossDamaged {
			repairHardState(&group.stored)
		}
		host.Groups = append(host.Groups, group.stored)
	}
	slices.SortFunc(host.Groups, func(a, b wire.StoredGroup) int { return cmp.Compare(a.ID, b.ID) })
	return host
}

// repairHardState makes a hard state that may be older than the group's log consistent with it.
func repairHardState(group *wire.StoredGroup) {
	state, lastTerm := &group.HardState, group.Base.Term
	if count := len(group.TermStarts); count > 0 {
		lastTerm = group.TermStarts[count-1].Term
	}
	if state.Term < lastTerm {
		state.Term, state.Vote = lastTerm, 0
	}
	state.Tombstone = state.Tombstone || group.LastIndex == 0
}
