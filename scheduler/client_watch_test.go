package scheduler

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/remote"
)

func listAssignments(t *testing.T, machine *StateMachine, keys termraft.KeySet) map[string]string {
	iterator, err := machine.OpenStateIterator(keys)
	checkError(t, err)
	state := map[string]string{}
	for key, data, err := iterator.ReadNext(); !errors.Is(err, io.EOF); key, data, err = iterator.ReadNext() {
		checkError(t, err)
		state[key] = string(data)
	}
	return state
}

func TestEventsReproduceTheListedAssignments(t *testing.T) {
	random, r, mirror, eventCount := rand.New(rand.NewPCG(1, 2)), newTestReplica(t), map[string]string{}, 0
	for range 20000 {
		r.index++
		r.Apply(termraft.Entry{Index: r.index, Term: 1, Data: generateCommand(random, r)}.WithEventRecorder(func(key string, data []byte) {
			if _, isAssigned := mirror[key]; isAssigned == (len(data) > 0) {
				t.Fatalf("key %q has the event %q after %q, expected starts and ends to alternate", key, data, mirror[key])
			}
			if eventCount, mirror[key] = eventCount+1, string(data); len(data) == 0 {
				delete(mirror, key)
			}
		}))
		if listed := listAssignments(t, r.StateMachine, termraft.KeySet{IsPrefix: true}); !maps.Equal(listed, mirror) {
			t.Fatalf("after entry %d, the events give %q, expected %q", r.index, mirror, listed)
		}
	}
	if eventCount < 100 {
		t.Errorf("the commands have emitted %d events, expected at least 100", eventCount)
	}
}

func TestWorkerWatchesItsAssignmentsAcrossAFailover(t *testing.T) {
	cluster := startTestCluster(t, Options{LeaseDuration: time.Hour})
	client := cluster.newClient(ClientConfig{})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	checkError(t, client.RegisterWorker(ctx, testGroup, "w", 2))
	checkError(t, client.SubmitTask(ctx, testGroup, "small", []byte("spec")))
	next, stop := iter.Pull2(client.WatchAssignments(ctx, testGroup, "w"))
	defer stop()
	expectAssignment := func(task string, spec []byte, isEnded bool) Assignment {
		t.Helper()
		assignment, err, _ := next()
		if err != nil || assignment.Worker != "w" || assignment.Task != task || !bytes.Equal(assignment.Spec, spec) || assignment.IsEnded != isEnded {
			t.Fatalf("the watch has yielded %.40v with error %v, expected task %q with IsEnded %t", assignment, err, task, isEnded)
		}
		return assignment
	}
	small := expectAssignment("small", []byte("spec"), false)
	cluster.setIsolated(cluster.waitForLeader(), true)
	largeSpec := bytes.Repeat([]byte("x"), maxEventSpecBytes+1)
	checkError(t, client.SubmitTask(ctx, testGroup, "large", largeSpec))
	expectAssignment("large", largeSpec, false)
	checkError(t, client.FinishAttempt(ctx, testGroup, "small", "w", small.Attempt))
	expectAssignment("small", nil, true)
}

func TestResetYieldsOnlyTheDifferences(t *testing.T) {
	var actual []string
	w := assignmentWatch{client: new(Client), attempts: map[string]uint64{}, yield: func(assignment Assignment, _ error) bool {
		actual = append(actual, fmt.Sprint(assignment.Task, " ", assignment.Attempt, " ", assignment.IsEnded))
		return true
	}}
	for _, state := range [][]taskRecord{
		{{id: "kept", attempt: 1}, {id: "ended", attempt: 2}, {id: "repeated", attempt: 3}},
		{{id: "kept", attempt: 1}, {id: "repeated", attempt: 4}, {id: "new", attempt: 5}},
	} {
		checkError(t, w.handleEvent(t.Context(), &termraft.Event{Kind: termraft.EventReset}))
		for _, task := range state {
			checkError(t, w.handleEvent(t.Context(), &termraft.Event{Kind: termraft.EventState, Key: task.getEventKey(), Data: task.appendEventData(nil)}))
		}
		checkError(t, w.handleEvent(t.Context(), &termraft.Event{Kind: termraft.EventSynced}))
	}
	expected := []string{"kept 1 false", "ended 2 false", "repeated 3 false", "repeated 3 true", "repeated 4 false", "new 5 false", "ended 2 true"}
	if !slices.Equal(actual, expected) {
		t.Errorf("the watch has yielded %q, expected %q", actual, expected)
	}
}

func TestWorkerMayWatchOnlyItsOwnAssignments(t *testing.T) {
	for key, isAllowed := range map[string]bool{"w1/": true, "w1/task": true, "w1": false, "w10/": false, "": false, "/": false} {
		request := remote.Request{Operation: remote.OperationWatch, Keys: termraft.KeySet{Key: key, IsPrefix: true}}
		if err := authorizeRequest(&remote.Caller{WorkerID: "w1"}, request); errors.Is(err, access.ErrForbidden) == isAllowed {
			t.Errorf("the watch of prefix %q has the error %v, expected isAllowed = %t", key, err, isAllowed)
		}
		checkError(t, authorizeRequest(&remote.Caller{}, request))
	}
}
