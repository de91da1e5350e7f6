package proposal

import (
	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// backlogQuantumBytes gives a caller about one small proposal in each turn, because each may be slow to apply.
const backlogQuantumBytes = 512

func (p *proposals) countPending() int {
	return p.urgent.GetLength() + p.pending.GetLength() + p.backlog.GetLength()
}

func (p *proposals) hasPending() bool { return p.countPending() > 0 }

// addPending queues a proposal that is not urgent.
func (p *proposals) addPending(call *request.Request) {
	if p.backlog.GetLength() == 0 {
		p.pending.Push(pendingProposal{request: call})
	} else {
		p.addToBacklog(call)
	}
}

func (p *proposals) addToBacklog(call *request.Request) {
	if p.backlog == nil {
		p.backlog = &admission.FairQueue[request.CallerID, *request.Request]{QuantumBytes: backlogQuantumBytes}
	}
	priority, caller := call.GetFlow()
	size := call.GetBatchSize()
	p.backlog.Push(priority, caller, call, size)
	p.window.Host.BacklogBytes += size
}

// dispatchWhile passes pending proposals to dispatch while hasRoom returns true. A new one must pass isAllowed too. The order
// is decided here, before an attempt has an id or an index, and never changes afterwards.
func (p *proposals) dispatchWhile(hasRoom func() bool, isAllowed func(*request.Request) bool, dispatch func(pendingProposal) (staysPending bool)) {
	dispatchNew := func(call *request.Request) bool { return !isAllowed(call) || dispatch(pendingProposal{request: call}) }
	p.urgent.FilterWhile(hasRoom, func(item *pendingProposal) bool { return dispatch(*item) })
	p.changeBacklog(func() { p.backlog.FilterWhile(hasRoom, dispatchNew) })
	p.pending.FilterWhile(hasRoom, func(item *pendingProposal) bool { return dispatchNew(item.request) })
	for _, item := range p.pending.GetItems() {
		p.addToBacklog(item.request)
	}
	p.pending.Truncate(0)
}

// changeBacklog calls removeItems unless the backlog is empty, and updates the host's sum of the backlogs.
func (p *proposals) changeBacklog(removeItems func()) {
	if bytes := p.backlog.GetBytes(); bytes > 0 {
		removeItems()
		p.window.Host.BacklogBytes -= bytes - p.backlog.GetBytes()
	}
}

// filterWaiting drops the pending proposals for whose call keep returns false.
func (p *proposals) filterWaiting(keep func(*request.Request) bool) {
	filterPending(&p.urgent, keep)
	filterPending(&p.pending, keep)
	p.filterBacklog(keep)
}

func (p *proposals) filterBacklog(keep func(*request.Request) bool) {
	p.changeBacklog(func() { p.backlog.Filter(keep) })
}

func filterPending(queue *fifo.Queue[pendingProposal], keep func(*request.Request) bool) {
	queue.Filter(func(item *pendingProposal) bool { return keep(item.request) })
}
