package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// A seal states that a frame was durable. It is written between the frame's sync and its acknowledgement, so recovery can
// tell damage to the last frame from a torn write. See journal/bugs/damage-that-resembles-a-torn-tail.md.
const (
	sealName          = "seal"
	temporarySealName = "seal.tmp"
	sealBytes         = sealBodyBytes + 4
	// sealBodyBytes covers the numbers of the frame and of its segment.
	sealBodyBytes = 16
	// The block of the last sealed frame is not written, so a torn seal leaves that frame's seal valid.
	sealSlotCount = 2
	sealSlotBytes = defaultBlockBytes
	// A start on a full volume copies the unsealed last frames into the reserve, which has room for four of maxUnsealedBytes.
	maxUnsealedBytes = 4 << 20
)

// requiresSeal reports whether a frame of frameBytes is too large to stay unsealed. A small volume has a smaller reserve.
func (l *Log) requiresSeal(frameBytes int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	capacityBytes := l.reclamation.volume.CapacityBytes
	return frameBytes > maxUnsealedBytes || capacityBytes > 0 && frameBytes > capacityBytes/minFilesPerVolume
}

// computeSealSeed makes a seal invalid once the log has been rebuilt, restored or adopted, also by a release without seals.
func (m *metadata) computeSealSeed() uint32 {
	return wire.UpdateChecksum(m.lossCount, appendIdentity(wire.AppendFixed64(nil, m.logID), m.markerIdentity))
}

// computeRunSealSeed is the seed of the seals that a run writes. Those of 91aca88 have computeSealSeed.
func (m *metadata) computeRunSealSeed() uint32 { return m.computeSealSeed() ^ m.copySeed }

// sealWriter is the state of the seal file. writeMutex guards it.
type sealWriter struct {
	file   vfs.File // nil if the file must be replaced
	seed   uint32
	buffer [sealBytes + 4]byte
	// nextSlot is the block that the last sealed frame has not used.
	nextSlot int64
	// isLastFrameUnsealed may be set together with isLastFrameBuffered: Log.frameBuffer is nil, or holds that whole frame.
	isLastFrameUnsealed, isLastFrameBuffered bool
	// unsealedFile starts with a frame whose seal has failed. That seal may be durable, so the frame must outlive it.
	unsealedFile *segmentFile
	// isUnlinked is set by CheckDirectory.
	isUnlinked atomic.Bool
}

// readSealedFrame returns the latest frame with a valid seal, or zero, and sets r.sealedBodyChecksum and r.sealOffset. An
// unreadable seal counts as an invalid one.
func (r *recovery) readSealedFrame() (sealed progressMarker, err error) {
	if len(r.listing.markers) != 1 { // a restore over the files may have left the seals of a later state
		return sealed, nil
	}
	content, err := vfs.ReadFile(r.directory.fs, r.directory.joinPath(sealName))
	if vfs.IsDataLoss(err) {
		err = nil
	}
	for offset := 0; offset+sealBytes <= len(content); offset += sealSlotBytes {
		d := wire.NewDecoder(content[offset:])
		next := progressMarker{frameNumber: d.ReadFixed64(), segmentNumber: d.ReadFixed64()}
		checksum, body := d.ReadFixed32(), content[offset:][:sealBodyBytes]
		isValid := checksum == wire.UpdateChecksum(r.metadata.computeRunSealSeed(), body) ||
			checksum == wire.UpdateChecksum(r.metadata.computeSealSeed(), body)
		if isValid && next.frameNumber > sealed.frameNumber {
			sealed, r.sealedBodyChecksum, r.sealOffset = next, d.ReadFixed32(), int64(offset)
		}
	}
	return sealed, err
}

// moveSealToMarker makes the progress marker cover the sealed frame, and sets r.storedSeal. It removes a file without a valid seal.
func (r *recovery) moveSealToMarker() error {
	d, marker := r.directory, r.listing.getOldestMarker()
	sealed, err := r.readSealedFrame()
	if r.storedSeal = sealed; err == nil && sealed.frameNumber > marker.frameNumber {
		r.listing.markers[0] = sealed
		if err = d.fs.Rename(d.joinPath(marker.formatName()), d.joinPath(sealed.formatName())); err == nil {
			err = d.syncEntries()
		}
	}
	if err != nil || sealed.frameNumber > 0 {
		return err
	}
	return d.removeIfPresent(sealName)
}

// renewSeal stores r.storedSeal under the seed of r.metadata. The marker covers that frame, but lacks the body checksum that a
// sole voter needs after damage to the frame's header. The other block keeps the seal that is valid until r.metadata is stored.
func (r *recovery) renewSeal() error {
	if r.storedSeal.frameNumber == 0 {
		return nil
	}
	s := sealWriter{seed: r.metadata.computeRunSealSeed()}
	header := frameHeader{number: r.storedSeal.frameNumber, segmentNumber: r.storedSeal.segmentNumber, bodyChecksum: r.sealedBodyChecksum}
	file, err := r.directory.fs.Open(r.directory.joinPath(sealName))
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(s.encodeSeal(&header), r.sealOffset^sealSlotBytes); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// openSealFile reuses the file of the previous run, which takes no space. After a failure, Write tries again.
func (l *Log) openSealFile() {
	s := &l.seals
	s.seed, s.nextSlot = l.metadata.computeRunSealSeed(), int64(l.lastFrame.number+1)%sealSlotCount
	if file, err := l.directory.fs.Open(l.directory.joinPath(sealName)); err == nil {
		s.file = file
	}
	if err := l.ensureSealFile(); err != nil {
		l.logger.Warn("writes fail until the seal file can be created", "directory", l.directory.path, "error", err)
	}
}

// ensureSealFile replaces a missing or failed seal file by one with the seal of the last frame.
func (l *Log) ensureSealFile() error {
	s := &l.seals
	if s.isUnlinked.Swap(false) {
		_ = s.closeFile() // each write has reported its error
	}
	if s.file != nil || l.deferMetadata {
		return nil
	}
	if err := l.changeDirectory(l.replaceSealFile); err != nil {
		return fmt.Errorf("replace the seal file: %w", err)
	}
	if s.unsealedFile != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.discardFile(s.unsealedFile)
		s.unsealedFile = nil
	}
	return nil
}

func (l *Log) replaceSealFile() error {
	d, s := l.directory, &l.seals
	content := make([]byte, sealSlotCount*sealSlotBytes)
	copy(content[(s.nextSlot^1)*sealSlotBytes:], s.encodeSeal(&l.lastFrame))
	// The old file may hold the only proof that the last frame is durable.
	if err := d.replaceFile(sealName, temporarySealName, func(vfs.FileInfo) []byte { return content }); err != nil {
		return err
	}
	file, err := d.fs.Open(d.joinPath(sealName))
	if err == nil {
		s.file = file
	}
	return err
}

// encodeSeal returns a slice of s.buffer.
func (s *sealWriter) encodeSeal(header *frameHeader) []byte {
	body := wire.AppendFixed64(wire.AppendFixed64(s.buffer[:0], header.number), header.segmentNumber)
	seal := binary.LittleEndian.AppendUint32(body, wire.UpdateChecksum(s.seed, body))
	// Earlier releases ignore this field. It needs no checksum, because a wrong value matches no records.
	return binary.LittleEndian.AppendUint32(seal, header.bodyChecksum)
}

func (s *sealWriter) closeFile() error {
	file := s.file
	if s.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// sealFrame follows ensureSealFile, and writes the seal of a durable frame to the page cache, where it survives the process.
// It syncs the seal unless the frame has a durable copy or isUnsealed is set. A failed copy counts as a failed seal.
func (l *Log) sealFrame(written *writtenFrame, isUnsealed bool) error {
	if l.deferMetadata { // recovery must not expect a frame in a file that is not listed yet
		return nil
	}
	err := written.copied.err
	if err == nil {
		err = l.storeSeal(&written.frameHeader, written.copied.end == 0 && !isUnsealed)
	}
	return l.finishSeal(written, isUnsealed, err)
}

func (l *Log) storeSeal(header *frameHeader, needsSync bool) error {
	s := &l.seals
	return l.changeDirectory(func() error {
		if _, err := s.file.WriteAt(s.encodeSeal(header), s.nextSlot*sealSlotBytes); err != nil || !needsSync {
			return err
		}
		return s.file.Sync()
	})
}

// finishSeal records err, the result of the seal and the copy of written.
func (l *Log) finishSeal(written *writtenFrame, isUnsealed bool, err error) error {
	s := &l.seals
	if err == nil {
		if s.isLastFrameUnsealed = isUnsealed; !isUnsealed {
			l.copies.lastCopy, s.nextSlot = written.copied.byteRange, s.nextSlot^1
		}
		return nil
	}
	l.writeOffset = 0 // the retry must not overwrite a frame that may be sealed
	if written.offset == 0 && written.file != nil {
		s.unsealedFile = written.file
	}
	return fmt.Errorf("seal the frame: %w", errors.Join(err, s.closeFile()))
}

// sealLastFrame seals the last frame late, with a copy from which recovery can repair it. The frame is already durable, so
// its seal is synced concurrently. Otherwise only the copy would prove durable the frames that it has overlapped.
func (l *Log) sealLastFrame() (err error) {
	if !l.seals.isLastFrameUnsealed {
		return nil
	}
	written := writtenFrame{frame: frame{frameHeader: l.lastFrame}}
	if !l.seals.isLastFrameBuffered || l.frameBuffer == nil {
		return l.sealFrame(&written, false)
	}
	l.runConcurrently(
		func() { err = l.storeSeal(&written.frameHeader, true) },
		func() { written.copied = l.copyFrame(&written.frameHeader) },
	)
	return l.finishSeal(&written, false, errors.Join(err, written.copied.err))
}
