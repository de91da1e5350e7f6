package scheduler

import "fmt"

// A client command can have two preconditions: the lease clock that its sender last read, and the attempt of a finish.
// Until EnablePreconditions a group treats such a command as malformed, as a release without them does.

// maxLeaseClockBytes is the largest size of the prefix that appendLeaseClock writes.
const maxLeaseClockBytes = 1 + 10

// zeroAttemptKind is FinishTask as a varint of two bytes, and stands for the attempt 0. A release without attempts decodes
// it as a plain finish, which has the same result while every attempt is 0. So the command is valid before
// EnablePreconditions, and is still checked if it commits after that entry.
var zeroAttemptKind = []byte{byte(FinishTask) | 0x80, 0}

func decodeKind(data []byte) CommandKind { return readBounded[CommandKind](&fieldReader{rest: data}) }

// acceptsLeaseClock reports whether a late duplicate of this kind of command could revive a worker or a task.
func (k CommandKind) acceptsLeaseClock() bool {
	return k == RegisterWorker || k == SubmitTask || k == FinishTask || k.isLifecycleCommand()
}

// appendLeaseClock appends the prefix that makes the following command conditional on clock.
func appendLeaseClock(buffer []byte, clock uint64) []byte {
	return appendNumbers(append(buffer, byte(leaseClockPrefix)), clock)
}

// TrimLeaseClock returns the data of an entry without the lease clock that a [Client] or the HTTP API has added.
func TrimLeaseClock(data []byte) []byte {
	reader := fieldReader{rest: data}
	if readBounded[CommandKind](&reader) != leaseClockPrefix {
		return data
	}
	reader.readNumber()
	return reader.rest
}

// checkLeaseClock refuses a clock that is more than ticksPerLease old. A worker expires, and a task is collected, only
// after more ticks than that. A clock from the future is refused too, because it would stay valid for longer. So is that of
// a registration, if it precedes the worker's deregistration.
func (s *state) checkLeaseClock(command *Command) Code {
	switch {
	case !s.hasPreconditions && command.Kind.isLifecycleCommand(): // a client repeats it until that entry has committed
		return CodeStaleLeaseClock
	case !s.hasPreconditions && (command.hasLeaseClock || command.hasAttemptField):
		return CodeMalformed
	case !command.hasLeaseClock:
	case command.clock > s.getLeaseClock() || command.clock < s.getOldestValidClock(),
		command.Kind == RegisterWorker && command.clock < s.tombstones[string(command.Worker)]:
		return CodeStaleLeaseClock
	}
	return CodeOK
}

// publishLeaseClock updates encodedClock and isClockStopping. The caller holds m.mutex.
func (m *StateMachine) publishLeaseClock() {
	var encoded []byte
	if m.state.hasPreconditions {
		encoded = appendNumbers(nil, m.state.getLeaseClock())
	}
	m.encodedClock.Store(&encoded)
	m.isClockStopping.Store(m.state.isClockStopping())
}

// getEncodedClock returns the lease clock as a varint, or nothing before EnablePreconditions.
func (m *StateMachine) getEncodedClock() []byte { return *m.encodedClock.Load() }

func (m *StateMachine) hasPreconditions() bool { return m.getEncodedClock() != nil }

// requireLeaseClock refuses a valid command that is sent without a session, unless a late duplicate of it is harmless.
func requireLeaseClock(data []byte) error {
	if kind := decodeKind(data); kind.acceptsLeaseClock() {
		return fmt.Errorf("%w: command kind %d needs a session or a lease clock: upgrade the client", ErrInvalidRequest, kind)
	}
	return nil
}
