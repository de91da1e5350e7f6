package scheduler

import (
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func TestOnlyRenewalsAreUrgentAndHaveAHighPriority(t *testing.T) {
	for name, request := range map[string]Request{
		"renewal": {Command: AppendRenewLease(nil, "worker", nil)},
		"submit":  {Command: AppendSubmitTask(nil, "task", nil)},
		"read":    {Operation: OperationGetWorker, ID: "worker"},
	} {
		encoded, err := encodeRequest(&request)
		checkError(t, err)
		isHigh := selectPriority(nil, encoded) == termraft.PriorityHigh
		if expected := name == "renewal"; isHigh != expected || encoded.IsUrgent != expected {
			t.Errorf("the %s has isHigh = %t and IsUrgent = %t, expected %t", name, isHigh, encoded.IsUrgent, expected)
		}
	}
}
