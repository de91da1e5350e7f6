package termraft_test

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

// If root runs the test, the service's user is nobody. Any other user is also the service's.
func TestOfflineFunctionsLeaveFilesOfServiceUser(t *testing.T) {
	t.Parallel()
	serviceUser := cmp.Or(os.Geteuid(), 65534)
	root := extractArchive(t, "testdata/cluster-1-library.zip")
	requireNoError(t, filepath.Walk(root, func(path string, _ fs.FileInfo, err error) error {
		return errors.Join(err, os.Chown(path, serviceUser, -1))
	}))
	mountPoint := filepath.Join(root, "host-3")
	requireNoError(t, os.Chown(mountPoint, os.Geteuid(), -1))

	_, recoverErr := termraft.RecoverDataDir(termraft.RecoveryOptions{
		DataDir: filepath.Join(root, "host-2"), LostHosts: []termraft.HostID{1, 3}, TrustClock: true,
	})
	_, restoreErr := termraft.RestoreDataDir(
		termraft.RestoreOptions{DataDir: filepath.Join(root, "restored"), ClusterID: "restored", HostID: 1, UsedTerm: 1},
		bytes.NewReader(readWholeFile(t, root, "backup")))
	requireNoError(t, errors.Join(recoverErr, restoreErr,
		termraft.AdoptDataDir(filepath.Join(root, "host-1")), termraft.AdoptDataDir(mountPoint)))
	requireNoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil && path != mountPoint {
			expectEqual(t, "owner of "+path, int(info.Sys().(*syscall.Stat_t).Uid), serviceUser)
		}
		return err
	}))
}
