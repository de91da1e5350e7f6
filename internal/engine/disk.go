package engine

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

// maintenance is the state of runMaintenance.
type maintenance struct {
	due chan struct{}
	// reportRequests carries channels that are closed once a new measurement has been posted.
	reportRequests chan chan struct{}
	// awaitsWrite says that maintenance continues after the next write.
	awaitsWrite atomic.Bool
	// hasSpaceError says that the last management of disk space has failed, and that this has been logged.
	hasSpaceError bool
}

// startDisk starts the goroutines that write the log. The loop's first step already knows the free space.
func (e *Engine) startDisk() {
	e.maintenance.due = make(chan struct{}, 1)
	e.maintenance.reportRequests = make(chan chan struct{})
	e.PostCompletion(e.manageSpace())
	e.diskUsers.Go(e.runWriter)
	e.diskUsers.Go(e.runMaintenance)
}

func (e *Engine) wakeMaintenance() {
	select {
	case e.maintenance.due <- struct{}{}:
	default:
	}
}

// waitForSpaceReport returns once the loop has been sent a measurement that began after the call, or the engine stops.
func (e *Engine) waitForSpaceReport() {
	posted := make(chan struct{})
	select {
	case e.maintenance.reportRequests <- posted:
		<-posted
	case <-e.stopping:
	}
}

// runMaintenance measures the volume, and prepares and collects log segments, off the commit path.
func (e *Engine) runMaintenance() {
	log := e.Storage.Log
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	wasLimited := true
	for {
		isPeriodic := false
		var posted chan struct{}
		select {
		case posted = <-e.maintenance.reportRequests:
		case <-e.maintenance.due:
		case <-ticker.C:
			isPeriodic = true
			log.EndPeriod()
			if log.CheckDirectory() != nil {
				e.PostEvent(loop.RequestWrite{}) // its failure makes the loop report a disk failure
			}
		case <-e.stopping:
			return
		}
		if report := e.manageSpace(); wasLimited || report.CapacityBytes > 0 {
			wasLimited = report.CapacityBytes > 0
			e.PostCompletion(report)
		}
		if posted != nil {
			close(posted)
		}
		if (isPeriodic || log.NeedsMaintenance()) && !e.isStopping() {
			e.runMaintenanceStep()
		}
		if log.NeedsWrite() {
			e.maintenance.awaitsWrite.Store(true)
			e.PostEvent(loop.RequestWrite{})
		}
	}
}

// runMaintenanceStep leaves a further step to the next turn of runMaintenance, which first measures the volume: on a slow
// filesystem, a busy log always needs one.
func (e *Engine) runMaintenanceStep() {
	log := e.Storage.Log
	err := e.Storage.GetBudget().Run(iobudget.Urgent, 0, log.Maintain)
	if groups := log.TakeDamagedGroups(); len(groups) > 0 {
		e.PostEvent(loop.GroupsDamaged{Groups: groups})
	}
	if err != nil {
		e.Log(loop.LogRecord{Level: slog.LevelWarn, Message: "log maintenance failed", Err: err})
		e.sleep(maxDiskBackoff.ToDuration(e.config.Loop.ElectionTimeout))
	} else if log.NeedsMaintenance() {
		e.wakeMaintenance()
	}
}

func (e *Engine) manageSpace() task.SpaceReport {
	report, err := e.Storage.ManageSpace()
	if err != nil && !e.maintenance.hasSpaceError {
		e.Log(loop.LogRecord{Level: slog.LevelWarn, Message: "cannot measure or reserve disk space", Err: err})
	}
	e.maintenance.hasSpaceError = err != nil
	return report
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
	e.wakeMaintenance() // the snapshot takes space from the log
	t, now := &e.throttle, e.GetTime()
	t.mutex.Lock()
	// Up to 20 ms of unused bandwidth carries over, which absorbs a sync and the lateness of timers.
	startAt := max(t.freeAt, now-20*time.Millisecond)
	t.freeAt = startAt + time.Duration(byteCount)*time.Second/time.Duration(e.config.SnapshotBytesPerSecond)
	t.mutex.Unlock()
	if startAt > now {
		e.sleep(startAt - now)
	}
}
