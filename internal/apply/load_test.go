package apply

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/task"
)

// runBlockedCommands makes each of the first machineCount machines take duration for one entry.
func (f *poolFixture) runBlockedCommands(machineCount int, duration time.Duration) {
	for index := range machineCount {
		f.pool.Enqueue([]task.ApplyBatch{f.newRecord(index, blockCommand)})
		time.Sleep(duration)
		f.release <- struct{}{}
		synctest.Wait()
	}
}

func TestUtilizationIncludesALongRunInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPoolFixture(t, 1)
		defer f.pool.Close()
		defer close(f.release)
		f.runBlockedCommands(1, time.Millisecond)
		f.pool.Enqueue([]task.ApplyBatch{f.newRecord(0, blockCommand)})
		time.Sleep(10 * utilizationPeriod)
		if utilization := f.pool.GetUtilization(&f.mailboxes[0]); utilization != 1 {
			t.Errorf("the utilization is %v, expected 1", utilization)
		}
	})
}

func TestApplyTimesCountEachMachineOnce(t *testing.T) {
	for slowCount, isMedianSlow := range map[int]bool{1: false, 4: true} {
		synctest.Test(t, func(t *testing.T) {
			const machineCount, duration = 5, 5 * time.Millisecond
			f := newPoolFixture(t, machineCount)
			defer f.pool.Close()
			f.pool.TakeApplyTimes()
			for range 10 {
				f.runBlockedCommands(slowCount, duration)
			}
			for index := slowCount; index < machineCount; index++ {
				f.pool.Enqueue([]task.ApplyBatch{f.newRecord(index, "fast")})
			}
			synctest.Wait()
			if times := f.pool.TakeApplyTimes(); times.High < duration/2 || (times.Median >= duration/2) != isMedianSlow {
				t.Errorf("%d of %d machines take %v, and the times are %+v", slowCount, machineCount, duration, times)
			}
		})
	}
}
