package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// A seal states that a frame was durable. It is written between the frame's sync and its acknowledgement, so recovery can
// tell damage to the last frame from a torn write. See journal/bug-damage-that-resembles-a-torn-tail.md.
const (
	sealName  = "seal"
	sealBytes = 12
	// Consecutive frames use different blocks, so a torn seal leaves the previous one valid.
	sealSlotCount = 2
	sealSlotBytes = defaultBlockBytes
)

// computeSealSeed makes a seal invalid once the log has been rebuilt, restored or adopted, also by a release without seals.
func (m *metadata) computeSealSeed() uint32 {
	return wire.UpdateChecksum(m.lossCount, appendIdentity(wire.AppendFixed64(nil, m.logID), m.markerIdentity))
}

// sealWriter is the open seal file. Its zero value stands for a log that Open has not returned yet.
type sealWriter struct {
	file   vfs.File
	seed   uint32
	buffer [sealBytes]byte
}

// readSealedFrame returns the highest frame number of a valid seal, or zero.
func (d directory) readSealedFrame(seed uint32) (frameNumber uint64, err error) {
	content, err := vfs.ReadFile(d.fs, d.joinPath(sealName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	for offset := 0; offset+sealBytes <= len(content); offset += sealSlotBytes {
		if seal := content[offset:]; binary.LittleEndian.Uint32(seal[8:]) == wire.UpdateChecksum(seed, seal[:8]) {
			frameNumber = max(frameNumber, binary.LittleEndian.Uint64(seal))
		}
	}
	return frameNumber, err
}

func (d directory) removeSealFile() error {
	if err := d.fs.Remove(d.joinPath(sealName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// createSealFile replaces the seals of the previous run, so the progress marker must cover the last frame.
func (l *Log) createSealFile() error {
	err := l.directory.removeSealFile()
	if err == nil {
		err = l.changeDirectory(func() error {
			_, err := l.directory.createFile(sealName, func(file vfs.File, _ vfs.FileInfo) error {
				_, err := file.WriteAt(zeroBytes[:sealSlotCount*sealSlotBytes], 0)
				return err
			})
			return err
		})
	}
	if err == nil {
		err = l.directory.syncEntries()
	}
	if err != nil {
		return err
	}
	file, err := l.directory.fs.Open(l.directory.joinPath(sealName))
	if err == nil {
		l.seals = sealWriter{file: file, seed: l.metadata.computeSealSeed()}
	}
	return err
}

// sealFrame writes the seal of a durable frame to the page cache, where it survives the process. If the frame has extended
// its file beyond the size in the metadata, only the seal reveals a truncation, so it must become durable too.
func (l *Log) sealFrame(written *writtenFrame) error {
	s := &l.seals
	if s.file == nil || l.deferMetadata { // recovery must not expect a frame in a file that is not listed yet
		return nil
	}
	binary.LittleEndian.PutUint64(s.buffer[:], written.number)
	binary.LittleEndian.PutUint32(s.buffer[8:], wire.UpdateChecksum(s.seed, s.buffer[:8]))
	offset := int64(written.number%sealSlotCount) * sealSlotBytes
	if written.offset+written.countFrameBytes() <= written.file.size {
		_, _ = s.file.WriteAt(s.buffer[:], offset) // after an error, as after a power loss, the next frame or the marker covers it
		return nil
	}
	err := l.changeDirectory(func() error {
		if _, err := s.file.WriteAt(s.buffer[:], offset); err != nil {
			return err
		}
		return s.file.Sync()
	})
	if err != nil {
		l.writeOffset = 0 // the retry must not overwrite a frame that may be sealed
		return fmt.Errorf("seal the frame: %w", err)
	}
	return nil
}
