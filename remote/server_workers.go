package remote

import (
	"sync"
	"sync/atomic"
)

// maxIdleWorkers covers the readers and writers that a round of commits starts together.
const maxIdleWorkers = 64

// workerPool runs each task on a goroutine of its own, and keeps a few goroutines for later tasks. A new one would
// first grow its stack, which costs a tenth of a request.
type workerPool struct {
	// users counts the tasks, and whatever else may start one.
	users     sync.WaitGroup
	tasks     chan func()
	idleCount atomic.Int64
}

func newWorkerPool() *workerPool { return &workerPool{tasks: make(chan func())} }

// startTask does not block. The caller must count in p.users.
func (p *workerPool) startTask(task func()) {
	p.users.Add(1)
	select {
	case p.tasks <- task:
	default:
		go p.runTasks(task)
	}
}

func (p *workerPool) runTasks(task func()) {
	for task != nil {
		task()
		task = nil
		p.users.Done()
		if p.idleCount.Add(1) <= maxIdleWorkers {
			task = <-p.tasks
		}
		p.idleCount.Add(-1)
	}
}

// waitForUsers ends the idle goroutines once no user is left.
func (p *workerPool) waitForUsers() {
	p.users.Wait()
	close(p.tasks)
}
