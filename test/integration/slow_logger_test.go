package termraft_test

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// A program usually exits right after Close.
func TestCloseWaitsForTheRecordsInASlowLogHandler(t *testing.T) {
	var isSlow atomic.Bool
	var startedCount, finishedCount atomic.Int64
	o := options{hostCount: 1, configure: func(config *termraft.Config) {
		config.Logger = slog.New(blockingHandler{config.Logger.Handler(), func() {
			if isSlow.Load() {
				startedCount.Add(1)
				time.Sleep(200 * time.Millisecond)
				finishedCount.Add(1)
			}
		}})
	}}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		replica := c.setLeader(1)
		isSlow.Store(true)
		c.GetDisk(1).FailNextSync()
		replica.ProposeAsync(nil)
		host := c.GetHost(1)
		_ = host.Close() // it may report the disk's error
		expectTrue(t, startedCount.Load() > 0, "the host has logged nothing")
		expectEqual(t, "finished record count", finishedCount.Load(), startedCount.Load())
		expectEqual(t, "LogRecordsPending", host.Stats().LogRecordsPending, 0)
		c.CrashHost(1)
	})
}
