package wal

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/vfs"
)

// ReplaceClusterID stores clusterID in the metadata of a directory that no host has open. It also stores formatVersion, since
// the builds without it would drop the record of the former id, which the labels of the databases name.
func ReplaceClusterID(filesystem vfs.FS, directory, clusterID string) error {
	return runOffline(filesystem, directory, func(r *recovery) error {
		if !r.hasMetadata {
			return fmt.Errorf("%w: %s", ErrCorrupt, r.findings[0])
		}
		r.metadata.clusterID, r.metadata.version = clusterID, formatVersion
		return r.directory.writeMetadata(r.metadata)
	})
}
