package sim

import (
	"io"
	"io/fs"
	"maps"
	"slices"
)

// StageSnapshot implements pipe.Stager. It touches the world only after the end of the payload, when the simulator's own
// goroutine waits for it.
func (m *stateMachine) StageSnapshot(id uint64, _ int64, reader io.Reader) error {
	payload, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	if m.replica.process.host.disk.crashImage != nil {
		return errInjected
	}
	if m.failureCount > 0 {
		m.failureCount--
		return errInjected
	}
	if m.database.staged == nil {
		m.database.staged = map[uint64][]byte{}
	}
	m.database.staged[id] = payload
	m.drawCrash("crash after staging")
	return nil
}

// CommitStaged implements pipe.Stager. The switch is atomic and durable, as the ingestion of tables is.
func (m *stateMachine) CommitStaged(id uint64) error {
	h, d := m.replica.process.host, m.database
	m.drawCrash("crash before a staged commit")
	payload, isStaged := d.staged[id]
	switch m.hasCommitted = true; {
	case h.disk.crashImage != nil:
		return errInjected
	case d.getContent().committedID == id:
		h.world.count("repeated staged commit")
		return nil
	case !isStaged && h.isIntact() && m.replica.lineage.isLive(): // the program deletes the database of a destroyed group
		h.world.fail("P5", "group %d: the log of host %d names a staged snapshot that is missing", m.replica.record.id, h.id)
		return fs.ErrNotExist
	case !isStaged:
		m.replica.hasDamagedSnapshot = true
		return fs.ErrNotExist
	}
	h.world.count("staged commit")
	m.forgetLoadedIndex()
	m.installPayload(payload)
	content := d.getContent()
	content.committedID = id
	d.replaceContent(content)
	delete(d.staged, id)
	m.drawCrash("crash after a staged commit")
	return nil
}

// ListStaged implements pipe.Stager.
func (m *stateMachine) ListStaged() ([]uint64, error) {
	return slices.Sorted(maps.Keys(m.database.staged)), nil
}

// DiscardStaged implements pipe.Stager.
func (m *stateMachine) DiscardStaged(id uint64) error {
	if m.replica.process.host.disk.crashImage != nil {
		return errInjected
	}
	delete(m.database.staged, id)
	return nil
}

// endStreams ends the goroutines of the streams of p, which may be nil.
func (p *process) endStreams() {
	if p == nil {
		return
	}
	for _, r := range p.replicas {
		if r != nil {
			r.handle.MarkStopped()
		}
	}
}
