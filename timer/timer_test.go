package timer

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func expectTick(t *testing.T, table *Table, clock uint64, expected ...string) {
	t.Helper()
	if fired := table.ApplyTick(binary.BigEndian.AppendUint64(nil, clock)); !slices.Equal(fired, expected) {
		t.Errorf("tick %d has fired %q, expected %q", clock, fired, expected)
	}
}

func TestTimersFireOnceAfterWholeIntervals(t *testing.T) {
	table := NewTable()
	for _, key := range []string{"b", "a", "renewed", "canceled"} {
		table.SetTimer(key, 1)
	}
	expectTick(t, table, 1)
	table.SetTimer("renewed", 1)
	table.CancelTimer("canceled")
	expectTick(t, table, 1)
	expectTick(t, table, 3)
	table.ApplyTick([]byte("2"))
	expectTick(t, table, 2, "a", "b")
	expectTick(t, table, 3, "renewed")
	if len(table.deadlines)+len(table.keysByDeadline) > 0 {
		t.Errorf("the table keeps %v and %v, expected nothing", table.deadlines, table.keysByDeadline)
	}
}

func TestEncodingReplacesTheTableOrFails(t *testing.T) {
	table, restored := NewTable(), NewTable()
	table.SetTimer("\xff", 1)
	table.SetTimer("", 2)
	expectTick(t, table, 1)
	restored.SetTimer("replaced", 1)
	data, err := table.MarshalBinary()
	require.NoError(t, err, restored.UnmarshalBinary(data))
	for length := range len(data) {
		if restored.UnmarshalBinary(data[:length]) == nil {
			t.Errorf("UnmarshalBinary accepts %d of %d bytes", length, len(data))
		}
	}
	if again, _ := restored.MarshalBinary(); !bytes.Equal(again, data) {
		t.Errorf("the restored table is %q, expected %q", again, data)
	}
	expectTick(t, restored, 2, "\xff")
	expectTick(t, restored, 3, "")
}
