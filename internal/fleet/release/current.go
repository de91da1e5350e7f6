//go:build !previous_release

// Package release holds the fleet's uses of API that the previous release lacks. With the build tag previous_release,
// the fleet compiles against that release's library; see scenarios/cell/build.
package release

import (
	"context"
	"fmt"
	"net/url"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// MakeClientURI returns the identity in a client's certificate.
func MakeClientURI(clusterID string) *url.URL {
	return trust.Identity{Kind: "worker", ClusterID: clusterID, Name: "fleet"}.MakeURI()
}

// FinalizeUpgrade fails while a host runs the previous release.
func FinalizeUpgrade(ctx context.Context, host *termraft.Host) error {
	if err := host.FinalizeUpgrade(ctx); err != nil || host.GetMinProtocolVersion() >= transport.ProtocolVersion {
		return err
	}
	return termraft.ErrUpgradeNotFinalized
}

// TrimLeaseClock returns command as its caller gave it to the scheduler's client.
func TrimLeaseClock(command []byte) []byte { return scheduler.TrimLeaseClock(command) }

// IsStaleLeaseClock reports whether code refuses a command for its lease clock.
func IsStaleLeaseClock(code scheduler.Code) bool { return code == scheduler.CodeStaleLeaseClock }

// GetTaskAttempt returns the attempt of task, or 0.
func GetTaskAttempt(task *scheduler.Task) uint64 { return task.Attempt }

// GetCommandAttempt returns the attempt that command names, if any.
func GetCommandAttempt(command *scheduler.Command) (attempt uint64, exists bool) {
	return command.Attempt, command.HasAttempt
}

// AppendFinish appends a command that finishes task in attempt.
func AppendFinish(buffer []byte, task, worker string, attempt uint64) []byte {
	return scheduler.AppendFinishAttempt(buffer, task, worker, attempt)
}

// WatchAssignments passes the events of a watch to handleEvent, and returns its error.
func WatchAssignments(
	ctx context.Context, client *scheduler.Client, group termraft.GroupID, worker string, handleEvent func(Assignment),
) error {
	for event, err := range client.WatchAssignments(ctx, group, worker) {
		if err != nil {
			return err
		}
		handleEvent(Assignment{Worker: event.Worker, Task: event.Task, Attempt: event.Attempt, IsEnded: event.IsEnded})
	}
	return nil
}

// GetEventBytes returns the size of the events that host keeps for watches, and an error if that exceeds the default limit.
func GetEventBytes(host *termraft.Host) (int64, error) {
	size := host.Stats().EventBytes
	if size > termraft.DefaultMaxEventBytes {
		return size, fmt.Errorf("Stats.EventBytes is %d, above the MaxEventBytes of %d", size, termraft.DefaultMaxEventBytes)
	}
	return size, nil
}
