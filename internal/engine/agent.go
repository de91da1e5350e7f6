package engine

import (
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// AgentRunner drives a host's catalog agent on a goroutine of its own, so that the catalog never delays the loop.
type AgentRunner struct {
	wake chan struct{}
	done chan struct{}

	inputMutex   sync.Mutex
	observations loop.Observations
	// unreachable maps each peer that could not be dialed since the last step to its refusal, if any.
	unreachable map[wire.HostID]wire.RefusalError

	agentMutex sync.Mutex
	agent      *catalog.Agent
}

// NewAgentRunner returns a runner that collects input until Start.
func NewAgentRunner() *AgentRunner {
	return &AgentRunner{wake: make(chan struct{}, 1), done: make(chan struct{})}
}

// Wake schedules a step. It never blocks.
func (r *AgentRunner) Wake() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// Observe queues a copy of observations for the next step.
func (r *AgentRunner) Observe(observations *loop.Observations) {
	r.inputMutex.Lock()
	defer r.inputMutex.Unlock()
	r.observations.Merge(observations)
	r.Wake()
}

// ReportUnreachable queues a failed dial for the next step.
func (r *AgentRunner) ReportUnreachable(peer wire.HostID, refusal wire.RefusalError) {
	r.inputMutex.Lock()
	defer r.inputMutex.Unlock()
	if r.unreachable == nil {
		r.unreachable = map[wire.HostID]wire.RefusalError{}
	}
	r.unreachable[peer] = refusal
	r.Wake()
}

// Use calls use between two steps.
func (r *AgentRunner) Use(use func(*catalog.Agent)) {
	r.agentMutex.Lock()
	defer r.agentMutex.Unlock()
	use(r.agent)
}

// Start runs agent until the loop of e has ended.
func (r *AgentRunner) Start(e *Engine, agent *catalog.Agent) {
	r.agent = agent
	go func() {
		defer close(r.done)
		for isRunning := true; isRunning; {
			isRunning = r.waitForInput(e, r.runStep(e))
		}
	}()
}

// Wait returns once the agent has run its last step.
func (r *AgentRunner) Wait() { <-r.done }

func (r *AgentRunner) runStep(e *Engine) (deadline time.Duration) {
	r.inputMutex.Lock()
	observations, unreachable := r.observations, r.unreachable
	r.observations = loop.Observations{}
	r.unreachable = nil
	r.inputMutex.Unlock()
	r.Use(func(agent *catalog.Agent) {
		for peer, refusal := range unreachable {
			agent.HandleUnreachable(e.GetTime(), peer, refusal)
		}
		agent.Step(e.GetTime(), &observations)
		deadline = agent.GetDeadline()
	})
	return deadline
}

// waitForInput waits for input or for deadline, and reports false if the loop has ended.
func (r *AgentRunner) waitForInput(e *Engine, deadline time.Duration) bool {
	var timeout <-chan time.Time
	if deadline != raft.Never {
		timeout = time.After(max(deadline-e.GetTime(), time.Microsecond))
	}
	select {
	case <-r.wake:
	case <-timeout:
	case <-e.loopDone:
		return false
	}
	return true
}
