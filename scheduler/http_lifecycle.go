package scheduler

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// proposeLifecycleCommand proposes the result of appendCommand, with the request's lease clock.
func (c *httpCall) proposeLifecycleCommand(appendCommand func(prefix []byte) []byte) error {
	if !c.isUpgradeFinalized {
		return termraft.ErrUpgradeNotFinalized
	}
	for startedAt := time.Now(); time.Since(startedAt) < finalizationPollInterval; {
		prefix, err := c.encodeLeaseClock()
		if err != nil {
			return err
		}
		// Without a prefix, the refusal says that the lease job has not committed EnablePreconditions yet.
		if err = c.proposeCommand(appendCommand(prefix)); len(prefix) > 0 || !errors.Is(err, ErrStaleLeaseClock) {
			return err
		}
		c.outcome = ""
	}
	return fmt.Errorf("%w: the group's leader has not enabled this command within %v", termraft.ErrTimeout, finalizationPollInterval)
}

func (c *httpCall) submitLimitedTask(limitText string, spec []byte) error {
	limit, err := strconv.ParseUint(limitText, 10, 16)
	if err != nil || limit == 0 {
		return fmt.Errorf("%w: attempt_limit is %q, expected 1 to 65535", ErrInvalidRequest, limitText)
	}
	return c.proposeLifecycleCommand(func(prefix []byte) []byte { return AppendSubmitLimitedTask(prefix, c.task, uint16(limit), spec) })
}

func (c *httpCall) cancelTask() error {
	if err := refuseNamedWorker(c.callerID, "cancel a task"); err != nil {
		return err
	}
	return c.proposeLifecycleCommand(func(prefix []byte) []byte { return AppendCancelTask(prefix, c.task) })
}

func (c *httpCall) deregisterWorker() error {
	renewalIndex, _, err := c.parsePrecondition("renewal_index")
	if err != nil {
		return err
	}
	return c.proposeLifecycleCommand(func(prefix []byte) []byte { return AppendDeregisterWorker(prefix, c.worker, renewalIndex) })
}

func (c *httpCall) failTask() error {
	worker, err := c.readWorker()
	if err != nil {
		return err
	}
	attempt, _, err := c.parsePrecondition("attempt")
	if err != nil {
		return err
	}
	return c.proposeLifecycleCommand(func(prefix []byte) []byte { return AppendFailAttempt(prefix, c.task, worker, attempt) })
}

// writePage answers a listing with the result of listItems.
func (c *httpCall) writePage(name string, listItems func(afterID string) any) error {
	if err := refuseNamedWorker(c.callerID, "list a group"); err != nil {
		return err
	}
	if err := c.shard.Group.ReadBarrier(c.request.Context()); err != nil {
		return err
	}
	writeJSON(c.writer, http.StatusOK, map[string]any{name: listItems(c.query.Get("after")), "lease_clock": c.getLeaseClock()})
	return nil
}

func (c *httpCall) listWorkers() error {
	return c.writePage("workers", func(afterID string) any { return append([]string{}, c.shard.State.ListWorkers(afterID)...) })
}

func (c *httpCall) listTasks() error {
	type item struct {
		ID           string `json:"id"`
		State        string `json:"state"`
		Worker       string `json:"worker,omitempty"`
		Attempt      uint64 `json:"attempt"`
		FailureCount uint16 `json:"failures"`
	}
	return c.writePage("tasks", func(afterID string) any {
		items := []item{}
		for _, task := range c.shard.State.ListTasks(afterID) {
			items = append(items, item{task.ID, task.State.String(), task.Worker, task.Attempt, task.FailureCount})
		}
		return items
	})
}
