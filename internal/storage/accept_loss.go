package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// AcceptLoss clears the recorded losses and the tombstones of groups, so that the host forms groups again.
func AcceptLoss(options wal.Options, groups []wire.GroupID) error {
	log, stored, err := wal.Open(options)
	if err != nil {
		return err
	}
	var batch wal.Batch
	if err = encodeAcceptance(&batch, &stored, groups); err == nil {
		err = log.Write(&batch)
	}
	return errors.Join(err, log.Close())
}

func encodeAcceptance(batch *wal.Batch, stored *wire.StoredHost, groups []wire.GroupID) error {
	if stored.Loss != wire.LossNone { // the host state would acknowledge it before the replicas have new ids
		return errors.New("the directory is damaged or a copy; first start the host on it, which shows the missing groups")
	}
	for i := range stored.Groups {
		if group := &stored.Groups[i]; slices.Contains(groups, group.ID) {
			if group.LastIndex > 0 {
				return fmt.Errorf("group %d has entries up to index %d; recover it instead", group.ID, group.LastIndex)
			}
			group.HardState.Tombstone = false
			batch.PutHardState(group.ID, group.HardState)
		}
	}
	stored.State.Losses = 0
	batch.PutHostState(stored.State)
	batch.SetSequence(stored.Sequence)
	return nil
}
