package scheduler

import (
	"errors"
	"fmt"
	"strconv"
)

var errPreconditionRequired = errors.New("precondition required")

// parsePrecondition returns the query parameter name. isEnforced is false if the group cannot check it yet.
func (c *httpCall) parsePrecondition(name string) (value uint64, isEnforced bool, err error) {
	text := c.query.Get(name)
	if value, err = strconv.ParseUint(text, 10, 64); err != nil && text != "" {
		return 0, false, fmt.Errorf("%w: %s is %q, expected an unsigned integer", ErrInvalidRequest, name, text)
	}
	// A replica that lags may not have applied EnablePreconditions yet.
	if !c.shard.State.hasPreconditions() {
		if err := c.shard.Group.ReadBarrier(c.request.Context()); err != nil {
			return 0, false, err
		}
	}
	if isEnforced = c.shard.State.hasPreconditions(); text == "" && (isEnforced || c.isUpgradeFinalized) {
		return 0, false, fmt.Errorf("%w: add the query parameter %s, with the value that the sender last read",
			errPreconditionRequired, name)
	}
	return value, isEnforced, nil
}

// encodeLeaseClock returns the prefix of the request's command.
func (c *httpCall) encodeLeaseClock() ([]byte, error) {
	clock, isEnforced, err := c.parsePrecondition("lease_clock")
	if !isEnforced {
		return nil, err
	}
	return appendLeaseClock(nil, clock), nil
}

// getLeaseClock returns nil if the host has no replica of the request's group.
func (c *httpCall) getLeaseClock() *uint64 {
	if c.shard == nil {
		return nil
	}
	clock := c.shard.State.GetSummary().LeaseClock
	c.shard.keepClockRunning()
	return &clock
}
