package wal

import "github.com/lorimer-scheduling/termraft/internal/wire"

const rebuildBatchBytes = 1 << 20

// rebuildLog copies what recovery salvaged from a damaged log into new files, under a new log id. One metadata update
// switches to them, so a crash before it leaves the damaged log as it was. The damaged files then move to quarantine.
func (l *Log) rebuildLog(r *recovery, host *wire.StoredHost, logID uint64) error {
	l.logID, l.metadata.logID, l.deferMetadata = logID, logID, true
	l.index.groups = map[wire.GroupID]*groupIndex{}
	l.lastFrame = frameHeader{number: l.marker.frameNumber, sequence: host.Sequence}
	source := &Log{index: index{segments: r.index.segments}}
	source.index.installGroups(r.groups, func(stored location) location { return stored })

	batch := &Batch{}
	batch.PutHostStateKeepingLoss(host.State)
	for _, peer := range host.Peers {
		batch.PutPeerState(peer)
	}
	for i := range host.Groups {
		if err := l.copyGroup(source, &host.Groups[i], batch); err != nil {
			return err
		}
	}
	if err := l.Write(batch); err != nil {
		return err
	}
	l.deferMetadata = false
	if err := l.commitRecovery(&r.listing); err != nil {
		return err
	}
	var damagedNames []string
	for _, number := range r.listing.takeUnlistedFiles(l.files) {
		damagedNames = append(damagedNames, formatSegmentName(number))
	}
	return l.QuarantineFiles(damagedNames, nil)
}

// copyGroup adds a group to batch, which it writes and resets whenever it is full.
func (l *Log) copyGroup(source *Log, group *wire.StoredGroup, batch *Batch) error {
	batch.PutHardState(group.ID, group.HardState)
	if group.Snapshot.Membership != nil {
		snapshot, payload, err := source.ReadSnapshot(group.ID)
		if err != nil {
			return err
		}
		batch.PutSnapshotWithSkipped(group.ID, snapshot, payload, false, group.SnapshotStarts, group.SkippedCommands)
		batch.Compact(group.ID, group.Base)
	}
	for next := group.Base.Index + 1; ; {
		if batch.Len() >= int(min(rebuildBatchBytes, l.segmentBytes/2)) {
			if err := l.Write(batch); err != nil {
				return err
			}
			batch.Reset()
		}
		if next > group.LastIndex {
			batch.AppendEntries(group.ID, nil, group.CommitIndex)
			return nil
		}
		entries, err := source.ReadEntries(group.ID, next, group.LastIndex, rebuildBatchBytes)
		if err != nil {
			return err
		}
		batch.AppendEntries(group.ID, entries, 0)
		next += uint64(len(entries))
	}
}
