package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

func TestLoopThatCannotKeepUpRefusesProposalsOfAnyGroup(t *testing.T) {
	const passTime, offeredCount = 50 * time.Millisecond, 10 * maxPassSubmissions
	var b backlog
	quota := admission.GroupQuota{Host: &admission.HostQuota{LimitBytes: 1 << 40}}
	now := time.Hour
	runPass := func(count int) (selected []loop.Submission) {
		for range count {
			if call := (&request.Request{StartedAt: now}); !quota.RefuseEarly(nil) && quota.Charge(call, false) {
				selected = append(selected, loop.Submission{Request: call})
			}
		}
		now += passTime
		selected, freeCount := b.selectPass(now, time.Second, selected, maxPassSubmissions)
		quota.Host.SetIntakeLimit(freeCount)
		return selected
	}
	for pass := range 100 {
		selected := runPass(offeredCount)
		if len(selected) != maxPassSubmissions {
			t.Fatalf("pass %d has %d calls, expected %d", pass, len(selected), maxPassSubmissions)
		}
		if wait := now - selected[0].Request.StartedAt; pass >= 40 && wait > time.Second/3 {
			t.Fatalf("a call of pass %d has waited for %v, expected about 250ms", pass, wait)
		}
		if !quota.Charge(&request.Request{Fence: 1}, false) {
			t.Fatalf("a fenced proposal was refused after pass %d", pass)
		}
	}
	for len(runPass(0)) > 0 {
		quota.Host.Refusals.Store(0)
	}
	if runPass(offeredCount); quota.Host.Refusals.Load() != 0 {
		t.Error("a burst after the overload was refused")
	}
}

func TestLongBacklogRefusesOnlyOldProposalsWithoutAFence(t *testing.T) {
	var b backlog
	fenced, unfenced := &request.Request{Fence: 1}, &request.Request{}
	arrivals := []loop.Submission{{Request: fenced}, {Request: unfenced}}
	for range 3 * maxPassSubmissions {
		arrivals = append(arrivals, loop.Submission{Request: &request.Request{StartedAt: time.Hour}})
	}
	selected, _ := b.selectPass(time.Hour, time.Second, arrivals, maxPassSubmissions)
	if selected[0].Request != fenced || fenced.IsDone() {
		t.Error("the old proposal with a fence is not in the pass")
	}
	if !unfenced.IsDone() || !errors.Is(unfenced.GetResult().Err, request.ErrOverloaded) {
		t.Error("the old proposal without a fence has not ended with ErrOverloaded")
	}
}
