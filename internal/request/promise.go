package request

import (
	"sync"
	"sync/atomic"
)

// Listener is told once that a result is available. It must not block.
type Listener interface{ HandleDone() }

// Promise holds a result that is written once. The zero value has none yet.
type Promise struct {
	done        atomic.Bool
	mutex       sync.Mutex // guards the fields below until done is set
	result      Result
	doneChannel chan struct{}
	listener    Listener
}

// IsDone reports whether the result is available.
func (p *Promise) IsDone() bool { return p.done.Load() }

// GetResult returns the result. IsDone must hold.
func (p *Promise) GetResult() *Result { return &p.result }

// Resolve sets the result of a promise that is not done. It is not for the promise of a submitted Request.
func (p *Promise) Resolve(result *Result) {
	p.mutex.Lock()
	p.result = *result
	p.notifyAndUnlock()
}

func (p *Promise) notifyAndUnlock() {
	p.done.Store(true)
	doneChannel, listener := p.doneChannel, p.listener
	p.mutex.Unlock()
	if doneChannel != nil {
		close(doneChannel)
	}
	if listener != nil {
		listener.HandleDone()
	}
}

// GetDoneChannel returns a channel that is closed when the result is available.
func (p *Promise) GetDoneChannel() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.doneChannel == nil {
		p.doneChannel = make(chan struct{})
		if p.done.Load() {
			close(p.doneChannel)
		}
	}
	return p.doneChannel
}

// SetListener sets the only listener, and calls it at once if the result is available.
func (p *Promise) SetListener(listener Listener) {
	p.mutex.Lock()
	isDone := p.done.Load()
	if !isDone {
		p.listener = listener
	}
	p.mutex.Unlock()
	if isDone {
		listener.HandleDone()
	}
}
