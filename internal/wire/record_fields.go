package wire

// This file lists the tagged fields of each type. A new field is one more call, after the existing ones, with the next
// number of its type. docs/internals/wire-format.md says when a host may set it.

func (s *HardState) visitFields(c *FieldCodec) {
	VisitUvarint(c, Required(1), &s.Retention)
	c.VisitBool(Ignorable(2), &s.DatabaseTagged)
}

// HasFields reports whether the encoding of s has a tagged field.
func (s HardState) HasFields() bool {
	var c FieldCodec // it would escape in the function HasFields
	s.visitFields(&c)
	return len(c.output) > 0
}

func (m *Membership) visitFields(c *FieldCodec) {
	VisitUvarint(c, Required(1), &m.PinnedAt.Index)
	VisitUvarint(c, Required(2), &m.PinnedAt.Term)
	VisitList(c, Required(3), &m.RemovedHosts)
	VisitUvarint(c, Ignorable(4), &m.RecoveredAfter.Index)
	VisitUvarint(c, Ignorable(5), &m.RecoveredAfter.Term)
	VisitList(c, Required(6), &m.ManualLearners)
	VisitUvarint(c, Required(7), &m.NonVoterAddedAt.Index)
	VisitUvarint(c, Required(8), &m.NonVoterAddedAt.Term)
	c.PreserveUnknownFields(&m.UnknownFields)
}

// The tagged fields of a MembershipChange are sent to the leader, and are not stored.
func (m *MembershipChange) visitFields(c *FieldCodec) {
	c.VisitBool(Required(1), &m.IsManual)
}

// HasFields reports whether the encoding of s, which includes its membership, has a tagged field.
func (s Snapshot) HasFields() bool {
	return HasFields(s.visitFields) || HasFields(s.Membership.visitFields)
}

func (s *Snapshot) visitFields(c *FieldCodec) {
	c.VisitBool(Ignorable(1), &s.IsConfirmed)
	c.VisitBool(Required(2), &s.IsUnconfirmedCopy)
	c.VisitBool(Ignorable(3), &s.FollowsDivergence)
	VisitUvarint(c, Required(4), &s.StagedID)
	VisitUvarint(c, Ignorable(5), &s.DatabaseTagID)
}

func (m *SnapshotOffer) visitFields(c *FieldCodec) {
	VisitList(c, Ignorable(1), &m.Sources)
	VisitUvarint(c, Required(2), &m.RepairIndex)
	c.VisitBool(Ignorable(3), &m.IsUrgent)
}

func (m *ChunkRequest) visitFields(c *FieldCodec) {
	VisitUvarint(c, Required(1), &m.ReleasedOffset)
}

func (m *RetentionNotice) visitFields(c *FieldCodec) {
	c.VisitBool(Required(1), &m.IsQuery)
	VisitUvarint(c, Ignorable(2), &m.ReaderAgeMicroseconds)
	VisitList(c, Ignorable(3), &m.LaggingHosts)
	VisitList(c, Ignorable(4), &m.LaggingIndexes)
}

func (m *StateHash) visitFields(c *FieldCodec) {
	c.VisitBool(Required(1), &m.IsUnconfirmedCopy)
}

// The first field of a HostState raises the format version of the directory at the finalization.
func (s *HostState) visitFields(c *FieldCodec) {
	c.VisitBool(Required(1), &s.IsProtocol6Finalized)
	c.VisitBool(Required(2), &s.IsProtocol7Finalized)
}

// The tagged fields of PeerState.Unfenced are separate from those of s.
func (s *PeerState) visitFields(c *FieldCodec) {
	visitNoFields(c)
}

// The tagged fields of a FrameInfo are sent only with RequiresProtocol6.
func (info *FrameInfo) visitFields(c *FieldCodec) {
	c.VisitBool(Ignorable(1), &info.Service.IsPresent)
	VisitUvarint(c, Ignorable(2), &info.Service.FrameWait)
	VisitUvarint(c, Ignorable(3), &info.Service.HighApplyTime)
	VisitUvarint(c, Ignorable(4), &info.Service.WithheldPermille)
	VisitUvarint(c, Ignorable(5), &info.Service.ElectionTimeout)
	c.VisitBool(Ignorable(6), &info.Service.HasManyGroups)
}

// The tagged fields of a message end its body.
func (m *CatalogMessage) visitFields(c *FieldCodec) {
	visitNoFields(c)
}

// A stamp is all the tagged fields of a TimeoutNow or a TransferRequest.
func (s *CatalogStamp) visitFields(c *FieldCodec) {
	VisitUvarint(c, Ignorable(1), &s.Lineage)
	VisitUvarint(c, Ignorable(2), &s.Epoch)
}

func (m *MemberQueryResponse) visitFields(c *FieldCodec) {
	c.VisitBool(Ignorable(1), &m.IsServing)
	VisitUvarint(c, Ignorable(2), &m.RecoveredAfter.Index)
	VisitUvarint(c, Ignorable(3), &m.RecoveredAfter.Term)
	c.VisitBool(Ignorable(4), &m.IsSoleCopy)
	c.VisitBool(Ignorable(5), &m.IsMember)
}
