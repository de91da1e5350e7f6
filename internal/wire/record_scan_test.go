package wire

import (
	"slices"
	"testing"
)

// FuzzScanRecord compares ScanRecord with DecodeRecord, for each prefix of an input and each change of one bit.
func FuzzScanRecord(f *testing.F) {
	const boot = 7
	f.Add(Record{Group: 300, Commit: 1 << 40, Entries: []Entry{
		{Index: 1 << 40, Term: 3, Origin: AttemptID{Boot: boot, Sequence: 1 << 63}, Data: []byte("own")},
		{Term: 3, Origin: AttemptID{Boot: 8, Sequence: 2}, Kind: EntrySession, Data: make([]byte, 130)},
		{Term: 3, Origin: AttemptID{Boot: boot, Sequence: 3}},
		{Term: 3, Origin: AttemptID{Boot: boot, Sequence: 4}, Data: []byte("last")},
	}}.AppendTo(nil))
	compare := func(t *testing.T, input []byte) {
		decoder, scanner := NewDecoder(input), NewDecoder(input)
		record := DecodeRecord(&decoder)
		summary, own := ScanRecord(&scanner, boot, nil)
		entries := record.Entries
		isValid := decoder.Err() == nil && len(entries) > 0 && !slices.ContainsFunc(entries, func(entry Entry) bool {
			return entry.Term != entries[0].Term || entry.Kind != EntryCommand && entry.Kind != EntrySession
		})
		if isValid != (scanner.Err() == nil) {
			t.Fatalf("the error for %x is %v, expected a valid record: %t", input, scanner.Err(), isValid)
		} else if !isValid {
			return
		}
		var expectedOwn []OwnEntry
		for _, entry := range entries {
			if entry.Origin.Boot == boot {
				expectedOwn = append(expectedOwn, OwnEntry{Index: entry.Index, Sequence: entry.Origin.Sequence})
			}
		}
		expected := RecordSummary{record.Group, record.Commit, entries[0].Term, entries[0].Index, entries[len(entries)-1].Index}
		if summary != expected || !slices.Equal(own, expectedOwn) || scanner.Len() != decoder.Len() {
			t.Fatalf("%x gives %+v and %v, expected %+v and %v", input, summary, own, expected, expectedOwn)
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for i := range min(len(input), 256) {
			compare(t, input[:len(input)-i])
			for bit := range 8 {
				changed := slices.Clone(input)
				changed[i] ^= 1 << bit
				compare(t, changed)
			}
		}
	})
}
