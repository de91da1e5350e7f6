package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A backup is the magic and a 32-bit version, followed by records. A record is a kind byte, a 32-bit length, the body
// and the CRC-32C of the kinds, lengths and bodies of all records so far, so that no record can be dropped or moved.
// One header record comes first, then the list of groups. Each group has a group record and the data records of its
// snapshot's payload. For each list of later entries, an entries record and the data records of that list follow. One end
// record comes last. Integers are little-endian.
const (
	backupMagic   = "termraft backup\n"
	backupVersion = 4
	// A backup of untaggedVersion has no tagged field in its header, so that it still restores after a rollback.
	untaggedVersion = 3
	// A backup of unlistedVersion has no list of groups, and holds those of one host.
	unlistedVersion = 2
	// A backup of snapshotOnlyVersion has no entries, and its group records end after the snapshot description.
	snapshotOnlyVersion = 1

	recordPrefixBytes  = 5
	maxRecordBodyBytes = 256 << 10
)

type backupRecordKind uint8

const (
	backupRecordHeader backupRecordKind = iota + 1 // the fields of BackupHeader, with the number of its groups
	backupRecordGroup                              // the fields of BackupGroup
	backupRecordData
	backupRecordEnd
	backupRecordEntries   // size and checksum of an encoded list of entries
	backupRecordList      // the next ListedGroups
	backupRecordDiscard   // the current group ends unfinished, and follows again
	backupRecordDestroyed // the id of a listed group that was destroyed during the backup
	backupRecordFailure   // why the backup ends here
	// backupRecordTaggedGroup is a backupRecordGroup that a build without tagged fields must not decode.
	backupRecordTaggedGroup
)

// ErrInvalidBackup reports input that is not a complete, undamaged backup.
var ErrInvalidBackup = errors.New("backup is truncated or damaged")

// BackupHeader says where and when a backup was made.
type BackupHeader struct {
	ClusterID       string
	Host            wire.HostID
	UnixNanoseconds int64
	// Incarnation separates clusters with one ClusterID. It is zero in a backup of an earlier version.
	Incarnation uint64
	// IsComplete says that Groups holds every group of the cluster.
	IsComplete bool
	// Groups ascends by id. It is empty in a backup of an earlier version.
	Groups []ListedGroup
	// ListsOmittedGroups says that OmittedGroups holds every other id that the cluster has used. See SetOmittedGroups.
	ListsOmittedGroups bool
	OmittedGroups      []wire.GroupID
	// MaxRecordedTerm is the highest term in the catalog's records, which include the destroyed groups, or zero.
	MaxRecordedTerm uint64
	// These are the fields of Host's wire.HostState.
	IsProtocol6Finalized, IsProtocol7Finalized bool
}

// HasDrawnIncarnation reports whether the backup's cluster began with an initialization, and not with an upgrade or a restore.
func (h *BackupHeader) HasDrawnIncarnation() bool {
	return h.Incarnation != 0 && h.Incarnation != wire.InheritedIncarnation
}

// mayContinueCluster reports whether the cluster of h can be that of earlier, or have been restored from it.
func (h *BackupHeader) mayContinueCluster(earlier *BackupHeader) bool {
	return !h.HasDrawnIncarnation() ||
		h.ClusterID == earlier.ClusterID && (earlier.Incarnation == 0 || earlier.Incarnation == h.Incarnation)
}

// BackupGroup describes one group in a backup.
type BackupGroup struct {
	ID wire.GroupID
	// Snapshot has the membership at Last. Its other fields are zero if the entries start at index 1.
	Snapshot wire.Snapshot
	Last     wire.Position
	// IsStale says that the group may have committed entries after Last before the backup began.
	IsStale bool
	// VoterCount is that of its ListedGroup, or zero if IsPinned is set.
	VoterCount int
	// IsPinned says that Snapshot has a manual change of which the catalog had not heard when the groups were listed.
	IsPinned bool
	// LeaderZones is that of the group's record in the catalog.
	LeaderZones []string
}

// SetVoterCount takes the VoterCount of the group's ListedGroup.
func (g *BackupGroup) SetVoterCount(voterCount int) {
	if !g.IsPinned {
		g.VoterCount = voterCount
	}
}

// BackupWriter encodes a backup. After an error it writes nothing, and each call returns that error.
type BackupWriter struct {
	writer       io.Writer
	buffer, body []byte
	checksum     uint32
	err          error
}

// NewBackupWriter writes header to writer. The next call reports any error.
func NewBackupWriter(writer io.Writer, header BackupHeader) *BackupWriter {
	w := &BackupWriter{writer: writer}
	version := uint32(untaggedVersion)
	if wire.HasFields(header.visitFields) {
		version = backupVersion
	}
	_, w.err = writer.Write(binary.LittleEndian.AppendUint32([]byte(backupMagic), version))
	body := wire.AppendUvarint(wire.AppendBytes(nil, []byte(header.ClusterID)), header.Host)
	body = wire.AppendBool(wire.AppendFixed64(body, uint64(header.UnixNanoseconds)), header.IsComplete)
	body = wire.AppendUvarint(body, uint64(len(header.Groups)))
	fields := wire.NewFieldEncoder(wire.AppendFixed64(body, header.Incarnation))
	header.visitFields(&fields)
	w.writeRecord(backupRecordHeader, fields.FinishList())
	w.writeList(header.Groups)
	return w
}

func (w *BackupWriter) writeRecord(kind backupRecordKind, body []byte) {
	if w.err != nil {
		return
	}
	w.buffer = append(binary.LittleEndian.AppendUint32(append(w.buffer[:0], byte(kind)), uint32(len(body))), body...)
	w.checksum = wire.UpdateChecksum(w.checksum, w.buffer)
	w.buffer = binary.LittleEndian.AppendUint32(w.buffer, w.checksum)
	_, w.err = w.writer.Write(w.buffer)
}

// writeGroup starts a group. payload must hold group.Snapshot.Size bytes.
func (w *BackupWriter) writeGroup(group BackupGroup, payload io.Reader) error {
	w.writeGroupRecord(group)
	return w.writeData(payload, group.Snapshot.Size)
}

func (w *BackupWriter) writeGroupRecord(group BackupGroup) {
	group.Snapshot.File = 0
	body := group.Last.AppendTo(group.Snapshot.AppendTo(wire.AppendUvarint(nil, group.ID)))
	fields := wire.NewFieldEncoder(wire.AppendBool(body, group.IsStale))
	group.visitFields(&fields)
	kind := backupRecordGroup
	if group.Snapshot.HasFields() || wire.HasFields(group.visitFields) {
		kind = backupRecordTaggedGroup
	}
	w.writeRecord(kind, fields.FinishList())
}

// writeEntries adds the next entries to the current group.
func (w *BackupWriter) writeEntries(entries []wire.Entry) error {
	encoded := wire.AppendEntries(nil, entries)
	size := uint64(len(encoded))
	w.writeRecord(backupRecordEntries,
		binary.LittleEndian.AppendUint32(wire.AppendUvarint(nil, size), wire.UpdateChecksum(0, encoded)))
	return w.writeData(bytes.NewReader(encoded), size)
}

func (w *BackupWriter) writeData(payload io.Reader, size uint64) error {
	for remaining := size; remaining > 0 && w.err == nil; {
		bodySize := int(min(remaining, maxRecordBodyBytes))
		w.body = slices.Grow(w.body[:0], bodySize)
		body := w.body[:bodySize]
		_, w.err = io.ReadFull(payload, body)
		w.writeRecord(backupRecordData, body)
		remaining -= uint64(len(body))
	}
	return w.err
}

// Finish writes the end record, without which the backup is invalid.
func (w *BackupWriter) Finish() error {
	w.writeRecord(backupRecordEnd, nil)
	return w.err
}

// BackupReader decodes a backup.
type BackupReader struct {
	Header BackupHeader

	// unreadGroups holds the voter counts of the listed groups that have not been read.
	unreadGroups map[wire.GroupID]int

	version  uint32
	reader   io.Reader
	buffer   []byte
	offset   int64 // of the next record
	checksum uint32
}

// NewBackupReader reads the header of a backup.
func NewBackupReader(reader io.Reader) (*BackupReader, error) {
	r := &BackupReader{reader: reader}
	prefix, err := r.readBytes(len(backupMagic) + 4)
	if err != nil {
		return nil, err
	}
	if magic := string(prefix[:len(backupMagic)]); magic != backupMagic {
		return nil, fmt.Errorf("%w: it starts with %q, expected %q", ErrInvalidBackup, magic, backupMagic)
	}
	r.version = binary.LittleEndian.Uint32(prefix[len(backupMagic):])
	if r.version < snapshotOnlyVersion || r.version > backupVersion {
		// No checksum covers the version, so damage to it cannot be told from a later format.
		return nil, fmt.Errorf(
			"%w, or from a newer build: it has format version %d, but this build reads only versions %d to %d",
			ErrInvalidBackup, r.version, snapshotOnlyVersion, backupVersion)
	}
	kind, body, err := r.readRecord()
	if err != nil {
		return nil, err
	}
	d := wire.NewDecoder(body)
	r.Header = BackupHeader{
		ClusterID: string(d.ReadBytes()), Host: wire.HostID(d.ReadUvarint()), UnixNanoseconds: int64(d.ReadFixed64()),
	}
	var groupCount uint64
	if r.version > unlistedVersion {
		r.Header.IsComplete, groupCount = d.ReadBool(), d.ReadUvarint()
		r.Header.Incarnation = d.ReadFixed64()
	}
	if d.ReadFields(r.Header.visitFields); errors.Is(d.Err(), wire.ErrUnknownField) {
		return nil, fmt.Errorf("%w, in the header of the backup", d.Err())
	}
	if kind != backupRecordHeader || d.Err() != nil {
		return nil, r.newDamageError("the header record is malformed")
	}
	return r, r.readList(groupCount)
}

func (r *BackupReader) newDamageError(cause string) error {
	return fmt.Errorf("%w: %s, before offset %d", ErrInvalidBackup, cause, r.offset)
}

// readBytes returns the next size bytes, which are valid until the next call.
func (r *BackupReader) readBytes(size int) ([]byte, error) {
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	count, err := io.ReadFull(r.reader, r.buffer)
	r.offset += int64(count)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: it ends at offset %d, before its end record", ErrInvalidBackup, r.offset)
	}
	return r.buffer, err
}

func (r *BackupReader) readRecord() (backupRecordKind, []byte, error) {
	prefix, err := r.readBytes(recordPrefixBytes)
	if err != nil {
		return 0, nil, err
	}
	kind, size := backupRecordKind(prefix[0]), binary.LittleEndian.Uint32(prefix[1:])
	if size > maxRecordBodyBytes {
		return 0, nil, r.newDamageError(fmt.Sprintf("a record has %d bytes, more than %d", size, maxRecordBodyBytes))
	}
	r.checksum = wire.UpdateChecksum(r.checksum, prefix)
	body, err := r.readBytes(int(size) + 4)
	if err != nil {
		return 0, nil, err
	}
	r.checksum = wire.UpdateChecksum(r.checksum, body[:size])
	if r.checksum != binary.LittleEndian.Uint32(body[size:]) {
		return 0, nil, r.newDamageError("a record failed its checksum")
	}
	switch kind {
	case backupRecordDiscard:
		return 0, nil, errGroupDiscarded
	case backupRecordFailure:
		return 0, nil, fmt.Errorf("%w: the host that wrote it has failed: %q", ErrInvalidBackup, body[:size])
	default:
		return kind, body[:size], nil
	}
}

// ReadGroups reads the rest of the backup, and fails if that lacks a listed group. For each group it calls visit, which
// must call ReadContent or SkipContent once, and return its error. After such an error the group may follow again.
func (r *BackupReader) ReadGroups(visit func(group *BackupGroup) error) error {
	for {
		kind, body, err := r.readRecord()
		switch {
		case err != nil:
		case kind == backupRecordEnd:
			return cmp.Or(r.checkListExhausted(), r.checkEnd())
		case kind == backupRecordDestroyed:
			delete(r.unreadGroups, wire.GroupID(new(wire.NewDecoder(body)).ReadUvarint()))
		default:
			err = r.visitGroup(kind, body, visit)
		}
		if err != nil {
			return err
		}
	}
}

func (r *BackupReader) visitGroup(kind backupRecordKind, body []byte, visit func(group *BackupGroup) error) error {
	group, err := r.decodeGroup(kind, body)
	if err != nil {
		return err
	}
	if err = visit(group); err == nil {
		delete(r.unreadGroups, group.ID)
	} else if !errors.Is(err, errGroupDiscarded) {
		return fmt.Errorf("group %d: %w", group.ID, err)
	}
	return nil
}

func (r *BackupReader) decodeGroup(kind backupRecordKind, body []byte) (*BackupGroup, error) {
	d := wire.NewDecoder(body)
	group := &BackupGroup{ID: wire.GroupID(d.ReadUvarint()), Snapshot: wire.DecodeSnapshot(&d)}
	group.Last = group.Snapshot.Position
	if r.version > snapshotOnlyVersion {
		group.Last = wire.DecodePosition(&d)
		group.IsStale = d.ReadBool()
	}
	if d.ReadFields(group.visitFields); errors.Is(d.Err(), wire.ErrUnknownField) {
		return nil, fmt.Errorf("%w, in group %d of the backup", d.Err(), group.ID)
	}
	isGroup := kind == backupRecordGroup || kind == backupRecordTaggedGroup
	if !isGroup || d.Err() != nil || d.Len() > 0 || group.ID == 0 || group.Last.Index == 0 {
		return nil, r.newDamageError("a group record is malformed")
	}
	voterCount, isListed := r.unreadGroups[group.ID]
	group.SetVoterCount(voterCount)
	if !isListed && r.version > unlistedVersion {
		return nil, r.newDamageError(fmt.Sprintf("group %d is not in the list, or appears twice", group.ID))
	}
	return group, nil
}

func (r *BackupReader) checkEnd() error {
	count, err := io.CopyN(io.Discard, r.reader, 1)
	if count > 0 {
		return fmt.Errorf("%w: data follows the end record at offset %d", ErrInvalidBackup, r.offset)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// SkipContent verifies and discards the content of the current group.
func (r *BackupReader) SkipContent(group *BackupGroup) error {
	return r.ReadContent(group, io.Discard, func([]wire.Entry) {})
}

// ReadContent copies the snapshot of the current group to payload, and passes on its entries in lists that
// keepEntries may retain.
func (r *BackupReader) ReadContent(group *BackupGroup, payload io.Writer, keepEntries func([]wire.Entry)) error {
	if err := r.copyData(payload, group.Snapshot.Size, group.Snapshot.Checksum); err != nil {
		return err
	}
	for last := group.Snapshot.Position; last != group.Last; {
		entries, err := r.readEntries(last.Index + 1)
		if err != nil {
			return err
		}
		last = entries[len(entries)-1].Position()
		keepEntries(entries)
	}
	return nil
}

func (r *BackupReader) readEntries(firstIndex uint64) ([]wire.Entry, error) {
	kind, body, err := r.readRecord()
	if err != nil {
		return nil, err
	}
	d := wire.NewDecoder(body)
	size := d.ReadUvarint()
	checksum := d.ReadFixed32()
	if kind != backupRecordEntries || d.Err() != nil {
		return nil, r.newDamageError(fmt.Sprintf("the entries from index %d are missing", firstIndex))
	}
	var encoded bytes.Buffer
	if err = r.copyData(&encoded, size, checksum); err != nil {
		return nil, err
	}
	d = wire.NewDecoder(encoded.Bytes())
	entries := wire.DecodeEntries(&d, nil)
	if d.Err() != nil || len(entries) == 0 || entries[0].Index != firstIndex {
		return nil, r.newDamageError(fmt.Sprintf("the entries from index %d are malformed", firstIndex))
	}
	return entries, nil
}

func (r *BackupReader) copyData(writer io.Writer, size uint64, expectedChecksum uint32) error {
	var checksum uint32
	for remaining := size; remaining > 0; {
		kind, body, err := r.readRecord()
		if err != nil {
			return err
		}
		if kind != backupRecordData || uint64(len(body)) > remaining {
			return r.newDamageError("the payload does not have its stated size")
		}
		if _, err = writer.Write(body); err != nil {
			return err
		}
		checksum, remaining = wire.UpdateChecksum(checksum, body), remaining-uint64(len(body))
	}
	if checksum != expectedChecksum {
		return r.newDamageError("the payload failed its checksum")
	}
	return nil
}
