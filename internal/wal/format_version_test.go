package wal

import (
	"errors"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const taggedGroup = 1000

// newTaggedEntry returns a first entry whose membership has a field with tag.
func newTaggedEntry(tag wire.FieldTag) wire.Entry {
	fields := wire.NewFieldEncoder(nil)
	fields.VisitBool(tag, new(true))
	membership := wire.Membership{Position: wire.Position{Index: 1, Term: 1}}
	return wire.Entry{Index: 1, Term: 1, Kind: wire.EntryMembership, Data: membership.AppendTo(fields.FinishList())}
}

var taggedRecords = map[string]func(*Batch){
	"host state": func(b *Batch) { b.PutHostState(wire.HostState{IsProtocol6Finalized: true}) },
	"entry":      func(b *Batch) { b.AppendEntries(taggedGroup, []wire.Entry{newTaggedEntry(wire.Ignorable(999))}, 1) },
	"snapshot": func(b *Batch) {
		membership := wire.DecodeMembership(new(wire.NewDecoder(newTaggedEntry(wire.Ignorable(999)).Data)))
		b.PutSnapshot(taggedGroup, wire.Snapshot{Position: membership.Position, Membership: membership}, nil, true)
	},
}

func inspectFormat(t *testing.T, filesystem vfs.FS) (version int, hasTaggedRecord bool) {
	description, err := Inspect(filesystem, testDirectory)
	require.NoError(t, err)
	return description.FormatVersion, description.Host.State.IsProtocol6Finalized ||
		slices.ContainsFunc(description.Host.Groups, func(group wire.StoredGroup) bool { return group.ID == taggedGroup })
}

func TestFormatVersionIsDurableBeforeTheFirstTaggedRecord(t *testing.T) {
	random := newRandom(11)
	original, _ := createClosedLog(t, random, 5)
	for name, addRecord := range taggedRecords {
		var batch Batch
		addRecord(&batch)
		for limit, isWritten := 0, false; !isWritten; limit++ {
			memory, remainingCount := original.Clone(), 1<<30
			log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(vfs.Operation, string) error {
				if remainingCount--; remainingCount < 0 {
					return errors.New("power loss")
				}
				return nil
			}), random))
			remainingCount = limit
			isWritten = log.Write(&batch) == nil
			memory.Crash(random)
			version, hasTaggedRecord := inspectFormat(t, memory)
			if hasTaggedRecord && version != formatVersion || isWritten && !hasTaggedRecord || limit == 0 && version == formatVersion {
				t.Errorf("%s, %d operations: format version %d, tagged record %t, written %t", name, limit, version, hasTaggedRecord, isWritten)
			}
		}
	}
}

func TestLogWithTaggedRecordsKeepsItsFormatVersionWithoutItsMetadata(t *testing.T) {
	random := newRandom(12)
	for name, addRecord := range taggedRecords {
		options := newTestOptions(newTestMemory(), random)
		log, _ := openTestLog(t, options)
		var batch Batch
		addRecord(&batch)
		require.NoError(t, log.Write(&batch), log.Close(), options.FS.Remove(filepath.Join(testDirectory, metadataName)))
		requireLoss(t, options, wire.LossDamaged)
		if version, hasTaggedRecord := inspectFormat(t, options.FS); version != formatVersion || !hasTaggedRecord {
			t.Errorf("%s: format version %d, tagged record %t", name, version, hasTaggedRecord)
		}
	}
}

func TestUnknownRequiredFieldIsRefusedAndLeftUntouched(t *testing.T) {
	options := newTestOptions(newTestMemory(), newRandom(13))
	log, _ := openTestLog(t, options)
	var batch Batch
	batch.AppendEntries(taggedGroup, []wire.Entry{newTaggedEntry(wire.Required(999))}, 1)
	require.NoError(t, log.Write(&batch), log.Close())
	expectedFiles := readFiles(t, options.FS, testDirectory)
	_, _, openErr := Open(options)
	_, inspectErr := Inspect(options.FS, testDirectory)
	for _, err := range []error{openErr, inspectErr} {
		if !errors.Is(err, wire.ErrUnknownField) || errors.Is(err, ErrCorrupt) {
			t.Errorf("the error is %v, expected ErrUnknownField and no damage", err)
		}
	}
	if !reflect.DeepEqual(readFiles(t, options.FS, testDirectory), expectedFiles) {
		t.Error("the directory has changed")
	}
}
