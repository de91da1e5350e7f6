package scheduler

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

var enableProtocol7Command = appendJobHeader(nil, EnableProtocol7Rules, 1)

func newProtocol7Replica(t *testing.T) *testReplica {
	r := newTestReplica(t)
	r.expectCode(enableProtocol7Command, CodeOK)
	return r
}

// restoreOwnSnapshot drops every part of the state that a snapshot lacks.
func (r *testReplica) restoreOwnSnapshot() {
	r.t.Helper()
	checkError(r.t, r.Restore(bytes.NewReader(encodeView(r.t, takeSnapshot(r.t, r.StateMachine)))))
}

func (r *testReplica) deregisterWorker(id string) {
	r.t.Helper()
	worker, _ := r.GetWorker(id)
	r.expectCode(AppendDeregisterWorker(nil, id, worker.RenewalIndex), CodeOK)
}

func (r *testReplica) getClockPrefix() []byte {
	return appendLeaseClock(nil, r.GetSummary().LeaseClock)
}

// appendOwnChecksum returns data whose CRC-32 is the same for every text.
func appendOwnChecksum(text string) []byte {
	return binary.LittleEndian.AppendUint32([]byte(text), crc32.ChecksumIEEE([]byte(text)))
}

func TestOtherSpecWithTheSameChecksumConflicts(t *testing.T) {
	r := newTestReplica(t)
	first, second := AppendSubmitTask(nil, "t", appendOwnChecksum("first")), AppendSubmitTask(nil, "t", appendOwnChecksum("other"))
	r.expectCode(first, CodeOK)
	for _, command := range [][]byte{enableProtocol7Command, AppendCancelTask(nil, "t")} {
		r.expectCode(command, CodeOK)
		r.restoreOwnSnapshot()
		r.expectCode(second, CodeTaskConflict)
		r.expectCode(first, CodeOK)
	}
}

func TestDuplicateOfATaskThatEndedBeforeProtocol7IsAccepted(t *testing.T) {
	r := newTestReplica(t)
	submit := AppendSubmitTask(nil, "t", []byte("spec"))
	for _, command := range [][]byte{enableCommand, submit, AppendCancelTask(nil, "t"), enableProtocol7Command, submit} {
		r.expectCode(command, CodeOK)
	}
	r.expectCode(AppendSubmitTask(nil, "t", nil), CodeTaskConflict)
}

func TestAttemptDoesNotRepeatInAnotherHistory(t *testing.T) {
	const unixMicroseconds, assignmentCount = 1_800_000_000_000_000, 100
	attempts := map[uint64]uint64{}
	// Each history has the same commands at the same indexes. A term that is ahead of the clock may rise by only 1.
	for _, term := range []uint64{1, unixMicroseconds, unixMicroseconds + 1, unixMicroseconds + 2, unixMicroseconds + 1e6} {
		r := newProtocol7Replica(t)
		r.expectCode(AppendSubmitTask(nil, "t", nil), CodeOK)
		var previous uint64
		for range assignmentCount {
			r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
			r.index++
			r.Apply(termraft.Entry{Index: r.index, Term: term, Data: r.planAssignments(term)})
			task, _ := r.GetTask("t")
			if otherTerm, isUsed := attempts[task.Attempt]; isUsed || task.Attempt <= previous || task.Attempt >= 1<<53 {
				t.Fatalf("term %d has attempt %d after %d, as has term %d; expected a new and higher one of 53 bits", term, task.Attempt, previous, otherTerm)
			}
			attempts[task.Attempt], previous = term, task.Attempt
			r.deregisterWorker("w")
			r.restoreOwnSnapshot()
		}
	}
}

func TestAttemptRisesInANewHistoryAfterManyTerms(t *testing.T) {
	const unixMicroseconds, termCount = 1_800_000_000_000_000, 100
	var previous uint64
	for _, firstTerm := range []uint64{unixMicroseconds, unixMicroseconds + 2e6} { // the second group is created 2 s later
		r := newProtocol7Replica(t)
		r.expectCode(AppendSubmitTask(nil, "t", nil), CodeOK)
		for term := firstTerm; term < firstTerm+termCount; term++ {
			r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
			r.index++
			r.Apply(termraft.Entry{Index: r.index, Term: term, Data: r.planAssignments(term)})
			task, _ := r.GetTask("t")
			if task.Attempt <= previous {
				t.Fatalf("term %d has the attempt %d, expected more than %d", term, task.Attempt, previous)
			}
			previous = task.Attempt
			r.deregisterWorker("w")
		}
	}
}

func TestAttemptRisesAcrossTheFinalization(t *testing.T) {
	r := newTestReplica(t)
	r.index = 1 << 40
	r.expectCode(AppendSubmitTask(nil, "t", nil), CodeOK)
	var previous uint64
	for _, command := range [][]byte{enableCommand, enableProtocol7Command, enableProtocol7Command} {
		r.expectCode(command, CodeOK)
		r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
		r.assignTasks()
		task, _ := r.GetTask("t")
		if task.Attempt <= previous {
			t.Fatalf("the attempt is %d, expected more than %d", task.Attempt, previous)
		}
		previous = task.Attempt
		r.deregisterWorker("w")
	}
}

func TestFinishWithoutAnAttemptEndsOnlyAWorkersFirstAssignment(t *testing.T) {
	longID := strings.Repeat("w", MaxIDBytes-1)
	for name, test := range map[string]struct {
		formerWorkers []string
		expected      Code
	}{
		"first assignment":           {nil, CodeOK},
		"after other workers":        {[]string{"ww", "v"}, CodeOK},
		"after the same worker":      {[]string{"w", "v"}, CodeTaskNotAssigned},
		"after too many to remember": {[]string{longID + "1", longID + "2", longID + "3", longID + "4", "v"}, CodeTaskNotAssigned},
	} {
		t.Run(name, func(t *testing.T) {
			r := newProtocol7Replica(t)
			r.expectCode(AppendSubmitTask(nil, "t", nil), CodeOK)
			for _, worker := range test.formerWorkers {
				r.expectCode(AppendRegisterWorker(nil, worker, 1), CodeOK)
				r.assignTasks()
				r.deregisterWorker(worker)
			}
			r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
			r.assignTasks()
			r.restoreOwnSnapshot()
			r.expectCode(AppendFinishTask(nil, "t", "w"), test.expected)
			task, _ := r.GetTask("t")
			r.expectCode(AppendFinishAttempt(nil, "t", "w", task.Attempt), CodeOK)
		})
	}
}

func TestDelayedRegistrationRevivesNoDeregisteredWorker(t *testing.T) {
	r := newProtocol7Replica(t)
	for _, isRegistered := range []bool{true, false, true} {
		registration, otherRegistration := AppendRegisterWorker(r.getClockPrefix(), "w", 1), AppendRegisterWorker(r.getClockPrefix(), "other", 1)
		if isRegistered {
			r.expectCode(registration, CodeOK)
		}
		r.deregisterWorker("w")
		for tickCount := range ticksPerLease + 2 {
			r.restoreOwnSnapshot()
			r.expectCode(registration, CodeStaleLeaseClock)
			r.expectCode(otherRegistration, map[bool]Code{true: CodeOK, false: CodeStaleLeaseClock}[tickCount <= ticksPerLease])
			r.advanceClock(1)
		}
		if len(r.state.tombstones) > 0 {
			t.Fatalf("the tombstones are %v after a lease, expected none", r.state.tombstones)
		}
	}
}

func TestDeregistrationDelaysNoRegistrationAndShortensNoLease(t *testing.T) {
	r := newProtocol7Replica(t)
	r.expectCode(AppendRegisterWorker(nil, "other", 1), CodeOK)
	submit := AppendSubmitTask(r.getClockPrefix(), "t", nil)
	for range 10 * ticksPerLease {
		r.expectCode(AppendRegisterWorker(r.getClockPrefix(), "w", 1), CodeOK)
		r.deregisterWorker("w")
	}
	r.expectCode(submit, CodeOK)
	if command := r.planExpiry(); command != nil {
		t.Errorf("the lease job plans %q, expected no expiry", command)
	}
}

func TestTombstonesAreLimited(t *testing.T) {
	r := newProtocol7Replica(t)
	for i := range MaxWorkersPerGroup {
		r.deregisterWorker(fmt.Sprint("w", i))
	}
	r.deregisterWorker("w0")
	r.expectCode(AppendDeregisterWorker(nil, "other", 0), CodeGroupFull)
	r.advanceClock(ticksPerLease + 1)
	r.deregisterWorker("other")
}

func TestClientDeregistersAMissingWorkerAndRegistersItAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithLog(t, enableProtocol7Command)
		f.WaitUntil("the host knows the finalization", f.GetHost(1).IsUpgradeFinalized)
		checkError(t, f.client.DeregisterWorker(t.Context(), testGroup, "w"))
		if response := callHandler(f.handler, http.MethodPut, "1/workers/w?lease_clock=0", nil); response.Code != http.StatusPreconditionFailed {
			t.Errorf("the delayed registration gave %d %s, expected 412", response.Code, response.Body)
		}
		checkError(t, f.client.RegisterWorker(t.Context(), testGroup, "w", 1))
	})
}

// fixedFinalization is a host's minimum protocol version.
type fixedFinalization uint64

func (f fixedFinalization) IsUpgradeFinalized() bool      { return f >= 6 }
func (f fixedFinalization) GetMinProtocolVersion() uint64 { return uint64(f) }

func TestJobsEnableOnlyFinalizedRulesAndBeforeTheirFirstAssignment(t *testing.T) {
	for version, expected := range map[fixedFinalization]CommandKind{5: AssignTasks, 6: EnablePreconditions, 7: EnableProtocol7Rules} {
		for jobIndex := range 2 {
			synctest.Test(t, func(t *testing.T) {
				cluster := termrafttest.NewCluster(t, termrafttest.Config[*StateMachine]{
					HostCount: 1, NewStateMachine: NewStateMachine,
					NewJobs: func(m *StateMachine) []termraft.Job { return m.newJobs(time.Hour, version)[jobIndex : jobIndex+1] },
				})
				cluster.Propose(testGroup, AppendSubmitTask(nil, "t", nil))
				cluster.Propose(testGroup, AppendRegisterWorker(nil, "w", 1))
				time.Sleep(2 * finalizationPollInterval)
				synctest.Wait()
				state := &cluster.GetStateMachine(1, testGroup).state
				if state.hasPreconditions != (expected != AssignTasks) || state.hasProtocol7Rules != (expected == EnableProtocol7Rules) {
					t.Errorf("with protocol %d and job %d, hasPreconditions is %t and hasProtocol7Rules %t",
						version, jobIndex, state.hasPreconditions, state.hasProtocol7Rules)
				}
				if task := state.tasks.get(1); task.state == TaskAssigned && (task.attempt != 0) != (expected != AssignTasks) {
					t.Errorf("with protocol %d, the attempt is %d", version, task.attempt)
				}
			})
		}
	}
}

func TestLeaseClockOfAnEmptyGroupBecomesStaleAndThenStops(t *testing.T) {
	for name, readClock := range map[string]func(http.Handler, *Shard){
		"group": func(handler http.Handler, _ *Shard) { callHandler(handler, http.MethodGet, "1", nil) },
		"error": func(handler http.Handler, _ *Shard) { callHandler(handler, http.MethodGet, "1/tasks/t", nil) },
		"query": func(_ http.Handler, shard *Shard) { _, _ = querier{shard}.Query([]byte{byte(operationGetLeaseClock)}) },
		"response": func(_ http.Handler, shard *Shard) {
			_, _ = querier{shard}.EncodeReplicaResult(termraft.Result{Value: CodeOK})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := termrafttest.NewCluster(t, termrafttest.Config[*StateMachine]{
					NewStateMachine: NewStateMachine,
					NewJobs:         func(m *StateMachine) []termraft.Job { return m.newJobs(DefaultLeaseDuration, fixedFinalization(7)) },
				})
				follower := cluster.WaitForLeader(testGroup)%3 + 1
				service, err := NewService(cluster.GetHost(follower), Options{})
				checkError(t, err)
				shard := &Shard{Group: cluster.GetGroup(follower, testGroup), State: cluster.GetStateMachine(follower, testGroup)}
				service.shards[testGroup] = shard
				cluster.WaitUntil("the group has its rules", shard.State.hasPreconditions)
				for range 2 {
					clock := shard.State.GetSummary().LeaseClock
					readClock(service.NewHTTPHandler(), shard)
					time.Sleep(DefaultLeaseDuration * 5 / 4)
					if code := cluster.Propose(testGroup, AppendSubmitTask(appendLeaseClock(nil, clock), "t", nil)).Value; code != CodeStaleLeaseClock {
						t.Fatalf("a submit that is delayed by more than a lease has the code %v, expected CodeStaleLeaseClock", code)
					}
					time.Sleep(DefaultLeaseDuration)
					index := shard.Group.Status().AppliedIndex
					if time.Sleep(2 * DefaultLeaseDuration); shard.Group.Status().AppliedIndex != index {
						t.Fatalf("the log of a group without calls has grown from index %d to %d", index, shard.Group.Status().AppliedIndex)
					}
				}
			})
		})
	}
}

// A value that was read while isClockStopping was false has caused no ExtendLeaseClock.
func TestLeaseClockOutlastsTheLastRecordByALease(t *testing.T) {
	for name, commands := range map[string][][]byte{
		"expiry":         {AppendRegisterWorker(nil, "w", 1)},
		"deregistration": {AppendRegisterWorker(nil, "w", 1), AppendDeregisterWorker(nil, "w", 2)},
		"collection":     {AppendSubmitTask(nil, "t", nil), AppendCancelTask(nil, "t")},
	} {
		t.Run(name, func(t *testing.T) {
			r := newProtocol7Replica(t)
			var prefix []byte
			for len(commands) > 0 {
				if r.expectCode(commands[0], CodeOK); !r.isClockStopping.Load() {
					prefix = r.getClockPrefix()
				}
				if commands = commands[1:]; len(commands) == 0 {
					if command, _ := r.planLeaseCommand(1, 0); command != nil {
						commands = append(commands, command)
					}
				}
			}
			r.expectCode(AppendSubmitTask(prefix, "late", nil), CodeStaleLeaseClock)
		})
	}
}

// The expected values are those of release 0.5.0, whose replicas apply the same log until EnableProtocol7Rules.
func TestLogWithoutProtocol7HasTheResultsOfThePreviousRelease(t *testing.T) {
	random, r, checksum := rand.New(rand.NewPCG(5, 6)), newTestReplica(t), crc32.NewIEEE()
	for range 5000 {
		command := generateCommand(random, r)
		if len(command) > 0 && decodeKind(command).acceptsLeaseClock() && random.IntN(2) == 0 {
			command = append(appendLeaseClock(nil, r.GetSummary().LeaseClock+1-random.Uint64N(ticksPerLease+3)), command...)
		} else if random.IntN(20) == 0 {
			command = AppendSubmitTask(nil, "collision", appendOwnChecksum(fmt.Sprint(r.index)))
		}
		_, _ = fmt.Fprintf(checksum, "%v %v %v", r.applyCommand(command), r.HashState(), encodeView(t, takeSnapshot(t, r.StateMachine))[:8])
	}
	_, _ = checksum.Write(encodeView(t, takeSnapshot(t, r.StateMachine)))
	if actual, expected := checksum.Sum32(), uint32(0x5ce67a1c); actual != expected {
		t.Errorf("the checksum of the codes, hashes and snapshots is %#x, expected %#x", actual, expected)
	}
}

func TestRestoredReplicaMatchesOriginalWithProtocol7(t *testing.T) {
	random, original, restored := rand.New(rand.NewPCG(7, 8)), newTestReplica(t), newTestReplica(t)
	var previousSnapshot []byte
	var previousHash uint64
	for step := range 2000 {
		command := generateCommand(random, original)
		if step == 300 {
			command = enableProtocol7Command
		} else if step > 300 && random.IntN(50) == 0 {
			command = []byte{byte(ExtendLeaseClock)}
		}
		restored.expectCode(command, original.applyCommand(command))
		restored.restoreOwnSnapshot()
		snapshot, hash := encodeView(t, takeSnapshot(t, original.StateMachine)), original.HashState()
		if !bytes.Equal(snapshot, encodeView(t, takeSnapshot(t, restored.StateMachine))) || hash != restored.HashState() {
			t.Fatalf("the replicas differ at index %d", original.index)
		}
		if (hash == previousHash) != bytes.Equal(snapshot, previousSnapshot) {
			t.Fatalf("at index %d only one of the hash and the snapshot has changed", original.index)
		}
		previousSnapshot, previousHash = snapshot, hash
	}
}

func TestClientCannotExtendTheClockOrEnableRules(t *testing.T) {
	for _, command := range [][]byte{{byte(ExtendLeaseClock)}, enableProtocol7Command} {
		if err := validateClientCommand(command); !errors.Is(err, ErrInvalidRequest) {
			t.Errorf("command %q has the error %v, expected ErrInvalidRequest", command, err)
		}
	}
}

// Such a command equals a new one, byte for byte.
func TestDelayedCommandWithoutALeaseClockHasNoEffect(t *testing.T) {
	knownissue.ExpectFailure(t, "expected 9", func(t *testing.T) {
		r := newProtocol7Replica(t)
		registration := AppendRegisterWorker(nil, "w", 1)
		r.expectCode(registration, CodeOK)
		r.deregisterWorker("w")
		r.expectCode(registration, CodeStaleLeaseClock)
	})
}

func TestFinishWithoutAnAttemptEndsNoLaterAssignmentAcrossTheFinalization(t *testing.T) {
	knownissue.ExpectFailure(t, "expected 5", func(t *testing.T) {
		r := newTestReplica(t)
		r.expectCode(AppendSubmitTask(nil, "t", nil), CodeOK)
		r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
		r.assignTasks()
		r.expectCode(enableCommand, CodeOK)
		r.deregisterWorker("w")
		r.expectCode(enableProtocol7Command, CodeOK)
		r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
		r.assignTasks()
		r.expectCode(AppendFinishTask(nil, "t", "w"), CodeTaskNotAssigned)
	})
}

func TestFinishWithoutAnAttemptEndsNoLaterTaskWithTheSameID(t *testing.T) {
	knownissue.ExpectFailure(t, "expected 5", func(t *testing.T) {
		r := newProtocol7Replica(t)
		r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
		r.expectCode(AppendSubmitTask(nil, "t", []byte("first")), CodeOK)
		r.assignTasks()
		r.expectCode(AppendCancelTask(nil, "t"), CodeOK)
		r.advanceClock(FinishedTaskRetention*ticksPerLease + 1)
		r.expectCode(AppendSubmitTask(nil, "t", []byte("second")), CodeOK)
		r.assignTasks()
		r.expectCode(AppendFinishTask(nil, "t", "w"), CodeTaskNotAssigned)
	})
}

// A renewal has no lease clock, so a late copy equals a new one.
func TestLateRenewalDoesNotPostponeAnExpiry(t *testing.T) {
	knownissue.ExpectFailure(t, "the worker is not due to expire", func(t *testing.T) {
		r := newProtocol7Replica(t)
		renewal := AppendRenewLease(nil, "w", nil)
		r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
		r.expectCode(renewal, CodeOK)
		r.advanceClock(ticksPerLease + 1)
		r.applyCommand(renewal)
		if command, _ := DecodeCommand(r.planExpiry()); command.Kind != ExpireWorkers {
			t.Error("the worker is not due to expire a lease after its last renewal")
		}
	})
}
