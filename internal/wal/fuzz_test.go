package wal

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// requireReadableOrCorrupt checks that Open fails with ErrCorrupt, or returns groups whose entries are all readable.
func requireReadableOrCorrupt(t *testing.T, memory *vfs.Memory) {
	log, host, err := Open(newTestOptions(memory, newRandom(2)))
	if errors.Is(err, ErrCorrupt) {
		return
	}
	require.NoError(t, err)
	for _, group := range host.Groups {
		if index := group.Snapshot.Position.Index; group.Base.Index > index || index > group.LastIndex {
			t.Fatalf("recovered %+v", group)
		}
		for next := group.Base.Index + 1; next <= group.LastIndex; next++ {
			_, err := log.ReadEntries(group.ID, next, next, 1)
			require.NoError(t, err)
		}
	}
	require.NoError(t, log.Close())
}

// FuzzRecords gives arbitrary records valid checksums, so that they reach the parser.
func FuzzRecords(f *testing.F) {
	random, model := newRandom(1), newHostModel()
	var records []byte
	for range 20 {
		var batch *Batch
		batch, model = model.generateBatch(random)
		records = append(records, batch.records...)
		f.Add(records)
	}
	f.Fuzz(func(t *testing.T, records []byte) {
		memory := newTestMemory()
		log, _ := openTestLog(t, newTestOptions(memory, newRandom(1)))
		if err := log.Write(&Batch{records: records}); !errors.Is(err, ErrCorrupt) {
			require.NoError(t, err)
		}
		memory.Crash(nil)
		requireReadableOrCorrupt(t, memory)
	})
}

// FuzzSegmentFile overwrites part of a segment file. If sealsHeader is set, the patch starts with a valid header.
func FuzzSegmentFile(f *testing.F) {
	original, _ := createClosedLog(f, newRandom(1), 40)
	paths := listPaths(f, original, testDirectory, segmentPrefix)
	for i, path := range paths {
		f.Add(uint8(i), uint16(i*64), readFiles(f, original, testDirectory)[path][:200], i%2 == 0)
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, patch []byte, sealsHeader bool) {
		memory, position := original.Clone(), int(fileIndex)%len(paths)
		if patch = append([]byte(nil), patch...); sealsHeader && len(patch) >= frameHeaderBytes {
			fileNumber := parseNumber(filepath.Base(paths[position])[len(segmentPrefix):], 10)
			checksum := computeHeaderChecksum(patch, fileNumber, int64(offset))
			binary.LittleEndian.PutUint32(patch[frameHeaderBytes-4:], checksum)
		}
		file, err := memory.Open(paths[position])
		require.NoError(t, err)
		_, err = file.WriteAt(patch, int64(offset))
		require.NoError(t, err)
		requireReadableOrCorrupt(t, memory)
	})
}

// FuzzMetadata gives arbitrary metadata of the current version a valid checksum.
func FuzzMetadata(f *testing.F) {
	original, _ := createClosedLog(f, newRandom(1), 40)
	path := filepath.Join(testDirectory, metadataName)
	content := readFiles(f, original, testDirectory)[path]
	const prefixBytes = len(metadataMagic) + 4 + len("\x04test\x01")
	f.Add(content[prefixBytes : len(content)-4])
	f.Fuzz(func(t *testing.T, fields []byte) {
		memory, fuzzed := original.Clone(), append(content[:prefixBytes:prefixBytes], fields...)
		overwriteFile(t, memory, path, binary.LittleEndian.AppendUint32(fuzzed, wire.UpdateChecksum(0, fuzzed)))
		requireReadableOrCorrupt(t, memory)
	})
}
