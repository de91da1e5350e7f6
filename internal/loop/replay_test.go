package loop

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const replayingGroupCount = 2 * defaultGroupsPerTick

// runWithoutReads runs the steps of duration, and returns the log reads that they have started. It completes none.
func (h *restartedHost) runWithoutReads(duration time.Duration) (reads []*task.ReadEntries) {
	for range duration / time.Millisecond {
		h.runStep(nil, nil)
		h.input.Events = slices.DeleteFunc(h.input.Events, func(event Event) bool {
			completed, isRead := event.(Completed)
			if isRead {
				reads = append(reads, completed.Completion.(*task.ReadEntries))
			}
			return isRead
		})
	}
	return reads
}

// newReplayingHost returns a host with many leaderless groups, most of which wait for their replay, and the reads of the others.
func newReplayingHost() (*restartedHost, []*task.ReadEntries) {
	h := newRestartedHostWithCommit(1, replayingGroupCount, 5, 5)
	return h, h.runWithoutReads(time.Second)
}

func (h *restartedHost) requireFewAwakeReplicas(t *testing.T) {
	t.Helper()
	if count := len(h.running) - h.sleepers.count; count > replayingGroupCount/2 {
		t.Errorf("%d of %d replicas are awake, expected at most half", count, len(h.running))
	}
}

func TestReplicasSleepWhileTheyWaitForTheirReplay(t *testing.T) {
	h, _ := newReplayingHost()
	h.requireFewAwakeReplicas(t)
}

func TestHintsWakeNoLeaderlessReplica(t *testing.T) {
	h, _ := newReplayingHost()
	for _, group := range h.groups {
		h.input.Events = append(h.input.Events, SetHint{Group: group, Hint: raft.Hint{Exists: true, Hosts: []wire.HostID{1, 2, 3}}})
	}
	h.runWithoutReads(time.Millisecond)
	h.requireFewAwakeReplicas(t)
}

func TestReplayOfAGroupWithACallGoesFirst(t *testing.T) {
	h, reads := newReplayingHost()
	group := h.groups[len(h.groups)-1]
	h.input.Submissions = []Submission{{Group: group, Request: &request.Request{Kind: request.KindRead, StartedAt: h.environment.Now}}}
	h.runWithoutReads(time.Millisecond)
	reads[0].Err = errDiskStalled
	h.input.Events = append(h.input.Events, Completed{reads[0]})
	if next := h.runWithoutReads(time.Millisecond); len(next) == 0 || next[0].Group != group {
		t.Errorf("the first of the next %d reads is not for group %d, which has a call", len(next), group.ID)
	}
}
