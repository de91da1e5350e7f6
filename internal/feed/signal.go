package feed

import "sync/atomic"

// Signal wakes any number of waiters, and costs one load while there is none. A waiter that gives up leaves nothing behind.
type Signal struct{ channel atomic.Pointer[chan struct{}] }

// GetChannel returns a channel that the next Notify closes. Check the awaited condition after this call.
func (s *Signal) GetChannel() <-chan struct{} {
	for {
		if channel := s.channel.Load(); channel != nil {
			return *channel
		}
		s.channel.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// Notify follows a change of the awaited condition.
func (s *Signal) Notify() {
	if channel := s.channel.Load(); channel != nil && s.channel.CompareAndSwap(channel, nil) {
		close(*channel)
	}
}
