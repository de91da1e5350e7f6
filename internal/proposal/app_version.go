package proposal

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/session"
)

// enforceAppVersion ends call and returns false if its session operation requires a version that a member lacks. The caller
// has checked only the published view, which may precede the membership that the entry would follow.
func (t *Tracker) enforceAppVersion(call *request.Request) bool {
	operation, err := session.DecodeOperation(call.Data)
	if err != nil || operation.Kind != session.KindRequireVersion {
		return true
	}
	lowest := t.host.Peers.GetMinAppVersion(t.raft.GetLinks(), operation.Argument)
	if lowest == operation.Argument {
		return true
	}
	call.Abort(fmt.Errorf("%w: version is %d, but a member has %d", request.ErrAppVersion, operation.Argument, lowest))
	return false
}
