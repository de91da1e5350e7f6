package session

import (
	"errors"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

type sizedValue int

func (v sizedValue) GetValueBytes() int { return int(v) }

func TestOldestValuesAreEvictedAtTheByteLimit(t *testing.T) {
	data := make([]byte, 1000)
	for _, value := range []any{data, string(data), [][]byte{data}, struct{ field any }{data}, sizedValue(len(data))} {
		for limitBytes, expectedCount := range map[int]uint64{500: 0, 2500: 2, 5000: 3} {
			table := Table{Values: &ValueCache{LimitBytes: limitBytes}}
			table.Record(wire.Position{Index: 1}, Operation{Kind: KindRegister, Client: 1, Argument: 3})
			// The last three commands are duplicates.
			for index, sequence := range []uint64{1, 2, 3, 4, 5, 6, 4, 5, 6} {
				effect := table.Record(wire.Position{Index: uint64(index) + 2}, Operation{Kind: KindCommand, Client: 1, Argument: sequence})
				var expectedErr error
				if effect.IsNewCommand {
					effect.SetValue(value)
				} else if sequence <= 6-expectedCount {
					expectedErr = ErrValueUnavailable
				}
				if result := effect.GetResult(); !errors.Is(result.Err, expectedErr) || (result.Value == nil) != (expectedErr != nil) {
					t.Errorf("%T, limit %d: command %d has error %v, expected %v", value, limitBytes, index, result.Err, expectedErr)
				}
			}
			table.Record(wire.Position{Index: 20}, Operation{Kind: KindUnregister, Client: 1})
			if usedBytes, _ := table.Values.GetUsage(); usedBytes != 0 {
				t.Errorf("%T, limit %d: usedBytes is %d without a client, expected 0", value, limitBytes, usedBytes)
			}
		}
	}
}
