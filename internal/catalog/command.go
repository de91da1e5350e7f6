package catalog

import (
	"encoding/json"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// command is one entry of the catalog's log. Applying it again, at any later time, does no harm.
type command struct {
	Host wire.HostID `json:"host"`
	// The server sets CatalogLineage and CatalogHosts from its membership, and Random for the lineages of new groups.
	CatalogLineage uint64        `json:"catalog_lineage"`
	CatalogHosts   []wire.HostID `json:"catalog_hosts"`
	Random         uint64        `json:"random"`
	versioning

	// Import precedes the first command with a CatalogLineage.
	Import *recordImport `json:"import,omitempty"`
	// HasUnlistedGroups sets that of stateContent.
	HasUnlistedGroups bool `json:"unlisted_groups,omitempty"`

	Reports      []report         `json:"reports,omitempty"`
	Registration *registration    `json:"registration,omitempty"`
	Condition    *conditionReport `json:"condition,omitempty"`
	Actions      []action         `json:"actions,omitempty"`
	Enrollments  []Enrollment     `json:"enrollments,omitempty"`
}

func (c *command) isEmpty() bool {
	return c.Registration == nil && c.Condition == nil && len(c.Reports)+len(c.Actions)+len(c.Enrollments) == 0
}

// prepareProposal makes call propose c on this host's replica of the catalog.
func (a *Agent) prepareProposal(call *request.Request, c command) {
	c.CatalogLineage = a.stored.Catalog.Lineage
	c.CatalogHosts = a.listCatalogHosts()
	c.Random = a.config.Random.Uint64()
	reportedVersion := c.FinalizedVersion
	c.versioning = a.getVersioning()
	c.FinalizedVersion = max(c.FinalizedVersion, reportedVersion)
	call.Kind = request.KindPropose
	call.Data = encodeJSON(&c)
}

// listCatalogHosts returns the hosts of the known and of the latest membership of this host's replica of the catalog.
func (a *Agent) listCatalogHosts() []wire.HostID {
	return sortHosts(append(a.stored.Catalog.ListHosts(), a.server.group.GetView().Membership.ListHosts()...))
}

// report describes a stored replica. A tombstone has no Members.
type report struct {
	Group wire.GroupID `json:"group"`
	Members
	IsDestroyed bool `json:"destroyed,omitempty"`
	// IsOmitted says that the backups of a restore lack the group. Members then holds only the least term of a successor.
	IsOmitted bool `json:"omitted,omitempty"`
	// VoterCount becomes that of a group that the catalog lacks. Only a restored cluster sets it, which is finalized.
	VoterCount int `json:"voter_count,omitempty"`
	// LeaderZones is from a backup too.
	LeaderZones []string `json:"leader_zones,omitempty"`
}

// registration says that the host has reported all its stored replicas.
type registration struct {
	HostSettings
	JoinedAt wire.CatalogStamp `json:"joined_at,omitzero"`
	Version  uint64            `json:"version"` // of the last answer that the host has stored
	// Named lists the other hosts that the host knows to be part of the cluster. It is sent only during a fill.
	Named []HostRecord `json:"named,omitempty"`
}

type actionKind string

const (
	actionCreate          actionKind = "create"
	actionDestroy         actionKind = "destroy"
	actionDeclareLost     actionKind = "declare_lost"
	actionDecommission    actionKind = "decommission"
	actionVacate          actionKind = "vacate"
	actionFinalizeUpgrade actionKind = "finalize_upgrade"
	actionPlace           actionKind = "place"
	actionConfirmRepair   actionKind = "confirm_repair"
	actionRecommission    actionKind = "recommission"
	actionSetLeaderZones  actionKind = "set_leader_zones"

	// These are the decisions of the placement job.
	actionSetAvailability actionKind = "set_availability"
	actionAssign          actionKind = "assign"
	actionMove            actionKind = "move"
)

// action is an operator's request, or a decision of the placement job.
type action struct {
	Kind  actionKind   `json:"kind"`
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

// encodeJSON encodes one of this package's types. They hold only integers, strings and collections, so it cannot fail.
func encodeJSON[T command | GroupRecord | message | stateContent | registryContent | handshakeInfo](value *T) []byte {
	data, _ := json.Marshal(value)
	return data
}
