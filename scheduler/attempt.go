package scheduler

import (
	"slices"
	"strings"
)

const (
	// attemptOffsetBits is the size of the offset by which the attempts of a term start above its number.
	attemptOffsetBits = 20
	// maxFormerWorkerBytes bounds taskRecord.formerWorkers. Beyond it the field is allWorkers.
	maxFormerWorkerBytes = 512
	// allWorkers is no valid ID.
	allWorkers = "*"
)

// allocateAttempt returns the attempt of an assignment by the entry at index.
//
// An index repeats after a restore, a recovery or a re-creation. Each of those raises the term to the Unix microseconds, so
// a counter that is at least the term continues above the attempts of the lost log. A term that is ahead of the clock may rise
// by less, so each term has an offset of its own, worth at most a second. See journal/bugs/attempt-repeats-in-another-history.md.
func (s *state) allocateAttempt(index uint64) uint64 {
	switch term := s.entry.Term; {
	case !s.hasPreconditions:
		return 0
	case !s.hasProtocol7Rules:
		return index
	case term != s.attemptTerm:
		s.lastAttempt, s.attemptTerm = max(s.lastAttempt, term+term*0x9e3779b97f4a7c15>>(64-attemptOffsetBits)), term
	}
	s.lastAttempt++
	return s.lastAttempt
}

// addFormerWorker records the end of the current assignment.
func (t *taskRecord) addFormerWorker() {
	switch {
	case t.isFormerWorker(t.worker):
	case len(t.formerWorkers)+len(t.worker) >= maxFormerWorkerBytes:
		t.formerWorkers = allWorkers
	default:
		t.formerWorkers += t.worker + keySeparator
	}
}

func (t *taskRecord) isFormerWorker(worker string) bool {
	return t.formerWorkers == allWorkers || t.formerWorkers != "" && slices.Contains(strings.Split(t.formerWorkers, keySeparator), worker)
}

// matchesAttempt reports whether command, which names the task's worker, can only be for the task's current attempt.
func (t *taskRecord) matchesAttempt(command *Command) bool {
	if command.HasAttempt {
		return command.Attempt == t.attempt
	}
	return !t.isFormerWorker(t.worker)
}
