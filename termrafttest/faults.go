package termrafttest

import (
	"syscall"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// CutOneWay silently blocks the traffic from one host to another until [Cluster.HealNetwork]. As with TCP, no new
// connection between the two succeeds in either direction.
func (c *Cluster[M]) CutOneWay(from, to termraft.HostID) {
	c.network.Cut(getAddress(from), getAddress(to))
}

// CutLink silently blocks the traffic between two hosts until [Cluster.HealNetwork].
func (c *Cluster[M]) CutLink(first, second termraft.HostID) {
	c.CutOneWay(first, second)
	c.CutOneWay(second, first)
}

// IsolateHost cuts every link of a host.
func (c *Cluster[M]) IsolateHost(id termraft.HostID) {
	for _, peer := range c.GetHostIDs() {
		c.CutLink(id, peer)
	}
}

// HealNetwork ends every cut. What was sent during a cut arrives late, if its connection is still open.
func (c *Cluster[M]) HealNetwork() { c.network.HealAll() }

// GetDisk returns a host's current disk, for example to clone it or to flip a bit. A crash replaces the value.
func (c *Cluster[M]) GetDisk(id termraft.HostID) *vfs.Memory {
	n := c.lockNode(id)
	defer c.mutex.Unlock()
	return n.disk
}

// ReplaceDisk crashes a host, if it is running, and gives it disk for its next start. [vfs.Memory.Clone] makes a disk
// that has rolled back, and [vfs.Memory.CloneWithNewIdentity] one that was restored from a backup.
func (c *Cluster[M]) ReplaceDisk(id termraft.HostID, disk *vfs.Memory) {
	c.CrashHost(id)
	c.lockNode(id).disk = disk
	c.mutex.Unlock()
}

// WipeHost crashes a host, if it is running, and starts it again on an empty disk, with an empty database.
func (c *Cluster[M]) WipeHost(id termraft.HostID) {
	c.t.Helper()
	c.ReplaceDisk(id, vfs.NewMemory())
	c.resetDatabaseDisk(id)
	c.StartHost(id)
}

// SetDiskHook calls hook before each disk operation of a host, also after restarts, until [Cluster.RepairDisk].
func (c *Cluster[M]) SetDiskHook(id termraft.HostID, hook vfs.Hook) {
	c.lockNode(id).hook = hook
	c.mutex.Unlock()
}

func isWrite(operation vfs.Operation) bool {
	return operation == vfs.OperationWrite || operation == vfs.OperationSync
}

// FailDisk makes a host's writes and syncs fail with EIO until [Cluster.RepairDisk].
func (c *Cluster[M]) FailDisk(id termraft.HostID) { c.failWrites(id, syscall.EIO) }

// FillDisk makes a host's writes and syncs fail with ENOSPC until [Cluster.RepairDisk].
func (c *Cluster[M]) FillDisk(id termraft.HostID) { c.failWrites(id, syscall.ENOSPC) }

func (c *Cluster[M]) failWrites(id termraft.HostID, err error) {
	c.SetDiskHook(id, func(operation vfs.Operation, _ string) error {
		if isWrite(operation) {
			return err
		}
		return nil
	})
}

// StallDisk makes a host's writes and syncs block until [Cluster.RepairDisk] or a crash.
func (c *Cluster[M]) StallDisk(id termraft.HostID) {
	n := c.lockNode(id)
	defer c.mutex.Unlock()
	if n.stall == nil {
		n.stall = make(chan struct{})
	}
}

// RepairDisk ends a host's disk faults.
func (c *Cluster[M]) RepairDisk(id termraft.HostID) {
	n := c.lockNode(id)
	defer c.mutex.Unlock()
	if n.stall != nil {
		close(n.stall)
	}
	n.stall, n.hook = nil, nil
}

func (c *Cluster[M]) injectDiskFault(id termraft.HostID, p *process, operation vfs.Operation, path string) (err error) {
	n := c.lockNode(id)
	hook, stall := n.hook, n.stall
	c.mutex.Unlock()
	if stall != nil && isWrite(operation) {
		select {
		case <-stall:
		case <-p.context.Done():
		}
	}
	if hook != nil && p.context.Err() == nil {
		err = hook(operation, path)
	}
	if p.context.Err() != nil {
		return errCrashed
	}
	return err
}
