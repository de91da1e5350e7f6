//go:build previous_release

package release

import (
	"context"

	"github.com/lorimer-scheduling/termraft"
)

// These are the declarations of current.go for a library without GetMinProtocolVersion and DefaultMaxEventBytes.

const ReleasesProcessorInTableSyncs = false

func FinalizeUpgrade(ctx context.Context, host *termraft.Host) error {
	return host.FinalizeUpgrade(ctx)
}

func GetEventBytes(host *termraft.Host) (int64, error) { return host.Stats().EventBytes, nil }
