package divergence

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestLateObjectionKeepsARestoredStateUnconfirmed(t *testing.T) {
	d := NewDetector(1, time.Second, 0)
	d.HandleRestore(false)
	for index := uint64(1); index <= 30; index++ { // host 2 is one check behind, and host 3 is down
		now := time.Duration(index) * time.Second
		d.TakeCheckRequest(true, index, now)
		d.RecordHash(1, wire.StateHash{Index: index + 1, Hash: 7}, now)
		d.TakeVerdict(voters[:3], now+time.Second/2)
		d.RecordHash(2, wire.StateHash{Index: index, Hash: 8}, now)
		d.TakeVerdict(voters[:3], now+time.Second/2)
		if confirmation := d.GetConfirmation(); confirmation != ConfirmationPending {
			t.Fatalf("the confirmation after %v is %d, expected ConfirmationPending", now, confirmation)
		}
	}
}

func TestSlowReplicaIsJudgedByAnEarlierCheck(t *testing.T) {
	d := NewDetector(1, time.Second, 0)
	for index := uint64(10); index <= 12; index++ {
		for _, voter := range voters[1:] {
			d.RecordHash(voter.Host, wire.StateHash{Index: index, Hash: 8}, 0)
		}
	}
	d.RecordHash(1, wire.StateHash{Index: 10, Hash: 7}, 0)
	if verdict, _ := d.TakeVerdict(voters, 0); verdict != VerdictDiverged {
		t.Errorf("the verdict is %d, expected VerdictDiverged", verdict)
	}
}
