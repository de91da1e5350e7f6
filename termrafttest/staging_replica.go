package termrafttest

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/lorimer-scheduling/termraft"
)

// stagingReplica passes on a termraft.StagedRestorer.
type stagingReplica[M termraft.StateMachine] struct {
	*databaseReplica[M]
	termraft.StagedRestorer
}

// StageSnapshot implements termraft.StagedRestorer. It drops the header of countedView, which a restart would lose.
func (r *stagingReplica[M]) StageSnapshot(id uint64, estimatedBytes int64, reader io.Reader) error {
	if err := binary.Read(reader, binary.LittleEndian, new(uint64)); err != nil {
		return err
	}
	return r.StagedRestorer.StageSnapshot(id, estimatedBytes, reader)
}

// CommitStaged implements termraft.StagedRestorer.
func (r *stagingReplica[M]) CommitStaged(id uint64) error {
	r.isRestoring, r.label, r.syncedLabel = true, "", ""
	defer r.checkStep()
	if err := r.commitLocked(id); err != nil {
		return err
	}
	_, err := r.LoadAppliedIndex() // for the count of entries
	return err
}

func (r *stagingReplica[M]) commitLocked(id uint64) error {
	r.lock <- struct{}{}
	defer r.releaseLock()
	r.isValid, r.wasRestored = false, true
	if referencer, isReferencer := r.StagedRestorer.(termraft.StagedReferencer); isReferencer {
		return r.machine.Restore(bytes.NewReader(referencer.EncodeStagedReference(id)))
	}
	return r.StagedRestorer.CommitStaged(id)
}
