package termraft

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// AdoptOptions configures [AdoptDataDirWithOptions]. At most one of Rejoin and NewClusterID may be set.
type AdoptOptions struct {
	DataDir string
	// FS is the host's [Config].FS.
	FS vfs.FS
	// Rejoin gives the replicas new ids at the next start, so the directory may be outdated. They vote again once a
	// majority of the other voters has admitted them. Until then, an adoption without Rejoin brings the old ids back.
	Rejoin bool
	// NewClusterID makes a copy part of a separate cluster, as for a drill. Give all copies the same id, which no other
	// cluster has used, and start them with it as [Config].ClusterID. The replicas keep their votes.
	NewClusterID string
}

// AdoptDataDir declares that the directory at path, which was moved or copied, is the host's current and only one, so
// that its replicas keep their votes. Without an adoption, a host whose advertised address has changed neither joins nor
// serves, and one that only finds its files replaced rejoins its groups as a new member.
//
// The host must not be running. Adopting a directory that lacks anything the host ever wrote can lose committed data.
func AdoptDataDir(path string) error { return AdoptDataDirWithOptions(AdoptOptions{DataDir: path}) }

// AdoptDataDirFS is [AdoptDataDir] for a host whose [Config].FS is filesystem.
func AdoptDataDirFS(filesystem vfs.FS, path string) error {
	return AdoptDataDirWithOptions(AdoptOptions{DataDir: path, FS: filesystem})
}

// AdoptDataDirWithOptions is [AdoptDataDir] with options.
func AdoptDataDirWithOptions(options AdoptOptions) error {
	return wrapError(options.adoptDirectory(), "adopt %q", options.DataDir)
}

func (o *AdoptOptions) adoptDirectory() error {
	log := host.NewLogOptions(cmp.Or(o.FS, vfs.OS()), o.DataDir)
	switch {
	case o.DataDir == "":
		return errors.New(`AdoptOptions.DataDir is ""; it must name the data directory`)
	case o.Rejoin && o.NewClusterID != "":
		return fmt.Errorf("AdoptOptions.NewClusterID is %q, but Rejoin is set too", o.NewClusterID)
	case o.Rejoin:
		return storage.UpdateHostStateOfCopy(log, identity.RecordRejoin)
	case o.NewClusterID != "":
		if err := transport.CheckClusterID(o.NewClusterID); err != nil {
			return err
		}
		// The adoption comes last, so that an interruption leaves no copy with votes in the original cluster.
		if err := storage.ReplaceClusterID(log, o.NewClusterID, identity.RecordClusterChange); err != nil {
			return err
		}
	}
	return storage.Adopt(log, identity.AdoptDirectory)
}
