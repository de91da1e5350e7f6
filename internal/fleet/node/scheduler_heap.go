package node

import (
	"bytes"
	"runtime"
	"runtime/metrics"

	"github.com/lorimer-scheduling/termraft/scheduler"
)

// measureLiveHeap collects twice, because the first collection only moves the contents of a sync.Pool to its victim cache.
func measureLiveHeap() int64 {
	runtime.GC()
	runtime.GC()
	return readLiveHeap()
}

// readLiveHeap returns the result of the latest collection.
func readLiveHeap() int64 {
	values := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(values)
	return int64(values[0].Value.Uint64())
}

// measureStateBytes returns the heap that the workers and tasks of states need, in an idle process. It measures copies that are
// restored from snapshots, so it counts nothing that a state machine keeps beyond its replicated state.
func measureStateBytes(states []*scheduler.StateMachine) (int64, error) {
	copies := make([]*scheduler.StateMachine, len(states))
	for index, state := range states {
		view, err := state.Snapshot()
		var snapshot bytes.Buffer
		if err == nil {
			_, err = view.WriteTo(&snapshot)
		}
		if err == nil {
			copies[index] = scheduler.NewStateMachine()
			err = copies[index].Restore(&snapshot)
		}
		if err != nil {
			return 0, err
		}
	}
	withCopies := measureLiveHeap()
	runtime.KeepAlive(copies)
	return max(0, withCopies-measureLiveHeap()), nil
}

func (h *host) listSchedulerStates() (states []*scheduler.StateMachine) {
	for _, group := range h.raft.Groups() {
		if shard, exists := h.service.GetShard(group.ID()); exists {
			states = append(states, shard.State)
		}
	}
	return states
}
