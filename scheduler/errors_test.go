package scheduler

import (
	"errors"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func TestHaltIsNotReportedAsApplyTimeout(t *testing.T) {
	index := findErrorKind(errors.Join(termraft.ErrApplyTimeout, termraft.ErrHalted))
	if name := errorKinds[index].name; index != 10 || name != "halted" {
		t.Errorf("the kind is %q with index %d, expected halted with index 10", name, index)
	}
}
