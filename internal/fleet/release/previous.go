//go:build previous_release

package release

import (
	"context"

	"github.com/lorimer-scheduling/termraft"
)

// These are the functions of current.go for a library without GetMinProtocolVersion and DefaultMaxEventBytes.

func FinalizeUpgrade(ctx context.Context, host *termraft.Host) error {
	return host.FinalizeUpgrade(ctx)
}

func GetEventBytes(host *termraft.Host) (int64, error) { return host.Stats().EventBytes, nil }
