package host

import (
	"context"
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrVoterLoss is the refusal of ReplaceWithoutVoterLoss.
var ErrVoterLoss = errors.New("the group would lose a voter")

// ReplaceWithoutVoterLoss is ReplaceMember of publicGroup, a *termraft.Group, but returns ErrVoterLoss if old and
// replacement are both voters of the membership that it would change.
//
// Package termraft sets it, so that package admin can call it without a public method.
var ReplaceWithoutVoterLoss func(ctx context.Context, publicGroup any, old, replacement wire.HostID) error
