// Package catalogstate is the state machine of the catalog: its records, the commands that change them, and the queries that
// read them. It knows nothing about the hosts' agents. Replicas of two releases apply one log, so a changed rule needs a
// condition on Versioning. The names of the JSON fields, and the Go names of GroupRecord's fields, are stored.
package catalogstate

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// HostState is a host's standing in the catalog.
type HostState string

// The states of a host.
const (
	HostAwaited        HostState = "awaited" // named by another host, and has not reported its groups
	HostActive         HostState = "active"
	HostLost           HostState = "lost"
	HostDecommissioned HostState = "decommissioned"
)

// HostSettings is what a host says about itself.
type HostSettings struct {
	Address            string            `json:"address,omitempty"`
	Zone               string            `json:"zone,omitempty"`
	Metadata           map[string]string `json:"metadata,omitempty"`
	MaxProtocolVersion uint64            `json:"max_protocol,omitempty"`
	// StartsGroups says that the program starts the groups that are added to the host.
	StartsGroups bool `json:"starts_groups,omitempty"`
	IsSpare      bool `json:"spare,omitempty"`
}

// IsEqualTo reports whether all fields are equal.
func (s *HostSettings) IsEqualTo(other *HostSettings) bool {
	return s.Address == other.Address && s.Zone == other.Zone && maps.Equal(s.Metadata, other.Metadata) &&
		s.MaxProtocolVersion == other.MaxProtocolVersion && s.StartsGroups == other.StartsGroups && s.IsSpare == other.IsSpare
}

// Exclusion says under which condition the other hosts refuse a host.
type Exclusion struct {
	// LostAt excludes a directory that joined the cluster before it.
	LostAt           wire.CatalogStamp `json:"lost_at,omitzero"`
	IsDecommissioned bool              `json:"decommissioned,omitempty"`
}

// Merge makes e exclude every directory that other does.
func (e *Exclusion) Merge(other Exclusion) {
	e.IsDecommissioned = e.IsDecommissioned || other.IsDecommissioned
	if other.LostAt.IsNewerThan(e.LostAt) {
		e.LostAt = other.LostAt
	}
}

// HostRecord is the catalog's record of one host.
type HostRecord struct {
	ID    wire.HostID `json:"id"`
	State HostState   `json:"state"`
	HostSettings
	Exclusion
	HostPlacement
	// JoinedAt changes when the host's directory is emptied.
	JoinedAt wire.CatalogStamp `json:"joined_at,omitzero"`
	// SeenByLineage is the lineage of the last catalog that has had a registration from the host.
	SeenByLineage uint64 `json:"seen_by,omitempty"`
	// IsVacated says that the host has been removed from its last group, so that it may be switched off.
	IsVacated bool   `json:"vacated,omitempty"`
	Version   uint64 `json:"version"` // of the state, at the record's last change
	// BroadcastVersion is that of the last change which every host must store, or zero. A first registration is none.
	BroadcastVersion uint64 `json:"broadcast,omitempty"`
}

// GroupState is the phase of a group id.
type GroupState uint8

// The states of a group id.
const (
	GroupCreated GroupState = iota
	GroupPending            // some initial voter has not enrolled
	GroupDestroyed
)

// Enrollment offers a durable replica id, whose log is empty, for the first entry of a group with Voters.
type Enrollment struct {
	Group      wire.GroupID   `json:"group"`
	Host       wire.HostID    `json:"host"`
	Replica    wire.ReplicaID `json:"replica"`
	Voters     []wire.HostID  `json:"voters"`
	Generation uint64         `json:"generation,omitempty"` // of the record
	// JoinedAt identifies the directory that stores Replica.
	JoinedAt wire.CatalogStamp `json:"joined_at,omitzero"`
	// MinTerm is the least first term of the group. It is set if the catalog may have forgotten an earlier one.
	MinTerm uint64 `json:"min_term,omitempty"`
	// VoterCount becomes that of the group, unless a request has created it.
	VoterCount int `json:"voter_count,omitempty"`
}

// GroupRecord is the catalog's record of one group id. A record is immutable: a change replaces it.
type GroupRecord struct {
	ID    wire.GroupID `json:"id"`
	State GroupState   `json:"state,omitempty"`
	// Generation rises with each request to create or destroy the group. Those are compare-and-set operations on it,
	// so that a delayed duplicate has no effect.
	Generation uint64 `json:"generation,omitempty"`
	Version    uint64 `json:"version"` // of the state, at the record's last change
	// Members is a hint, except while Replicas is set.
	Members
	// MinTerm is the least first term of a requested group. A request leaves Term alone, which orders the reports.
	MinTerm uint64 `json:"min_term,omitempty"`
	GroupPlacement
	LeaderPreference
	// Replicas holds the ids of the initial voters until a replica reports a committed entry.
	Replicas []wire.ReplicaID `json:"replicas,omitempty"`
	GroupRestore
	// FormerOthers lists the learners and non-voters that were removed by hand. Such a host may have an empty replica
	// that no message has reached.
	FormerOthers []wire.HostID `json:"former_others,omitempty"`
	// FormerVoterCount is the VoterCount of the destroyed group with this id. A restore of that group keeps it.
	FormerVoterCount int `json:"former_voter_count,omitempty"`
	// RequestedVoters and RequestID are those of the last request to create the group.
	RequestedVoters []wire.HostID `json:"requested,omitempty"`
	RequestID       uint64        `json:"request,omitempty"`
	Enrollments     []Enrollment  `json:"enrollments,omitempty"`
	// DestroyedLineages tells hosts that return later what to delete. Only it and Departed delete data.
	DestroyedLineages []uint64 `json:"destroyed,omitempty"`
}

// Members describes one membership of a group.
type Members struct {
	Lineage uint64 `json:"lineage,omitempty"` // zero if only a tombstone is known
	// Index is zero unless the membership is known to be committed.
	Index  uint64        `json:"index,omitempty"`
	Term   uint64        `json:"term,omitempty"`
	Voters []wire.HostID `json:"voters,omitempty"`
	// Others holds the hosts of Learners and NonVoters, and the outgoing voters.
	Others    []wire.HostID  `json:"others,omitempty"`
	Learners  []wire.Learner `json:"learners,omitempty"`
	NonVoters []wire.HostID  `json:"non_voters,omitempty"`
	// These are the fields of wire.Membership. Only a finalized cluster sets them.
	PinnedAt        wire.Position `json:"pinned_at,omitzero"`
	RemovedHosts    []wire.HostID `json:"removed_hosts,omitempty"`
	ManualLearners  []wire.HostID `json:"manual_learners,omitempty"`
	NonVoterAddedAt wire.Position `json:"non_voter_added_at,omitzero"`
}

// DescribeMembership returns the Members of membership. Only a committed one has an Index and describes manual changes.
func DescribeMembership(membership *wire.Membership, isCommitted bool) Members {
	members := Members{
		Lineage: membership.Lineage, Term: membership.Position.Term, Learners: membership.Learners,
		NonVoters: membership.NonVoters,
	}
	if isCommitted {
		members.Index = membership.Position.Index
		members.PinnedAt, members.RemovedHosts = membership.PinnedAt, membership.RemovedHosts
		members.ManualLearners, members.NonVoterAddedAt = membership.ManualLearners, membership.NonVoterAddedAt
	}
	for _, host := range membership.ListHosts() {
		if slices.ContainsFunc(membership.Voters, func(voter wire.Member) bool { return voter.Host == host }) {
			members.Voters = append(members.Voters, host)
		} else {
			members.Others = append(members.Others, host)
		}
	}
	return members
}

// ListHosts returns the voters, then the other members.
func (m *Members) ListHosts() []wire.HostID { return slices.Concat(m.Voters, m.Others) }

// GetPosition returns Index and Term.
func (m *Members) GetPosition() wire.Position { return wire.Position{Index: m.Index, Term: m.Term} }

// HasHost reports whether host is a member of any kind.
func (m *Members) HasHost(host wire.HostID) bool {
	return slices.Contains(m.Voters, host) || slices.Contains(m.Others, host)
}

// FindEnrollment returns the enrollment of host, or nil.
func (r *GroupRecord) FindEnrollment(host wire.HostID) *Enrollment {
	for i := range r.Enrollments {
		if r.Enrollments[i].Host == host {
			return &r.Enrollments[i]
		}
	}
	return nil
}

// IsUnused reports whether the catalog knows of no group that has had the id.
func (r *GroupRecord) IsUnused() bool {
	return r.State == GroupPending && r.Term == 0 && r.MinTerm == 0
}

// HasWithdrawnFrom reports whether any request to create the group on host has been destroyed or replaced.
func (r *GroupRecord) HasWithdrawnFrom(host wire.HostID) bool {
	isElsewhere := r.Generation > 1 && !r.HasHost(host) && !slices.Contains(r.RequestedVoters, host)
	return r.State == GroupDestroyed || isElsewhere
}

// BuildFirstEntry returns the membership with which the group's log begins. Replicas must be set.
func (r *GroupRecord) BuildFirstEntry() *wire.Membership {
	membership := &wire.Membership{Position: wire.Position{Index: 1, Term: r.Term}, Lineage: r.Lineage}
	for i, host := range r.Voters {
		membership.Voters = append(membership.Voters, wire.Member{Host: host, Replica: r.Replicas[i]})
	}
	return membership
}

// DescribeWait returns why a pending group with voters has not been created.
func (r *GroupRecord) DescribeWait(voters []wire.HostID) error {
	var missingHosts []wire.HostID
	for _, host := range voters {
		if enrollment := r.FindEnrollment(host); enrollment == nil {
			missingHosts = append(missingHosts, host)
		} else if !slices.Equal(enrollment.Voters, voters) {
			return fmt.Errorf("host %d was started with different InitialVoters for this group: %v, not %v",
				host, enrollment.Voters, voters)
		}
	}
	err := fmt.Errorf("the group is created once all its initial voters run it; waiting for hosts %v", missingHosts)
	if len(r.DestroyedLineages) > 0 {
		return fmt.Errorf("%w; one that stores an earlier group with this id, which a rebuilt catalog has forgotten, "+
			"keeps that replica until Host.DeleteGroup", err)
	}
	return err
}

// NeedsReconstruction reports whether a catalog with lineage may lack groups that exist. Only an initialization draws a lineage
// whose counter is zero.
func NeedsReconstruction(lineage uint64) bool { return lineage>>wire.LineageCounterShift > 0 }

// SortHosts sorts hosts in place and drops duplicates.
func SortHosts(hosts []wire.HostID) []wire.HostID {
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
