package scheduler

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// getLeaseClock returns the value that clients see. A deregistration advances it without a tick, so that a registration
// which follows one differs from a delayed one, and no lease is shortened.
func (s *state) getLeaseClock() uint64 { return s.clock + s.deregistrationCount }

// getOldestValidClock returns the lease clock at the start of the tick of one lease ago.
func (s *state) getOldestValidClock() uint64 {
	if s.clock < ticksPerLease {
		return 0
	}
	tick := s.clock - ticksPerLease
	return tick + s.tickDeregistrationCounts[tick%(ticksPerLease+1)]
}

// addTombstone makes every lease clock so far stale for a registration of worker. It fails at the limit of tombstones.
func (s *state) addTombstone(worker string) bool {
	if len(s.tombstones) >= MaxWorkersPerGroup && s.tombstones[worker] == 0 {
		return false
	}
	s.deregistrationCount++
	s.tombstones[worker] = s.getLeaseClock()
	s.extendClock(1)
	return true
}

// collectTombstones follows a tick.
func (s *state) collectTombstones() {
	s.tickDeregistrationCounts[s.clock%(ticksPerLease+1)] = s.deregistrationCount
	oldestClock := s.getOldestValidClock()
	maps.DeleteFunc(s.tombstones, func(_ string, clock uint64) bool { return clock <= oldestClock })
}

// extendClock lets the clock tick until more than leaseCount leases have elapsed, even if the group becomes empty.
func (s *state) extendClock(leaseCount uint64) {
	if s.hasProtocol7Rules {
		s.finalTick = max(s.finalTick, s.clock+leaseCount*ticksPerLease+1)
	}
}

// isClockStopping reports whether the lease clock would stop before its current value is stale. The removal of a worker or a
// task extends the clock, so that cannot happen while one expires.
func (s *state) isClockStopping() bool {
	return s.hasProtocol7Rules && !s.hasExpiringRecords() && s.finalTick <= s.clock+ticksPerLease
}

// issueEncodedClock is StateMachine.getEncodedClock for a value that goes to a client.
func (s *Shard) issueEncodedClock() []byte {
	encoded := s.State.getEncodedClock()
	s.keepClockRunning()
	return encoded
}

// keepClockRunning follows each read of the lease clock for a client, and makes the group tick until that value is stale. The
// clock of a group that nobody calls still stops, so that the group can sleep. It does not block.
func (s *Shard) keepClockRunning() {
	if !s.State.isClockStopping.Load() || !s.State.isExtendingClock.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.State.isExtendingClock.Store(false)
		ctx := context.Background()
		for delay := jobRetryDelay; ; delay = min(2*delay, time.Second) {
			_, err := s.Group.Propose(ctx, []byte{byte(ExtendLeaseClock)})
			if err == nil || errors.Is(err, termraft.ErrClosed) || errors.Is(err, termraft.ErrRemoved) || errors.Is(err, termraft.ErrHalted) {
				return
			}
			waitForWork(ctx, nil, delay)
		}
	}()
}
