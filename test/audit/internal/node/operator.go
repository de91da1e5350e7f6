//go:build linux

package node

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"os"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// executeOperatorAction makes a call that only its context bounds, and that needs no local replica. The controller
// repeats it, and the timeout is sometimes short, so that calls are interrupted at any step.
func (n *node) executeOperatorAction(command Command, reply *Reply) (isHandled bool, err error) {
	timeout := 10 * n.ElectionTimeout
	if rand.IntN(4) == 0 {
		timeout = rand.N(n.ElectionTimeout >> rand.IntN(6))
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	switch command.Action {
	case CreateGroup:
		err = n.host.CreateGroup(ctx, command.Group, termraft.Placement{VoterCount: record.ManagedVoterCount})
	case ManageGroup:
		err = n.host.ManageGroup(ctx, command.Group)
	case DestroyGroup:
		err = n.host.DestroyGroup(ctx, command.Group)
	case RestoreGroup:
		err = n.restoreGroup(ctx, command)
	case Decommission:
		err = n.host.DecommissionHost(ctx, command.Target)
	case RebuildReplica:
		err = n.host.RebuildReplica(ctx, command.Group)
	case LocateGroup:
		reply.Location, err = n.host.LocateGroup(context.Background(), command.Group)
	case DescribePlacement:
		reply.Placement, err = n.host.DescribePlacement(context.Background())
	case ListGroups:
		reply.StoredGroups = n.host.StoredGroups()
	default:
		return false, nil
	}
	return true, err
}

func (n *node) restoreGroup(ctx context.Context, command Command) error {
	content, err := os.ReadFile(command.Path)
	if err == nil {
		options := termraft.GroupRestoreOptions{Voters: command.InitialVoters, UsedTerm: command.UsedTerm, TrustClock: true}
		_, err = n.host.RestoreGroup(ctx, command.Group, bytes.NewReader(content), options)
	}
	return err
}

// requireAppVersion requires the lowest version of the members. A version that no process has must be refused.
func (r *replica) requireAppVersion(ctx context.Context) error {
	term, isLeader := r.group.CurrentTerm()
	if !isLeader {
		return termraft.ErrNotLeader
	}
	if term.RequireAppVersion(ctx, math.MaxUint32) == nil {
		r.writeEvent(record.Event{Kind: record.Defect, Rule: "required version", Text: "no member has the version"})
	}
	version := max(1, term.MinAppVersion())
	err := term.RequireAppVersion(ctx, version)
	if err == nil {
		r.writeObservation(record.Event{Kind: record.VersionRequired, Value: version})
	}
	return err
}
