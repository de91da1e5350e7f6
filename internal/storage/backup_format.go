package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A backup is the magic and a 32-bit version, followed by records. A record is a kind byte, a 32-bit length, the body
// and the CRC-32C of the kinds, lengths and bodies of all records so far, so that no record can be dropped or moved.
// One header record comes first. Each group has a group record and then the data records of its snapshot's payload.
// One end record comes last. Integers are little-endian.
const (
	backupMagic   = "termraft backup\n"
	backupVersion = 1

	recordPrefixBytes  = 5
	maxRecordBodyBytes = 256 << 10
)

type backupRecordKind uint8

const (
	backupRecordHeader backupRecordKind = iota + 1 // cluster id, host id, Unix time in nanoseconds
	backupRecordGroup                              // group id, snapshot description
	backupRecordData
	backupRecordEnd
)

// ErrInvalidBackup reports input that is not a complete, undamaged backup.
var ErrInvalidBackup = errors.New("backup is truncated or damaged")

// BackupHeader says where and when a backup was made.
type BackupHeader struct {
	ClusterID       string
	Host            wire.HostID
	UnixNanoseconds int64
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
	w := &BackupWriter{writer: writer, body: make([]byte, maxRecordBodyBytes)}
	_, w.err = writer.Write(binary.LittleEndian.AppendUint32([]byte(backupMagic), backupVersion))
	body := wire.AppendUvarint(wire.AppendBytes(nil, []byte(header.ClusterID)), header.Host)
	w.writeRecord(backupRecordHeader, wire.AppendFixed64(body, uint64(header.UnixNanoseconds)))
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

// WriteGroup writes one group's snapshot. payload must hold description.Size bytes.
func (w *BackupWriter) WriteGroup(group wire.GroupID, description wire.Snapshot, payload io.Reader) error {
	description.File = 0
	w.writeRecord(backupRecordGroup, description.AppendTo(wire.AppendUvarint(nil, group)))
	for remaining := description.Size; remaining > 0 && w.err == nil; {
		body := w.body[:min(remaining, maxRecordBodyBytes)]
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
	if version := binary.LittleEndian.Uint32(prefix[len(backupMagic):]); version != backupVersion {
		// No checksum covers the version, so damage to it cannot be told from a later format.
		return nil, fmt.Errorf("%w, or from a newer build: it has format version %d, but this build reads only version %d",
			ErrInvalidBackup, version, backupVersion)
	}
	kind, body, err := r.readRecord()
	if err != nil {
		return nil, err
	}
	d := wire.NewDecoder(body)
	r.Header = BackupHeader{
		ClusterID: string(d.ReadBytes()), Host: wire.HostID(d.ReadUvarint()), UnixNanoseconds: int64(d.ReadFixed64()),
	}
	if kind != backupRecordHeader || d.Err() != nil {
		return nil, r.newDamageError("the header record is malformed")
	}
	return r, nil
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
	return kind, body[:size], nil
}

// ReadGroups reads the rest of the backup. For each group it calls visit, which must call CopyPayload once.
func (r *BackupReader) ReadGroups(visit func(group wire.GroupID, description *wire.Snapshot) error) error {
	for {
		kind, body, err := r.readRecord()
		if err != nil {
			return err
		}
		if kind == backupRecordEnd {
			return r.checkEnd()
		}
		d := wire.NewDecoder(body)
		group, description := wire.GroupID(d.ReadUvarint()), wire.DecodeSnapshot(&d)
		if kind != backupRecordGroup || d.Err() != nil || group == 0 || description.Position.Index == 0 {
			return r.newDamageError("a group record is malformed")
		}
		if err = visit(group, &description); err != nil {
			return fmt.Errorf("group %d: %w", group, err)
		}
	}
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

// CopyPayload copies the payload of the current group, which description describes, to writer.
func (r *BackupReader) CopyPayload(writer io.Writer, description *wire.Snapshot) error {
	var checksum uint32
	for remaining := description.Size; remaining > 0; {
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
	if checksum != description.Checksum {
		return r.newDamageError("the payload failed its checksum")
	}
	return nil
}
