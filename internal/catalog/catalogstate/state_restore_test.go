package catalogstate

import "testing"

func TestOmittedGroupIsDestroyedAtTheEndOfAFill(t *testing.T) {
	f := &stateFixture{State: NewState(func() {})}
	f.beginFill()
	f.applyCurrent(&Command{Host: 1, Reports: []Report{{Group: testGroupID, IsOmitted: true}}})
	for f.IsCollectingHostReports {
		f.applyCurrent(&Command{Host: 1, Registration: &Registration{Version: f.Version}})
	}
	if record := f.getRecord(); record.State != GroupDestroyed || !record.IsMissing {
		t.Errorf("the record is %+v, expected a destroyed and missing group", record)
	}
}

func TestEnrollmentCreatesNoUnlistedGroup(t *testing.T) {
	f := newStateFixture()
	f.applyCurrent(&Command{Host: 1, HasUnlistedGroups: true})
	f.enrollHost(1, 10, 1)
	if record := f.getRecord(); record.State != GroupDestroyed || !record.IsMissing {
		t.Errorf("the record is %+v, expected a destroyed and missing group", record)
	}
}
