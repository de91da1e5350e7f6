package wire

import (
	"bytes"
	"slices"
)

// HostID identifies a host. Zero means none.
type HostID uint64

// GroupID identifies a group.
type GroupID uint64

// ReplicaID is the random identity of one replica's stored state. A replica that may have lost any of that state takes
// a new ReplicaID. Zero means unknown.
type ReplicaID uint64

// BootID is the random identity of one run of a host.
type BootID uint64

// AttemptID identifies one attempt to append a proposal, or one read request. The zero value means none.
type AttemptID struct {
	Boot     BootID
	Sequence uint64
}

// AppendTo appends the encoding of id to buffer.
func (id AttemptID) AppendTo(buffer []byte) []byte {
	return AppendUvarint(AppendFixed64(buffer, id.Boot), id.Sequence)
}

// DecodeAttemptID reads an AttemptID.
func DecodeAttemptID(d *Decoder) AttemptID {
	return AttemptID{Boot: BootID(d.ReadFixed64()), Sequence: d.ReadUvarint()}
}

// Position names a log entry.
type Position struct{ Index, Term uint64 }

// IsNewerThan reports whether a log that ends at p is more up to date than one that ends at other.
func (p Position) IsNewerThan(other Position) bool {
	return p.Term > other.Term || p.Term == other.Term && p.Index > other.Index
}

// AppendTo appends the encoding of p to buffer.
func (p Position) AppendTo(buffer []byte) []byte {
	return AppendUvarint(AppendUvarint(buffer, p.Index), p.Term)
}

// DecodePosition reads a Position.
func DecodePosition(d *Decoder) Position {
	return Position{Index: d.ReadUvarint(), Term: d.ReadUvarint()}
}

// EntryKind says how to interpret Entry.Data.
type EntryKind uint8

// The entry kinds.
const (
	EntryCommand    EntryKind = iota // Data goes to the state machine
	EntryNoop                        // Data is empty, or HashCheckData
	EntryMembership                  // Data is a Membership in the log, and a MembershipChange in a Forward
	EntrySession                     // Data is a client session operation
	entryKindCount
)

// EntryOverheadBytes is added to the length of Entry.Data in every byte budget.
const EntryOverheadBytes = 64

// Entry is one log entry. The bytes of Data are never modified.
type Entry struct {
	Index, Term uint64
	Origin      AttemptID
	Kind        EntryKind
	Data        []byte
}

// Size returns the number of bytes that e counts for in byte budgets.
func (e *Entry) Size() int { return len(e.Data) + EntryOverheadBytes }

// SumSizes returns the total Size of entries.
func SumSizes(entries []Entry) int {
	size := 0
	for i := range entries {
		size += entries[i].Size()
	}
	return size
}

// Position returns the index and term of e.
func (e *Entry) Position() Position { return Position{Index: e.Index, Term: e.Term} }

// An encoded entry starts with its kind and these flags, which mark fields that differ from the previous entry's.
const (
	entryHasTerm  = 0x40
	entryHasBoot  = 0x80
	entryKindMask = 0x3f
	minEntryBytes = 3
)

// AppendEntries appends the encoding of entries, whose indexes are consecutive, to buffer.
func AppendEntries(buffer []byte, entries []Entry) []byte {
	buffer = AppendUvarint(buffer, uint64(len(entries)))
	if len(entries) == 0 {
		return buffer
	}
	buffer = AppendUvarint(buffer, entries[0].Index)
	var term uint64
	var boot BootID
	for i := range entries {
		entry := &entries[i]
		flagsOffset := len(buffer)
		buffer = append(buffer, byte(entry.Kind))
		if entry.Term != term {
			term = entry.Term
			buffer[flagsOffset] |= entryHasTerm
			buffer = AppendUvarint(buffer, term)
		}
		if entry.Origin.Boot != boot {
			boot = entry.Origin.Boot
			buffer[flagsOffset] |= entryHasBoot
			buffer = AppendFixed64(buffer, boot)
		}
		buffer = AppendBytes(AppendUvarint(buffer, entry.Origin.Sequence), entry.Data)
	}
	return buffer
}

// DecodeEntries reads a list written by AppendEntries and appends it to entries. Each Data aliases the decoder's input.
func DecodeEntries(d *Decoder, entries []Entry) []Entry {
	count := d.ReadCount(minEntryBytes)
	if count == 0 {
		return entries
	}
	first := d.ReadUvarint()
	var term uint64
	var boot BootID
	// The elements are filled in place, because copying a variable whose fields have just been stored stalls the CPU.
	entries = slices.Grow(entries, count)[:len(entries)+count]
	decoded := entries[len(entries)-count:]
	for i := range decoded {
		flags := d.ReadUint8()
		if flags&entryHasTerm != 0 {
			term = d.ReadUvarint()
		}
		if flags&entryHasBoot != 0 {
			boot = BootID(d.ReadFixed64())
		}
		entry := &decoded[i]
		entry.Index = first + uint64(i)
		entry.Term = term
		entry.Origin.Boot = boot
		entry.Origin.Sequence = d.ReadUvarint()
		entry.Data = d.ReadBytes()
		entry.Kind = EntryKind(flags & entryKindMask)
		if entry.Kind >= entryKindCount {
			d.Fail()
		}
	}
	return entries
}

func (d *Decoder) readScratchEntries() []Entry {
	previous := d.entries
	d.entries = DecodeEntries(d, d.entries[:0])
	for i := len(d.entries); i < len(previous); i++ {
		previous[i].Data = nil
	}
	return d.entries
}

// maxSharedBytes bounds the memory that one payload keeps alive besides its own.
const maxSharedBytes = 16 << 10

// CloneData replaces each Data with a copy. Neighbouring entries share an allocation, which is never written again.
func CloneData(entries []Entry) {
	for len(entries) > 0 {
		count, size := 1, len(entries[0].Data)
		for ; count < len(entries) && size+len(entries[count].Data) <= maxSharedBytes; count++ {
			size += len(entries[count].Data)
		}
		if count == 1 {
			// Unlike make, bytes.Clone does not clear the memory first.
			entries[0].Data = slices.Clip(bytes.Clone(entries[0].Data))
		} else {
			buffer := make([]byte, size)
			for i := range entries[:count] {
				length := copy(buffer, entries[i].Data)
				entries[i].Data, buffer = buffer[:length:length], buffer[length:]
			}
		}
		entries = entries[count:]
	}
}
