package engine

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

func TestFloodOfOneGroupDelaysNoOtherCallByAPass(t *testing.T) {
	var b backlog
	flooded, other := &task.Group{}, &task.Group{}
	var arrivals []loop.Submission
	for range 10 * maxPassSubmissions {
		arrivals = append(arrivals, loop.Submission{Group: flooded, Request: &request.Request{}})
	}
	b.selectPass(0, time.Second, arrivals, maxPassSubmissions)
	later := []loop.Submission{
		{Group: other, Request: &request.Request{}},
		{Group: flooded, Request: &request.Request{Fence: 1}},
		{Group: flooded, Request: &request.Request{Priority: request.PriorityHigh}},
		{Group: other, Request: &request.Request{Priority: request.PriorityLow}},
	}
	selected := b.selectPass(0, time.Second, slices.Clone(later), maxPassSubmissions)
	if len(selected) != maxPassSubmissions {
		t.Fatalf("the pass has %d calls, expected %d", len(selected), maxPassSubmissions)
	}
	for i, submission := range later {
		if !slices.Contains(selected, submission) {
			t.Errorf("call %d waits behind the flood", i)
		}
	}
}

func TestLongBacklogRefusesOnlyOldProposalsWithoutAFence(t *testing.T) {
	var b backlog
	fenced, unfenced := &request.Request{Fence: 1}, &request.Request{}
	arrivals := []loop.Submission{{Request: fenced}, {Request: unfenced}}
	for range 3 * maxPassSubmissions {
		arrivals = append(arrivals, loop.Submission{Request: &request.Request{StartedAt: time.Hour}})
	}
	selected := b.selectPass(time.Hour, time.Second, arrivals, maxPassSubmissions)
	if !slices.Contains(selected, loop.Submission{Request: fenced}) || fenced.IsDone() {
		t.Error("the old proposal with a fence is not in the pass")
	}
	if !unfenced.IsDone() || !errors.Is(unfenced.GetResult().Err, request.ErrOverloaded) {
		t.Error("the old proposal without a fence has not ended with ErrOverloaded")
	}
}
