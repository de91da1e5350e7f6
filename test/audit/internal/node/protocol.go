//go:build linux

// Package node is the audit's host process: a termraft host with a state machine, clients, leader jobs and injectable
// faults. It reads a Config and then Commands from standard input, and writes Replies to standard output.
package node

import (
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// Settings are the same for all hosts of a run.
type Settings struct {
	ClusterID              string
	ElectionTimeout        time.Duration
	Peers                  map[termraft.HostID]string
	SnapshotPaddingBytes   int
	SnapshotLogBytes       int
	MaxPendingBytes        int
	MaxPayloadBytes        int
	DisableLeaderBalancing bool
	RejoinsAtNewAddress    bool
	// Authority is the key pair of the certificate authority. If it is empty, the hosts use plaintext.
	Authority certs.KeyPair
	// CallInterval is the mean pause of a client or a job between two calls.
	CallInterval time.Duration
	// PersistentGroups has the bit 1<<id set for each group with a PersistentStateMachine.
	PersistentGroups uint64
	// IsManaged says that the cluster places its groups, and that hosts join and leave.
	IsManaged bool
	// HasLatencies makes the connections follow Links.Latencies.
	HasLatencies bool
	// MaxEntryBytes, if set, replaces record.MaxEntryBytes.
	MaxEntryBytes int
	// UsesDefaultIO leaves Config.FS and Config.Dial unset. Disk and network faults then have no effect.
	UsesDefaultIO bool
}

// IsPersistent reports whether group has a PersistentStateMachine.
func (s Settings) IsPersistent(group termraft.GroupID) bool { return s.PersistentGroups>>group&1 != 0 }

// getDeadHostTimeout is so short in a managed cluster that some transient faults begin a repair.
func (s Settings) getDeadHostTimeout() time.Duration {
	if s.IsManaged {
		return 5 * s.ElectionTimeout
	}
	return 0
}

// Config configures one process.
type Config struct {
	Settings
	Host termraft.HostID
	Boot uint64
	// InitialVoters has an element for each group that the process starts with.
	InitialVoters map[termraft.GroupID][]termraft.HostID
	// LinkDirectory is an empty directory on the filesystem of DataDirectory, for the power loss model.
	DataDirectory, LinkDirectory, RecordPath string
	Links                                    Links
	DatabaseDirectory, RemoteAddress, Zone   string
	// IsDowngraded sets the AppVersion to zero instead of Boot.
	IsDowngraded bool
	// LosePowerAtOpen makes the power fail during or just after termraft.Open.
	LosePowerAtOpen bool
	// IsQuiet is the initial state of SetQuiet.
	IsQuiet bool
	// JoinsOnDemand makes the process start its stored groups, and others through Config.OnUnknownGroup.
	JoinsOnDemand bool
	// Offline, if set, replaces the host by an operation on its directory.
	Offline *OfflineOperation
}

// Action names a Command that is not a single library call.
type Action string

// The actions. Those that inject a lasting fault take Command.IsEnabled.
const (
	GetStatus      Action = "get status"
	GetResources   Action = "get resources"
	SetLinks       Action = "set links"
	SetMaxPayload  Action = "set max payload" // to Command.Bytes; zero suspends the clients
	SetQuiet       Action = "set quiet"       // ends the calls of clients and jobs, and suspends them
	StartGroup     Action = "start group"     // with Command.InitialVoters, unless it runs or was deleted
	StallDisk      Action = "stall disk"
	FailDisk       Action = "fail disk"
	BlockApply     Action = "block apply"
	BlockJobs      Action = "block jobs"
	Drain          Action = "drain"
	LosePower      Action = "lose power"
	TakeSnapshot   Action = "take snapshot"
	SlowDisk       Action = "slow disk"    // delays each sync by ET/6
	BlockGroup     Action = "block group"  // is BlockApply for Command.Group alone
	Flood          Action = "flood"        // of proposals of up to Command.Bytes; zero ends it
	WriteBackup    Action = "write backup" // of Command.Group, to Command.Path
	DeleteGroup    Action = "delete group"
	StopGroup      Action = "stop group"       // until StartGroup
	PanicInApply   Action = "panic in apply"   // at the next entry of Command.Group
	SetPeerAddress Action = "set peer address" // of Command.Target, to Command.Address
	InitCluster    Action = "init cluster"
	RebuildCatalog Action = "rebuild catalog"

	CorruptState      Action = "corrupt state" // at the next entry of Command.Group
	RebuildReplica    Action = "rebuild replica"
	RequireAppVersion Action = "require app version"
	CreateGroup       Action = "create managed group"
	ManageGroup       Action = "manage group"
	DestroyGroup      Action = "destroy group"
	RestoreGroup      Action = "restore group" // from Command.Path, on Command.InitialVoters
	Decommission      Action = "decommission"  // Command.Target
	LocateGroup       Action = "locate group"
	DescribePlacement Action = "describe placement"
	ListGroups        Action = "list groups"
)

// Command is a request of the controller. It has either an Action or an Operation.
type Command struct {
	ID                        uint64
	Action                    Action
	Operation                 record.Operation
	Group                     termraft.GroupID
	Target, Replacement       termraft.HostID
	InitialVoters, LostHosts  []termraft.HostID
	Client                    termraft.ClientID
	Sequence, Entry, UsedTerm uint64
	Bytes                     int
	Path, Address             string
	// IsFenced makes a membership call use the current Term, if the replica leads.
	IsFenced         bool
	IsSessionInvalid bool // see record.Event
	Window           int  // of RegisterClient; the default is 1
	IsEnabled        bool
	Links            Links
}

// Reply answers the Command with the same ID.
type Reply struct {
	ID           uint64
	Error        string
	Causes       Causes // of Error
	Client       termraft.ClientID
	Status       termraft.Status // without Err, which is in StatusError
	StatusError  string
	StatusCauses Causes
	DiskError    string    // Stats.DiskErr
	Observers    Observers // sampled after Status
	Resources    record.Resources
	Backup       termraft.BackupGroup
	Location     termraft.GroupLocation
	Placement    termraft.PlacementStatus
	StoredGroups []termraft.GroupID
}
