//go:build linux

package node

import (
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func TestWatchPositionRefusesEventsOutOfOrder(t *testing.T) {
	cursor := termraft.Cursor{Lineage: 1, Index: 1}
	reset, synced := termraft.Event{Kind: termraft.EventReset}, termraft.Event{Kind: termraft.EventSynced, Cursor: cursor}
	listed := termraft.Event{Kind: termraft.EventState, Data: state{Count: 4}.encodeEvent()}
	newChange := func(count uint64) termraft.Event {
		return termraft.Event{Kind: termraft.EventChange, Data: state{Count: count}.encodeEvent(), Cursor: cursor}
	}
	for name, events := range map[string][]termraft.Event{
		"gap":                 {reset, listed, synced, newChange(5), newChange(7)},
		"duplicate":           {reset, listed, synced, newChange(5), reset, listed, synced, newChange(4)},
		"change in the state": {reset, listed, newChange(5)},
		"missing state":       {reset, synced},
		"missing reset":       {reset, listed, synced, listed},
	} {
		var position watchPosition
		for index, event := range events {
			var isValid bool
			if position, isValid = position.addEvent(event); isValid != (index < len(events)-1) {
				t.Errorf("%s: isValid is %t for event %d, expected only the last to be invalid", name, isValid, index)
			}
		}
	}
}
