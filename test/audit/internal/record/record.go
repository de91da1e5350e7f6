// Package record defines the events that the audit's processes write and that its checker reads.
package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// Kind is the type of an Event.
type Kind string

// The kinds that a host writes.
const (
	Begin         Kind = "begin"           // a call is about to be made
	End           Kind = "end"             // a call that was made at Start has returned
	Apply         Kind = "apply"           // the state machine has applied Entry
	Restore       Kind = "restore"         // the state machine has loaded a snapshot
	JobStart      Kind = "job start"       // a job of Term has started
	JobEnd        Kind = "job end"         // that job is about to return
	Stall         Kind = "stall"           // the process or one of its threads did not run from Start to Time
	Tick          Kind = "tick"            // every Stall before Time has been recorded
	IdentityReset Kind = "identity reset"  // the host, started at Start, has reported lost data
	ChildEnd      Kind = "child end"       // a child from Term.Go of the run with this Call is about to return
	Watched       Kind = "watched"         // Watch has yielded Term, the leader in Value and the applied Index
	Awaited       Kind = "awaited"         // WaitApplied has returned nil for Index
	MinAppVersion Kind = "min app version" // Term.MinAppVersion of the group of all hosts has returned Value

	Load            Kind = "load"             // LoadAppliedIndex has found this state in the database
	Streamed        Kind = "streamed"         // the entries of ReadEntries lead to this state; the local Count is Value
	Notified        Kind = "notified"         // an event of WatchEvents holds this state; that of an EventSynced was current after Start
	Corrupted       Kind = "corrupted"        // HashState of this replica is wrong from now on
	VersionRequired Kind = "version required" // RequireAppVersion has returned nil for Value
	Downgraded      Kind = "downgraded"       // the AppVersion of this process is zero
)

// The kinds that the controller writes. A host writes Defect too.
const (
	Defect   Kind = "defect"    // a direct observation, Text, that violates Rule
	Launch   Kind = "launch"    // the process Boot of Host, whose AppVersion is Boot, is about to start
	Fault    Kind = "fault"     // the fault named in Text has begun
	Pause    Kind = "pause"     // Boot was stopped by a signal from Start to Time
	DataLoss Kind = "data loss" // the disk of Host was wiped, replaced or damaged
	NoQuorum Kind = "no quorum" // Host could not reach a valid quorum of Group from Start to Time
	Healed   Kind = "healed"    // a majority of Group is running and connected
	Settled  Kind = "settled"   // every member is a voter and has applied what was committed before Start
	Growth   Kind = "growth"    // Host used Before and After around Count step-downs

	Quiet        Kind = "quiet"         // clients and jobs were suspended from Start to Time
	Undisturbed  Kind = "undisturbed"   // there was no call, fault or leader balancing from Start to Time
	IdleElection Kind = "idle election" // Host failed at Start, and Group had another leader at Time, without a call
	MajorityLost Kind = "majority lost" // at least half of the voters of Group are down and have lost their data

	Unsafe     Kind = "unsafe"     // Group had no healthy majority without Host from Start to Time
	Overloaded Kind = "overloaded" // another group than Group is overloaded on Host, and there is no other fault
	// StuckApply says that a state machine on Host was blocked from Start to Time, which may exceed 5 ET.
	StuckApply Kind = "stuck apply"
	// Fork begins a new log of Group, by the method in Text. That log continues the one that was current at Start. It
	// keeps what was committed before Start, the entries up to CommitIndex, and those of Term up to Index. Value
	// is the UsedTerm.
	Fork Kind = "fork"
	// NonVoter says that Host was a permanent non-voter of Group from some moment in Term until Time.
	NonVoter Kind = "non-voter"
	// Unsynced says that no sync of Host completed from Start to Time, and that Group is persistent.
	Unsynced Kind = "unsynced"
	// Managed says that the cluster places Group, with ManagedVoterCount voters.
	Managed Kind = "managed"
	// StaleHost says that Host ran from Start to Time on a disk that predates the last Fork of Group.
	StaleHost Kind = "stale host"
)

// The values of Event.Text in a Fork.
const (
	ForkByRestore    = "RestoreDataDir"
	ForkByRecovery   = "RecoverDataDir"
	ForkByAcceptance = "AcceptDataLoss" // keeps nothing
	// ForkByGroupRestore leaves the replicas of the earlier log running until their hosts delete them.
	ForkByGroupRestore = "RestoreGroup"
)

// Operation is the library method of a call.
type Operation string

// The operations.
const (
	Propose           Operation = "Propose"
	ProposeAsync      Operation = "ProposeAsync"
	ProposeOnce       Operation = "ProposeOnce"
	TermPropose       Operation = "Term.Propose"
	TermProposeAsync  Operation = "Term.ProposeAsync"
	TermProposeBatch  Operation = "Term.ProposeBatch"
	TermBarrier       Operation = "Term.Barrier"
	ReadBarrier       Operation = "ReadBarrier"
	ReadBarrierAsync  Operation = "ReadBarrierAsync"
	RegisterClient    Operation = "RegisterClient"
	AddMember         Operation = "AddMember"
	AddNonVoter       Operation = "AddNonVoter"
	RemoveMember      Operation = "RemoveMember"
	ReplaceMember     Operation = "ReplaceMember"
	TermAddMember     Operation = "Term.AddMember"
	TermRemoveMember  Operation = "Term.RemoveMember"
	TermReplaceMember Operation = "Term.ReplaceMember"
	StepDown          Operation = "StepDown"
	Transfer          Operation = "TransferLeadership"
	Close             Operation = "Close"
	WaitReady         Operation = "WaitReady"
	CheckSafeToStop   Operation = "CheckSafeToStop"

	// The controller makes these calls. Their state is that in the reply of a read, and not a local one.
	RemotePropose Operation = "remote.Propose"
	RemoteRead    Operation = "remote.Read"
)

// The values of Event.Outcome.
const (
	Committed = "committed"
	NotLeader = "not leader"
	Unknown   = "unknown"
)

// ErrorClass is the set of the library's sentinel errors that an error wraps.
type ErrorClass uint16

// The error classes.
const (
	ClassNotLeader ErrorClass = 1 << iota
	ClassUnknown
	ClassApplyTimeout
	ClassValueUnavailable
	ClassTooLarge
	ClassOverloaded
	ClassClientEvicted
	ClassSequenceReused
	ClassRetryable // IsRetryable returned true
)

// MaxEntryBytes is the Config.MaxEntryBytes of a host, unless its settings have another.
const MaxEntryBytes = 1 << 20

// ManagedVoterCount is the Placement.VoterCount of every managed group.
const ManagedVoterCount = 3

// Resources is what a process uses.
type Resources struct{ Goroutines, Threads, HeapBytes int }

// Event is one line of a record. Times are those of the system's monotonic clock, which all processes share.
type Event struct {
	Kind  Kind
	Time  time.Duration
	Start time.Duration `json:",omitzero"`
	// Boot numbers the processes of a run, from 1.
	Host, Boot, Group uint64 `json:",omitzero"`
	// Replica identifies one state machine among all of a run.
	Replica uint64 `json:",omitzero"`

	Call      uint64    `json:",omitzero"`
	Operation Operation `json:",omitzero"`
	// Entry is the unique id in a proposal's payload. Only the calls of one ProposeOnce sequence number share one.
	Entry uint64 `json:",omitzero"`
	Bytes int    `json:",omitzero"`
	// MaxEntryBytes is set if the host has another limit than the constant.
	MaxEntryBytes int `json:",omitzero"`
	// Fence is the number of the Term through which the call was made.
	Fence uint64 `json:",omitzero"`
	// LocalTerm is Status.Term before the call, and HasNewTerm says that it was higher at an ErrOverloaded.
	LocalTerm  uint64 `json:"-"`
	HasNewTerm bool   `json:",omitzero"`
	// Predecessor is the Entry that was passed to the same Term just before, in one batch or pipeline.
	Predecessor uint64 `json:",omitzero"`
	// IsSessionInvalid says that the client was evicted before the call, or has used the sequence for another Entry.
	IsSessionInvalid bool `json:",omitzero"`
	// IsExpired says that the call's context, or that of its Term, was done before the call.
	IsExpired bool       `json:",omitzero"`
	Outcome   string     `json:",omitzero"`
	Class     ErrorClass `json:",omitzero"`
	// Value is Result.Value: the Count that Apply returned.
	Index, Term, Value uint64 `json:",omitzero"`
	CommitIndex        uint64 `json:",omitzero"`
	// Count and Digest are the local state: the number of applied entries, and a hash of their sequence.
	Count, Digest uint64 `json:",omitzero"`
	// IsUnverified says that the state is still that of a Load. It may be from another log, and then must serve nothing.
	IsUnverified bool `json:",omitzero"`
	// VoterCount and IsDiverged describe the status of a Watched.
	VoterCount int  `json:",omitzero"`
	IsDiverged bool `json:",omitzero"`

	Before, After Resources `json:",omitzero"`
	Rule          string    `json:",omitzero"`
	// Text is the error of a call, or a description.
	Text string `json:",omitzero"`
}

// String returns the event as it appears in a record.
func (e *Event) String() string {
	line, _ := json.Marshal(e) // an Event has no field that can fail to encode
	return string(line)
}

// Writer appends events to a file without buffering, so that they survive a kill. It is safe for concurrent use.
type Writer struct{ file *os.File }

// NewWriter creates the file at path.
func NewWriter(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o600)
	return &Writer{file: file}, err
}

// Write appends event. It panics on an error, because an incomplete record proves nothing.
func (w *Writer) Write(event Event) {
	if _, err := w.file.WriteString(event.String() + "\n"); err != nil {
		panic(err)
	}
}

// Close closes the file.
func (w *Writer) Close() error { return w.file.Close() }

// ReadFile returns the events in the file at path, except for a last one that a kill has truncated.
func ReadFile(path string) ([]*Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var events []*Event
	for decoder := json.NewDecoder(file); ; {
		event := new(Event)
		if err := decoder.Decode(event); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: event %d: %w", path, len(events)+1, err)
		}
		events = append(events, event)
	}
}
