package wal

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// Description is what Inspect finds in a data directory.
type Description struct {
	FormatVersion    int         // zero if the metadata is damaged
	ClusterID        string      // empty if the metadata is damaged
	HostID           wire.HostID // zero if the metadata is damaged
	Host             wire.StoredHost
	Findings         []string // the evidence for a Host.Loss that no Open has recorded yet
	DiskBytes        int64    // of the segment files
	QuarantinedFiles []string
	// Quarantine includes the groups of the files that the next Open will quarantine.
	Quarantine QuarantineManifest
}

// runOffline locks an existing data directory, loads its metadata and calls run.
func runOffline(filesystem vfs.FS, path string, run func(*recovery) error) error {
	lock, err := filesystem.LockDirectory(path)
	if err != nil {
		return err
	}
	r := &recovery{directory: directory{fs: filesystem, path: path}}
	if err = r.loadMetadata(); err == nil {
		if err = errNoLog; r.listing.holdsLog() {
			err = run(r)
		}
	}
	return errors.Join(err, r.closeFiles(), lock.Close())
}

// Inspect returns what Open would recover from a directory that no host has open. It changes nothing.
func Inspect(filesystem vfs.FS, directory string) (Description, error) {
	var description Description
	err := runOffline(filesystem, directory, func(r *recovery) error {
		if err := r.recoverLog(&handleCache{openFile: filesystem.OpenReadOnly}); err != nil {
			return err
		}
		description = Description{
			ClusterID: r.metadata.clusterID, HostID: r.metadata.hostID, Host: r.buildStoredHost(), Findings: r.findings,
			FormatVersion: int(r.metadata.version), QuarantinedFiles: r.listing.quarantinedNames, Quarantine: r.quarantine,
		}
		for _, file := range r.files {
			description.DiskBytes += file.size
		}
		return nil
	})
	if err != nil {
		return Description{}, fmt.Errorf("inspect data directory %q: %w", directory, err)
	}
	return description, nil
}

// Adopt records the present identity of the files in a directory that no host has open, so that Open does not report
// LossCopied. It also clears a pending LossCopied. It neither clears nor hides LossDamaged.
func Adopt(filesystem vfs.FS, directory string) error {
	if err := runOffline(filesystem, directory, (*recovery).adoptFiles); err != nil {
		return fmt.Errorf("adopt data directory %q: %w", directory, err)
	}
	return nil
}

func (r *recovery) adoptFiles() error {
	if !r.hasMetadata {
		return fmt.Errorf("%w: %s", ErrCorrupt, r.findings[0])
	}
	for i := range r.metadata.files {
		record := &r.metadata.files[i]
		if info, err := r.directory.syncAndStat(formatSegmentName(record.number)); err == nil {
			record.identity = info.Identity
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := errors.Join(r.moveSealToMarker(), r.adoptCopyFile()); err != nil {
		return err
	}
	if r.metadata.loss == wire.LossCopied {
		r.metadata.loss = wire.LossNone
	}
	if err := r.directory.recordMarkerIdentity(&r.listing, &r.metadata); err != nil {
		return err
	}
	err := reserve.New(r.directory.fs, r.directory.path).RunWrite(defaultBlockBytes, 0, func() error {
		if err := r.renewSeal(); err != nil {
			return err
		}
		return r.directory.writeMetadata(r.metadata)
	})
	if err != nil {
		return err
	}
	return r.directory.removeExtraMarkers(&r.listing)
}
