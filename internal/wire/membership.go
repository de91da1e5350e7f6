package wire

import "slices"

// Member is a voter: one replica on one host.
type Member struct {
	Host    HostID
	Replica ReplicaID
}

// Learner is a host that receives the log and is promoted once it has caught up. Its replica id is bound at promotion.
type Learner struct {
	Host     HostID
	Replaces HostID // the voter that the promotion removes, or zero
}

// Membership is a group's configuration. It is immutable, and takes effect when its entry is appended.
type Membership struct {
	Position Position // of the entry that holds it
	Lineage  uint64   // random, drawn at creation: separates two groups with one GroupID
	Voters   []Member
	Outgoing []Member // the previous voters, during joint consensus only
	Learners []Learner
	// NonVoters receive the log, and are never promoted.
	NonVoters []HostID
	// Destroyed marks the group's last membership, after which it accepts no proposal and serves no read.
	Destroyed bool
	// PinnedAt is the position of the last manual change, or zero. The catalog pins the group when it sees a newer one.
	PinnedAt Position
	// NonVoterAddedAt is set instead of PinnedAt for a manual change that adds a non-voter, and demotes no member. The
	// catalog then only drops the voters that a placement has requested, since no other move promotes a non-voter.
	NonVoterAddedAt Position
	// RemovedHosts holds the hosts that manual changes have last removed or made non-voters, in that order.
	RemovedHosts []HostID
	// ManualLearners holds the hosts of those Learners that manual changes have named.
	ManualLearners []HostID
	// RecoveredAfter is the last entry that the latest recovery has kept of the earlier lineage, or zero.
	RecoveredAfter Position
	// UnknownFields holds the ignorable tagged fields of a later build, so that all replicas encode the same bytes.
	UnknownFields string
}

// IsJoint reports whether decisions need a majority of both Voters and Outgoing.
func (m *Membership) IsJoint() bool { return len(m.Outgoing) > 0 }

// HasVoter reports whether member is in Voters or Outgoing.
func (m *Membership) HasVoter(member Member) bool {
	return slices.Contains(m.Voters, member) || slices.Contains(m.Outgoing, member)
}

// HasHost reports whether host is a voter, a learner or a non-voter.
func (m *Membership) HasHost(host HostID) bool { return slices.Contains(m.ListHosts(), host) }

// ListHosts returns the hosts of all members, sorted and without duplicates.
func (m *Membership) ListHosts() []HostID {
	hosts := make([]HostID, 0, len(m.Voters)+len(m.Outgoing)+len(m.Learners)+len(m.NonVoters))
	hosts = append(hosts, m.NonVoters...)
	for _, member := range m.Voters {
		hosts = append(hosts, member.Host)
	}
	for _, member := range m.Outgoing {
		hosts = append(hosts, member.Host)
	}
	for _, learner := range m.Learners {
		hosts = append(hosts, learner.Host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// Markers extend the list of learners. No host has the id zero, so format 1 memberships decode unchanged.
var (
	destroyedMarker = Learner{Replaces: 1} // encodes Membership.Destroyed
	nonVotersMarker = Learner{Replaces: 2} // precedes Membership.NonVoters
)

// AppendTo appends the encoding of m to buffer.
func (m *Membership) AppendTo(buffer []byte) []byte {
	fields := NewFieldEncoder(buffer)
	m.visitFields(&fields)
	buffer = AppendFixed64(m.Position.AppendTo(fields.FinishList()), m.Lineage)
	for _, members := range [][]Member{m.Voters, m.Outgoing} {
		buffer = AppendUvarint(buffer, uint64(len(members)))
		for _, member := range members {
			buffer = AppendFixed64(AppendUvarint(buffer, member.Host), member.Replica)
		}
	}
	learners := m.Learners
	if m.Destroyed {
		learners = append(slices.Clip(learners), destroyedMarker)
	}
	if len(m.NonVoters) > 0 {
		learners = append(slices.Clip(learners), nonVotersMarker)
	}
	for _, host := range m.NonVoters {
		learners = append(learners, Learner{Host: host})
	}
	buffer = AppendUvarint(buffer, uint64(len(learners)))
	for _, learner := range learners {
		buffer = AppendUvarint(AppendUvarint(buffer, learner.Host), learner.Replaces)
	}
	return buffer
}

// DecodeMembership reads a Membership. The result does not alias the decoder's input.
func DecodeMembership(d *Decoder) *Membership {
	m := &Membership{}
	d.ReadFields(m.visitFields)
	m.Position, m.Lineage = DecodePosition(d), d.ReadFixed64()
	for _, members := range []*[]Member{&m.Voters, &m.Outgoing} {
		for range d.ReadCount(9) {
			*members = append(*members, Member{Host: HostID(d.ReadUvarint()), Replica: ReplicaID(d.ReadFixed64())})
		}
	}
	isNonVoter := false
	for range d.ReadCount(2) {
		learner := Learner{Host: HostID(d.ReadUvarint()), Replaces: HostID(d.ReadUvarint())}
		switch {
		case learner == destroyedMarker:
			m.Destroyed = true
		case learner == nonVotersMarker:
			isNonVoter = true
		case isNonVoter:
			m.NonVoters = append(m.NonVoters, learner.Host)
		default:
			m.Learners = append(m.Learners, learner)
		}
	}
	return m
}

// ChangeKind selects the operation of a MembershipChange.
type ChangeKind uint8

// The membership operations.
const (
	ChangeAdd         ChangeKind = iota + 1 // add Host as a learner that replaces Replaces, if that is not zero
	ChangeRemove                            // remove Host
	ChangePromote                           // make every caught-up learner and every caught-up new replica id a voter
	ChangeDestroy                           // set Membership.Destroyed
	ChangeAddNonVoter                       // make Host a non-voter, whatever it was before
)

// MembershipChange is a request from which the leader computes the next Membership.
type MembershipChange struct {
	Kind           ChangeKind
	Host, Replaces HostID
	// BaseIndex, if set, makes the change invalid unless the latest membership has that index.
	BaseIndex uint64
	// IsManual makes the change set Membership.PinnedAt or NonVoterAddedAt, even if it has no other effect.
	IsManual bool
}

// AppendTo appends the encoding of m to buffer.
func (m MembershipChange) AppendTo(buffer []byte) []byte {
	buffer = AppendUvarint(append(buffer, byte(m.Kind)), m.Host)
	fields := NewFieldEncoder(AppendUvarint(AppendUvarint(buffer, m.Replaces), m.BaseIndex))
	m.visitFields(&fields)
	return fields.FinishList()
}

// DecodeMembershipChange reads a MembershipChange, which extends to the end of the input.
func DecodeMembershipChange(d *Decoder) MembershipChange {
	m := MembershipChange{
		Kind: ChangeKind(d.ReadUint8()), Host: HostID(d.ReadUvarint()), Replaces: HostID(d.ReadUvarint()),
		BaseIndex: d.ReadUvarint(),
	}
	d.ReadFields(m.visitFields)
	return m
}
