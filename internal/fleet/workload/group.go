package workload

import (
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/remote"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// maxOpenTasks bounds the unfinished tasks that one driver has in one group.
const maxOpenTasks = 32

// Assignment gives a driver part Part of PartCount equal parts of a group's workers and load.
type Assignment struct {
	Group, Part, PartCount int
}

type worker struct {
	number uint32
	name   string
	// stopsAt is the time from which the worker no longer renews, relative to time 0.
	stopsAt time.Duration
	// renewedAt is the intended history.Time of the latest renewal that is known to be committed, or 0.
	renewedAt atomic.Int64
	// client is nil unless the worker has one of its own.
	client *scheduler.Client
}

const neverStops = time.Duration(math.MaxInt64)

type task struct {
	name string
	// observed is the assignment that the latest read showed; finished is the one that the latest finish command named.
	observed, finished taskAssignment
}

type taskAssignment struct {
	worker  string
	attempt uint64
}

// groupState is a driver's view of one group.
type groupState struct {
	id termraft.GroupID
	// workers[0] never stops. cursor is the latest worker that renewed; only the generator's goroutine uses it.
	workers []worker
	cursor  int

	// A class of objects uses these fields, and has no workers. Only the driver with the first part creates the objects.
	isFirstPart    bool
	objectCount    int
	lastWrittenKey uint32
	objectClients  []*remote.Client

	mutex               sync.Mutex
	submitted, assigned []*task
	openTaskCount       int
}

func newGroupState(s *scenario.Scenario, assignment Assignment) *groupState {
	workerCount := (s.Workers + s.Groups - 1 - assignment.Group) / s.Groups
	ownedCount := max(1, (workerCount+assignment.PartCount-1-assignment.Part)/assignment.PartCount)
	group := &groupState{id: GetGroupID(assignment.Group), workers: make([]worker, ownedCount)}
	random := s.NewRandom(scenario.StreamWorkers, uint64(assignment.Group)<<20|uint64(assignment.Part))
	for index := range group.workers {
		worker := &group.workers[index]
		worker.number = uint32((index*assignment.PartCount+assignment.Part)*s.Groups + assignment.Group)
		worker.name = "w" + strconv.Itoa(int(worker.number))
		worker.stopsAt = neverStops
		if index > 0 {
			worker.stopsAt = drawStopTime(s, random)
		}
	}
	return group
}

// drawStopTime lets a dead worker stop early enough for its lease to expire within the run.
func drawStopTime(s *scenario.Scenario, random *rand.Rand) time.Duration {
	if random.Float64() >= s.DeadWorkerFraction {
		return neverStops
	}
	return time.Duration(random.Float64() * float64(max(s.GetDuration()-2*s.Lease.Duration(), 0)))
}

// selectWorker returns the next worker, in round-robin order, that still renews at time now.
func (g *groupState) selectWorker(now time.Duration) *worker {
	for {
		if g.cursor++; g.cursor == len(g.workers) {
			g.cursor = 0
		}
		if worker := &g.workers[g.cursor]; now < worker.stopsAt {
			return worker
		}
	}
}

// takeTask removes and returns the oldest task of queue, or nil.
func (g *groupState) takeTask(queue *[]*task) *task {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(*queue) == 0 {
		return nil
	}
	oldest := (*queue)[0]
	*queue = (*queue)[1:]
	return oldest
}

func (g *groupState) queueTask(queue *[]*task, task *task) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	*queue = append(*queue, task)
}

// openTask reserves one of the group's open tasks, or returns false.
func (g *groupState) openTask() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.openTaskCount == maxOpenTasks {
		return false
	}
	g.openTaskCount++
	return true
}

func (g *groupState) closeTask() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.openTaskCount--
}
