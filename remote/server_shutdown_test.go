package remote

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestShutdownEndsWithItsContextWhileAQueryRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queryDuration = time.Minute
		s := startPipeServer(t, func([]byte) (Value, error) {
			time.Sleep(queryDuration)
			return Value{}, nil
		})
		s.sendReads(t, 1, nil)
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startedAt := time.Now()
		if err := s.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) || time.Since(startedAt) != time.Second {
			t.Errorf("Shutdown returned %v after %v, expected DeadlineExceeded after 1s", err, time.Since(startedAt))
		}
		s.expectClosed(t)
		time.Sleep(queryDuration)
	})
}
