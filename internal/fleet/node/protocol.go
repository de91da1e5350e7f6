// Package node is the program of a fleet's child processes: a host that runs the reference scheduler, a client that
// sends load, or the relay between zones. The parent on the same machine writes a Config and then Commands to the standard
// input, as JSON, and reads Messages from the standard output.
// The process exits when its standard input is closed.
package node

import (
	"syscall"

	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/internal/history"
)

// PowerLossSignal makes a host undo its unsynced writes and kill itself. The end of Run's context stops it gracefully.
const PowerLossSignal = syscall.SIGUSR1

// Addresses are the TCP addresses of a host.
type Addresses struct {
	// Peer is for the library's transport, and Client for the scheduler's pipelined protocol.
	Peer, Client string
	// Objects is for the classes of a scenario with state.
	Objects string `json:",omitempty"`
}

// Config describes one incarnation of a child process.
type Config struct {
	Scenario     *scenario.Scenario
	MachineCount int
	ClusterID    string
	// Host is the host's index, or history.NoHost in a client and in the relay.
	Host int
	// Incarnation differs for every process that the fleet starts.
	Incarnation int
	// Start is time 0 if the load has begun, and otherwise 0.
	Start history.Time

	Listen Addresses
	// RelayAddress is where the machine's relay listens, if the scenario has a delay between zones. IsRelay marks that process.
	RelayAddress string `json:",omitempty"`
	IsRelay      bool   `json:",omitempty"`
	// IsOffLoopback allows plaintext connections from other machines, unless the scenario has TLS.
	IsOffLoopback bool
	// AddressBook has the hosts that this process connects to.
	AddressBook map[int]Addresses
	Assignments []workload.Assignment
	// Class is the element of Scenario.ListLoadClasses that this process sends.
	Class int
	// IsPreviousRelease marks a host that the scenario's upgrade has not restarted yet.
	IsPreviousRelease bool

	DataDirectory, HistoryDirectory string
	// ProfilePrefix, if set, is the path of the CPU and heap profiles, without their suffixes.
	ProfilePrefix string
}

// Step is a stage of a run.
type Step string

// The steps, in the order of a run.
const (
	// StepInitialize initializes the cluster through host 0.
	StepInitialize Step = "initialize the cluster"
	// StepForm waits until the host's groups have leaders.
	StepForm Step = "form groups"
	// StepCreateObjects stores the scenario's state.
	StepCreateObjects Step = "create objects"
	// StepPrepare stores the ballast and registers the workers.
	StepPrepare Step = "prepare load"
	// StepSampleBefore samples the idle process.
	StepSampleBefore Step = "sample before the load"
	// StepConnect connects the workers' own clients, if the scenario asks for that before the load.
	StepConnect Step = "connect workers"
	// StepRenewLeases renews every lease, after a long wait for time 0.
	StepRenewLeases Step = "renew leases"
	// StepBegin starts the load and the faults.
	StepBegin Step = "begin load"
	// StepFinish waits for the end of the load and of its requests.
	StepFinish Step = "finish load"
	// StepAwaitMoves waits, on one host of a managed scenario, until no move is left.
	StepAwaitMoves Step = "finish moves"
	// StepSettle waits until the host's replicas are caught-up voters.
	StepSettle Step = "catch up"
	// StepSampleAfter samples the idle process.
	StepSampleAfter Step = "sample after the load"
)

// Command asks for one step, to be finished by Deadline. Start is time 0 from StepBegin on.
type Command struct {
	Step            Step
	Start, Deadline history.Time
}

// GeneratorLatenessName is the prefix of the extras for the time from a request's intended time until it was sent.
const GeneratorLatenessName = "generator_lateness"

// Progress has the cumulative counts of one incarnation of a process.
type Progress struct {
	Incarnation        int
	Offered, Committed int64
	Extras             []report.Extra
}

// HostStall is a stall that the process of Host has measured.
type HostStall struct {
	Host int
	history.Stall
}

// Message is one line of a child's output.
type Message struct {
	// CompletedStep answers a Command; Error is empty if the step succeeded.
	CompletedStep Step                  `json:",omitempty"`
	Error         string                `json:",omitempty"`
	Progress      *Progress             `json:",omitempty"`
	Sample        *report.Sample        `json:",omitempty"`
	Lateness      *report.PhaseLateness `json:",omitempty"`
	Stall         *HostStall            `json:",omitempty"`
	Violation     *history.Violation    `json:",omitempty"`
	// FinalGroups maps the sender of a managed scenario to the groups in which it votes at the end.
	FinalGroups map[int][]int `json:",omitempty"`
}
