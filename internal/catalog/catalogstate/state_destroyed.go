package catalogstate

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The record of a destroyed group stays for good: it deletes the replicas of hosts that return late, and gives a later
// group with that id higher terms. The state keeps it encoded, outside decodedGroups and the indexes by host. That is not
// replicated: snapshots and hashes are the same whichever records are encoded.

// maxDecodedDestroyedCount is the number of recently destroyed groups that stay in decodedGroups, so that their former hosts are
// notified of the destruction at once. Any other host learns of it by the epoch.
const maxDecodedDestroyedCount = 256

// encodedRecord is a GroupRecord with the state GroupDestroyed.
type encodedRecord struct {
	version, hash uint64
	json          string
}

func (e encodedRecord) decodeRecord() *GroupRecord {
	record := new(GroupRecord)
	if err := json.Unmarshal([]byte(e.json), record); err != nil {
		panic(err) // this process has encoded it
	}
	return record
}

// encodeDestroyedGroups moves the destroyed groups from decodedGroups to encodedGroups, except for the last keptCount.
func (s *State) encodeDestroyedGroups(keptCount int) {
	for ; s.destroyedRecords.GetLength() > keptCount; s.destroyedRecords.Drop(1) {
		record := s.destroyedRecords.GetItems()[0]
		if s.decodedGroups[record.ID] != record {
			continue
		}
		s.encodedGroups[record.ID] = encodedRecord{version: record.Version, hash: hashJSON(record), json: string(EncodeJSON(record))}
		for _, host := range append(s.hostsByGroup[record.ID], allHosts) {
			delete(s.groupsByHost[host], record.ID)
		}
		delete(s.hostsByGroup, record.ID)
		delete(s.groupHashes.byID, record.ID)
		delete(s.decodedGroups, record.ID)
	}
}

// findRecord returns the record of a group if its version is at least minVersion, and nil otherwise.
func (c *stateContent) findRecord(id wire.GroupID, minVersion uint64) *GroupRecord {
	if record := c.decodedGroups[id]; record != nil && record.Version >= minVersion {
		return record
	}
	if encoded, exists := c.encodedGroups[id]; exists && encoded.version >= minVersion {
		return encoded.decodeRecord()
	}
	return nil
}

// listRecords returns all records in ascending order of id.
func (c *stateContent) listRecords() (records []*GroupRecord) {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(c.decodedGroups)), maps.Keys(c.encodedGroups))
	slices.Sort(ids)
	for _, id := range ids {
		records = append(records, c.findRecord(id, 0))
	}
	return records
}

// GetGroup returns the record of a group that an earlier copy has had. Only a destroyed group leaves the copies.
func (r *Records) GetGroup(id wire.GroupID) *GroupRecord {
	if record := FindGroup(r.Groups, id); record != nil {
		return record
	}
	return &GroupRecord{ID: id, State: GroupDestroyed}
}
