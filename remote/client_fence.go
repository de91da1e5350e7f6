package remote

import (
	"cmp"
	"context"
	"fmt"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/job"
)

// refuseProposalOfJob returns an error if ctx derives from the context of a leader job of the group to which request
// proposes. A Client repeats a proposal on later leaders, so it would commit after the job's term.
func (c *Client) refuseProposalOfJob(ctx context.Context, request *Request) error {
	leadership := job.GetLeadership(ctx)
	if leadership == nil || request.Operation == OperationRead || termraft.GroupID(leadership.Group.ID) != request.Group {
		return nil
	}
	if c.getClusterID() == "" {
		if probe := c.runCall(ctx, &call{request: Request{Group: request.Group}, opcode: opcodeProbe}); probe.Err != nil {
			// The probe's outcome does not apply to request, which was never sent.
			return fmt.Errorf("%w: identify the cluster: %s", cmp.Or(ctx.Err(), termraft.ErrTimeout), probe.Err.Error())
		}
	}
	if c.getClusterID() == leadership.Group.ClusterID {
		return fmt.Errorf("%w: ctx belongs to term %d of group %d, which a Client cannot fence; use Term.Propose",
			ErrInvalidRequest, leadership.Term, request.Group)
	}
	return nil
}

// getClusterID returns "" until the first handshake.
func (c *Client) getClusterID() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cluster.id
}
