package node

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/inject"
	"github.com/lorimer-scheduling/termraft/internal/fleet/objects"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
	"github.com/lorimer-scheduling/termraft/remote"
)

// Database keeps the state of a host's groups on disk. It is implemented in another module, which may import Pebble.
type Database interface {
	// NewReplica returns the state machine of group, which stores its objects and the state of machine.
	NewReplica(group termraft.GroupID, machine *workload.RecordingMachine) StoredReplica
	// MeasureCaches returns the memory and the descriptors that the database's bounded caches hold.
	MeasureCaches() report.CacheUsage
	Close() error
}

// StoredReplica is the state of one group in a Database.
type StoredReplica interface {
	termraft.StateMachine
	objects.Reader
	// DeleteState is for termraft.GroupConfig.OnDeleted.
	DeleteState()
}

// DatabaseOptions describes the storage of a Database.
type DatabaseOptions struct {
	Directory string
	// Volume is shared with the host's log. It is nil if the scenario has none.
	Volume *volume.Volume
	// DelaySync must be called before each sync. It applies the slow_disk faults.
	DelaySync func()
}

// OpenDatabaseFunc opens or creates a Database.
type OpenDatabaseFunc func(DatabaseOptions) (Database, error)

// GetDatabaseDirectory returns the directory of the host's Database.
func (c *Config) GetDatabaseDirectory() string { return c.DataDirectory + "-database" }

func (h *host) openStateStore() (err error) {
	if h.Scenario.State.Store != scenario.StorePebble {
		return nil
	}
	if h.openDatabase == nil {
		return fmt.Errorf("state.store is %q, which this executable lacks", h.Scenario.State.Store)
	}
	h.database, err = h.openDatabase(DatabaseOptions{
		Directory: h.GetDatabaseDirectory(), Volume: h.volume, DelaySync: inject.NewSyncDelay(h.Scenario, h.Host, h.readClock),
	})
	return err
}

// addObjects gives the group of config, whose state machine is machine, a store for objects.
func (h *host) addObjects(config *termraft.GroupConfig, machine *workload.RecordingMachine) {
	id, releaseShard, deleteState := config.ID, config.OnDeleted, func() {}
	if h.database == nil {
		h.objectQueriers.Store(machine.Scheduler, objectQuerier{machine.AddMemoryStore()})
	} else {
		replica := h.database.NewReplica(id, machine)
		config.StateMachine, deleteState = replica, replica.DeleteState
		h.objectQueriers.Store(machine.Scheduler, objectQuerier{replica})
	}
	config.OnDeleted = func() {
		releaseShard()
		h.objectQueriers.Delete(machine.Scheduler)
		deleteState()
	}
}

func (h *host) findObjectReplica(id termraft.GroupID) (remote.Replica, bool) {
	shard, exists := h.service.GetShard(id)
	if !exists {
		return remote.Replica{}, false
	}
	value, _ := h.objectQueriers.Load(shard.State)
	querier, exists := value.(remote.Querier)
	return remote.Replica{Group: shard.Group, Querier: querier}, exists
}

type objectQuerier struct{ reader objects.Reader }

// Query implements remote.Querier.
func (q objectQuerier) Query(query []byte) (remote.Value, error) {
	object, err := objects.AnswerQuery(q.reader, query)
	return remote.Value{Data: object}, err
}
