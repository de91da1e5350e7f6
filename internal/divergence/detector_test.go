package divergence

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var voters = []wire.Member{{Host: 1}, {Host: 2}, {Host: 3}, {Host: 4}, {Host: 5}}

func TestVerdictNeedsAMajorityOfTheVoters(t *testing.T) {
	// A key holds the hashes of hosts 1 to 6. Host 1 is judged, and host 6 is a learner.
	for hashes, expected := range map[[6]uint64]Verdict{
		{7, 7, 7, 8, 8, 8}: VerdictConfirmed,
		{7, 7, 8, 8, 8, 7}: VerdictDiverged,
		{7, 8, 8, 9, 9, 8}: VerdictDisputed,
		{7, 8, 0, 0, 0, 7}: VerdictDisputed,
		{7, 7, 8, 0, 0, 0}: VerdictNone,
		{7, 0, 0, 0, 0, 0}: VerdictNone,
		{0, 8, 8, 8, 8, 8}: VerdictNone,
	} {
		d := NewDetector(1, time.Second, time.Hour)
		for i := len(hashes) - 1; i >= 0; i-- {
			d.RecordHash(wire.HostID(i+1), wire.StateHash{Index: 10, Hash: hashes[i]}, time.Hour)
		}
		if verdict, _ := d.TakeVerdict(voters, 2*time.Hour); verdict != expected {
			t.Errorf("hashes %v give verdict %d, expected %d", hashes, verdict, expected)
		}
	}
}

func TestLateHashesCountOnlyAtTheSameIndex(t *testing.T) {
	d := NewDetector(1, time.Second, time.Hour)
	d.RecordHash(1, wire.StateHash{Index: 10, Hash: 7}, time.Hour)
	for _, index := range []uint64{9, 11, 10} {
		for _, voter := range voters[1:] {
			d.RecordHash(voter.Host, wire.StateHash{Index: index, Hash: 8}, 2*time.Hour)
		}
		if verdict, _ := d.TakeVerdict(voters, 2*time.Hour); (verdict == VerdictDiverged) != (index == 10) {
			t.Errorf("other hashes at index %d give verdict %d", index, verdict)
		}
	}
}

func TestRestoredStateIsConfirmedByAMajorityOrByTooFewHashes(t *testing.T) {
	// A key holds the hashes that hosts 1 to 3 of five voters report.
	for hashes, expected := range map[[3]uint64]Confirmation{
		{7, 7, 7}: ConfirmationComplete,
		{0, 7, 7}: ConfirmationComplete,
		{7, 7, 8}: ConfirmationPending,
		{7, 7, 0}: ConfirmationPending,
		{7, 0, 0}: ConfirmationPending,
	} {
		d := NewDetector(1, time.Second, time.Hour)
		d.HandleRestore(false)
		for i, hash := range hashes {
			d.RecordHash(wire.HostID(i+1), wire.StateHash{Index: 10, Hash: hash}, time.Hour)
		}
		d.TakeVerdict(voters, 2*time.Hour)
		if actual := d.GetConfirmation(); actual != expected {
			t.Errorf("hashes %v give confirmation %d, expected %d", hashes, actual, expected)
		}
	}
}

func TestSnapshotIsConfirmedByTheVotersThatHashIndependently(t *testing.T) {
	const copied = 1 << 8 // marks the hash of an unconfirmed copy
	for _, test := range []struct {
		hashes                 []uint64 // of the first of five voters; host 1 is judged
		isConfirmed, isChecked bool
	}{
		{[]uint64{7, 7, 7}, true, true},
		{[]uint64{7, 7, 0}, false, false},
		{[]uint64{7, 7, 0, 0}, true, true},
		{[]uint64{7, 8, 0, 0, 0}, false, false},
		{[]uint64{0}, false, true},
		{[]uint64{7, 7, 7 | copied, 7 | copied}, false, false},
		{[]uint64{7, 7, 7 | copied, 7 | copied, 8}, false, false},
		{[]uint64{7, 7 | copied, 7 | copied, 7 | copied, 0}, true, true},
		{[]uint64{7, 8 | copied, 8 | copied, 8 | copied, 8 | copied}, false, false},
	} {
		d := NewDetector(1, time.Second, 0)
		for i, hash := range test.hashes {
			d.RecordHash(wire.HostID(i+1), wire.StateHash{Index: 10, Hash: hash &^ copied, IsUnconfirmedCopy: hash&copied != 0}, 0)
		}
		verdict, _ := d.TakeVerdict(voters, time.Hour)
		if d.IsConfirmed(10) != test.isConfirmed || d.IsChecked(10) != test.isChecked || d.IsChecked(11) || verdict == VerdictDiverged {
			t.Errorf("%+v: IsConfirmed is %v, IsChecked %v and the verdict %d", test, d.IsConfirmed(10), d.IsChecked(10), verdict)
		}
	}
}

func TestCopyThatMatchesItsSourceIsReadyButUnconfirmed(t *testing.T) {
	d := NewDetector(1, time.Second, 0)
	d.HandleRestore(true)
	d.RecordHash(1, wire.StateHash{Index: 10, Hash: 7, IsUnconfirmedCopy: true}, 0)
	d.RecordHash(2, wire.StateHash{Index: 10, Hash: 7}, 0)
	d.TakeVerdict(voters[:3], time.Second)
	if d.GetConfirmation() != ConfirmationComplete || !d.IsUnconfirmedCopy() {
		t.Errorf("the confirmation is %d, and IsUnconfirmedCopy %v", d.GetConfirmation(), d.IsUnconfirmedCopy())
	}
}
