package scheduler

import (
	"bytes"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/remote"
)

const (
	// MaxIDBytes is the length limit of worker and task IDs.
	MaxIDBytes = 128
	// MaxCommandBytes is the size limit of an encoded command. It equals termraft's default MaxEntryBytes.
	MaxCommandBytes = remote.MaxRequestBytes
)

// ErrInvalidRequest reports a malformed command, an invalid ID, or a job command from a client.
var ErrInvalidRequest = remote.ErrInvalidRequest

// CommandKind is the first byte of an encoded command.
type CommandKind uint8

// Clients issue RegisterWorker to FinishTask and CancelTask to SubmitLimitedTask. Any host issues ExtendLeaseClock, and leader
// jobs the others. The values are stored in the log.
const (
	RegisterWorker CommandKind = iota + 1
	RenewLease
	SubmitTask
	FinishTask
	AdvanceLeaseClock
	ExpireWorkers
	AssignTasks
	EnablePreconditions
	// leaseClockPrefix precedes a lease clock and a client command. It is never the Kind of a Command.
	leaseClockPrefix
	CancelTask
	DeregisterWorker
	FailTask
	SubmitLimitedTask
	// EnableProtocol7Rules follows the finalization of peer protocol 7, and includes EnablePreconditions.
	EnableProtocol7Rules
	ExtendLeaseClock
	// RecordTickProgress changes no worker or task. It tells replicas that restart how much time has elapsed since the latest tick.
	RecordTickProgress
)

// IsJobCommand reports whether only a leader job may issue commands of this kind.
func (k CommandKind) IsJobCommand() bool {
	return k >= AdvanceLeaseClock && !k.isLifecycleCommand() && k != ExtendLeaseClock
}

// Command is a decoded log entry. Its slices alias the entry's data.
type Command struct {
	Kind     CommandKind
	Capacity uint16 // RegisterWorker
	Worker   []byte // RegisterWorker, RenewLease, FinishTask, FailTask, DeregisterWorker
	Task     []byte // the commands for one task
	Payload  []byte // the payload of RenewLease, or the spec of SubmitTask
	// JobTerm is the term of the job that issued a job command. Term fencing makes it equal to the entry's term.
	JobTerm uint64
	// Attempt is the assignment that FinishTask ends, if HasAttempt is set.
	Attempt    uint64
	HasAttempt bool

	// isUnconditional marks a RegisterWorker from an older log, which has no renewalIndex and replaces any capacity.
	isUnconditional bool
	hasLeaseClock   bool
	hasAttemptField bool
	attemptLimit    uint16 // SubmitLimitedTask
	renewalIndex    uint64 // RegisterWorker: the worker's renewal index at which Capacity may replace another
	clock           uint64 // AdvanceLeaseClock, RecordTickProgress, or a command with hasLeaseClock
	items           []byte // (worker, renewal index) pairs of ExpireWorkers, or (task, worker) pairs of AssignTasks

	progress time.Duration // RecordTickProgress
}

// AppendRegisterWorker appends a command that adds worker, or renews its lease if it exists with that capacity.
// The capacity is the number of tasks that may be assigned to the worker at once.
func AppendRegisterWorker(buffer []byte, worker string, capacity uint16) []byte {
	return AppendUpdateWorker(buffer, worker, capacity, 0)
}

// AppendUpdateWorker appends a registration that also replaces another capacity, if renewalIndex is still the
// [Worker].RenewalIndex. So a late duplicate cannot undo a later registration.
func AppendUpdateWorker(buffer []byte, worker string, capacity uint16, renewalIndex uint64) []byte {
	return appendNumbers(appendField(append(buffer, byte(RegisterWorker)), worker), uint64(capacity), renewalIndex)
}

// AppendRenewLease appends a command that renews the lease of worker. The payload is replicated but not stored in the
// state. It extends to the end of the command, so the caller may append more of it.
func AppendRenewLease(buffer []byte, worker string, payload []byte) []byte {
	return append(appendField(append(buffer, byte(RenewLease)), worker), payload...)
}

// AppendSubmitTask appends a command that adds a pending task, unless a task with that ID is known.
func AppendSubmitTask(buffer []byte, task string, spec []byte) []byte {
	return append(appendField(append(buffer, byte(SubmitTask)), task), spec...)
}

// AppendFinishAttempt appends a command that finishes task if it is assigned to worker, and attempt is still its
// [Task].Attempt.
func AppendFinishAttempt(buffer []byte, task, worker string, attempt uint64) []byte {
	if attempt == 0 {
		return appendField(appendField(append(buffer, zeroAttemptKind...), task), worker)
	}
	return appendNumbers(AppendFinishTask(buffer, task, worker), attempt)
}

// AppendFinishTask appends a command that finishes task if it is assigned to worker for the first time. A [Client]
// adds the attempt that it has read, as [Client.FinishTask] describes. Workers use [AppendFinishAttempt].
func AppendFinishTask(buffer []byte, task, worker string) []byte {
	return appendField(appendField(append(buffer, byte(FinishTask)), task), worker)
}

// AppendAdvanceLeaseClock appends a job command that makes tick number clock of the lease clock, if that is the next
// one. With clock 0 the command never has an effect.
func AppendAdvanceLeaseClock(buffer []byte, jobTerm, clock uint64) []byte {
	return appendNumbers(appendJobHeader(buffer, AdvanceLeaseClock, jobTerm), clock)
}

func appendJobHeader(buffer []byte, kind CommandKind, jobTerm uint64) []byte {
	return appendNumbers(append(buffer, byte(kind)), jobTerm)
}

// DecodeCommand validates and decodes data. It does not allocate for a valid command. The error wraps
// ErrInvalidRequest.
func DecodeCommand(data []byte) (Command, error) {
	reader := fieldReader{rest: data}
	command := Command{Kind: readBounded[CommandKind](&reader)}
	if command.hasLeaseClock = command.Kind == leaseClockPrefix; command.hasLeaseClock {
		if command.clock, command.Kind = reader.readNumber(), readBounded[CommandKind](&reader); !command.Kind.acceptsLeaseClock() {
			reader.fail()
		}
	}
	var err error
	switch command.Kind {
	case RegisterWorker:
		command.Worker, command.Capacity = reader.readField(), readBounded[uint16](&reader)
		if command.isUnconditional = len(reader.rest) == 0; !command.isUnconditional {
			command.renewalIndex = reader.readNumber()
		}
		err = validateID("worker", command.Worker)
	case RenewLease:
		command.Worker, command.Payload = reader.readField(), reader.readRest()
		err = validateID("worker", command.Worker)
	case SubmitTask:
		command.Task, command.Payload = reader.readField(), reader.readRest()
		err = validateID("task", command.Task)
	case FinishTask:
		command.Task, command.Worker = reader.readField(), reader.readField()
		command.HasAttempt = len(reader.rest) > 0 || bytes.HasPrefix(TrimLeaseClock(data), zeroAttemptKind)
		if command.hasAttemptField = len(reader.rest) > 0; command.hasAttemptField {
			command.Attempt = reader.readNumber()
		}
		if err = validateID("task", command.Task); err == nil {
			err = validateID("worker", command.Worker)
		}
	case CancelTask, DeregisterWorker, FailTask, SubmitLimitedTask:
		err = command.decodeLifecycleFields(&reader)
	case AdvanceLeaseClock:
		command.JobTerm, command.clock = reader.readNumber(), reader.readNumber()
	case RecordTickProgress:
		command.JobTerm, command.clock, command.progress = reader.readNumber(), reader.readNumber(), time.Duration(reader.readNumber())
	case EnablePreconditions, EnableProtocol7Rules:
		command.JobTerm = reader.readNumber()
	case ExtendLeaseClock:
	case ExpireWorkers, AssignTasks:
		command.JobTerm = reader.readNumber()
		command.items = reader.rest
		skipItems(&reader, command.Kind)
	default:
		return Command{}, fmt.Errorf("%w: unknown command kind %d", ErrInvalidRequest, command.Kind)
	}
	if reader.failed || len(reader.rest) > 0 {
		return Command{}, fmt.Errorf("%w: malformed command of kind %d and %d bytes",
			ErrInvalidRequest, command.Kind, len(data))
	}
	return command, err
}

func skipItems(reader *fieldReader, kind CommandKind) {
	for len(reader.rest) > 0 {
		reader.readField()
		if kind == ExpireWorkers {
			reader.readNumber()
		} else {
			reader.readField()
		}
	}
}

// validateClientCommand refuses data that a client may not propose.
func validateClientCommand(data []byte) error {
	command, err := DecodeCommand(data)
	if err == nil && (command.Kind.IsJobCommand() || command.Kind == ExtendLeaseClock) {
		return fmt.Errorf("%w: command kind %d is reserved for leader jobs and hosts", ErrInvalidRequest, command.Kind)
	}
	if err == nil && command.isUnconditional {
		return fmt.Errorf("%w: the registration of worker %q has no renewal index", ErrInvalidRequest, command.Worker)
	}
	return err
}

// validateID accepts the IDs that are one URL path segment without escaping.
func validateID[T string | []byte](field string, id T) error {
	if len(id) == 0 || len(id) > MaxIDBytes {
		return fmt.Errorf("%w: %s ID has %d bytes, expected 1 to %d", ErrInvalidRequest, field, len(id), MaxIDBytes)
	}
	for index := range len(id) {
		c := id[index]
		isAlphanumeric := c >= 'a' && c <= 'z' || c >= 'A' && c <= 'Z' || c >= '0' && c <= '9'
		if !isAlphanumeric && (index == 0 || c != '.' && c != '_' && c != ':' && c != '-') {
			return fmt.Errorf("%w: %s ID %q must match [A-Za-z0-9][A-Za-z0-9._:-]*",
				ErrInvalidRequest, field, string(id))
		}
	}
	return nil
}
