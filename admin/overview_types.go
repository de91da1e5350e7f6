package admin

import (
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// URLMetadataKey is the key of [termraft.Config].Metadata that holds the URL of a host's status page. The other hosts'
// pages link to it. A URL without a host name, such as "https://:7101/admin/", gets that of the host's peer address.
const URLMetadataKey = "admin_url"

// Overview is the response of /api/overview, and the content of the status page: the whole cluster, as far as it
// answers one host.
type Overview struct {
	ClusterID string `json:"cluster_id"`
	// HostID is the host that has asked the others.
	HostID termraft.HostID `json:"host_id"`
	// Time is the end of the survey. A cluster of 100 hosts or more reuses one for 5 s for each 100.
	Time time.Time `json:"time"`
	// Healthy and Problems are as in [Status].
	Healthy  bool      `json:"healthy"`
	Problems []Problem `json:"problems"`
	Catalog  Catalog   `json:"catalog"`
	// PartialReason is as in [termraft.ClusterStatus].
	PartialReason string `json:"partial_reason,omitempty"`
	// MayLackGroups says that no replica of the catalog has answered, so a group without a reachable member is unknown.
	MayLackGroups bool `json:"may_lack_groups,omitempty"`
	// HostCount leaves out the decommissioned hosts, and those with IsAddressOnly.
	HostCount          int `json:"host_count"`
	ReachableHostCount int `json:"reachable_host_count"`
	GroupCount         int `json:"group_count"`
	// LeaderCount counts the groups that have a leader.
	LeaderCount int     `json:"leader_count"`
	EntryRate   float64 `json:"entry_rate"`
	// Placement is nil without the catalog.
	Placement *PlacementSummary `json:"placement,omitempty"`
	// Hosts and Groups are the requested pages. MatchCount counts the groups that match the query's filters.
	Hosts      []OverviewHost  `json:"hosts"`
	MatchCount int             `json:"match_count"`
	Groups     []OverviewGroup `json:"groups"`

	hostRowCount int // on all pages
}

// OverviewHost is one host of the cluster.
type OverviewHost struct {
	termraft.ClusterHost
	// Reachable, Refusal and LastContact are as in [termraft.SurveyedHost].
	Reachable   bool      `json:"reachable"`
	Refusal     string    `json:"refusal,omitempty"`
	LastContact time.Time `json:"last_contact,omitzero"`
	// IsAddressOnly says that only the address book has the id: no such host has joined, answers or is a member.
	IsAddressOnly bool `json:"address_only,omitempty"`
	// Notes holds short descriptions of whatever is unusual, such as "draining".
	Notes        []string `json:"notes,omitempty"`
	AppVersion   uint64   `json:"app_version"`
	LeaderCount  int      `json:"leader_count"`
	ReplicaCount int      `json:"replica_count"`
	MaxLag       uint64   `json:"max_lag"`
	// Load is zero if the host has not reported.
	Load termraft.HostLoad `json:"load,omitzero"`
}

// OverviewGroup is one group, from the reports of all its replicas.
type OverviewGroup struct {
	ID termraft.GroupID `json:"id"`
	// Leader is zero if no reachable replica knows one.
	Leader      termraft.HostID `json:"leader"`
	Term        uint64          `json:"term"`
	CommitIndex uint64          `json:"commit_index"`
	// VoterCount is that of a managed group, and zero for any other.
	VoterCount int `json:"voter_count,omitempty"`
	// EntryRate is that of the leader, or of the most recent replica. ApplyUtilization and Lag are the members' largest.
	EntryRate        float64          `json:"entry_rate"`
	ApplyUtilization float64          `json:"apply_utilization"`
	Lag              uint64           `json:"lag"`
	Members          []OverviewMember `json:"members"`
	Problems         []ProblemKind    `json:"problems,omitempty"`
	// Jobs holds the jobs of the replica on the host that has asked.
	Jobs []Job `json:"jobs,omitempty"`
}

// OverviewMember is one host of a group. Its Lag counts the committed entries that it has yet to apply.
type OverviewMember struct {
	Member
	// Error says why the replica of a reachable host does not serve or vote.
	Error string `json:"error,omitempty"`
}
