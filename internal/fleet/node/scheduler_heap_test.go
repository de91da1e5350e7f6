package node

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

func TestStateBytesCoverTheTasksButNoLeak(t *testing.T) {
	const taskCount, specBytes, leakedBytes, toleranceBytes = 10_000, 1 << 10, 16 << 20, 2 << 20
	heapBefore, state := measureLiveHeap(), scheduler.NewStateMachine()
	for index := range taskCount {
		state.Apply(termraft.Entry{Data: scheduler.AppendSubmitTask(nil, fmt.Sprint("task-", index), make([]byte, specBytes))})
	}
	leak := make([]byte, leakedBytes)
	growth := measureLiveHeap() - heapBefore
	stateBytes, err := measureStateBytes([]*scheduler.StateMachine{state})
	require.NoError(t, err)
	if rest := growth - stateBytes; rest < leakedBytes-toleranceBytes || rest > leakedBytes+toleranceBytes {
		t.Errorf("the heap has grown by %d bytes beside %d of state, expected the %d of the leak", rest, stateBytes, leakedBytes)
	}
	runtime.KeepAlive(leak)
	runtime.KeepAlive(state)
}
