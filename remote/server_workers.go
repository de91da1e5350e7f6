package remote

import (
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
)

// maxIdleWorkers is the number of goroutines that are kept for later tasks. A new one first grows its stack, which costs
// a tenth of a request.
const maxIdleWorkers = 6

// workerPool runs tasks in order on few goroutines, although any task may block.
//
// While tasks are queued, one spare worker is runnable. If the running tasks block, the Go scheduler runs the spare,
// which starts the next spare. If they are quick, their workers empty the queue and the spare finds nothing. A goroutine
// for each task would put thousands ahead of the event loop whenever the host falls behind.
type workerPool struct {
	// users counts the tasks, and whatever else may start one.
	users     sync.WaitGroup
	wakeIdle  chan struct{}
	idleCount atomic.Int64

	mutex    sync.Mutex
	tasks    fifo.Queue[func()]
	hasSpare bool
}

func newWorkerPool() *workerPool { return &workerPool{wakeIdle: make(chan struct{})} }

// startTask does not block. The caller must count in p.users.
func (p *workerPool) startTask(task func()) {
	p.users.Add(1)
	p.mutex.Lock()
	p.tasks.Push(task)
	p.unlockAndStartSpare()
}

func (p *workerPool) unlockAndStartSpare() {
	needsSpare := !p.hasSpare && p.tasks.GetLength() > 0
	p.hasSpare = p.hasSpare || needsSpare
	p.mutex.Unlock()
	if needsSpare {
		select {
		case p.wakeIdle <- struct{}{}:
		default:
			go p.runWorker()
		}
	}
}

func (p *workerPool) runWorker() {
	for isNeeded := true; isNeeded; p.idleCount.Add(-1) {
		p.runTasks()
		if isNeeded = p.idleCount.Add(1) <= maxIdleWorkers; isNeeded {
			_, isNeeded = <-p.wakeIdle
		}
	}
}

// runTasks is called by the spare worker.
func (p *workerPool) runTasks() {
	p.mutex.Lock()
	for p.hasSpare = false; p.tasks.GetLength() > 0; p.mutex.Lock() {
		task := p.tasks.GetItems()[0]
		p.tasks.Drop(1)
		p.unlockAndStartSpare()
		p.runTask(task)
	}
	p.mutex.Unlock()
}

// runTask counts task as ended also if it calls runtime.Goexit.
func (p *workerPool) runTask(task func()) {
	defer p.users.Done()
	task()
}

// waitForUsers ends the idle goroutines once no user is left.
func (p *workerPool) waitForUsers() {
	p.users.Wait()
	close(p.wakeIdle)
}
