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
		expectsCurrentRules          bool
	}{
		{"first command of a new cluster", newLineage, 1, 0, current, true},
		{"first command of an earlier release", newLineage, 1, 0, Versioning{}, false},
		{"during an upgrade", newLineage, 9, 0, current, false},
		{"finalized by an earlier release", newLineage, 9, CurrentRules - 1, current, false},
		{"after the finalization", newLineage, 9, CurrentRules, current, true},
		{"older proposer after the finalization", newLineage, 9, CurrentRules, Versioning{}, false},
		{"rebuilt during an upgrade", rebuiltLineage, 1, 0, current, false},
		{"rebuilt after the finalization", rebuiltLineage, 1, 0, finalized, true},
	} {
		state := State{stateContent: stateContent{Version: test.version, MinProtocolVersion: test.minVersion}}
		c := Command{CatalogLineage: test.lineage, Versioning: test.versioning}
		state.selectRules(&c)
		if (c.Rules == CurrentRules) != test.expectsCurrentRules {
			t.Errorf("%s: rules version %d, expected current rules: %t", test.name, c.Rules, test.expectsCurrentRules)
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
