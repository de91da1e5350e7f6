//go:build !previous_release

// Package release holds the fleet's uses of API that the previous release lacks. With the build tag previous_release,
// the fleet compiles against that release's library; see scenarios/cell/build.
package release

import (
	"context"
	"fmt"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/transport"
)

// ReleasesProcessorInTableSyncs describes the SyncData of the files that pebblestore creates, which an emulated volume mirrors.
const ReleasesProcessorInTableSyncs = true

// FinalizeUpgrade fails while a host runs the previous release.
func FinalizeUpgrade(ctx context.Context, host *termraft.Host) error {
	if err := host.FinalizeUpgrade(ctx); err != nil || host.GetMinProtocolVersion() >= transport.ProtocolVersion {
		return err
	}
	return termraft.ErrUpgradeNotFinalized
}

// GetEventBytes returns the size of the events that host keeps for watches, and an error if that exceeds the default limit.
func GetEventBytes(host *termraft.Host) (int64, error) {
	size := host.Stats().EventBytes
	if size > termraft.DefaultMaxEventBytes {
		return size, fmt.Errorf("Stats.EventBytes is %d, above the MaxEventBytes of %d", size, termraft.DefaultMaxEventBytes)
	}
	return size, nil
}
