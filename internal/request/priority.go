package request

// Priority selects a call's share of a queue that it has to wait in.
type Priority uint8

// The priorities.
const (
	PriorityNormal Priority = iota
	PriorityHigh
	PriorityLow
	// PriorityFenced is that of every fenced call, whatever its Priority field. So the calls of a term keep their order,
	// and no flood of unfenced calls can use up their room.
	PriorityFenced
	// PriorityCount is the number of priorities.
	PriorityCount
)

// IsHigh reports whether calls of priority p may use reserved room.
func (p Priority) IsHigh() bool { return p == PriorityHigh || p == PriorityFenced }

// CallerID distinguishes the callers that share a group. Calls that name none have zero.
type CallerID uint32

// GetFlow returns the priority and the caller by which r is scheduled. Calls of one group keep their order if both are
// equal.
func (r *Request) GetFlow() (Priority, CallerID) {
	if r.Fence != 0 {
		return PriorityFenced, 0
	}
	return r.Priority, r.Caller
}
