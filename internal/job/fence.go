package job

import (
	"context"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// GroupName identifies a group among all clusters that a process uses.
type GroupName struct {
	ClusterID string
	ID        wire.GroupID
}

// leadershipKey is the context key of the *Leadership from whose context a context derives.
type leadershipKey struct{}

// GetLeadership returns the leadership from whose context ctx derives, even through context.WithoutCancel, or nil.
func GetLeadership(ctx context.Context) *Leadership {
	leadership, _ := ctx.Value(leadershipKey{}).(*Leadership)
	return leadership
}

// runKey is the context key of the *Run from whose context a context derives.
type runKey struct{}

// HasRunEnded reports whether ctx derives from the context of a run that is done, even through context.WithoutCancel.
func HasRunEnded(ctx context.Context) bool {
	run, isFound := ctx.Value(runKey{}).(*Run)
	return isFound && run.Context.Err() != nil
}
