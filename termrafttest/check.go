package termrafttest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// CheckReplicas replays each group's entries into a new state machine, and fails the test unless every replica,
// past or present, has the state of the replay at its index, and snapshots of the replay restore to the same state.
// It also checks the events of a watchable state machine.
// It needs no leader. A replica that is blocked in Apply, has panicked, or has failed to restore is left out.
func (c *Cluster[M]) CheckReplicas() {
	for _, h := range c.listHistories() {
		if err := guard.AddStack(guard.Call(h.checkStates)); err != nil {
			c.reportViolation("group %d: %v", h.group, err)
		}
	}
}

// sample is the state of a replica after entryCount entries.
type sample struct {
	host        termraft.HostID
	entryCount  int
	wasRestored bool
	// isPowerLoss says that the state is what a power loss would have left of a database.
	isPowerLoss bool
	state       string
}

// takeSample returns nil if the replica's state is undefined or stays locked.
func (r *replica[M]) takeSample() (*sample, error) {
	select {
	case r.lock <- struct{}{}:
		defer r.releaseLock()
	case <-time.After(r.history.cluster.config.ElectionTimeout):
		return nil, nil
	}
	r.checkData(r.appliedEntries, r.appliedOriginals)
	if !r.isValid || r.isRetired.Load() {
		return nil, nil
	}
	state, err := r.history.cluster.formatState(r.machine)
	return &sample{host: r.host, entryCount: r.entryCount, wasRestored: r.wasRestored, state: state}, err
}

func (h *history[M]) checkStates() (err error) {
	h.mutex.Lock()
	samples := slices.Clone(h.samples)
	h.mutex.Unlock()
	for _, r := range h.listReplicas() {
		s, err := r.takeSample()
		if err != nil {
			return err
		}
		if s != nil {
			samples = append(samples, s)
		}
	}
	if len(samples) == 0 {
		return nil
	}
	slices.SortStableFunc(samples, func(a, b *sample) int { return cmp.Compare(a.entryCount, b.entryCount) })
	h.mutex.Lock()
	entries := h.entries[:samples[len(samples)-1].entryCount]
	h.mutex.Unlock()
	// A snapshot in the middle must not change with later entries. One at the end covers every kind of entry.
	c := h.cluster
	machines := &replayMachines[M]{config: &c.config, group: h.group}
	defer func() { err = errors.Join(err, machines.closeDatabases()) }()
	return errors.Join(c.checkSamples(machines.newMachine(), entries, samples),
		cmp.Or(c.checkSnapshot(machines, entries, len(entries)), c.checkSnapshot(machines, entries, len(entries)/2)),
		checkEvents(machines, entries))
}

func applyEntries(machine termraft.StateMachine, entries []termraft.Entry) {
	for _, entry := range entries {
		entry.Data = bytes.Clone(entry.Data)
		machine.Apply(entry)
	}
}

func (c *Cluster[M]) checkSamples(replay M, entries []termraft.Entry, samples []*sample) error {
	replayedCount := 0
	for _, s := range samples {
		applyEntries(replay, entries[replayedCount:s.entryCount])
		replayedCount = s.entryCount
		if err := c.compareState(replay, s.state); err != nil && s.isPowerLoss {
			return fmt.Errorf("after a power loss, the database of host %d has the index of entry %d, but not its state: %w",
				s.host, s.entryCount, err)
		} else if err != nil {
			return fmt.Errorf("replicas diverge: after %d entries, a replay differs from host %d (restored: %t): %w",
				s.entryCount, s.host, s.wasRestored, err)
		}
	}
	return checkAppliedIndex(replay, entries)
}

// checkAppliedIndex also covers a database that the test runs as a plain state machine.
func checkAppliedIndex(machine termraft.StateMachine, entries []termraft.Entry) error {
	persistent, isPersistent := machine.(termraft.PersistentStateMachine)
	if !isPersistent || len(entries) == 0 {
		return nil
	}
	syncedIndex, syncErr := persistent.SyncState()
	index, err := persistent.LoadAppliedIndex()
	if expected := entries[len(entries)-1].Index; err == nil && (index != expected || syncedIndex > expected) {
		err = fmt.Errorf("after entry %d, LoadAppliedIndex returns %d and SyncState %d", expected, index, syncedIndex)
	}
	return errors.Join(syncErr, err)
}

// checkSnapshot takes a snapshot after entryCount entries, writes it after all of them, and restores it both into a new
// state machine and into the used one.
func (c *Cluster[M]) checkSnapshot(machines *replayMachines[M], entries []termraft.Entry, entryCount int) error {
	used := machines.newMachine()
	applyEntries(used, entries[:entryCount])
	expected, err := c.formatState(used)
	if err != nil {
		return err
	}
	content, err := encodeSnapshot(used, entries[entryCount:])
	if err != nil {
		return err
	}
	for i, machine := range []M{machines.newMachine(), used} {
		if err = machine.Restore(bytes.NewReader(content)); err == nil {
			err = c.compareState(machine, expected)
		}
		if err != nil {
			return fmt.Errorf("a snapshot does not restore to the same state: taken after %d entries, written after %d, "+
				"restored into a %s state machine: %w", entryCount, len(entries), [...]string{"new", "used"}[i], err)
		}
	}
	return nil
}

// encodeSnapshot takes a snapshot, applies laterEntries, and only then writes the snapshot.
func encodeSnapshot(machine termraft.StateMachine, laterEntries []termraft.Entry) ([]byte, error) {
	view, err := machine.Snapshot()
	if err != nil {
		return nil, fmt.Errorf("take a snapshot: %w", err)
	}
	applyEntries(machine, laterEntries)
	var content bytes.Buffer
	_, err = view.WriteTo(&content)
	if err = errors.Join(err, closeView(view)); err != nil {
		return nil, fmt.Errorf("write a snapshot: %w", err)
	}
	return content.Bytes(), nil
}

// formatState includes the hash, so that one which a Restore or a replay does not reproduce is found too.
func (c *Cluster[M]) formatState(machine M) (string, error) {
	hash := ""
	if hasher, isHasher := termraft.StateMachine(machine).(termraft.StateHasher); isHasher {
		hash = fmt.Sprintf(" HashState=%x", hasher.HashState())
	}
	if c.config.FormatState != nil {
		return c.config.FormatState(machine) + hash, nil
	}
	content, err := encodeSnapshot(machine, nil)
	return string(content) + hash, err
}

// compareState returns an error that shows the first difference between the state of machine and expected.
func (c *Cluster[M]) compareState(machine M, expected string) error {
	actual, err := c.formatState(machine)
	if err != nil || actual == expected {
		return err
	}
	offset := 0
	for offset < min(len(actual), len(expected)) && actual[offset] == expected[offset] {
		offset++
	}
	offset = max(offset-40, 0)
	return fmt.Errorf("from byte %d the state is %.120q, expected %.120q", offset, actual[offset:], expected[offset:])
}
