package termraft

import "github.com/lorimer-scheduling/termraft/internal/request"

// Future is a call in progress. It ends within two election timeouts, whether or not anyone collects its result.
type Future struct {
	// The request is not from request.Acquire. A reused one would cost cache misses and save no allocation.
	request request.Request
	group   *Group
}

// Done returns a channel that is closed when the result is available.
func (f *Future) Done() <-chan struct{} { return f.request.GetDoneChannel() }

// Wait blocks until the result is available. It may be called repeatedly.
func (f *Future) Wait() (Result, error) {
	if !f.request.IsDone() {
		<-f.Done()
	}
	return f.group.convertResult(f.request.GetResult())
}

func (g *Group) convertResult(result *request.Result) (Result, error) {
	return Result{
		Outcome: Outcome(result.Outcome), Index: result.Index, Term: result.Term, Value: result.Value,
		Leader: HostID(g.handle.GetView().Leader),
	}, classifyError(result)
}
