package fleet

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"sync"
	"syscall"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/history"
)

// record is one line of the journal.
type record struct {
	node.Message
	Time history.Time
	// Start is time 0, FaultsEnd the time at which a local fault had ended, and End that of the last request.
	Start, FaultsEnd, End history.Time `json:",omitempty"`
	// IsFinished says that only the check of the history remains.
	IsFinished       bool                `json:",omitempty"`
	Extra            *report.Extra       `json:",omitempty"`
	SetupStep        *report.MachineStep `json:",omitempty"`
	PhaseUsage       *phaseUsage         `json:",omitempty"`
	IncarnationCount int                 `json:",omitempty"`
	IsInitialized    bool                `json:",omitempty"`
	Outage           *history.Outage     `json:",omitempty"`
	// CrashedHost has exited unexpectedly, and StartedHost is about to start.
	CrashedHost *int `json:",omitempty"`
	StartedHost *int `json:",omitempty"`
}

// observations are what a machine has seen of its processes, apart from their recorded history.
type observations struct {
	start, faultsEnd, end, lastRecordTime history.Time
	isFinished                            bool
	extras                                []report.Extra
	lateness                              []report.PhaseLateness
	setupSteps                            []report.MachineStep
	phaseUsage                            map[int]report.MachinePhase // by phase
	incarnationCount                      int
	isInitialized                         bool                  // this machine has initialized the cluster
	progress                              map[int]node.Progress // by incarnation
	samples                               []report.Sample
	outages                               []history.Outage
	crashes                               []history.Outage        // End is zero while the host stays down
	stalls                                map[int][]history.Stall // by host
	violations                            []history.Violation
	finalGroups                           map[int][]int // by host
}

// journal keeps the observations in a file, so that they outlive the parent process.
type journal struct {
	mutex      sync.Mutex
	file       *os.File
	writeError error
	observations
}

// openJournal locks the journal at path, and replays the records of an earlier parent process.
func openJournal(path string) (*journal, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another process runs this machine: lock %s: %w", path, err), file.Close())
	}
	j := &journal{file: file, observations: observations{
		progress: map[int]node.Progress{}, stalls: map[int][]history.Stall{}, finalGroups: map[int][]int{},
		phaseUsage: map[int]report.MachinePhase{},
	}}
	var validBytes int64
	for reader := bufio.NewReader(file); ; {
		var stored record
		line, err := reader.ReadBytes('\n')
		if err != nil || json.Unmarshal(line, &stored) != nil {
			break // the end, or a line that was being written when the process was killed
		}
		j.applyRecord(stored)
		validBytes += int64(len(line))
	}
	if err := file.Truncate(validBytes); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return j, nil
}

func (o *observations) applyRecord(r record) {
	o.start, o.lastRecordTime = max(o.start, r.Start), r.Time
	o.faultsEnd, o.end = max(o.faultsEnd, r.FaultsEnd), max(o.end, r.End)
	o.isFinished = o.isFinished || r.IsFinished
	o.incarnationCount = max(o.incarnationCount, r.IncarnationCount)
	o.isInitialized = o.isInitialized || r.IsInitialized
	maps.Copy(o.finalGroups, r.FinalGroups)
	o.observeProcessRecord(&r)
	if r.Progress != nil {
		o.progress[r.Progress.Incarnation] = *r.Progress
	}
	if r.Extra != nil {
		o.extras = append(o.extras, *r.Extra)
	}
	if r.Lateness != nil {
		o.lateness = append(o.lateness, *r.Lateness)
	}
	if r.SetupStep != nil {
		o.setupSteps = append(o.setupSteps, *r.SetupStep)
	}
	if r.PhaseUsage != nil {
		o.phaseUsage[r.PhaseUsage.Phase] = r.PhaseUsage.Usage
	}
	if r.Sample != nil {
		o.samples = append(o.samples, *r.Sample)
	}
	if r.Outage != nil {
		o.outages = append(o.outages, *r.Outage)
	}
	if r.Stall != nil {
		o.stalls[r.Stall.Host] = append(o.stalls[r.Stall.Host], r.Stall.Stall)
	}
	if r.Violation != nil {
		o.violations = append(o.violations, *r.Violation)
	}
}

func (j *journal) appendRecord(r record) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.appendLocked(r)
}

func (j *journal) appendLocked(r record) {
	r.Time = history.Now()
	j.applyRecord(r)
	if j.writeError == nil {
		j.writeError = json.NewEncoder(j.file).Encode(r)
	}
}

// allocateIncarnation returns a positive number that no earlier call on this file has returned.
func (j *journal) allocateIncarnation() int {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.appendLocked(record{IncarnationCount: j.incarnationCount + 1})
	return j.incarnationCount
}

func (j *journal) hasInitialized() bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.isInitialized
}

// sumProgress returns the proposals that this machine has offered and committed so far.
func (j *journal) sumProgress() (offered, committed int64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, progress := range j.progress {
		offered, committed = offered+progress.Offered, committed+progress.Committed
	}
	return offered, committed
}

func (j *journal) close() error { return errors.Join(j.writeError, j.file.Close()) }
