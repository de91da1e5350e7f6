package scheduler

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestBurstOfSubmitsDoesNotStarveARenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const submitCount, syncDuration = 16_000, 50 * time.Millisecond
		f := newLateCopyFixture(t)
		f.SetDiskHook(1, func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				time.Sleep(syncDuration)
			}
			return nil
		})
		var submits sync.WaitGroup
		defer submits.Wait()
		for i := range submitCount {
			submits.Add(1)
			request := Request{Group: testGroup, Command: AppendSubmitTask(nil, fmt.Sprint("task-", i), nil)}
			f.client.Send(request, func(Response) { submits.Done() })
		}
		startedAt := time.Now()
		checkError(t, f.client.Do(t.Context(), Request{Group: testGroup, Command: AppendRenewLease(nil, "other", nil)}).Err)
		if elapsed, limit := time.Since(startedAt), 40*syncDuration; elapsed > limit {
			t.Errorf("the renewal took %v, expected at most %v", elapsed, limit)
		}
	})
}
