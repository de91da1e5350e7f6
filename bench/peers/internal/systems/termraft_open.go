//go:build linux

package systems

import (
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/diskfault"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// openTermraft is termraft.Open on the environment's volume. It is outside the adapter's file, so that it also exists in
// the builds of build-revision.
func (e Environment) openTermraft(config termraft.Config) (*termraft.Host, error) {
	if e.Volume != nil {
		config.FS = diskfault.MountVolume(vfs.OS(), e.Volume)
	}
	host, err := termraft.Open(config)
	if err == nil {
		e.SetLoopTimeSource(func() time.Duration { return host.Stats().LoopBusyTime })
	}
	return host, err
}
