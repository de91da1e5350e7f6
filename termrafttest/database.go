package termrafttest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sort"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// DatabaseDisk holds the database of one host across its restarts; see [Config].NewDatabaseDisk.
type DatabaseDisk[M termraft.StateMachine] interface {
	// OpenDatabase is called at each start of host. The cluster's own checks open clones, and empty disks as host 0.
	OpenDatabase(host termraft.HostID) (Database[M], error)
	// CloneAfterPowerLoss returns a new disk with what a power loss would leave now. The database may be open and in
	// use. random selects the unsynced writes that survive. If it is nil, none does.
	CloneAfterPowerLoss(random *rand.Rand) DatabaseDisk[M]
}

// Database is an open database. Its state machines must be [termraft.PersistentStateMachine]s.
type Database[M termraft.StateMachine] interface {
	NewStateMachine(group termraft.GroupID) M
	// Close is called once the host has closed.
	Close() error
}

// NewFileDisk returns an empty disk for state machines that keep their own files in fs.
func NewFileDisk[M termraft.StateMachine](
	newMachine func(host termraft.HostID, group termraft.GroupID, fs vfs.FS) M,
) DatabaseDisk[M] {
	return fileDisk[M]{memory: vfs.NewMemory(), newMachine: newMachine}
}

// fileDisk is its own Database.
type fileDisk[M termraft.StateMachine] struct {
	memory     *vfs.Memory
	newMachine func(termraft.HostID, termraft.GroupID, vfs.FS) M
	host       termraft.HostID
}

func (d fileDisk[M]) OpenDatabase(host termraft.HostID) (Database[M], error) {
	d.host = host
	return d, nil
}

func (d fileDisk[M]) CloneAfterPowerLoss(random *rand.Rand) DatabaseDisk[M] {
	d.memory = d.memory.Clone()
	d.memory.Crash(random)
	return d
}

func (d fileDisk[M]) NewStateMachine(group termraft.GroupID) M {
	return d.newMachine(d.host, group, d.memory)
}

func (d fileDisk[M]) Close() error {
	d.memory.CloseAll()
	return nil
}

// openDatabase is a Database with the disk that it was opened on.
type openDatabase[M termraft.StateMachine] struct {
	Database[M]
	disk DatabaseDisk[M]
}

// WipeDatabase crashes a host, if it is running, and starts it again with its log and an empty database.
func (c *Cluster[M]) WipeDatabase(id termraft.HostID) {
	c.t.Helper()
	c.CrashHost(id)
	c.resetDatabaseDisk(id)
	c.StartHost(id)
}

func (c *Cluster[M]) resetDatabaseDisk(id termraft.HostID) {
	if c.config.NewDatabaseDisk != nil {
		disk := c.config.NewDatabaseDisk()
		c.lockNode(id).databaseDisk = disk
		c.mutex.Unlock()
	}
}

// openHostDatabase returns nil unless the test has databases.
func (c *Cluster[M]) openHostDatabase(id termraft.HostID) (*openDatabase[M], error) {
	disk := c.lockNode(id).databaseDisk
	c.mutex.Unlock()
	if disk == nil {
		return nil, nil
	}
	database, err := disk.OpenDatabase(id)
	if err != nil {
		return nil, fmt.Errorf("open its database: %w", err)
	}
	opened := &openDatabase[M]{Database: database, disk: disk}
	c.lockNode(id).database = opened
	c.mutex.Unlock()
	return opened, nil
}

// closeDatabase first takes the last samples of the replicas, which cannot be read afterwards.
func (c *Cluster[M]) closeDatabase(database *openDatabase[M]) {
	if database == nil {
		return
	}
	for _, h := range c.listHistories() {
		h.retireReplicas(database)
	}
	if err := database.Close(); err != nil {
		c.reportViolation("close a database: %v", err)
	}
}

// retireReplicas replaces the replicas that use database by their samples.
func (h *history[M]) retireReplicas(database *openDatabase[M]) {
	for _, r := range h.listReplicas() {
		if r.database != database {
			continue
		}
		s, err := guard.CallForValue(r.takeSample)
		h.addSample(s, err)
		r.isRetired.Store(true)
	}
}

func (h *history[M]) addSample(s *sample, err error) {
	if err != nil {
		h.cluster.reportViolation("group %d: %v", h.group, guard.AddStack(err))
	} else if s != nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.samples = append(h.samples, s)
	}
}

// countEntries returns the number of entries up to index, and whether a database can have that applied index.
func (h *history[M]) countEntries(index uint64) (count int, isKnown bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	count = sort.Search(len(h.entries), func(i int) bool { return h.entries[i].Index > index })
	return count, index == 0 || count > 0 && h.entries[count-1].Index == index
}

// replayMachines makes the empty state machines of one check.
type replayMachines[M termraft.StateMachine] struct {
	config    *Config[M]
	group     termraft.GroupID
	databases []Database[M]
}

// newMachine panics on an error, which the check reports.
func (r *replayMachines[M]) newMachine() M {
	if r.config.NewDatabaseDisk == nil {
		return r.config.NewReplica(0, r.group)
	}
	database, err := r.config.NewDatabaseDisk().OpenDatabase(0)
	if err != nil {
		panic(fmt.Errorf("open an empty database: %w", err))
	}
	r.databases = append(r.databases, database)
	return database.NewStateMachine(r.group)
}

func (r *replayMachines[M]) closeDatabases() (err error) {
	for _, database := range r.databases {
		err = errors.Join(err, database.Close())
	}
	return err
}
