package termraft

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// StoredEntry is an entry of a replica's log. It need not be committed.
type StoredEntry struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// IsCommand is false for the library's own entries, which have no Data here.
	IsCommand bool `json:"is_command"`
	// Client and Sequence are set for a command of [Group.ProposeOnce], which may be a duplicate.
	Client   ClientID `json:"client,string,omitempty"`
	Sequence uint64   `json:"sequence,omitempty"`
	// Data is that of [Entry].
	Data []byte `json:"data,omitempty"`
}

// maxStoredEntryBytes bounds the result of ReadStoredEntries, beyond its first entry.
const maxStoredEntryBytes = 1 << 20

// ReadStoredEntries returns the entry at firstIndex from this host's disk, and may add later ones up to lastIndex. Unlike
// [Group.ReadEntries], it works on a halted or stopped replica and on entries that were never applied. Use it to find the
// entry on which Apply has panicked. It fails with [ErrCompacted] if a snapshot has replaced the entry.
func (h *Host) ReadStoredEntries(id GroupID, firstIndex, lastIndex uint64) (stored []StoredEntry, err error) {
	log := h.engine.Storage.Log
	var entries []wire.Entry
	switch state := log.GetGroupState(wire.GroupID(id)); {
	case firstIndex == 0 || lastIndex < firstIndex:
		err = fmt.Errorf("firstIndex is %d and lastIndex is %d, expected 0 < firstIndex <= lastIndex", firstIndex, lastIndex)
	case state.LastIndex == 0:
		err = fmt.Errorf("%w on host %d", ErrGroupNotFound, h.ID())
	case firstIndex <= state.BaseIndex:
		err = fmt.Errorf("%w: the log of host %d begins at index %d", ErrCompacted, h.ID(), state.BaseIndex+1)
	case firstIndex > state.LastIndex:
		err = fmt.Errorf("the log of host %d ends at index %d", h.ID(), state.LastIndex)
	default:
		entries, err = log.ReadEntries(wire.GroupID(id), firstIndex, lastIndex, maxStoredEntryBytes)
		err = h.core.ReportDamage(wire.GroupID(id), err)
	}
	for i := range entries {
		stored = append(stored, describeStoredEntry(&entries[i]))
	}
	return stored, wrapError(err, "read the entries of group %d", id)
}

func describeStoredEntry(entry *wire.Entry) StoredEntry {
	stored := StoredEntry{Index: entry.Index, Term: entry.Term}
	switch entry.Kind {
	case wire.EntryCommand:
		stored.IsCommand = true
		stored.Data = entry.Data
	case wire.EntrySession:
		if operation, err := session.DecodeOperation(entry.Data); err == nil && operation.Kind == session.KindCommand {
			stored.IsCommand = true
			stored.Client = ClientID(operation.Client)
			stored.Sequence = operation.Argument
			stored.Data = operation.Data
		}
	}
	return stored
}
