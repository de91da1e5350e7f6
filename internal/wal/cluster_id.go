package wal

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/vfs"
)

// ReplaceClusterID stores clusterID in the metadata of a directory that no host has open.
func ReplaceClusterID(filesystem vfs.FS, directory, clusterID string) error {
	return runOffline(filesystem, directory, func(r *recovery) error {
		if !r.hasMetadata {
			return fmt.Errorf("%w: %s", ErrCorrupt, r.findings[0])
		}
		r.metadata.clusterID = clusterID
		return r.directory.writeMetadata(r.metadata)
	})
}
