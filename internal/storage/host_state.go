package storage

import (
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// UpdateHostState stores what change makes of the host state of a directory that no host has open.
func UpdateHostState(options wal.Options, change func(*wire.StoredHost) error) error {
	log, stored, err := wal.Open(options)
	if err != nil {
		return err
	}
	return errors.Join(writeHostState(log, &stored, change), log.Close())
}

// FinalizeUpgrade finalizes protocol version 6 in a directory that no host has open. Earlier builds refuse the directory
// from then on, and its host finalizes every catalog that it joins. A pending loss stays pending.
func FinalizeUpgrade(options wal.Options) error {
	log, stored, err := wal.Open(options)
	if err != nil {
		return err
	}
	stored.State.IsProtocol6Finalized = true
	var batch wal.Batch
	batch.PutHostStateKeepingLoss(stored.State)
	return errors.Join(log.Write(&batch), log.Close())
}

// StoreHostState makes stored.State durable before the loop has started. It acknowledges no loss.
func (s *Storage) StoreHostState(stored *wire.StoredHost) error {
	if stored.Loss != wire.LossNone {
		var batch wal.Batch
		batch.PutHostStateKeepingLoss(stored.State)
		return s.Log.Write(&batch)
	}
	return writeHostState(s.Log, stored, func(*wire.StoredHost) error { return nil })
}

// UpdateHostStateOfCopy is UpdateHostState for a directory that may be a file copy, which the next start still detects.
func UpdateHostStateOfCopy(options wal.Options, change func(*wire.HostState) error) error {
	log, stored, err := wal.Open(options)
	if err != nil {
		return err
	}
	if stored.Loss != wire.LossCopied || stored.State.IsFormat1 {
		err = writeHostState(log, &stored, func(stored *wire.StoredHost) error { return change(&stored.State) })
	} else if err = change(&stored.State); err == nil {
		var batch wal.Batch
		batch.PutHostStateKeepingLoss(stored.State)
		batch.SetSequence(stored.Sequence)
		err = log.Write(&batch)
	}
	return errors.Join(err, log.Close())
}

func writeHostState(log *wal.Log, stored *wire.StoredHost, change func(*wire.StoredHost) error) error {
	if stored.Loss != wire.LossNone { // the host state would acknowledge it before the replicas have new ids
		return errors.New("the directory is damaged or a copy; first start the host on it, which shows the missing groups")
	}
	var batch wal.Batch
	encodeMigration(&batch, stored)
	if err := change(stored); err != nil {
		return err
	}
	batch.PutHostState(stored.State)
	batch.SetSequence(stored.Sequence)
	return log.Write(&batch)
}

// encodeMigration converts stored to the format that has a registry. The caller must add the host state to batch.
func encodeMigration(batch *wal.Batch, stored *wire.StoredHost) {
	stored.Migrate()
	for i := 0; stored.IsMigrated && i < len(stored.Groups); i++ {
		batch.PutHardState(stored.Groups[i].ID, stored.Groups[i].HardState)
	}
}
