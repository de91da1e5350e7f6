package scheduler

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestHashFollowsEveryChangeAndSurvivesARestore(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	r := newTestReplica(t)
	var previousSnapshot []byte
	var previousHash uint64
	for range 2000 {
		r.applyCommand(generateCommand(random, r))
		snapshot := encodeView(t, takeSnapshot(t, r.StateMachine))
		restored := NewStateMachine()
		checkError(t, restored.Restore(bytes.NewReader(snapshot)))
		hash := r.HashState()
		if hash != restored.HashState() || (hash == previousHash) != bytes.Equal(snapshot, previousSnapshot) {
			t.Fatalf("at index %d the hash is %x after %x, and %x after a restore",
				r.index, hash, previousHash, restored.HashState())
		}
		previousSnapshot = snapshot
		previousHash = hash
	}
}

// A release with another definition would halt its replicas during a rolling upgrade.
func TestHashDefinitionIsUnchanged(t *testing.T) {
	r := newTestReplica(t)
	r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
	r.expectCode(AppendSubmitTask(nil, "t", []byte("spec")), CodeOK)
	r.assignTasks()
	r.advanceClock(2)
	r.expectCode(AppendFinishTask(nil, "t", "w"), CodeOK)
	const expected uint64 = 0x7fdfec9e4f66d826
	if hash := r.HashState(); hash != expected {
		t.Errorf("the hash is %#x, expected %#x", hash, expected)
	}
}
