package knownissue

import "testing"

func TestExpectFailureAcceptsTheExpectedFailure(t *testing.T) {
	t.Run("subtest (1)", func(t *testing.T) {
		ExpectFailure(t, "rowCount is 2", func(t *testing.T) { t.Fatal("rowCount is 2, expected 1") })
	})
}

func TestCheckFailureRejectsOtherResults(t *testing.T) {
	for _, c := range []struct {
		hasFailed            bool
		output, expectedText string
	}{
		{false, "rowCount is 2", "rowCount is 2"},
		{true, "timed out", "rowCount is 2"},
		{true, "timed out", ""},
		{true, "WARNING: DATA RACE\nrowCount is 2", "rowCount is 2"},
	} {
		if checkFailure(c.hasFailed, c.output, c.expectedText) == "" {
			t.Errorf("checkFailure accepts %+v", c)
		}
	}
}
