//go:build linux

package systems

import (
	"github.com/hashicorp/raft"

	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
)

// hashicorpEntryOverheadBytes approximates raft-wal's frame header and its encoding of an entry's index, term and time.
const hashicorpEntryOverheadBytes = 32

// mountHashicorpVolume gives the appends of store the timing of device, which may be nil. raft-wal has no option for a
// filesystem that covers its metadata, so the delay is added around the store.
func mountHashicorpVolume(store raft.LogStore, device *volume.Volume) raft.LogStore {
	if device == nil {
		return store
	}
	return &hashicorpVolumeStore{LogStore: store, blocks: device.NewFile()}
}

type hashicorpVolumeStore struct {
	raft.LogStore
	blocks *volume.File
	offset int64
}

func (s *hashicorpVolumeStore) StoreLog(entry *raft.Log) error {
	return s.StoreLogs([]*raft.Log{entry})
}

func (s *hashicorpVolumeStore) StoreLogs(entries []*raft.Log) error {
	byteCount := 0
	for _, entry := range entries {
		byteCount += hashicorpEntryOverheadBytes + len(entry.Data)
	}
	s.blocks.RecordWrite(s.offset, byteCount)
	s.offset += int64(byteCount)
	return s.blocks.Sync(func() error { return s.LogStore.StoreLogs(entries) })
}
