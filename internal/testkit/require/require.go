// Package require has the assertions that end a test.
package require

import (
	"errors"
	"testing"
	"time"
)

// NoError ends the test unless all of errs are nil.
func NoError(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// WaitUntil polls condition, and ends the test if it is still false after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", timeout, description)
		}
	}
}
