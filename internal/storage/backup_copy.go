package storage

import (
	"errors"
	"fmt"
	"io"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// errGroupDiscarded ends the content of a group whose source has failed. ReadGroups expects it only there.
var errGroupDiscarded = fmt.Errorf("%w: a discard record is outside a group", ErrInvalidBackup)

// GetError returns the error after which w writes nothing.
func (w *BackupWriter) GetError() error { return w.err }

// RecordFailure ends the backup with cause, which its reader then reports.
func (w *BackupWriter) RecordFailure(cause error) {
	text := cause.Error()
	w.writeRecord(backupRecordFailure, []byte(text[:min(len(text), maxRecordBodyBytes)]))
}

// CopyGroup adds group id from source, which is a backup that begins with that group and does not end before minLast. If
// source fails, the part that has been written is discarded, and the group can be copied again unless GetError is set.
// pinnedAt and leaderZones are those of the record from which the group's ListedGroup was made.
func (w *BackupWriter) CopyGroup(
	source io.Reader, id wire.GroupID, minLast, pinnedAt wire.Position, leaderZones []string,
) (BackupGroup, error) {
	group, reader, err := readFirstGroup(source)
	if err != nil {
		return BackupGroup{}, err
	}
	if group.ID != id || minLast.IsNewerThan(group.Last) {
		return BackupGroup{}, fmt.Errorf("it has supplied group %d up to %+v, expected group %d up to %+v",
			group.ID, group.Last, id, minLast)
	}
	group.IsPinned = group.Snapshot.Membership.PinnedAt.IsNewerThan(pinnedAt)
	group.LeaderZones = leaderZones
	w.writeGroupRecord(*group)
	err = reader.ReadContent(group, dataWriter{w}, func(entries []wire.Entry) { _ = w.writeEntries(entries) }) // sets w.err
	switch {
	case w.err != nil:
	case errors.Is(err, ErrInvalidBackup): // what has been written may fail its checksum too
		w.err = err
	case err != nil:
		w.writeRecord(backupRecordDiscard, nil)
		return BackupGroup{}, err
	}
	return *group, w.err
}

func readFirstGroup(source io.Reader) (*BackupGroup, *BackupReader, error) {
	reader, err := NewBackupReader(source)
	if err != nil {
		return nil, nil, err
	}
	kind, body, err := reader.readRecord()
	if err != nil {
		return nil, nil, err
	}
	group, err := reader.decodeGroup(kind, body)
	return group, reader, err
}

// dataWriter writes each call's bytes, which are the body of one record, as a data record.
type dataWriter struct{ backup *BackupWriter }

// Write implements io.Writer.
func (w dataWriter) Write(body []byte) (int, error) {
	w.backup.writeRecord(backupRecordData, body)
	return len(body), w.backup.err
}
