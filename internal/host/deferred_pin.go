package host

import (
	"context"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// DeferPin pins a group of publicHost, a *termraft.Host, whose voters have just been changed while the catalog does not
// answer. It returns once the host has stored the request, which the group's members pass on when the catalog is back.
// isManaged says that the group is known to be managed until then; a host that has restarted meanwhile does not know.
//
// Package termraft sets it, so that package admin can call it without a public method.
var DeferPin func(ctx context.Context, publicHost any, id wire.GroupID) (isManaged bool, err error)
