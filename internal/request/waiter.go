package request

import "sync"

// Waiters lets callers block on requests without a new channel for each, which was a quarter of the memory that a
// blocking call allocates. The zero value is ready for use. Each host has its own, because a channel must not leave the
// testing/synctest bubble in which it was made.
type Waiters struct{ pool sync.Pool }

// waiter receives exactly one signal for each request that it listens to.
type waiter chan struct{}

// HandleDone implements Listener.
func (w waiter) HandleDone() { w <- struct{}{} }

// WaitUntilDone blocks until r, which must have no listener, is done. If cancelled is closed first, it abandons r with the
// result of getCause.
func (w *Waiters) WaitUntilDone(r *Request, cancelled <-chan struct{}, getCause func() error) {
	if r.IsDone() {
		return
	}
	done, isReused := w.pool.Get().(waiter)
	if !isReused {
		done = refillPool(&w.pool, func() waiter { return make(waiter, 1) })
	}
	r.SetListener(done)
	if cancelled == nil { // a select would cost twice as much
		<-done
	} else {
		select {
		case <-done:
		case <-cancelled:
			r.Abandon(getCause())
			<-done // otherwise the signal would end the wait of the next request
		}
	}
	w.pool.Put(done)
}
