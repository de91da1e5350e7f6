package fleet

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/diskfault"
)

const (
	// signalLatency covers the time from sending SIGSTOP until the threads stop, and from SIGCONT until they run.
	signalLatency = 5 * time.Millisecond
	// powerLossTimeout bounds the time in which a host undoes its unsynced writes.
	powerLossTimeout = 10 * time.Second
)

// supervisor runs one child process, and applies the scheduled actions, such as restarts, to it. Faults may overlap:
// the process is down while any fault stops it, and paused while any fault pauses it.
type supervisor struct {
	machine *machine
	launch  launch
	events  []scenario.Event

	process                 *process // nil while the process is down
	stopCount, suspendCount int
	stoppedAt, suspendedAt  history.Time
}

// skipPastEvents drops the events before now, for a machine that joins a run late, but keeps the state that they leave.
func (s *supervisor) skipPastEvents(now time.Duration) {
	s.stoppedAt, s.suspendedAt = history.Now(), history.Now()
	for ; len(s.events) > 0 && s.events[0].At < now; s.events = s.events[1:] {
		s.countEvent(s.events[0])
	}
}

func (s *supervisor) countEvent(event scenario.Event) {
	switch event.Action {
	case scenario.Stop:
		s.stopCount++
	case scenario.Start:
		s.stopCount--
	case scenario.Suspend:
		s.suspendCount++
	case scenario.Resume:
		s.suspendCount--
	case scenario.Restart:
		s.launch.config.IsPreviousRelease = s.launch.config.IsPreviousRelease && !event.Window.Fault.IsUpgrade
	}
}

// startIfDue starts the process if it is down and no fault stops it.
func (s *supervisor) startIfDue() (err error) {
	if s.process != nil || s.stopCount > 0 {
		return nil
	}
	if s.process, err = s.machine.startProcess(s.launch); err == nil && s.suspendCount > 0 {
		s.process.Suspend()
	}
	return err
}

// runEvents applies the remaining events at their times.
func (s *supervisor) runEvents(ctx context.Context) error {
	for _, event := range s.events {
		if err := sleepUntil(ctx, s.machine.start.Add(event.At)); err != nil {
			return err
		}
		s.countEvent(event)
		if err := s.applyEvent(ctx, event); err != nil {
			return fmt.Errorf("%s of %s at %v: %w", event.Window.Fault.Kind, s.launch.name, event.At, err)
		}
	}
	return nil
}

func (s *supervisor) applyEvent(ctx context.Context, event scenario.Event) error {
	switch event.Action {
	case scenario.Backup:
		// A stopped process gives a copy that is consistent, as after a crash.
		s.suspendCount++
		s.suspendProcess()
		time.Sleep(signalLatency)
		err := s.getBackup(event.Window).CaptureFiles()
		s.suspendCount--
		s.resumeProcess()
		return err
	case scenario.Suspend:
		s.suspendProcess()
	case scenario.Resume:
		s.resumeProcess()
	case scenario.Stop:
		return s.injectCrash(ctx, event.Window)
	case scenario.Restart:
		s.stopProcess(ctx)
		fallthrough
	case scenario.Start:
		if s.process == nil {
			s.recordOutage(history.OutageDown, s.stoppedAt, s.machine.getStartupMargin())
		}
		return s.startIfDue()
	}
	return nil
}

func (s *supervisor) suspendProcess() {
	if s.suspendCount == 1 {
		s.suspendedAt = history.Now()
	}
	if s.process != nil {
		s.process.Suspend()
	}
}

func (s *supervisor) resumeProcess() {
	if s.suspendCount > 0 {
		return
	}
	if s.process != nil {
		s.process.Resume()
	}
	s.recordOutage(history.OutagePause, s.suspendedAt, signalLatency)
}

func (s *supervisor) recordOutage(kind history.OutageKind, start history.Time, margin time.Duration) {
	outage := history.Outage{Host: s.launch.config.Host, Kind: kind, Start: start, End: history.Now().Add(margin)}
	s.machine.journal.appendRecord(record{Outage: &outage})
}

func (s *supervisor) injectCrash(ctx context.Context, window scenario.Window) error {
	if s.process != nil {
		s.stoppedAt = history.Now()
		if window.Fault.Kind == scenario.PowerLoss &&
			s.process.Stop(ctx, node.PowerLossSignal, powerLossTimeout) {
			s.machine.printProgress("%s did not react to the power loss; it keeps its unsynced writes", s.launch.name)
		}
		s.process.Kill()
		s.process = nil
	}
	switch window.Fault.Kind {
	case scenario.Wipe:
		return removeDirectories(s.launch.config.DataDirectory, s.launch.config.GetDatabaseDirectory())
	case scenario.Rollback:
		backup := s.getBackup(window)
		if _, err := os.Stat(backup.Directory); err != nil && s.machine.isResumed {
			s.machine.printProgress("%s has no backup, as this machine was down; it keeps its disk", s.launch.name)
			return nil
		}
		if err := backup.RestoreFiles(window.Fault.Restore != scenario.RestoreFiles); err != nil {
			return err
		}
		return os.RemoveAll(backup.Directory)
	}
	return nil
}

func (s *supervisor) getBackup(window scenario.Window) diskfault.Image {
	source, fault := s.launch.config.DataDirectory, window.Fault
	directory := fmt.Sprintf("%s-backup-%d-%v-%s", source, window.Start, fault.BackupAge, fault.Restore)
	return diskfault.Image{Source: source, Directory: directory}
}

// stopProcess stops the process gracefully: a host moves its clients and its leaderships first.
func (s *supervisor) stopProcess(ctx context.Context) {
	if s.process == nil {
		return
	}
	s.stoppedAt = history.Now()
	timeout := 10*s.machine.Scenario.ElectionTimeout.Duration() + replyGracePeriod
	if s.process.Stop(ctx, syscall.SIGTERM, timeout) {
		detail := fmt.Sprintf("%s did not exit within %v of SIGTERM", s.launch.name, timeout)
		s.machine.reportViolation("shutdown", detail)
	}
	s.process = nil
}

func sleepUntil(ctx context.Context, wakeTime history.Time) error {
	select {
	case <-time.After(wakeTime.Sub(history.Now())):
	case <-ctx.Done():
	}
	return ctx.Err()
}
