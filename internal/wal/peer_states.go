package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// A host stores its peers' watermarks at every tick, also while it is full, when those frames would use up its reserve. So where
// space is scarce, a batch of only peer states overwrites two files instead. They continue one frame, and the
// next frame includes their records. See journal/bugs/watermarks-drain-the-reserve.md.

// peerFileNames get the same content, one after the other. So a torn write or damage to one file leaves the other valid.
var peerFileNames = [2]string{"peer-states-0", "peer-states-1"}

const temporaryPeerFileName = "peer-states.tmp"

// peerFile is the content of one of peerFileNames.
type peerFile struct {
	// frameNumber and sequence are those of the frame that states continues.
	frameNumber, sequence uint64
	// writeCount is the number of writes since that frame.
	writeCount uint64
	states     []wire.PeerState // all that have changed since that frame, ascending by Host
}

func putPeerState(states []wire.PeerState, state wire.PeerState) []wire.PeerState {
	return putSorted(states, state, func(p wire.PeerState) wire.HostID { return p.Host })
}

// addRecords applies records, all of which are peer states, and reports whether they are well-formed.
func (f *peerFile) addRecords(records []byte) bool {
	var decoder wire.Decoder
	for record := cutRecord(records); record != nil && decoder.Err() == nil; record = cutRecord(records) {
		parseRecord(record, &decoder)
		f.states, records = putPeerState(f.states, wire.DecodePeerState(&decoder)), records[len(record):]
	}
	return len(records) == 0 && decoder.Err() == nil
}

func (f *peerFile) appendRecords(buffer []byte) []byte {
	for _, state := range f.states {
		buffer = appendPeerStateRecord(buffer, state)
	}
	return buffer
}

// encode returns the content of a file, padded to a multiple of blockBytes.
func (f *peerFile) encode(logID uint64, blockBytes int64) []byte {
	var buffer []byte
	for _, value := range [...]uint64{logID, f.frameNumber, f.sequence, f.writeCount} {
		buffer = wire.AppendFixed64(buffer, value)
	}
	buffer = wire.AppendBytes(buffer, f.appendRecords(nil))
	buffer = binary.LittleEndian.AppendUint32(buffer, wire.UpdateChecksum(0, buffer))
	return append(buffer, make([]byte, roundUp(int64(len(buffer)), blockBytes)-int64(len(buffer)))...)
}

// decodePeerFile ignores the bytes after the checksum.
func decodePeerFile(content []byte) (f peerFile, logID uint64, isValid bool) {
	d := wire.NewDecoder(content)
	logID = d.ReadFixed64()
	f = peerFile{frameNumber: d.ReadFixed64(), sequence: d.ReadFixed64(), writeCount: d.ReadFixed64()}
	records := d.ReadBytes()
	checksum := wire.UpdateChecksum(0, content[:len(content)-d.Len()])
	isValid = d.ReadFixed32() == checksum && d.Err() == nil && f.addRecords(records)
	return f, logID, isValid
}

// canUsePeerFile reports whether batch needs no frame. Without a writeOffset, the next frame may have to supersede a failed one.
// The caller holds writeMutex and the mutex.
func (l *Log) canUsePeerFile(batch *Batch) bool {
	hasOnlyPeerStates := batch.peerStateBytes > 0 && batch.peerStateBytes == batch.Len() && batch.sequence <= l.lastFrame.sequence
	// Until the finalization, a release that ignores the files may open the directory.
	return hasOnlyPeerStates && l.reclamation.volume.IsScarce && l.index.hostState.IsProtocol7Finalized && l.writeOffset > 0
}

// writePeerFile reports whether it has made batch durable. Otherwise the batch needs a frame, which supersedes a failed write.
func (l *Log) writePeerFile(batch *Batch) (isWritten bool, err error) {
	l.mutex.Lock()
	isAllowed := l.canUsePeerFile(batch)
	l.mutex.Unlock()
	if !isAllowed || l.NeedsWrite() {
		return false, nil
	}
	if err = l.sealLastFrame(); err != nil { // the file is void without that frame
		return false, err
	}
	next := peerFile{
		frameNumber: l.lastFrame.number, sequence: l.lastFrame.sequence, writeCount: l.peerFile.writeCount + 1,
		states: slices.Clone(l.peerFile.states),
	}
	if !next.addRecords(batch.records) {
		return false, nil
	}
	content := next.encode(l.logID, l.blockBytes)
	for range peerFileNames {
		if isWritten = l.overwriteFile(peerFileNames[l.nextPeerFileIndex], content) == nil; !isWritten {
			return false, nil
		}
		l.nextPeerFileIndex ^= 1
	}
	l.peerFile = next
	return true, nil
}

// overwriteFile makes content the durable beginning of a file. It takes space only if the file is missing or shorter.
func (l *Log) overwriteFile(name string, content []byte) error {
	d := l.directory
	if _, err := d.fs.Stat(d.joinPath(name)); err != nil {
		l.durablePeerFileNames = nil
		if err = l.changeDirectory(func() error {
			_, err := d.createFile(name, func(vfs.File, vfs.FileInfo) error { return nil })
			return err
		}); err != nil {
			return err
		}
	}
	if !slices.Contains(l.durablePeerFileNames, name) {
		if err := d.syncEntries(); err != nil {
			return err
		}
		l.durablePeerFileNames = append(l.durablePeerFileNames, name)
	}
	handle := l.handles.newHandle(d.joinPath(name))
	return errors.Join(l.writeBlocks(handle, content, 0), handle.Close())
}

// applyPeerFile applies the latest file that continues the last frame, or a frame that a damaged log has lost. An unreadable
// file counts as an invalid one. A torn write invalidates at most one file, so two invalid files are damage.
func (r *recovery) applyPeerFile() error {
	invalidCount := 0
	for _, name := range r.listing.peerFileNames {
		content, err := vfs.ReadFile(r.directory.fs, r.directory.joinPath(name))
		if err != nil && !vfs.IsDataLoss(err) {
			return err
		}
		next, logID, isValid := decodePeerFile(content)
		if !isValid {
			invalidCount++
		}
		isCurrent := next.frameNumber == r.lastFrame.number && next.sequence == r.lastFrame.sequence ||
			next.frameNumber > r.lastFrame.number && r.detectedLoss == wire.LossDamaged
		order := cmp.Or(cmp.Compare(next.frameNumber, r.peerFile.frameNumber), cmp.Compare(next.writeCount, r.peerFile.writeCount))
		if isValid && logID == r.metadata.logID && isCurrent && order > 0 {
			r.peerFile, r.peerFileIndex = next, slices.Index(peerFileNames[:], name)
		}
	}
	if invalidCount == len(peerFileNames) {
		r.reportLoss(wire.LossDamaged, "both %s and %s are invalid", peerFileNames[0], peerFileNames[1])
	}
	for _, state := range r.peerFile.states {
		r.index.peers = putPeerState(r.index.peers, state)
	}
	return nil
}

// resumePeerFile replaces the file that recovery has applied: it may have read it from the page cache alone, and a sync after a
// failed one writes nothing. It removes outdated files: after a restore, the log could reach their frame number again.
func (l *Log) resumePeerFile(r *recovery) error {
	d := l.directory
	if l.peerFile = r.peerFile; l.peerFile.writeCount > 0 {
		l.nextPeerFileIndex = r.peerFileIndex ^ 1
		encode := func(vfs.FileInfo) []byte { return l.peerFile.encode(l.logID, l.blockBytes) }
		name := peerFileNames[r.peerFileIndex]
		err := l.changeDirectory(func() error { return d.replaceFile(name, temporaryPeerFileName, encode) })
		if reserve.IsVolumeFull(err) { // a start must need no new block once the reserve is depleted
			return vfs.SyncFile(d.fs, d.joinPath(name))
		}
		return err
	}
	return d.removePeerFiles(&r.listing)
}

func (d directory) removePeerFiles(listing *directoryListing) error {
	for _, name := range listing.peerFileNames {
		if err := errors.Join(d.removeIfPresent(name), d.syncEntries()); err != nil {
			return err
		}
	}
	return nil
}
