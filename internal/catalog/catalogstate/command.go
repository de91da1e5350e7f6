package catalogstate

import (
	"encoding/json"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Command is one entry of the catalog's log. Applying it again, at any later time, does no harm.
type Command struct {
	Host wire.HostID `json:"host"`
	// The server sets CatalogLineage and CatalogHosts from its membership, and Random for the lineages of new groups.
	CatalogLineage uint64        `json:"catalog_lineage"`
	CatalogHosts   []wire.HostID `json:"catalog_hosts"`
	Random         uint64        `json:"random"`
	Versioning

	// Import precedes the first command with a CatalogLineage.
	Import *RecordImport `json:"import,omitempty"`
	// HasUnlistedGroups sets that of stateContent.
	HasUnlistedGroups bool `json:"unlisted_groups,omitempty"`

	Reports      []Report         `json:"reports,omitempty"`
	Registration *Registration    `json:"registration,omitempty"`
	Condition    *ConditionReport `json:"condition,omitempty"`
	Actions      []Action         `json:"actions,omitempty"`
	Enrollments  []Enrollment     `json:"enrollments,omitempty"`
}

// IsEmpty reports whether c has nothing to commit.
func (c *Command) IsEmpty() bool {
	return c.Registration == nil && c.Condition == nil && len(c.Reports)+len(c.Actions)+len(c.Enrollments) == 0
}

// Report describes a stored replica. A tombstone has no Members.
type Report struct {
	Group wire.GroupID `json:"group"`
	Members
	IsDestroyed bool `json:"destroyed,omitempty"`
	// IsOmitted says that the backups of a restore lack the group. Members then holds only the least term of a successor.
	IsOmitted bool `json:"omitted,omitempty"`
	// VoterCount becomes that of a group that the catalog lacks. Only a restored cluster sets it, which is finalized.
	VoterCount int `json:"voter_count,omitempty"`
	// LeaderZones is from a backup too.
	LeaderZones []string `json:"leader_zones,omitempty"`
	// LostHosts lists the hosts without which an operator has recovered the group. It is set only once protocol 7 is finalized.
	LostHosts []wire.HostID `json:"lost_hosts,omitempty"`
}

// Registration says that the host has reported all its stored replicas.
type Registration struct {
	HostSettings
	JoinedAt wire.CatalogStamp `json:"joined_at,omitzero"`
	Version  uint64            `json:"version"` // of the last answer that the host has stored
	// Named lists the other hosts that the host knows to be part of the cluster. It is sent only during a fill.
	Named []HostRecord `json:"named,omitempty"`
}

// ActionKind says what an Action does.
type ActionKind string

// The requests of operators.
const (
	ActionCreate          ActionKind = "create"
	ActionDestroy         ActionKind = "destroy"
	ActionDeclareLost     ActionKind = "declare_lost"
	ActionDecommission    ActionKind = "decommission"
	ActionVacate          ActionKind = "vacate"
	ActionFinalizeUpgrade ActionKind = "finalize_upgrade"
	ActionPlace           ActionKind = "place"
	ActionConfirmRepair   ActionKind = "confirm_repair"
	ActionRecommission    ActionKind = "recommission"
	ActionSetLeaderZones  ActionKind = "set_leader_zones"
)

// The decisions of the placement job.
const (
	ActionSetAvailability ActionKind = "set_availability"
	ActionAssign          ActionKind = "assign"
	ActionMove            ActionKind = "move"
)

// Action is an operator's request, or a decision of the placement job.
type Action struct {
	Kind  ActionKind   `json:"kind"`
	Host  wire.HostID  `json:"host,omitempty"`
	Group wire.GroupID `json:"group,omitempty"`
	// Generation, State and Lineage are those that the group's record must have. For a host's record, Generation is
	// its Version.
	Generation uint64     `json:"generation,omitempty"`
	State      GroupState `json:"state,omitempty"`
	Lineage    uint64     `json:"lineage,omitempty"`

	Voters    []wire.HostID `json:"voters,omitempty"`
	RequestID uint64        `json:"request,omitempty"`
	// MinTerm is the least first term of a group whose id has been used before.
	MinTerm uint64 `json:"min_term,omitempty"`

	// Since is the version of the state from which the action was derived. A later change of its subject voids it.
	Since        uint64                 `json:"since,omitempty"`
	VoterCount   int                    `json:"voter_count,omitempty"`
	Availability placement.Availability `json:"availability,omitempty"`
	Move         placement.Move         `json:"move,omitzero"`
	LeaderZones  []string               `json:"leader_zones,omitempty"`
}

// EncodeJSON encodes one of the catalog's types. They hold only integers, strings and collections, so it cannot fail.
func EncodeJSON[T any](value *T) []byte {
	data, _ := json.Marshal(value)
	return data
}

// ConditionReport is a host's condition, as of the catalog's version Since.
type ConditionReport struct {
	Condition *placement.Condition `json:"condition"`
	Since     uint64               `json:"since"`
}

// BuildAction returns an action that takes effect only if the record is still in the same state.
func (r *GroupRecord) BuildAction(kind ActionKind) *Action {
	return &Action{Kind: kind, Group: r.ID, Generation: r.Generation, State: r.State, Lineage: r.Lineage}
}

// MaxExchangeReplicas bounds a command to about 100 KiB.
const MaxExchangeReplicas = 1024
