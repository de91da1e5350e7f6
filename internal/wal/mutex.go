package wal

// channelMutex is a mutex made of a channel of capacity 1. Under testing/synctest, a goroutine that waits for a
// sync.Mutex stops the clock, so a delayed disk operation of the holder would never end.
type channelMutex chan struct{}

func (m channelMutex) Lock() { m <- struct{}{} }

func (m channelMutex) Unlock() { <-m }

func (m channelMutex) TryLock() bool {
	select {
	case m <- struct{}{}:
		return true
	default:
		return false
	}
}
