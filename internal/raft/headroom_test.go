package raft

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestHighPriorityEntriesMayExceedTheHeadroomByABoundedNumber(t *testing.T) {
	r := &Replica{environment: &Environment{ElectionTimeout: time.Second, Now: time.Second}, leadership: &leadership{}}
	r.leadership.headroom = headroom{follower: &follower{}, entriesPerSecond: 1600}
	for _, test := range []struct {
		isHighPriority bool
		expectedCount  uint64
	}{{false, 1601}, {true, 1701}} {
		for r.CheckHeadroom(wire.EntryCommand, test.isHighPriority) == wire.RejectionNone {
			r.log.last++
		}
		if r.log.last != test.expectedCount {
			t.Errorf("%d entries are admitted with isHighPriority = %t, expected %d", r.log.last, test.isHighPriority, test.expectedCount)
		}
	}
}
