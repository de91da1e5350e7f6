package termraft_test

import (
	"context"
	"testing"
	"time"
)

func TestReaderWaitsThroughARebuild(t *testing.T) {
	runCases(t, options{}, map[string]bool{"cancelled": true, "finished": false}, func(t *testing.T, c *fixture, isCancelled bool) {
		c.setLeader(1)
		c.IsolateHost(3)
		lastIndex := c.getStatus(3).AppliedIndex
		reader := c.openEntryReader(t.Context(), 3, lastIndex)
		var entryIndex uint64
		readResult, rebuildResult := make(chan error), make(chan error)
		go func() {
			entry, err, _ := reader.next()
			entryIndex = entry.Index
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
		if requireNoError(t, readErr); !isCancelled {
			requireNoError(t, rebuildErr)
		}
		expectEqual(t, "the index that the reader gets", entryIndex, lastIndex+1)
	})
}
