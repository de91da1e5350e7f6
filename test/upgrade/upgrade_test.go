//go:build upgrade

package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// startLoad sends tasks, which use ProposeOnce, and renewals, which use Propose, to every group. None of them may fail.
// The result stops that, and reads all tasks back.
func (c *cluster) startLoad() (verifyTasks func()) {
	// A task's tag is its number from 1, and that of a renewal is 0.
	var committedTags [groupCount + 1]atomic.Uint64
	// A session refuses the duplicate of a task that its window has passed. That refusal is a committed entry, so no
	// proposal was lost. The protocol has no number for its cause.
	isRefusedDuplicate := func(attempt *scheduler.Attempt) bool {
		tag := attempt.Request.Tag
		return tag != 0 && tag < committedTags[attempt.Request.Group].Load() &&
			strings.Contains(attempt.Err.Error(), termraft.ErrSequenceExpired.Error())
	}
	config := scheduler.ClientConfig{ObserveAttempt: func(attempt scheduler.Attempt) {
		if attempt.Replied && attempt.Outcome == termraft.Unknown && attempt.Request.Operation == scheduler.OperationPropose &&
			!isRefusedDuplicate(&attempt) {
			c.Errorf("a proposal to group %d on host %d ended Unknown: %v", attempt.Request.Group, attempt.Host, attempt.Err)
		}
	}}
	for _, h := range c.hosts {
		config.Seeds = append(config.Seeds, h.clientAddress)
	}
	client, err := scheduler.NewClient(config)
	require.NoError(c, err)
	loadCtx, stopLoad := context.WithCancel(context.Background())
	var groups sync.WaitGroup
	for group := termraft.GroupID(1); group <= groupCount; group++ {
		groups.Go(func() {
			for ctx := c.Context(); loadCtx.Err() == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if err := client.RenewLease(ctx, group, "unregistered"); !errors.Is(err, scheduler.ErrWorkerNotFound) {
					c.Errorf("a renewal in group %d returned %v, expected ErrWorkerNotFound", group, err)
					return
				}
			}
		})
		groups.Go(func() {
			ctx, taskCount := c.Context(), 0
			for ; loadCtx.Err() == nil && ctx.Err() == nil; taskCount++ {
				command := scheduler.AppendSubmitTask(nil, fmt.Sprint("task-", taskCount), []byte("spec"))
				response := client.Do(ctx, scheduler.Request{Group: group, Command: command, Tag: uint64(taskCount + 1)})
				if err := errors.Join(response.Err, response.Code.Err()); err != nil {
					c.Errorf("submit task %d to group %d: %v", taskCount, group, err)
					return
				}
				committedTags[group].Store(response.Request.Tag)
				time.Sleep(20 * time.Millisecond)
			}
			for task := 0; task < taskCount && ctx.Err() == nil; task++ {
				if _, err := client.GetTask(ctx, group, fmt.Sprint("task-", task)); err != nil {
					c.Errorf("read task %d of %d in group %d: %v", task, taskCount, group, err)
					return
				}
			}
		})
	}
	c.Cleanup(func() {
		groups.Wait()
		require.NoError(c, client.Close())
	})
	return func() {
		stopLoad()
		groups.Wait()
	}
}

// useCatalog creates a group through one host, and destroys it through another.
func (c *cluster) useCatalog(group string, creator, destroyer *host) {
	c.Helper()
	c.runCommand(creator, "groups", "create", group, "--voter-count=3")
	c.runCommand(destroyer, "groups", "locate", group)
	c.runCommand(destroyer, "groups", "destroy", group, "--confirm")
}

func (c *cluster) expectMinProtocolVersion(h *host, expected int) {
	c.Helper()
	c.runCommand(h, "catalog", "finalize-upgrade", "--confirm")
	if output := c.runCommand(h, "hosts", "list"); !strings.Contains(output, fmt.Sprint("protocol version is ", expected)) {
		c.Fatalf("expected the minimum protocol version %d:\n%s", expected, output)
	}
}

func TestUpgrade(t *testing.T) {
	previous, current := buildCommands(t, previousRelease)

	t.Run("rolls back", func(t *testing.T) {
		t.Parallel()
		c := newCluster(t, previous)
		verifyTasks := c.startLoad()
		c.rollHosts(current, c.hosts[:3])
		c.useCatalog("101", c.hosts[0], c.hosts[6])
		c.expectMinProtocolVersion(c.hosts[0], 4)
		c.rollHosts(current, c.hosts[3:])
		c.useCatalog("102", c.hosts[6], c.hosts[1])
		c.joinHost(c.hosts[5], current)
		c.rollHosts(previous, c.hosts)
		c.useCatalog("103", c.hosts[7], c.hosts[2])
		c.runCommand(c.hosts[0], "decommission", "2", "--confirm")
		verifyTasks()
	})

	t.Run("finalizes", func(t *testing.T) {
		t.Parallel()
		c := newCluster(t, previous)
		verifyTasks := c.startLoad()
		c.rollHosts(current, c.hosts[2:])
		c.useCatalog("101", c.hosts[0], c.hosts[6])
		c.useCatalog("102", c.hosts[5], c.hosts[1])
		joined := c.joinHost(c.hosts[6], previous)
		c.rollHosts(current, []*host{c.hosts[0], c.hosts[1], joined})
		c.expectMinProtocolVersion(c.hosts[0], 5)
		c.useCatalog("103", c.hosts[6], c.hosts[0])
		c.runCommand(c.hosts[0], "decommission", "2", "--confirm")

		c.runCommand(joined, "drain")
		c.stopHost(joined)
		c.startHost(joined, previous)
		require.WaitUntil(t, commandTimeout, "the previous release refuses the directory", func() bool {
			return strings.Contains(c.readLog(joined), "has finalized its upgrade")
		})
		<-joined.process.Exited
		c.startHost(joined, current)
		c.runCommand(joined, "status", "--wait", "ready")
		verifyTasks()
	})
}

func TestUpgradeFromTheLatestRelease(t *testing.T) {
	previous, _ := buildCommands(t, previousRelease)
	latest, current := buildCommands(t, latestRelease)

	// A cluster that the latest release has begun is finalized, and one that it has taken over is not.
	for name, bootstrapHost := range map[string]string{"finalized": latest, "not finalized": previous} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, bootstrapHost)
			verifyTasks := c.startLoad()
			if bootstrapHost != latest {
				c.rollHosts(latest, c.hosts)
			}
			c.rollHosts(current, c.hosts[:3])
			c.useCatalog("101", c.hosts[0], c.hosts[6])
			c.useCatalog("102", c.hosts[5], c.hosts[1])
			c.joinHost(c.hosts[6], current)
			c.rollHosts(current, c.hosts[3:initialHostCount])
			c.useCatalog("103", c.hosts[6], c.hosts[1])
			c.rollHosts(latest, c.hosts)
			c.useCatalog("104", c.hosts[7], c.hosts[2])
			c.runCommand(c.hosts[0], "decommission", "2", "--confirm")
			verifyTasks()
		})
	}
}
