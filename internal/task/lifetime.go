package task

import (
	"context"
	"sync"
)

// lifetime ends the goroutines that use a group's state machine outside its apply worker.
type lifetime struct {
	mutex sync.Mutex
	// ctx is nil until its first use.
	ctx    context.Context
	cancel context.CancelFunc
	calls  sync.WaitGroup
}

// GetContext returns a context that MarkStopped cancels.
func (g *Group) GetContext() context.Context {
	l := &g.lifetime
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx == nil {
		if l.ctx, l.cancel = context.WithCancel(context.Background()); g.IsStopped.Load() {
			l.cancel()
		}
	}
	return l.ctx
}

// MarkStopped sets IsStopped. It never waits for a call.
func (g *Group) MarkStopped() {
	l := &g.lifetime
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if g.IsStopped.Store(true); l.cancel != nil {
		l.cancel()
	}
}

// BeginCall reports false after MarkStopped. Otherwise WaitForCalls waits for EndCall.
func (g *Group) BeginCall() bool {
	l := &g.lifetime
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if g.IsStopped.Load() {
		return false
	}
	l.calls.Add(1)
	return true
}

// EndCall follows a BeginCall that has reported true.
func (g *Group) EndCall() { g.lifetime.calls.Done() }

// WaitForCalls must follow MarkStopped.
func (g *Group) WaitForCalls() { g.lifetime.calls.Wait() }
