package scheduler

import (
	"testing"
	"time"
)

func TestLateRegistrationDoesNotRevertCapacity(t *testing.T) {
	t.Parallel()
	client := startTestCluster(t, Options{LeaseDuration: time.Hour}).newClient(ClientConfig{})
	checkError(t, client.RegisterWorker(t.Context(), testGroup, "w", 1))
	checkError(t, client.RegisterWorker(t.Context(), testGroup, "w", 2))
	client.Do(t.Context(), Request{Group: testGroup, Command: AppendRegisterWorker(nil, "w", 1)})
	worker, err := client.GetWorker(t.Context(), testGroup, "w")
	if checkError(t, err); worker.Capacity != 2 {
		t.Fatalf("the capacity is %d, expected 2", worker.Capacity)
	}
}

func TestCapacityChangesOnlyAtTheNamedRenewal(t *testing.T) {
	r := newTestReplica(t)
	r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
	update := AppendUpdateWorker(nil, "w", 2, r.index)
	r.expectCode(update, CodeOK)
	r.expectCode(update, CodeOK)
	r.expectCode(AppendUpdateWorker(nil, "w", 1, r.index), CodeOK)
	r.expectCode(update, CodeWorkerConflict)

	// An older log has registrations without a renewal index. They replay as they first applied.
	stored := []byte{byte(RegisterWorker), 1, 'w', 3}
	r.expectCode(stored, CodeOK)
	if worker, _ := r.GetWorker("w"); worker.Capacity != 3 || validateClientCommand(stored) == nil {
		t.Fatalf("the capacity is %d, expected 3, and that clients may not send the command", worker.Capacity)
	}
}
