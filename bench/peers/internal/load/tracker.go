//go:build linux

package load

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// fillerOffsetCount is the number of distinct positions in Tracker.filler at which a payload's content can start.
const fillerOffsetCount = 1 << 16

// Failure classifies a failed attempt.
type Failure bool

const (
	// Refused is an attempt that can never commit.
	Refused Failure = false
	// Uncertain is an attempt that may still commit.
	Uncertain Failure = true
)

// groupState is one host's accounting for one group.
type groupState struct {
	machine StateMachine
	// pendingCount is the number of this host's proposals that are neither acknowledged nor abandoned.
	pendingCount atomic.Int64
	// gapStart is the later of the last commit and the time at which pendingCount became positive.
	gapStart     atomic.Int64
	attemptCount atomic.Int64
}

// Tracker accounts for one host's requests during one run. Its methods are safe for concurrent use.
type Tracker struct {
	config Config
	host   int
	// origin is time zero, the end of the warm-up. It is set before the first request.
	origin atomic.Pointer[time.Time]
	filler []byte
	groups []groupState
	// applied and acknowledged contain IDs of this host's proposals.
	applied      idSet
	acknowledged idSet
	// sharedCounts is mapped by all hosts; see CreateSharedCounters.
	sharedCounts     []atomic.Uint64
	outstandingCount atomic.Int64
	// windowOpened wakes a closed-loop generator.
	windowOpened chan struct{}
	retries      *Queue[Request]
	isStopped    atomic.Bool

	mutex  sync.Mutex
	report Report
}

// NewTracker returns the tracker of the given host. sharedCounters is the file from CreateSharedCounters.
func NewTracker(config Config, host int, sharedCounters *os.File) (*Tracker, error) {
	tracker := &Tracker{
		config:       config,
		host:         host,
		filler:       make([]byte, fillerOffsetCount+max(config.PayloadBytes, config.LargePayloadBytes)),
		groups:       make([]groupState, config.GroupCount),
		windowOpened: make(chan struct{}, 1),
		retries:      NewQueue[Request](),
		report:       Report{Groups: make([]GroupTotals, config.GroupCount)},
	}
	_, _ = rand.Read(tracker.filler) // Documented never to fail.
	tracker.origin.Store(new(time.Now()))
	for index := range tracker.groups {
		tracker.groups[index].machine = StateMachine{tracker: tracker, group: int32(index)}
	}
	tracker.report.Seconds = make([]Interval, (config.Duration+time.Second-1)/time.Second)
	maxLatency := config.Duration + DrainTimeout
	tracker.report.Lateness.AllocateBuckets(maxLatency)
	for second := range tracker.report.Seconds {
		tracker.report.Seconds[second].Writes.Latency.AllocateBuckets(maxLatency)
		tracker.report.Seconds[second].Reads.Latency.AllocateBuckets(maxLatency)
	}
	var errs [3]error
	tracker.applied, errs[0] = newIDSet()
	tracker.acknowledged, errs[1] = newIDSet()
	tracker.sharedCounts, errs[2] = mapWords(
		int(sharedCounters.Fd()), config.GroupCount*wordsPerCacheLine, unix.MAP_SHARED)
	return tracker, errors.Join(errs[:]...)
}

// GetTime returns the time since the end of the warm-up, which is negative during the warm-up.
func (t *Tracker) GetTime() time.Duration { return time.Since(*t.origin.Load()) }

// GetStateMachine returns the state machine of this host's replica of group.
func (t *Tracker) GetStateMachine(group int) *StateMachine { return &t.groups[group].machine }

func (t *Tracker) getPayloadBytes(request Request) int {
	if t.config.isLargeGroup(int(request.Group)) {
		return t.config.LargePayloadBytes
	}
	return t.config.PayloadBytes
}

// AppendPayload appends the payload of request to buffer.
func (t *Tracker) AppendPayload(buffer []byte, request Request) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, request.ID)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(request.Intended))
	offset := hashID(request.ID) >> 32 % fillerOffsetCount
	return append(buffer, t.filler[offset:][:t.getPayloadBytes(request)-HeaderBytes]...)
}

// NewPayload allocates the payload of request, for systems that retain the caller's bytes.
func (t *Tracker) NewPayload(request Request) []byte {
	return t.AppendPayload(make([]byte, 0, t.getPayloadBytes(request)), request)
}

// IsFinished reports whether request needs no further attempt, because it was acknowledged or the run is over.
func (t *Tracker) IsFinished(request Request) bool {
	return t.isStopped.Load() || !request.IsRead && t.acknowledged.containsID(request.ID)
}

// Acknowledge records that request was committed and applied on this host at time now, or that its read barrier
// returned. Only the first acknowledgement of a proposal counts.
func (t *Tracker) Acknowledge(request Request, now time.Duration) {
	if !request.IsRead && !t.acknowledged.addID(request.ID) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStopped.Load() {
		return
	}
	if !request.IsRead {
		t.recordCommit(request, now)
	} else if t.groups[request.Group].machine.GetDigest().Count < request.MinimumCount {
		t.report.StaleReadCount++
	}
	if request.Intended >= 0 {
		series := t.getInterval(request.Intended).getSeries(request)
		series.Completed++
		series.Latency.RecordDuration(now - request.Intended)
	}
	t.releaseRequest(request)
}

// Fail records a failed attempt, and schedules the next unless Config.DisableRetries is set.
func (t *Tracker) Fail(request Request, failure Failure, cause error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStopped.Load() {
		return
	}
	if failure == Refused && !request.IsRead {
		t.groups[request.Group].attemptCount.Add(-1)
	}
	if request.Intended >= 0 {
		if t.report.FirstError == "" {
			t.report.FirstError = cause.Error()
		}
		if failure == Refused {
			t.getInterval(request.Intended).Refused++
		} else {
			t.getInterval(request.Intended).Uncertain++
		}
	}
	if !t.config.DisableRetries {
		t.retries.Push(request)
	} else if request.IsRead || t.acknowledged.addID(request.ID) {
		// Adding the ID makes Acknowledge ignore a late result of the abandoned request.
		t.releaseRequest(request)
	}
}

// getInterval returns the second that contains instant; the last second also covers all later times.
func (t *Tracker) getInterval(instant time.Duration) *Interval {
	return &t.report.Seconds[min(int(instant/time.Second), len(t.report.Seconds)-1)]
}

// admitRequest makes a new request outstanding.
func (t *Tracker) admitRequest(request *Request) {
	t.outstandingCount.Add(1)
	if request.IsRead {
		request.MinimumCount = t.sharedCounts[request.Group*wordsPerCacheLine].Load()
		return
	}
	group := &t.groups[request.Group]
	if group.pendingCount.Load() == 0 {
		group.gapStart.Store(max(group.gapStart.Load(), int64(request.Intended)))
	}
	group.pendingCount.Add(1)
}

// releaseRequest undoes admitRequest.
func (t *Tracker) releaseRequest(request Request) {
	if !request.IsRead {
		t.groups[request.Group].pendingCount.Add(-1)
	}
	if t.outstandingCount.Add(-1) == int64(t.config.Window)-1 {
		select {
		case t.windowOpened <- struct{}{}:
		default:
		}
	}
}

// recordApply notes that this host applied request, and reports whether this host submitted it.
func (t *Tracker) recordApply(request Request) bool {
	if int(request.ID>>originShift) == t.host {
		t.applied.addID(request.ID)
		return true
	}
	// Another host's proposal also ends a commit gap.
	if group := &t.groups[request.Group]; group.pendingCount.Load() > 0 {
		now := t.GetTime()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if !t.isStopped.Load() {
			t.endGap(group, now)
		}
	}
	return false
}

// recordCommit requires t.mutex.
func (t *Tracker) recordCommit(request Request, now time.Duration) {
	if !t.applied.containsID(request.ID) {
		t.report.UnappliedCount++
	}
	totals := &t.report.Groups[request.Group]
	totals.Acknowledged++
	totals.IDSum += hashID(request.ID)
	if t.config.ReadsPerWrite > 0 {
		t.sharedCounts[request.Group*wordsPerCacheLine].Add(1)
	}
	if now >= 0 && now < t.config.Duration {
		t.getInterval(now).Acknowledged++
	}
	t.endGap(&t.groups[request.Group], now)
}

// endGap ends the group's commit gap, if it has one. The warm-up is not part of any gap. It requires t.mutex.
func (t *Tracker) endGap(group *groupState, now time.Duration) {
	start := time.Duration(group.gapStart.Load())
	if now > start && group.pendingCount.Load() > 0 {
		group.gapStart.Store(int64(now))
		interval := t.getInterval(now)
		interval.LongestGap = max(interval.LongestGap, now-start)
	}
}

// finishReport stops the accounting, and records the requests that have not completed as the slowest.
func (t *Tracker) finishReport() Report {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isStopped.Store(true)
	now := t.GetTime()
	for index := range t.groups {
		t.endGap(&t.groups[index], now)
		t.report.Groups[index].Attempts = uint64(t.groups[index].attemptCount.Load())
	}
	for second := range t.report.Seconds {
		interval := &t.report.Seconds[second]
		for _, series := range []*Series{&interval.Writes, &interval.Reads} {
			series.Latency.Failures += series.Offered - series.Completed
		}
	}
	return t.report
}
