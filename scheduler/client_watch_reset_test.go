package scheduler

import (
	"fmt"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func TestResetRepeatsOnlyAnAssignmentWithoutAnAttempt(t *testing.T) {
	for attempt, expected := range map[uint64]string{0: "[false true false]", 7: "[false]"} {
		var endFlags []bool
		w := assignmentWatch{
			client: newTestClient(t, ClientConfig{Seeds: []string{"unused.invalid:1"}}), attempts: map[string]uint64{},
			yield: func(assignment Assignment, _ error) bool {
				endFlags = append(endFlags, assignment.IsEnded)
				return true
			},
		}
		task := &taskRecord{id: "task", worker: "worker", attempt: attempt}
		listed := termraft.Event{Kind: termraft.EventState, Key: task.getEventKey(), Data: task.appendEventData(nil)}
		for range 2 {
			for _, event := range []termraft.Event{{Kind: termraft.EventReset}, listed, {Kind: termraft.EventSynced}} {
				checkError(t, w.handleEvent(t.Context(), &event))
			}
		}
		if actual := fmt.Sprint(endFlags); actual != expected {
			t.Errorf("with the attempt %d, IsEnded of the assignments is %s, expected %s", attempt, actual, expected)
		}
	}
}
