package storage

import (
	"bytes"
	"io"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// OpenLatestSnapshot returns a group's latest durable snapshot and its payload, which stays readable if the snapshot
// is replaced. The reader fails instead of returning damaged bytes.
func (s *Storage) OpenLatestSnapshot(group wire.GroupID) (wire.Snapshot, io.ReadCloser, error) {
	var failedFile uint64
	var openErr error
	for {
		description, inline, err := s.Log.ReadSnapshot(group)
		switch {
		case err != nil:
			return description, nil, err
		case description.File == 0:
			return description, io.NopCloser(bytes.NewReader(inline)), nil
		case description.File == failedFile:
			return description, nil, openErr
		}
		var payload io.ReadCloser
		if payload, openErr = s.snapshots.OpenReader(group, description); openErr == nil {
			return description, payload, nil
		}
		failedFile = description.File // a newer snapshot may have replaced it
	}
}
