//go:build linux

package node

import (
	"bytes"
	"io"
	"math"
	"os"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/diskfault"
)

// OfflineOperation is a restore or a recovery in a process that crashes during it, or as soon as it has returned.
type OfflineOperation struct {
	// Either Restore, with Backups, or Recovery is set.
	Restore  *termraft.RestoreOptions
	Backups  [][]byte
	Recovery *termraft.RecoveryOptions
	// SyncCount is the number of syncs that complete before the crash.
	SyncCount int64
	// LossRate is the share of the unsynced changes that the crash undoes. Zero is a kill.
	LossRate float64
	// SuccessPath is a file that the process creates if the operation returns nil.
	SuccessPath string
}

// RestoreBackups calls termraft.RestoreDataDir with the contents of backups.
func RestoreBackups(options termraft.RestoreOptions, backups [][]byte) error {
	var readers []io.Reader
	for _, content := range backups {
		readers = append(readers, bytes.NewReader(content))
	}
	_, err := termraft.RestoreDataDir(options, readers...)
	return err
}

// runUntilCrash returns only if the operation fails.
func (o *OfflineOperation) runUntilCrash(d *diskfault.Disk) (err error) {
	waitUntilBlocked := d.LimitSyncs(o.SyncCount)
	go func() {
		waitUntilBlocked(math.MaxInt64)
		d.CrashProcess(o.LossRate)
	}()
	if o.Restore != nil {
		o.Restore.FS = d
		err = RestoreBackups(*o.Restore, o.Backups)
	} else {
		o.Recovery.FS = d
		_, err = termraft.RecoverDataDir(*o.Recovery)
	}
	if err == nil {
		err = os.WriteFile(o.SuccessPath, nil, 0o600)
	}
	if err == nil {
		d.CrashProcess(o.LossRate)
	}
	return err
}
