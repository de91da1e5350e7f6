package termraft_test

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// slowRestorer reads 64 KiB of its snapshot in each election timeout.
type slowRestorer struct {
	machine
	isRestoring atomic.Bool
}

func (m *slowRestorer) Restore(reader io.Reader) error {
	m.isRestoring.Store(true)
	defer m.isRestoring.Store(false)
	for {
		if _, err := io.CopyN(io.Discard, reader, 64<<10); err != nil {
			return err
		}
		time.Sleep(electionTimeout)
	}
}

func TestCloseInterruptsARestoreThatKeepsReading(t *testing.T) {
	runCluster(t, options{hostCount: 1}, func(t *testing.T, c *fixture) {
		host := c.GetHost(1)
		config := termraft.GroupConfig{ID: 2, InitialVoters: []hostID{1}, StateMachine: &machine{}}
		group, err := host.StartGroup(config)
		requireNoError(t, err)
		c.waitForLeaders()
		_, err = group.Propose(t.Context(), newPaddingCommand(4<<20))
		requireNoError(t, err)
		_, err = group.Snapshot(t.Context())
		requireNoError(t, err)
		requireNoError(t, group.Stop(t.Context()))

		restorer := &slowRestorer{}
		config.StateMachine = restorer
		_, err = host.StartGroup(config)
		requireNoError(t, err)
		c.WaitUntil("Restore has begun", restorer.isRestoring.Load)
		err = host.Close()
		expectTrue(t, err == nil && !restorer.isRestoring.Load(), "Close has not ended Restore, and returned %v", err)
		time.Sleep(100 * electionTimeout) // an uninterrupted Restore must end before the test does
		c.CrashHost(1)
	})
}
