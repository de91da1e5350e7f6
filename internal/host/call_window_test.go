package host

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

func TestCallWindowWaitsForAResultOrForTheSlotTimeout(t *testing.T) {
	const slotTimeout = time.Second
	for callDuration, expected := range map[time.Duration]time.Duration{time.Millisecond: 2 * time.Millisecond, time.Hour: 2 * slotTimeout} {
		synctest.Test(t, func(t *testing.T) {
			window, startedAt := callWindow{slotTimeout: slotTimeout}, time.Now()
			for range 3 * callWindowSize {
				window.beginCall(t.Context(), func() pendingCall {
					call := &request.Request{Kind: request.KindRead}
					time.AfterFunc(callDuration, func() { call.Abort(request.ErrTimeout) })
					return pendingCall{request: call}
				})
			}
			if elapsed := time.Since(startedAt); elapsed != expected {
				t.Errorf("three windows of calls that take %v have begun after %v, expected %v", callDuration, elapsed, expected)
			}
		})
	}
}
