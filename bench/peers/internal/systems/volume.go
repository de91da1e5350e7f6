//go:build linux

package systems

import (
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
)

// NewVolume returns an emulated volume of the named kind, or nil if name is empty.
func NewVolume(name string) (device *volume.Volume, err error) {
	switch name {
	case "":
	case "cloud":
		device = volume.New(volume.Config{
			SyncDuration: time.Millisecond, SyncJitter: time.Millisecond, OperationsPerSecond: 3000, BytesPerSecond: 125e6,
		})
	case "nvme":
		device = volume.New(volume.Config{SyncDuration: 200 * time.Microsecond, SyncJitter: 200 * time.Microsecond})
	default:
		err = fmt.Errorf("unknown volume %q: expected cloud or nvme", name)
	}
	return device, err
}
