package snapshot

import "time"

// A sync of the write-ahead log may wait behind a writer's dirty data, so a writer syncs after syncIntervalBytes. If
// syncs have a high fixed cost, the interval grows until that cost is one part in syncCostRatio at the rate limit.
const (
	syncIntervalBytes, maxSyncIntervalBytes = 1 << 20, 4 << 20
	syncCostRatio                           = 4
)

// Pace lets writers adapt their sync interval. With the zero value they do not.
type Pace struct {
	GetTime        func() time.Duration
	BytesPerSecond int
}

// SetPace must precede NewWriter.
func (s *Store) SetPace(pace Pace) { s.pace = pace }

// measureSyncCost syncs the file while it is still empty, which separates the disk's latency from its bandwidth.
func (w *Writer) measureSyncCost() error {
	w.intervalBytes = syncIntervalBytes
	if w.store.pace.GetTime == nil {
		return nil
	}
	w.intervalBytes = maxSyncIntervalBytes
	return w.store.runWrite(0, w.syncFile)
}

// syncFile derives the interval from the fastest sync so far.
func (w *Writer) syncFile() error {
	if pace := &w.store.pace; pace.GetTime != nil {
		startedAt := pace.GetTime()
		defer func() {
			byteCount := syncCostRatio * (pace.GetTime() - startedAt).Seconds() * float64(pace.BytesPerSecond)
			w.intervalBytes = int(max(min(byteCount, float64(w.intervalBytes)), syncIntervalBytes))
		}()
	}
	return w.handle.Sync()
}
