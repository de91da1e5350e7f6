// Package require has the assertions that end a test.
package require

import (
	"errors"
	"testing"
)

// NoError ends the test unless all of errs are nil.
func NoError(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}
