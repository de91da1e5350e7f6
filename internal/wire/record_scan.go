package wire

import "encoding/binary"

// RecordSummary describes a Record whose entries are commands or session operations of one term.
type RecordSummary struct {
	Group             GroupID
	Commit            uint64
	Term, First, Last uint64
}

// OwnEntry is an entry that a given boot has proposed. Sequence is that of its AttemptID.
type OwnEntry struct{ Index, Sequence uint64 }

// ScanRecord reads a Record without decoding its entries, and appends those of boot to own. It fails d unless the record
// has at least one entry, and RecordSummary can describe it.
func ScanRecord(d *Decoder, boot BootID, own []OwnEntry) (RecordSummary, []OwnEntry) {
	s := RecordSummary{Group: GroupID(d.ReadUvarint()), Commit: d.ReadUvarint()}
	count := uint64(d.ReadCount(minEntryBytes))
	s.First = d.ReadUvarint()
	s.Last = s.First + count - 1
	// Every follower runs this for every entry, so it keeps the offset in a register.
	input, offset, isValid, isOwn := d.input, d.offset, count > 0, boot == 0
	for i := uint64(0); i < count && isValid; i++ {
		if isValid = offset < len(input); !isValid {
			break
		}
		flags := input[offset]
		offset++
		if flags&entryHasTerm != 0 {
			var term uint64
			term, offset = readUvarintAt(input, offset)
			isValid = i == 0 || term == s.Term
			s.Term = term
		}
		if flags&entryHasBoot != 0 {
			isOwn = offset+8 <= len(input) && BootID(binary.LittleEndian.Uint64(input[offset:])) == boot
			offset += 8
		}
		var sequence, size uint64
		sequence, offset = readUvarintAt(input, offset)
		size, offset = readUvarintAt(input, offset)
		kind := EntryKind(flags & entryKindMask)
		isValid = isValid && offset <= len(input) && size <= uint64(len(input)-offset) && (kind == EntryCommand || kind == EntrySession)
		offset += int(size)
		if isOwn {
			own = append(own, OwnEntry{Index: s.First + i, Sequence: sequence})
		}
	}
	if d.offset = offset; !isValid {
		d.Fail()
	}
	return s, own
}

// readUvarintAt returns the value at offset in input and the offset after it, which exceeds len(input) if there is none.
func readUvarintAt(input []byte, offset int) (value uint64, end int) {
	for shift := 0; offset < len(input) && shift < 64; shift += 7 {
		next := input[offset]
		offset++
		if value |= uint64(next&0x7f) << shift; next < 0x80 && (shift < 63 || next <= 1) {
			return value, offset
		}
	}
	return 0, len(input) + 1
}
