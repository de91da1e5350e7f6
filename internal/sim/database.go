package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// database is a state machine's own store. It is not on the volume of the data directory.
type database struct {
	// versions holds the synced content, then the content after each later write. A power loss leaves any of them.
	versions []databaseContent
	backup   databaseContent
	// syncableCount is the length of versions after the previous SyncState, for settings.syncsLazily.
	syncableCount int
	staged        map[uint64][]byte
}

type databaseContent struct {
	machineContent
	lineage   *lineageRecord
	isPartial bool
	label     string
	// committedID is the last argument of a CommitStaged that has succeeded.
	committedID uint64
}

func (d *database) getContent() databaseContent { return d.versions[len(d.versions)-1] }

func (d *database) replaceContent(content databaseContent) {
	d.versions = []databaseContent{content}
	d.syncableCount = 1
}

func (h *host) getDatabase(id wire.GroupID) *database {
	for len(h.databases) <= int(id) {
		h.databases = append(h.databases, &database{versions: make([]databaseContent, 1), syncableCount: 1})
	}
	return h.databases[id]
}

func (h *host) dropUnsyncedDatabaseWrites() {
	for _, d := range h.databases {
		d.replaceContent(pick(h.world.random, d.versions[0], d.getContent(), pick(h.world.random, d.versions...)))
	}
}

// addExtensions gives the state machine of a new replica the optional interfaces that the settings select.
func (r *replica) addExtensions() {
	h := r.process.host
	s := &h.world.settings
	if r.record.id == wire.CatalogGroup {
		return
	}
	if s.hasDatabases {
		r.state.database = h.getDatabase(r.record.id)
		if r.hasDatabaseAcrossDestruction() && !r.shouldKeepDestroyedDatabase() {
			// The deletion is late, so a staged snapshot may be that of the group's successor.
			*r.state.database = database{staged: r.state.database.staged}
			r.state.database.replaceContent(databaseContent{})
		}
		r.machine.Database = r.state
		r.machine.BatchApplier = r.state
		r.handle.HasDatabase = true
		if s.hasStaging {
			r.handle.Stager = r.state
		}
		if s.hasLabels {
			r.machine.Labeler = r.state
			r.handle.HasLabel = true
		}
	}
	if s.hasHashes {
		r.machine.Hasher = r.state
		r.handle.HasHash = true
	}
}

// hasDatabaseAcrossDestruction reports whether the database is that of a destroyed group, which the program deletes,
// or the data directory was rolled back to the predecessor of the database's group, which only a label can reveal.
func (r *replica) hasDatabaseAcrossDestruction() bool {
	lineage := r.state.database.getContent().lineage
	stored := r.record.getLineage(r.process.storedLogs[r.record.id].lineage)
	return lineage != nil && (lineage.hasEnded() || stored.hasEnded() && !r.process.host.world.settings.hasLabels)
}

// shouldKeepDestroyedDatabase draws whether the program has failed to delete the database, as after a crash before
// OnDeleted. A host that has lost no data must notice that, whatever the index of the database.
func (r *replica) shouldKeepDestroyedDatabase() bool {
	h := r.process.host
	if !h.isIntact() || !h.world.canInjectFault() || h.world.drawChance(0.25) {
		return false
	}
	h.world.count("destroyed database kept")
	return true
}

// emptyDestroyedDatabases restarts the replicas of a new group that were started with the database of its predecessor.
func (w *world) emptyDestroyedDatabases() {
	if !w.settings.hasDatabases {
		return
	}
	for _, g := range w.groups {
		for _, h := range g.hosts {
			r := h.getReplica(g)
			if r != nil && r.lineage.isLive() && r.handle.GetView().Err != nil && r.hasDatabaseAcrossDestruction() {
				injectGroupRestart(r, 0)
			}
		}
	}
}

// writeDatabase does nothing once the host has crashed.
func (m *stateMachine) writeDatabase(isPartial bool) {
	if d := m.database; d != nil && m.replica.process.host.disk.crashImage == nil {
		content := databaseContent{m.machineContent, m.replica.lineage, isPartial, d.getContent().label, d.getContent().committedID}
		d.versions = append(d.versions, content)
	}
}

// beginDatabaseRestore leaves the database half restored, and may crash the host in that state.
func (m *stateMachine) beginDatabaseRestore() {
	m.writeDatabase(true)
	m.hasUnsyncedRestore = true
	m.drawCrash("crash in a restore")
}

// drawCrash may crash the host at this point of a restore, and then counts name.
func (m *stateMachine) drawCrash(name string) {
	h := m.replica.process.host
	if h.world.canInjectFault() && h.disk.crashImage == nil && h.world.drawChance(h.world.settings.restoreCrashRate) {
		h.world.count(name)
		h.disk.crashImage = h.disk.memory.Clone()
	}
}

// ApplyBatch implements apply.BatchApplier.
func (m *stateMachine) ApplyBatch(entries []apply.Entry, values []any) error {
	p := m.replica.process
	index := entries[len(entries)-1].Index
	if last := p.storage.Log.GetGroupState(m.replica.record.id).LastIndex; index > last {
		p.host.world.fail("P5", "host %d gives its database index %d, but has synced only %d", p.host.id, index, last)
	}
	for i, entry := range entries {
		values[i] = m.Apply(wire.Position{Index: entry.Index, Term: entry.Term}, entry.Data)
	}
	return nil
}

// LoadAppliedIndex implements apply.Database. A half restored database reports a plausible index, unless the data
// directory may have lost the record of that restore.
func (m *stateMachine) LoadAppliedIndex() (uint64, error) {
	r := m.replica
	h := r.process.host
	content := m.database.getContent()
	if m.hasCommitted && !content.isPartial {
		return content.index, nil
	}
	m.machineContent = content.machineContent
	m.isLoaded = true
	index := content.index
	if content.isPartial {
		index = max(index, 1)
	}
	if protocol := r.getRaft(); !h.isIntact() && protocol != nil {
		if content.isPartial {
			index = math.MaxUint64
		}
		r.hasDamagedSnapshot = index < protocol.GetSnapshot().GetCommandIndex() ||
			index > min(protocol.GetLastIndex(), protocol.GetDatabaseLimit())
	}
	return index, nil
}

// SyncState implements apply.Database.
func (m *stateMachine) SyncState() (uint64, error) {
	h := m.replica.process.host
	d := m.database
	if h.disk.crashImage != nil {
		return 0, errInjected
	}
	if !h.world.settings.syncsLazily || m.hasUnsyncedRestore {
		d.syncableCount = len(d.versions)
	}
	m.hasUnsyncedRestore = false
	d.versions = d.versions[d.syncableCount-1:]
	d.syncableCount = len(d.versions)
	return d.versions[0].index, nil
}

// LoadLabel implements apply.Labeler.
func (m *stateMachine) LoadLabel() (string, error) { return m.database.getContent().label, nil }

// StoreLabel implements apply.Labeler.
func (m *stateMachine) StoreLabel(label string) error {
	if m.replica.process.host.disk.crashImage != nil {
		return errInjected
	}
	content := m.database.getContent()
	content.label = label
	m.database.versions = append(m.database.versions, content)
	m.hasUnsyncedRestore = true
	return nil
}

// HashState implements apply.Hasher.
func (m *stateMachine) HashState() uint64 { return uint64(1+m.deviation)<<32 | uint64(m.chain) }

var databaseFaultKinds = []faultKind{
	{name: "database wipe", inject: onForgetfulHost(onReplica(func(r *replica, duration time.Duration) {
		r.replaceDatabase(databaseContent{}, duration)
	}))},
	{name: "database rollback", inject: onForgetfulHost(onReplica(func(r *replica, duration time.Duration) {
		d := r.state.database
		content := d.getContent()
		r.replaceDatabase(d.backup, duration)
		d.backup = content
	}))},
}

// replaceDatabase restarts the host of r with content in its database. Like a flipped bit, that keeps the replica's id.
func (r *replica) replaceDatabase(content databaseContent, downtime time.Duration) {
	h := r.process.host
	h.restart(false, downtime)
	h.hasForgotten = true
	h.hasFlippedBit = true
	r.state.database.replaceContent(content)
	r.state.database.staged = nil
}

// startRebuild does what Host.RebuildReplica does, with a context that ends after timeout.
func (r *replica) startRebuild(timeout time.Duration) *request.Request {
	call := &request.Request{}
	r.process.PostEvent(loop.RebuildReplica{Group: r.handle, Request: call})
	r.process.schedule(timeout, func() { call.Abort(errCancelled) })
	return call
}

// lineageFaultNames lists the faults that put a host into another cluster or format, with other databases.
var lineageFaultNames = []string{"retired host", "upgrade", "cluster restore", "catalog loss"}

// drawExtensionSettings is drawSettings for state machines that have a database, a hash or both.
func drawExtensionSettings(random *rand.Rand) settings {
	s := drawSettings(random)
	s.hasDatabases = random.IntN(4) > 0
	s.hasHashes = !s.hasDatabases || random.IntN(2) == 0
	variant := random.IntN(6)
	s.syncsLazily = variant < 2
	s.hasLabels = variant%2 == 0
	s.hasStaging = variant != 1 && variant != 4
	if s.isGraceful {
		return s
	}
	s.faultKinds = slices.DeleteFunc(s.faultKinds, func(kind faultKind) bool {
		return slices.Contains(lineageFaultNames, kind.name)
	})
	s.faultKinds = append(s.faultKinds, faultKind{
		name:   "replica rebuild",
		inject: onReplica(func(r *replica, duration time.Duration) { r.startRebuild(duration / 2) }),
	})
	if s.hasDatabases {
		s.faultKinds = append(s.faultKinds, databaseFaultKinds[:random.IntN(len(databaseFaultKinds)+1)]...)
		s.restoreCrashRate = pick(random, 0, 0.3)
	}
	return s
}
