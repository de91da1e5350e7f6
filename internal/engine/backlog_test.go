package engine

import (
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
