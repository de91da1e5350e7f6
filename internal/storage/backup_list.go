package storage

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// groupsPerListRecord fits maxRecordBodyBytes, since a ListedGroup takes at most 20 bytes.
const groupsPerListRecord = 8192

// ListedGroup is a group that a backup must hold.
type ListedGroup struct {
	ID wire.GroupID
	// VoterCount is that of a managed group, and zero for any other.
	VoterCount int
}

// maxOmittedGroupBytes leaves space for the other fields of the header record.
const maxOmittedGroupBytes = maxRecordBodyBytes - 4<<10

// SetOmittedGroups stores ids, if they fit the header record. A restore without them takes every id for used.
func (h *BackupHeader) SetOmittedGroups(ids []wire.GroupID) {
	var encoded []byte
	for _, id := range ids {
		encoded = wire.AppendUvarint(encoded, id)
	}
	if len(encoded) <= maxOmittedGroupBytes {
		h.ListsOmittedGroups, h.OmittedGroups = true, ids
	}
}

func (w *BackupWriter) writeList(groups []ListedGroup) {
	for part := range slices.Chunk(groups, groupsPerListRecord) {
		var body []byte
		for _, group := range part {
			body = wire.AppendUvarint(wire.AppendUvarint(body, group.ID), uint64(group.VoterCount))
		}
		w.writeRecord(backupRecordList, body)
	}
}

// RecordDestruction accounts for a listed group that no longer exists.
func (w *BackupWriter) RecordDestruction(id wire.GroupID) error {
	w.writeRecord(backupRecordDestroyed, wire.AppendUvarint(nil, id))
	return w.err
}

func (r *BackupReader) readList(groupCount uint64) error {
	r.unreadGroups = map[wire.GroupID]int{}
	for uint64(len(r.Header.Groups)) < groupCount {
		kind, body, err := r.readRecord()
		if err != nil {
			return err
		}
		d := wire.NewDecoder(body)
		for kind == backupRecordList && d.Len() > 0 && d.Err() == nil {
			group := ListedGroup{ID: wire.GroupID(d.ReadUvarint()), VoterCount: int(min(d.ReadUvarint(), math.MaxInt32))}
			r.Header.Groups = append(r.Header.Groups, group)
			r.unreadGroups[group.ID] = group.VoterCount
		}
		if kind != backupRecordList || d.Err() != nil {
			return r.newDamageError("the list of groups is malformed")
		}
	}
	return nil
}

func (r *BackupReader) checkListExhausted() error {
	if len(r.unreadGroups) == 0 {
		return nil
	}
	return r.newDamageError(fmt.Sprintf("it lacks %d of its %d listed groups, such as group %d",
		len(r.unreadGroups), len(r.Header.Groups), slices.Min(slices.Collect(maps.Keys(r.unreadGroups)))))
}
