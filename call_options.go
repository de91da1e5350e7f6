package termraft

import "github.com/lorimer-scheduling/termraft/internal/request"

// Priority selects a call's share of a host that cannot serve all calls at once. Otherwise it has no effect.
//
// Waiting calls proceed in the ratio 16 : 4 : 1 of their bytes, from high to low, so no priority starves. Each priority
// has its own limit, beyond which its calls get [ErrOverloaded].
type Priority uint8

// The priorities. Fenced calls, such as those of leader jobs, have a share and a limit of their own, equal to PriorityHigh's.
const (
	// PriorityNormal is the default.
	PriorityNormal = Priority(request.PriorityNormal)
	// PriorityHigh is for a small part of the load that must not be late, such as the renewal of leases. A sixteenth of
	// [Config].MaxPendingBytes is reserved for it and for fenced calls.
	PriorityHigh = Priority(request.PriorityHigh)
	// PriorityLow is for bulk work that can wait.
	PriorityLow = Priority(request.PriorityLow)
)

// CallOptions selects how calls share an overloaded host. See [Group.WithOptions].
type CallOptions struct {
	// Priority counts as PriorityNormal if it is not one of the constants.
	Priority Priority
	// Caller identifies a tenant or a client. The callers of one group and priority get equal shares, and the one with the
	// most waiting proposals is refused first. Package remote gives its connections the values from 1<<31 on.
	Caller uint32
}

// WithOptions returns a handle on the same replica whose proposals and read barriers have options. It is cheap enough
// to call for each request. Asynchronous proposals keep their order only if their options are equal.
//
// A fenced call ignores the options, so that the calls of a [Term] keep their order.
func (g *Group) WithOptions(options CallOptions) *Group {
	if options.Priority > PriorityLow {
		options.Priority = PriorityNormal
	}
	return &Group{groupState: g.groupState, run: g.run, options: options}
}

// initializeRequest sets the fields that every call of g has, and returns call.
func (g *Group) initializeRequest(call *request.Request, kind request.Kind) *request.Request {
	call.Kind, call.StartedAt = kind, g.host.engine.GetTime()
	call.Priority, call.Caller = request.Priority(g.options.Priority), request.CallerID(g.options.Caller)
	return call
}
