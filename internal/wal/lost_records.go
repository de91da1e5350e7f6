package wal

import "slices"

// A damaged record that its group does not replace, as when that is stopped, keeps all later segments from being freed.
// When space is scarce it is declared lost instead. Its reads still fail with ErrCorrupt, and until it is replaced the
// metadata makes the next start report LossDamaged, as its invalid frame would.

// lostLocation is the location of a lost record. It has no size, and is in no segment.
var lostLocation = location{offset: 1}

// findLocation returns the index's reference to record, or nil if that is no longer live.
func (record *liveRecord) findLocation() *location {
	target := &record.group.snapshot
	if record.last > 0 {
		current := record.group.findExtent(record.last)
		if current == nil {
			return nil
		}
		target = &current.location
	}
	if *target != record.location {
		return nil
	}
	return target
}

func (g *groupIndex) hasLostRecord() bool {
	return g.snapshot == lostLocation || slices.ContainsFunc(g.extents, func(e extent) bool { return e.location == lostLocation })
}

// declareRecordsLost lets the segment of records retire without them. The caller holds maintainMutex.
func (l *Log) declareRecordsLost(records []liveRecord) error {
	if err := l.storeLostRecordFlag(true); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range records {
		if target := record.findLocation(); target != nil {
			l.index.setLocation(target, lostLocation)
			if !slices.Contains(l.incompleteGroups, record.group) {
				l.incompleteGroups = append(l.incompleteGroups, record.group)
			}
		}
	}
	return nil
}

// clearRepairedLoss withdraws the loss from the metadata once no lost record is live. The caller holds maintainMutex.
func (l *Log) clearRepairedLoss() error {
	l.mutex.Lock()
	l.incompleteGroups = slices.DeleteFunc(l.incompleteGroups, func(g *groupIndex) bool { return !g.hasLostRecord() })
	l.mutex.Unlock()
	if !l.mayHaveStoredLoss || len(l.incompleteGroups) > 0 {
		return nil
	}
	return l.storeLostRecordFlag(false)
}

func (l *Log) storeLostRecordFlag(hasLostRecord bool) error {
	l.metadataMutex.Lock()
	defer l.metadataMutex.Unlock()
	l.metadata.hasLostRecord = hasLostRecord
	err := l.updateMetadata(nil)
	l.mayHaveStoredLoss = hasLostRecord || err != nil
	return err
}
