package termraft_test

import (
	"context"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestReaderWaitsThroughARebuild(t *testing.T) {
	runCases(t, options{}, map[string]bool{"cancelled": true, "finished": false}, func(t *testing.T, c *fixture, isCancelled bool) {
		c.setLeader(1)
		c.IsolateHost(3)
		lastIndex := c.getStatus(3).AppliedIndex
		reader := c.openEntryReader(t.Context(), 3, lastIndex)
		readResult, rebuildResult := make(chan error), make(chan error)
		go func() {
			_, err, _ := reader.next()
			readResult <- err
		}()
		c.commit(1, 0)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { rebuildResult <- c.GetHost(3).RebuildReplica(ctx, 1) }()
		time.Sleep(electionTimeout)
		if isCancelled {
			cancel()
			time.Sleep(electionTimeout)
		}
		c.HealNetwork()
		rebuildErr, readErr := <-rebuildResult, <-readResult
		if isCancelled {
			requireNoError(t, readErr)
		} else {
			requireNoError(t, rebuildErr)
			expectError(t, readErr, termraft.ErrCompacted)
		}
	})
}
