package wire

import (
	"reflect"
	"testing"
)

// A prefix of a host state is a valid one of format 1, so it cannot be among the codecs of TestRoundTrip.
func TestHostStateRoundTripKeepsItsFormat(t *testing.T) {
	boots := []Boot{{ID: 7, StartSequence: 3}, {ID: 9, StartSequence: 40}}
	for _, expected := range []HostState{
		{Incarnation: 1, IsRestoreUnchecked: true, AnsweredVoters: []HostID{2, 300}},
		{Incarnation: 1, Directory: 3, ForkedDirectories: RetiredDirectories{3}, IsRestoreUnchecked: true, AnsweredVoters: []HostID{2}},
		{Generation: 2, Boots: boots, Incarnation: 1<<63 | 1, Registry: []byte("{}")},
		{Generation: 2, Boots: boots},
		{Generation: 2, Boots: boots, IsFormat1: true},
		{Generation: 2, Boots: boots, IsFormat1: true, HadLosses: true},
	} {
		d := NewDecoder(expected.AppendTo(nil))
		if actual := DecodeHostState(&d); d.Err() != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, d.Err(), expected)
		}
	}
}

func TestMigrateGivesAnIncarnationOnlyToInheritedData(t *testing.T) {
	boots, withLog, empty := []Boot{{ID: 7}}, StoredGroup{ID: 1, LastIndex: 5}, StoredGroup{ID: 1}
	for name, test := range map[string]struct {
		state    HostState
		loss     Loss
		group    StoredGroup
		expected uint64
	}{
		"format 1 with a log":    {HostState{Boots: boots, IsFormat1: true}, LossNone, withLog, InheritedIncarnation},
		"format 1 without a log": {HostState{Boots: boots, IsFormat1: true}, LossNone, empty, 0},
		"format 1 after a loss":  {HostState{IsFormat1: true, HadLosses: true}, LossNone, empty, InheritedIncarnation},
		"restored":               {HostState{}, LossNone, withLog, InheritedIncarnation},
		"damaged":                {HostState{}, LossDamaged, withLog, 0},
		"restarted after damage": {HostState{Boots: boots}, LossNone, withLog, 0},
		"initialized":            {HostState{Boots: boots, Incarnation: 5}, LossNone, withLog, 5},
	} {
		host := StoredHost{State: test.state, Loss: test.loss, Groups: []StoredGroup{test.group}}
		if host.Migrate(); host.State.Incarnation != test.expected {
			t.Errorf("%s: the incarnation is %d, expected %d", name, host.State.Incarnation, test.expected)
		}
	}
}
