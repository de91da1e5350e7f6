//go:build upgrade

package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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
	if output := c.runCommand(h, "hosts", "list"); !strings.Contains(output, fmt.Sprint("protocol version is ", expected)) {
		c.Fatalf("expected the minimum protocol version %d:\n%s", expected, output)
	}
}

func (c *cluster) finalizeUpgrade(h *host, expectedVersion int) {
	c.Helper()
	c.runCommand(h, "catalog", "finalize-upgrade", "--confirm")
	c.expectMinProtocolVersion(h, expectedVersion)
}

var incompatibilityPattern = regexp.MustCompile(`.*(invalid frame|cannot be encoded|malformed|may lack data|halted|diverge|panic).*`)

// expectCompatibleLogs fails if a host has logged a frame, a record or a state that it could not use.
func (c *cluster) expectCompatibleLogs() {
	for _, h := range c.hosts {
		for _, line := range incompatibilityPattern.FindAllString(c.readLog(h), -1) {
			if !strings.Contains(line, "this host is decommissioned") {
				c.Errorf("host %d logged: %s", h.id, line)
			}
		}
	}
}

// verifyBackup takes a backup through h, and returns the output and the error of its verification by executable.
func (c *cluster) verifyBackup(h *host, executable string) (string, error) {
	path := filepath.Join(c.TempDir(), "backup")
	c.runCommand(h, "backup", path)
	output, err := exec.CommandContext(c.Context(), executable, "restore", "--verify", path).CombinedOutput()
	return string(output), err
}

// describeFiles lists the name, the modification time and the checksum of everything in the data directory of h.
func (c *cluster) describeFiles(h *host) (description string) {
	require.NoError(c, filepath.Walk(c.getDataDirectory(h), func(path string, info fs.FileInfo, err error) error {
		var content []byte
		if err == nil && !info.IsDir() {
			content, err = os.ReadFile(path)
		}
		if err == nil {
			description += fmt.Sprintln(path, info.ModTime(), crc32.ChecksumIEEE(content))
		}
		return err
	}))
	return description
}

// expectRefusedDirectory checks that previous refuses the directory of h and leaves it unchanged, and restarts h.
func (c *cluster) expectRefusedDirectory(h *host, previous, expectedMessage string) {
	current := h.executable
	c.runCommand(h, "drain")
	c.stopHost(h)
	expected := c.describeFiles(h)
	c.startHost(h, previous)
	require.WaitUntil(c, commandTimeout, "the previous release refuses the directory", func() bool {
		return strings.Contains(c.readLog(h), expectedMessage)
	})
	<-h.process.Exited
	if actual := c.describeFiles(h); actual != expected {
		c.Errorf("the previous release changed the directory of host %d to\n%s\nexpected\n%s", h.id, actual, expected)
	}
	c.startHost(h, current)
	c.runCommand(h, "status", "--wait", "ready")
}

func TestUpgrade(t *testing.T) {
	previous, current, previousClient := buildCommands(t, protocol5Release)

	t.Run("rolls back", func(t *testing.T) {
		t.Parallel()
		c := newCluster(t, previous)
		verifyTasks := c.startClients(previousClient)
		c.rollHosts(current, c.hosts[:3])
		c.useCatalog("101", c.hosts[0], c.hosts[6])
		c.finalizeUpgrade(c.hosts[0], 5)
		c.rollHosts(current, c.hosts[3:])
		c.useCatalog("102", c.hosts[6], c.hosts[1])
		c.joinHost(c.hosts[5], current)
		if output, err := c.verifyBackup(c.hosts[0], previous); err != nil {
			t.Errorf("the previous release refuses a backup from before the finalization: %v\n%s", err, output)
		}
		c.rollHosts(previous, c.hosts)
		c.useCatalog("103", c.hosts[7], c.hosts[2])
		c.runCommand(c.hosts[0], "decommission", "2", "--confirm")
		verifyTasks()
		c.expectCompatibleLogs()
	})

	t.Run("finalizes", func(t *testing.T) {
		t.Parallel()
		c := newCluster(t, previous)
		verifyTasks := c.startClients(previousClient)
		c.rollHosts(current, c.hosts[2:])
		c.useCatalog("101", c.hosts[0], c.hosts[6])
		c.useCatalog("102", c.hosts[5], c.hosts[1])
		for _, h := range c.hosts[1:3] { // each release gathers groups from the other
			if output, err := c.verifyBackup(h, previous); err != nil {
				t.Errorf("the previous release refuses the backup of host %d: %v\n%s", h.id, err, output)
			}
		}
		joined := c.joinHost(c.hosts[6], previous)
		c.rollHosts(current, []*host{c.hosts[0], c.hosts[1], joined})
		c.finalizeUpgrade(c.hosts[0], 7)
		c.useCatalog("103", c.hosts[6], c.hosts[0])
		c.runCommand(c.hosts[0], "decommission", "2", "--confirm")
		const refusal = "the format version is 3, but this build reads only versions 1 to 2"
		c.expectRefusedDirectory(joined, previous, refusal)
		c.expectRefusedDirectory(c.hosts[2], previous, refusal)
		if output, err := c.verifyBackup(c.hosts[0], previous); err == nil || !strings.Contains(output, "format version 4") {
			t.Errorf("the previous release gave %v for a backup from after the finalization:\n%s", err, output)
		}
		verifyTasks()
		c.expectCompatibleLogs()
	})

	t.Run("rebuilds the catalog", func(t *testing.T) {
		t.Parallel()
		c := newCluster(t, previous)
		c.rollHosts(current, c.hosts[:2])
		for _, h := range c.hosts[2:5] {
			h.process.Kill()
		}
		rebuild := []string{"catalog", "rebuild", "--lost=3,4,5", "--confirm"}
		output, err := c.tryCommand(c.hosts[0], append(rebuild, "--finalize")...)
		if err == nil || !strings.Contains(output, "hosts [6 7] run the previous release") {
			t.Fatalf("a rebuild with --finalize gave %v, expected a refusal:\n%s", err, output)
		}
		c.runCommand(c.hosts[0], rebuild...)
		c.expectMinProtocolVersion(c.hosts[0], 5)
		c.expectMinProtocolVersion(c.hosts[6], 5)
		c.useCatalog("101", c.hosts[6], c.hosts[1])
		c.expectCompatibleLogs()
	})
}
