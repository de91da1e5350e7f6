package catalogstate

import (
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestSelectRules(t *testing.T) {
	const newLineage, rebuiltLineage = 7, 1<<wire.LineageCounterShift + 7
	current := Versioning{Rules: CurrentRules}
	finalized := Versioning{Rules: CurrentRules, FinalizedVersion: CurrentRules}
	for _, test := range []struct {
		name                         string
		lineage, version, minVersion uint64
		versioning                   Versioning
		expectedRules                uint64
	}{
		{"first command of a new cluster", newLineage, 1, 0, current, CurrentRules},
		{"first command of an earlier release", newLineage, 1, 0, Versioning{}, 0},
		{"during an upgrade", newLineage, 9, 0, current, 0},
		{"finalized by an earlier release", newLineage, 9, CurrentRules - 1, current, CurrentRules - 1},
		{"finalized by the release before that", newLineage, 9, Protocol5Rules, current, Protocol5Rules},
		{"after the finalization", newLineage, 9, CurrentRules, current, CurrentRules},
		{"older proposer after the finalization", newLineage, 9, CurrentRules, Versioning{}, 0},
		{"rebuilt during an upgrade", rebuiltLineage, 1, 0, current, 0},
		{"rebuilt after the finalization", rebuiltLineage, 1, 0, finalized, CurrentRules},
	} {
		state := State{stateContent: stateContent{Version: test.version, MinProtocolVersion: test.minVersion}}
		c := Command{CatalogLineage: test.lineage, Versioning: test.versioning}
		state.selectRules(&c)
		if c.Rules != test.expectedRules {
			t.Errorf("%s: rules version %d, expected %d", test.name, c.Rules, test.expectedRules)
		}
	}
}

func TestUnknownFieldOfACommandIsRefusedFromProtocolVersion6(t *testing.T) {
	if c, err := decodeCommand([]byte(`{"later":1,"rules":5}`)); err != nil || c.Rules != 5 {
		t.Errorf("decoded %+v with error %v, expected a command of version 5", c, err)
	}
	if _, err := decodeCommand([]byte(`{"later":1,"rules":6}`)); err == nil || !strings.Contains(err.Error(), "later") {
		t.Errorf("the error is %v, expected one that names the field", err)
	}
}
