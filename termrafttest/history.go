package termrafttest

import (
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft"
)

// history holds the entries that any replica of a group has applied, and every replica that was ever started.
type history[M termraft.StateMachine] struct {
	cluster *Cluster[M]
	group   termraft.GroupID

	mutex    sync.Mutex
	entries  []termraft.Entry
	replicas []*replica[M]
	// samples holds the states of databases that can no longer be read.
	samples []*sample
}

func (c *Cluster[M]) getHistory(group termraft.GroupID) *history[M] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.histories[group] == nil {
		c.histories[group] = &history[M]{cluster: c, group: group}
	}
	return c.histories[group]
}

func (c *Cluster[M]) listHistories() (histories []*history[M]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, group := range slices.Sorted(maps.Keys(c.histories)) {
		histories = append(histories, c.histories[group])
	}
	return histories
}

func (h *history[M]) listReplicas() []*replica[M] {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.replicas
}

// addReplica takes the state of a database for valid only once its index has been loaded.
func (h *history[M]) addReplica(host termraft.HostID, machine M, database *openDatabase[M]) *replica[M] {
	r := &replica[M]{
		history: h, host: host, machine: machine, database: database, lock: make(chan struct{}, 1), isValid: database == nil,
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.replicas = append(h.replicas, r)
	return r
}

func (h *history[M]) findStateMachine(host termraft.HostID) (machine M, isFound bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, r := range slices.Backward(h.replicas) {
		if r.host == host {
			return r.machine, true
		}
	}
	return machine, false
}

// recordEntry records that a replica applies entry after count others, and returns what the first replica did there.
func (h *history[M]) recordEntry(count int, entry termraft.Entry) termraft.Entry {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if count == len(h.entries) {
		h.entries = append(h.entries, termraft.Entry{Index: entry.Index, Term: entry.Term, Data: entry.Data}) // emits to no replica
	}
	return h.entries[count]
}

// replica wraps a user's state machine, and tracks how many entries its state contains.
type replica[M termraft.StateMachine] struct {
	history *history[M]
	host    termraft.HostID
	machine M
	// database is nil unless it holds the state. isRetired says that it is closed, or used by a later run.
	database  *openDatabase[M]
	isRetired atomic.Bool

	// lock guards machine and the fields below. It is a channel because Apply may block, and a goroutine that waits
	// for a mutex stops the clock of testing/synctest.
	lock       chan struct{}
	entryCount int
	// appliedEntries were passed to Apply, which may keep their Data, and appliedOriginals are copies from before that.
	appliedEntries, appliedOriginals []termraft.Entry
	// isValid is false after Apply has panicked or Restore has failed, when the state is undefined.
	isValid, wasRestored, hasDiverged, hasModifiedData bool
}

func (r *replica[M]) releaseLock() { <-r.lock }

// Apply implements termraft.StateMachine.
func (r *replica[M]) Apply(entry termraft.Entry) (value any) {
	_ = r.applyChecked([]termraft.Entry{entry}, func() error {
		value = r.applyEntry(entry)
		return nil
	})
	return value
}

// applyEntry calls the state machine's Apply. The caller holds the lock.
func (r *replica[M]) applyEntry(entry termraft.Entry) any {
	r.appliedEntries = append(r.appliedEntries, entry)
	r.appliedOriginals = append(r.appliedOriginals, cloneEntries([]termraft.Entry{entry})...)
	return r.machine.Apply(entry)
}

// applyChecked compares entries with those of the other replicas, and calls apply, which must not modify them.
func (r *replica[M]) applyChecked(entries []termraft.Entry, apply func() error) error {
	r.lock <- struct{}{}
	defer r.releaseLock()
	originals := cloneEntries(entries)
	for _, entry := range originals {
		r.checkEntry(entry)
		r.entryCount++
	}
	r.isValid = false
	err := apply()
	r.isValid = err == nil
	r.checkData(entries, originals)
	return err
}

// checkData reports the first of entries whose Data differs from that of its original.
func (r *replica[M]) checkData(entries, originals []termraft.Entry) {
	for i, entry := range entries {
		if !r.hasModifiedData && !bytes.Equal(entry.Data, originals[i].Data) {
			r.hasModifiedData = true
			r.history.cluster.reportViolation(
				"Apply modifies Entry.Data: group %d on host %d changed index %d from %.64q to %.64q",
				r.history.group, r.host, entry.Index, originals[i].Data, entry.Data)
		}
	}
}

func (r *replica[M]) checkEntry(entry termraft.Entry) {
	expected := r.history.recordEntry(r.entryCount, entry)
	isSame := entry.Index == expected.Index && entry.Term == expected.Term && bytes.Equal(entry.Data, expected.Data)
	if !isSame && !r.hasDiverged {
		r.hasDiverged = true
		r.history.cluster.reportViolation(
			"replicas of group %d diverge: host %d applies index %d, term %d, data %.64q; expected %d, %d, %.64q",
			r.history.group, r.host, entry.Index, entry.Term, entry.Data, expected.Index, expected.Term, expected.Data)
	}
}

func cloneEntries(entries []termraft.Entry) []termraft.Entry {
	clones := slices.Clone(entries)
	for i := range clones {
		clones[i].Data = bytes.Clone(clones[i].Data)
	}
	return clones
}

// Snapshot implements termraft.StateMachine.
func (r *replica[M]) Snapshot() (io.WriterTo, error) {
	r.lock <- struct{}{}
	defer r.releaseLock()
	view, err := r.machine.Snapshot()
	if err != nil || view == nil {
		return nil, err
	}
	return countedView{view: view, entryCount: uint64(r.entryCount)}, nil
}

// Restore implements termraft.StateMachine.
func (r *replica[M]) Restore(reader io.Reader) error {
	r.lock <- struct{}{}
	defer r.releaseLock()
	var entryCount uint64
	if err := binary.Read(reader, binary.LittleEndian, &entryCount); err != nil {
		return err
	}
	r.isValid, r.wasRestored, r.entryCount = false, true, int(entryCount)
	err := r.machine.Restore(reader)
	r.isValid = err == nil
	return err
}

// countedView writes the number of applied entries in front of a user's snapshot.
type countedView struct {
	view       io.WriterTo
	entryCount uint64
}

func (v countedView) WriteTo(writer io.Writer) (int64, error) {
	headerBytes, err := writer.Write(binary.LittleEndian.AppendUint64(nil, v.entryCount))
	if err != nil {
		return int64(headerBytes), err
	}
	viewBytes, err := v.view.WriteTo(writer)
	return int64(headerBytes) + viewBytes, err
}

func (v countedView) Close() error { return closeView(v.view) }

func closeView(view io.WriterTo) error {
	if closer, isCloser := view.(io.Closer); isCloser {
		return closer.Close()
	}
	return nil
}
