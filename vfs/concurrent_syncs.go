package vfs

// ConcurrentSyncer is an optional interface of an FS. Without it, a host has one write of its log in flight. An FS that
// wraps another implements it by calling [SupportsConcurrentSyncs].
type ConcurrentSyncer interface {
	// SupportsConcurrentSyncs reports whether the next Sync of a File fails if its writes were lost by a failed Sync of
	// another File with the same path.
	SupportsConcurrentSyncs() bool
}

// SupportsConcurrentSyncs calls the method of [ConcurrentSyncer], or returns false if filesystem lacks it.
func SupportsConcurrentSyncs(filesystem FS) bool {
	syncer, isSyncer := filesystem.(ConcurrentSyncer)
	return isSyncer && syncer.SupportsConcurrentSyncs()
}

// SupportsConcurrentSyncs holds from Linux 4.13, which reports a failed writeback to every open descriptor.
func (osFS) SupportsConcurrentSyncs() bool { return kernelSupportsConcurrentSyncs() }

func (f *faultFS) SupportsConcurrentSyncs() bool { return SupportsConcurrentSyncs(f.inner) }

// SupportsConcurrentSyncs implements ConcurrentSyncer.
func (m *Memory) SupportsConcurrentSyncs() bool { return true }
