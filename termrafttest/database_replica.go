package termrafttest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// databaseReplica passes on a termraft.PersistentStateMachine, and checks what a power loss would leave of its database.
// The host calls its methods one at a time.
type databaseReplica[M termraft.StateMachine] struct {
	*batchReplica[M]
	persistent termraft.PersistentStateMachine
	// syncedIndex and syncedLabel are what the last SyncState has promised.
	syncedIndex        uint64
	label, syncedLabel string
	// firstAppliedIndex is that of the first entry that this replica has applied, or 0. An earlier state may lack a tag.
	firstAppliedIndex uint64
	// isRestoring lasts from the start of a Restore to the next SyncState.
	isRestoring, hasViolation bool
}

// entryApplier lets a state machine without ApplyBatch keep each Data, as Apply may.
type entryApplier[M termraft.StateMachine] struct{ replica *replica[M] }

// ApplyBatch implements termraft.BatchApplier.
func (a entryApplier[M]) ApplyBatch(entries []termraft.Entry, values []any) error {
	for i, entry := range entries {
		entry.Data = bytes.Clone(entry.Data)
		values[i] = a.replica.applyEntry(entry)
	}
	return nil
}

// LoadAppliedIndex implements termraft.PersistentStateMachine.
func (r *databaseReplica[M]) LoadAppliedIndex() (uint64, error) {
	r.lock <- struct{}{}
	defer r.releaseLock()
	index, err := callChecked(r, "LoadAppliedIndex", r.persistent.LoadAppliedIndex)
	r.entryCount, r.isValid = r.history.countEntries(index)
	r.isValid = r.isValid && err == nil
	return index, err
}

// callChecked reports a panic, which the host would only turn into a halted replica.
func callChecked[M termraft.StateMachine](r *databaseReplica[M], name string, call func() (uint64, error)) (uint64, error) {
	index, err := guard.CallForValue(call)
	if errors.Is(err, guard.ErrPanic) {
		r.history.cluster.reportViolation("%s of group %d on host %d: %v", name, r.history.group, r.host, guard.AddStack(err))
	}
	return index, err
}

// LoadLabel implements termraft.DatabaseLabeler.
func (r *databaseReplica[M]) LoadLabel() (string, error) {
	r.lock <- struct{}{}
	defer r.releaseLock()
	label, err := r.persistent.LoadLabel()
	if err == nil {
		r.label = label
	}
	return label, err
}

// StoreLabel implements termraft.DatabaseLabeler.
func (r *databaseReplica[M]) StoreLabel(label string) error {
	r.lock <- struct{}{}
	defer r.releaseLock()
	r.label, r.syncedLabel = label, ""
	return r.persistent.StoreLabel(label)
}

// SetDisk implements termraft.DiskUser.
func (r *databaseReplica[M]) SetDisk(disk *termraft.Disk) {
	if user, isUser := termraft.StateMachine(r.machine).(termraft.DiskUser); isUser {
		user.SetDisk(disk)
	}
}

// SetHistoryTag implements termraft.HistoryTagger.
func (r *databaseReplica[M]) SetHistoryTag(tag string) {
	r.lock <- struct{}{}
	defer r.releaseLock()
	r.persistent.SetHistoryTag(tag)
}

// LoadHistoryTag implements termraft.HistoryTagger.
func (r *databaseReplica[M]) LoadHistoryTag() (string, error) {
	r.lock <- struct{}{}
	defer r.releaseLock()
	return r.persistent.LoadHistoryTag()
}

// SyncState implements termraft.PersistentStateMachine.
func (r *databaseReplica[M]) SyncState() (uint64, error) {
	r.lock <- struct{}{}
	defer r.releaseLock()
	index, err := callChecked(r, "SyncState", r.persistent.SyncState)
	if err == nil {
		r.syncedIndex, r.syncedLabel, r.isRestoring = index, r.label, false
		r.checkPowerLoss(nil)
	}
	return index, err
}

// ApplyBatch implements termraft.BatchApplier.
func (r *databaseReplica[M]) ApplyBatch(entries []termraft.Entry, values []any) error {
	err := r.batchReplica.ApplyBatch(entries, values)
	if err == nil && r.firstAppliedIndex == 0 && len(entries) > 0 {
		r.firstAppliedIndex = entries[0].Index
		if tagErr := checkTag(r, entries[len(entries)-1].Index); tagErr != nil {
			r.history.cluster.reportViolation("the database of group %d on host %d: %v", r.history.group, r.host, tagErr)
		}
	}
	r.checkStep()
	return err
}

// checkTag fails if database, which has applied the entry at index, has stored no tag with it.
func checkTag(database termraft.HistoryTagger, index uint64) error {
	if tag, err := database.LoadHistoryTag(); err == nil && tag == "" {
		return fmt.Errorf("after entry %d, LoadHistoryTag returns %q, expected the tag of SetHistoryTag", index, tag)
	}
	return nil
}

// Restore implements termraft.StateMachine.
func (r *databaseReplica[M]) Restore(reader io.Reader) error {
	r.isRestoring, r.label, r.syncedLabel = true, "", ""
	err := r.replica.Restore(stepReader{Reader: reader, beforeRead: r.checkStep})
	r.checkStep()
	return err
}

type stepReader struct {
	io.Reader
	beforeRead func()
}

func (r stepReader) Read(output []byte) (int, error) {
	r.beforeRead()
	return r.Reader.Read(output)
}

// checkStep keeps a random part of the unsynced writes.
func (r *databaseReplica[M]) checkStep() {
	if config := &r.history.cluster.config; config.CheckEveryStep {
		r.checkPowerLoss(rand.New(rand.NewPCG(config.Seed, r.history.cluster.stepCount.Add(1))))
	}
}

func (r *databaseReplica[M]) checkPowerLoss(random *rand.Rand) {
	if r.hasViolation {
		return
	}
	err := guard.Call(func() error {
		database, err := r.database.disk.CloneAfterPowerLoss(random).OpenDatabase(r.host)
		if err != nil {
			return err
		}
		return errors.Join(r.checkImage(database.NewStateMachine(r.history.group)), database.Close())
	})
	if r.hasViolation = err != nil; r.hasViolation {
		r.history.cluster.reportViolation("a power loss breaks the database of group %d on host %d: %v",
			r.history.group, r.host, guard.AddStack(err))
	}
}

// checkImage checks the index and the label of machine, and leaves its state to Cluster.CheckReplicas.
func (r *databaseReplica[M]) checkImage(machine M) error {
	persistent, _ := termraft.StateMachine(machine).(termraft.PersistentStateMachine)
	index, indexErr := persistent.LoadAppliedIndex()
	label, labelErr := persistent.LoadLabel()
	entryCount, isKnown := r.history.countEntries(index)
	switch {
	case indexErr != nil || labelErr != nil:
		return errors.Join(indexErr, labelErr)
	case r.isRestoring && index != 0: // the host restores such a database again
		return nil
	case !r.isRestoring && index < r.syncedIndex:
		return fmt.Errorf("SyncState has returned index %d, but LoadAppliedIndex then returns %d", r.syncedIndex, index)
	case r.syncedLabel != "" && label != r.syncedLabel:
		return fmt.Errorf("SyncState has followed the label %q, but LoadLabel then returns %q", r.syncedLabel, label)
	case !isKnown:
		return fmt.Errorf("LoadAppliedIndex returns %d, which is the index of no applied entry", index)
	case r.firstAppliedIndex != 0 && index >= r.firstAppliedIndex:
		if err := checkTag(persistent, index); err != nil {
			return err
		}
	}
	state, err := r.history.cluster.formatState(machine)
	r.history.addSample(&sample{host: r.host, entryCount: entryCount, isPowerLoss: true, state: state}, err)
	return nil
}
