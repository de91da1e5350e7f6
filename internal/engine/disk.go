package engine

import (
	"log/slog"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
)

// runWriter writes each batch until it succeeds, and reports every try. While the moving average of the write
// duration is below maxHoldTime, submissions are held during each write.
func (e *Engine) runWriter(maintenanceDue chan<- struct{}) {
	timeout := e.config.Loop.ElectionTimeout
	var meanDuration time.Duration
	for write := range e.writes {
		for backoff := timeout / 32; ; backoff = min(2*backoff, timeout/2) {
			startedAt := e.GetTime()
			if meanDuration < maxHoldTime {
				e.inbox.holdSubmissions(startedAt + maxHoldTime)
			}
			postResult := func(err error) {
				meanDuration += (e.GetTime() - startedAt - meanDuration) / 8
				e.inbox.holdSubmissions(0)
				e.PostEvent(loop.WriteResult{Number: write.Number, Err: err})
			}
			isDurable := false
			err := e.Storage.Log.WriteAndNotify(write.Batch, func() {
				isDurable = true
				postResult(nil)
			})
			if !isDurable {
				postResult(err)
			}
			if e.Storage.Log.NeedsMaintenance() {
				select {
				case maintenanceDue <- struct{}{}:
				default:
				}
			}
			if isDurable {
				break
			}
			if !e.sleep(backoff) {
				return
			}
		}
	}
}

// runMaintenance prepares and collects log segments, off the commit path. The log also has periodic work.
func (e *Engine) runMaintenance(due <-chan struct{}) {
	log := e.Storage.Log
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		isPeriodic := false
		select {
		case <-due:
		case <-ticker.C:
			isPeriodic = true
		case <-e.stopping:
			return
		}
		for ; (isPeriodic || log.NeedsMaintenance()) && !e.isStopping(); isPeriodic = false {
			err := log.Maintain()
			if groups := log.TakeDamagedGroups(); len(groups) > 0 {
				e.PostEvent(loop.GroupsDamaged{Groups: groups})
			}
			if err != nil {
				e.Log(loop.Notice{Level: slog.LevelWarn, Message: "log maintenance failed", Err: err})
				e.sleep(e.config.Loop.ElectionTimeout / 2)
				break
			}
		}
	}
}

func (e *Engine) isStopping() bool {
	select {
	case <-e.stopping:
		return true
	default:
		return false
	}
}

// sleep reports false if the engine was closed before duration had passed.
func (e *Engine) sleep(duration time.Duration) bool {
	select {
	case <-e.stopping:
		return false
	case <-time.After(duration):
		return true
	}
}

// throttle spaces the writes of all snapshot files of the host.
type throttle struct {
	mutex  sync.Mutex
	freeAt time.Duration
}

func (e *Engine) waitForBandwidth(byteCount int) {
	t, now := &e.throttle, e.GetTime()
	t.mutex.Lock()
	// Up to 10 ms of unused bandwidth carries over, which absorbs the lateness of timers.
	startAt := max(t.freeAt, now-10*time.Millisecond)
	t.freeAt = startAt + time.Duration(byteCount)*time.Second/time.Duration(e.config.SnapshotBytesPerSecond)
	t.mutex.Unlock()
	if startAt > now {
		e.sleep(startAt - now)
	}
}
