package termraft

import (
	"context"
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/transport"
)

// HostState is the standing of a host in the catalog. It does not say whether the host is running.
type HostState string

// The states of a host.
const (
	// HostActive says that the host has registered.
	HostActive = HostState(catalogstate.HostActive)
	// HostAwaited says that a new catalog creates no group until the host has reported which groups it stores.
	HostAwaited = HostState(catalogstate.HostAwaited)
	// HostLost says that the host's data was given up, by [Host.DeclareHostLost] or [RecoverDataDir].
	HostLost = HostState(catalogstate.HostLost)
	// HostDecommissioned says that [Host.DecommissionHost] has retired the host.
	HostDecommissioned = HostState(catalogstate.HostDecommissioned)
)

// ClusterHost is the catalog's record of one host.
type ClusterHost struct {
	ID    HostID    `json:"id"`
	State HostState `json:"state"`
	// Address, Zone and Metadata come from the host's [Config].
	Address            string            `json:"address,omitempty"`
	Zone               string            `json:"zone,omitempty"`
	Metadata           map[string]string `json:"metadata,omitempty"`
	MaxProtocolVersion uint64            `json:"max_protocol_version,omitempty"`
}

// ClusterStatus describes a cluster.
type ClusterStatus struct {
	// Incarnation separates clusters that have the same cluster id. It is zero until this host is initialized.
	Incarnation uint64 `json:"incarnation,string"`
	// PartialReason, if set, says why the catalog has not answered. The other fields are then this host's last
	// knowledge, and Groups lists only its own groups.
	PartialReason      string        `json:"partial_reason,omitempty"`
	Catalog            GroupLocation `json:"catalog"`
	MinProtocolVersion uint64        `json:"min_protocol_version"`
	// Hosts and Groups ascend by id.
	Hosts  []ClusterHost   `json:"hosts"`
	Groups []GroupLocation `json:"groups"`
}

// DescribeCluster returns the hosts and groups of the cluster, within two election timeouts. If the catalog does not
// answer, the result is partial and says so. It fails only if ctx is done or the host is closed.
func (h *Host) DescribeCluster(ctx context.Context) (ClusterStatus, error) {
	status, _, err := h.describeCluster(ctx)
	return status, err
}

// describeCluster also returns the records from which Groups is derived.
func (h *Host) describeCluster(ctx context.Context) (ClusterStatus, []*catalogstate.GroupRecord, error) {
	callContext, cancel := h.limitContext(ctx)
	defer cancel()
	records, err := h.callAgent(callContext, func(agent *catalog.Agent) *catalog.Call { return agent.Synchronize(true) })
	if err != nil && !errors.Is(err, ErrTimeout) {
		return ClusterStatus{}, nil, wrapError(err, "describe cluster %q", h.config.ClusterID)
	}
	var known catalog.Description
	h.agent.Use(func(agent *catalog.Agent) { known = agent.Describe() })
	status := ClusterStatus{
		Incarnation: known.Incarnation, Catalog: describeLocation(CatalogGroupID, &known.Catalog),
		MinProtocolVersion: max(transport.OldestProtocolVersion, h.GetMinProtocolVersion()),
	}
	if err != nil {
		status.PartialReason = err.Error()
		records = known.LocalGroups
	}
	h.addRecords(&status, known.Hosts, records)
	return status, records, nil
}

func (h *Host) addRecords(s *ClusterStatus, hosts []catalogstate.HostRecord, groups []*catalogstate.GroupRecord) {
	for _, record := range hosts {
		s.Hosts = append(s.Hosts, h.describeHostRecord(record))
	}
	for _, record := range groups {
		if record.State == catalogstate.GroupCreated {
			s.Groups = append(s.Groups, describeRecord(record))
		}
	}
}

// CatalogStatus is what one host knows about the catalog, without asking it.
type CatalogStatus struct {
	// Initialized says that the host has joined its cluster.
	Initialized bool
	// Decommissioned says that the other hosts refuse this one permanently; see [Host.DecommissionHost].
	Decommissioned bool
	// Incarnation is as in [ClusterStatus].
	Incarnation uint64
	// Replica is the status of this host's replica of the catalog, or nil if it is no member.
	Replica *Status
	// HasManagedReplicas says that this host is a member of a managed group; see [Placement].
	HasManagedReplicas bool
	// RepairPaused is as in [PlacementStatus], but is set only on the host that leads the catalog.
	RepairPaused bool
	// Err says why the host is not initialized, why the catalog does not answer it, or why no group can be created.
	Err error
}

// GetCatalogStatus returns this host's view of the catalog. It sends no message.
func (h *Host) GetCatalogStatus() CatalogStatus {
	var status CatalogStatus
	h.agent.Use(func(agent *catalog.Agent) {
		status.Initialized, status.Err = agent.GetHealth()
		status.Decommissioned = agent.IsDecommissioned()
		status.Incarnation = agent.GetIncarnation()
		status.HasManagedReplicas = agent.HasManagedReplicas()
		status.RepairPaused = agent.IsRepairPaused()
	})
	for _, group := range h.listCatalogRuns() {
		if group.replica.IsMember() {
			status.Replica = new(group.Status())
		}
	}
	return status
}
