//go:build previous_release

package release

import (
	"context"
	"errors"
	"net/url"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// These are the functions of current.go for a library without roles, lease clocks in commands, attempts and watches.

func MakeClientURI(clusterID string) *url.URL { return trust.MakeClientURI(clusterID, "fleet") }

func FinalizeUpgrade(ctx context.Context, host *termraft.Host) error {
	return host.FinalizeUpgrade(ctx)
}

func TrimLeaseClock(command []byte) []byte { return command }

func IsStaleLeaseClock(scheduler.Code) bool { return false }

func GetTaskAttempt(*scheduler.Task) uint64 { return 0 }

func GetCommandAttempt(*scheduler.Command) (attempt uint64, exists bool) { return 0, false }

func AppendFinish(buffer []byte, task, worker string, _ uint64) []byte {
	return scheduler.AppendFinishTask(buffer, task, worker)
}

func WatchAssignments(context.Context, *scheduler.Client, termraft.GroupID, string, func(Assignment)) error {
	return errors.ErrUnsupported
}

func GetEventBytes(*termraft.Host) (int64, error) { return 0, nil }
