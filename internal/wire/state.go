package wire

import "encoding/binary"

// HardState is the part of a replica's state, other than its log, that must be durable before it votes or acknowledges.
type HardState struct {
	Replica ReplicaID
	// PreviousReplica is the id held before the data directory was found to be a copy. Adoption restores it.
	PreviousReplica ReplicaID
	Term            uint64
	Vote            ReplicaID
	// Tombstone records that this host has deleted or lost the group's data, or was never a member.
	Tombstone bool
	// Destroyed records that the catalog has last said that the group of this tombstone is destroyed. Releases that lack
	// the flag ignore it.
	Destroyed bool
	// DeletionUnreported records that the program has not been told of the last deletion. Releases that lack the flag
	// ignore it.
	DeletionUnreported bool
	// Removed records that the host is no longer a member, so that its log is outdated.
	Removed bool
	// Diverged records that the state machine's hash has differed from the majority's.
	Diverged bool
	// HasReaders records that the group has recently had a reader of its change stream. Releases that lack it ignore it.
	HasReaders bool
	// DatabaseLost records that the last run found a database that does not continue the checkpoint.
	DatabaseLost bool
	// DatabaseTagged records that the database durably has a history tag, so that one without a tag is another database.
	DatabaseTagged bool
	// DatabaseLimit is the highest applied index with which a state machine's own database holds a state of this log.
	DatabaseLimit uint64
	Retention     Retention
}

// NoDatabaseLimit is the HardState.DatabaseLimit of a replica whose database follows its log.
const NoDatabaseLimit = 1<<63 - 1

// The flags of an encoded HardState.
const (
	hardStateTombstone = 1 << iota
	hardStateRemoved
	hardStateDiverged
	hardStateHasDatabaseLimit
	hardStateDatabaseLost
	hardStateDeletionUnreported
	hardStateHasReaders
	hardStateDestroyed
)

// AppendTo appends the encoding of s to buffer.
func (s HardState) AppendTo(buffer []byte) []byte {
	fields := NewFieldEncoder(AppendFixed64(AppendFixed64(buffer, s.Replica), s.PreviousReplica))
	s.visitFields(&fields)
	buffer = fields.FinishList()
	var flags byte
	if s.Tombstone {
		flags |= hardStateTombstone
	}
	if s.DeletionUnreported {
		flags |= hardStateDeletionUnreported
	}
	if s.Destroyed {
		flags |= hardStateDestroyed
	}
	if s.HasReaders {
		flags |= hardStateHasReaders
	}
	if s.Removed {
		flags |= hardStateRemoved
	}
	if s.DatabaseLost {
		flags |= hardStateDatabaseLost
	}
	if s.Diverged {
		flags |= hardStateDiverged
	}
	buffer = AppendFixed64(AppendUvarint(buffer, s.Term), s.Vote)
	if s.DatabaseLimit == 0 {
		return append(buffer, flags)
	}
	return AppendUvarint(append(buffer, flags|hardStateHasDatabaseLimit), s.DatabaseLimit)
}

// DecodeHardState reads a HardState.
func DecodeHardState(d *Decoder) HardState {
	state := HardState{Replica: ReplicaID(d.ReadFixed64()), PreviousReplica: ReplicaID(d.ReadFixed64())}
	d.ReadFields(state.visitFields)
	state.Term = d.ReadUvarint()
	state.Vote = ReplicaID(d.ReadFixed64())
	flags := d.ReadUint8()
	state.Tombstone = flags&hardStateTombstone != 0
	state.DeletionUnreported = flags&hardStateDeletionUnreported != 0
	state.Destroyed = flags&hardStateDestroyed != 0
	state.HasReaders = flags&hardStateHasReaders != 0
	state.Removed = flags&hardStateRemoved != 0
	state.DatabaseLost = flags&hardStateDatabaseLost != 0
	state.Diverged = flags&hardStateDiverged != 0
	if flags&hardStateHasDatabaseLimit != 0 {
		state.DatabaseLimit = d.ReadUvarint()
	}
	return state
}

// Snapshot describes a snapshot. Its payload is stored in the write-ahead log if File is zero, and in a file otherwise.
type Snapshot struct {
	Position   Position    // of the last entry that it covers; zero if there is no snapshot
	Membership *Membership // in effect at Position; nil only if there is no snapshot
	Size       uint64      // of the payload
	Checksum   uint32      // CRC-32C of the payload
	File       uint64      // random, and local to one host

	// IsCheckpoint says that the payload has only the sessions, and the state is in the state machine's database.
	IsCheckpoint bool
	// StagedID, if not zero, names the state of a checkpoint that the database has staged, and may have yet to commit.
	StagedID uint64
	// TrailingCount is the number of entries up to Position that are known to follow the last applied command.
	TrailingCount uint64
	// DatabaseTagID, if not zero, is the TermStart.ID in the history tag that this host's database had at the capture. It is
	// local to one host.
	DatabaseTagID uint64
	Provenance
}

// Provenance is what the checks of the state hashes have shown about a snapshot. It is zero for a state machine without
// a hash, and before protocol version 6 is finalized. An offer has only IsConfirmed.
type Provenance struct {
	// IsConfirmed says that a majority has had the hash of the replica that took the snapshot, at a check that covers it.
	IsConfirmed bool
	// IsUnconfirmedCopy says that the state is, or derives from, another replica's snapshot that lacked IsConfirmed.
	IsUnconfirmedCopy bool
	// FollowsDivergence says that the replica received the snapshot after HardState.Diverged was set, and never restores it.
	FollowsDivergence bool
}

// HasState reports whether s exists, and a state machine can be restored from it.
func (s Snapshot) HasState() bool { return s.Position.Index != 0 && !s.IsCheckpoint }

// GetCommandIndex returns the least applied index with which a database is certain to have the commands of s.
func (s Snapshot) GetCommandIndex() uint64 { return s.Position.Index - s.TrailingCount }

// extendedSnapshotMarker stands in for an encoded Size, if Size, IsCheckpoint and TrailingCount follow File.
const extendedSnapshotMarker uint64 = 1<<64 - 1

// AppendTo appends the encoding of s to buffer.
func (s Snapshot) AppendTo(buffer []byte) []byte {
	size := s.Size
	if s.IsCheckpoint || s.TrailingCount != 0 {
		size = extendedSnapshotMarker
	}
	fields := NewFieldEncoder(buffer)
	s.visitFields(&fields)
	buffer = AppendUvarint(s.Membership.AppendTo(s.Position.AppendTo(fields.FinishList())), size)
	buffer = AppendFixed64(binary.LittleEndian.AppendUint32(buffer, s.Checksum), s.File)
	if size == extendedSnapshotMarker {
		buffer = AppendUvarint(AppendBool(AppendUvarint(buffer, s.Size), s.IsCheckpoint), s.TrailingCount)
	}
	return buffer
}

// DecodeSnapshot reads a Snapshot.
func DecodeSnapshot(d *Decoder) Snapshot {
	var s Snapshot
	d.ReadFields(s.visitFields)
	s.Position, s.Membership = DecodePosition(d), DecodeMembership(d)
	s.Size, s.Checksum, s.File = d.ReadUvarint(), d.ReadFixed32(), d.ReadFixed64()
	if s.Size == extendedSnapshotMarker {
		s.Size = d.ReadUvarint()
		s.IsCheckpoint = d.ReadBool()
		s.TrailingCount = d.ReadUvarint()
	}
	return s
}

// Watermark states how far a host's write-ahead log was durable. Peers store it and send it back, which lets the host
// detect that its disk was rolled back. The zero value makes no statement.
type Watermark struct {
	Generation uint64
	Boot       BootID
	Sequence   uint64
}

// IsRevocation reports whether a recovery has stored w for a host that it gave up. No host sends such a watermark,
// because each has written a batch before it sends any.
func (w Watermark) IsRevocation() bool { return w.Boot != 0 && w.Sequence == 0 }

// AppendTo appends the encoding of w to buffer.
func (w Watermark) AppendTo(buffer []byte) []byte {
	return AppendUvarint(AppendFixed64(AppendUvarint(buffer, w.Generation), w.Boot), w.Sequence)
}

// DecodeWatermark reads a Watermark.
func DecodeWatermark(d *Decoder) Watermark {
	return Watermark{Generation: d.ReadUvarint(), Boot: BootID(d.ReadFixed64()), Sequence: d.ReadUvarint()}
}

// Boot records one run of a host.
type Boot struct {
	ID            BootID
	StartSequence uint64 // the durable sequence that the run recovered
}

// HostState is what a host stores about itself: its cluster, and the history against which it checks the watermarks
// that its peers hold.
type HostState struct {
	Generation uint64 // raised whenever the host finds that it has lost data
	Boots      []Boot // oldest first
	// Incarnation separates clusters that have the same cluster id. It is zero until the host is initialized.
	Incarnation uint64
	// Registry is the encoded state of the catalog agent.
	Registry []byte
	// Directory is the id that a copy has taken with its new replica ids, and AdoptedDirectory the one that an adoption
	// brings back with the old ones. Zero stands for the id of the first boot.
	Directory, AdoptedDirectory DirectoryID
	// ForkedDirectories lists the values of Directory since AdoptedDirectory. They are retired once those two are equal.
	ForkedDirectories RetiredDirectories
	// IsRestoreUnchecked says that a restore has written the directory, and some voter of its groups has not answered since.
	IsRestoreUnchecked bool
	// AnsweredVoters lists the hosts that have answered while IsRestoreUnchecked is set. Releases that lack it ignore it.
	AnsweredVoters []HostID
	// IsProtocol6Finalized says that the cluster refuses protocol version 5, so that the host may use tagged fields.
	IsProtocol6Finalized bool
	// IsProtocol7Finalized makes the builds of protocol version 6 refuse the directory, so the log may use files that they ignore.
	IsProtocol7Finalized bool
	// IsFormat1 says that the record ends after Boots, and HadLosses that such a record noted a loss of data.
	IsFormat1, HadLosses bool
}

// AppendTo appends the encoding of s to buffer. The log copies the record to each new segment, so a format 1 record
// keeps its format. It stores HadLosses as a first boot with the id zero.
func (s HostState) AppendTo(buffer []byte) []byte {
	if s.HadLosses {
		s.Boots = append([]Boot{{StartSequence: 1}}, s.Boots...)
	}
	fields := NewFieldEncoder(buffer)
	s.visitFields(&fields)
	buffer = AppendUvarint(AppendUvarint(fields.FinishList(), s.Generation), uint64(len(s.Boots)))
	for _, boot := range s.Boots {
		buffer = AppendUvarint(AppendFixed64(buffer, boot.ID), boot.StartSequence)
	}
	if s.IsFormat1 {
		return buffer
	}
	buffer = AppendBytes(AppendUvarint(buffer, s.Incarnation), s.Registry)
	if s.Directory == 0 && !s.IsRestoreUnchecked && s.ForkedDirectories[0] == 0 {
		return buffer
	}
	buffer = AppendBool(s.AdoptedDirectory.appendTo(s.Directory.appendTo(buffer)), s.IsRestoreUnchecked)
	buffer = s.ForkedDirectories.appendTo(buffer)
	if s.IsRestoreUnchecked && len(s.AnsweredVoters) > 0 {
		buffer = AppendUvarint(s.ForkedDirectories.appendPadding(buffer), uint64(len(s.AnsweredVoters)))
		for _, host := range s.AnsweredVoters {
			buffer = AppendUvarint(buffer, host)
		}
	}
	return buffer
}

// DecodeHostState reads a HostState, which extends to the end of the input. The result does not alias the input.
func DecodeHostState(d *Decoder) HostState {
	var s HostState
	d.ReadFields(s.visitFields)
	s.Generation = d.ReadUvarint()
	for i := range d.ReadCount(9) {
		if boot := (Boot{ID: BootID(d.ReadFixed64()), StartSequence: d.ReadUvarint()}); i > 0 || boot.ID != 0 {
			s.Boots = append(s.Boots, boot)
		} else {
			s.HadLosses = boot.StartSequence != 0
		}
	}
	s.IsFormat1 = d.Len() == 0
	if !s.IsFormat1 {
		s.Incarnation = d.ReadUvarint()
		s.Registry = append([]byte(nil), d.ReadBytes()...)
	}
	if d.Len() > 0 {
		s.Directory = decodeDirectoryID(d)
		s.AdoptedDirectory = decodeDirectoryID(d)
		s.IsRestoreUnchecked = d.ReadBool()
		s.ForkedDirectories = decodeRetiredDirectories(d)
	}
	if s.IsRestoreUnchecked && d.Len() > 0 {
		for range d.ReadCount(1) {
			s.AnsweredVoters = append(s.AnsweredVoters, HostID(d.ReadUvarint()))
		}
	}
	return s
}

// StoredGroup is what recovery finds for one group. Entry payloads stay on disk.
type StoredGroup struct {
	ID        GroupID
	HardState HardState
	Snapshot  Snapshot
	// SnapshotStarts holds the starts of the terms from Base to Snapshot, as far as they were known when it was stored.
	SnapshotStarts []TermStart
	// SkippedCommands is nil unless it was stored with Snapshot.
	SkippedCommands *SkippedCommands
	// Base precedes the first stored entry. Base.Index <= Snapshot.Position.Index <= LastIndex.
	Base        Position
	LastIndex   uint64
	CommitIndex uint64        // at most LastIndex
	TermStarts  []Position    // the first entry of each term in (Base.Index, LastIndex], ascending
	Memberships []*Membership // of the membership entries in (Snapshot.Position.Index, LastIndex], ascending
	LogBytes    uint64        // approximate total Entry.Size in (Snapshot.Position.Index, LastIndex]
	// LogSpans divide (Base.Index, LastIndex], ascending. Those that end after the snapshot add up to LogBytes.
	LogSpans []LogSpan
}

// LogSpan holds the approximate total Entry.Size of the entries after the previous span, up to LastIndex.
type LogSpan struct{ LastIndex, Bytes uint64 }

// Loss says why a data directory may lack data that its host once made durable.
type Loss uint8

// The causes of loss, in ascending severity.
const (
	LossNone    Loss = iota
	LossCopied       // the files are not the ones that the host wrote
	LossDamaged      // synced data failed its checksum or is missing
)

// StoredHost is what recovery finds in a data directory.
type StoredHost struct {
	State    HostState
	Sequence uint64 // of the last durable batch
	Loss     Loss
	Peers    []PeerState   // ascending by Host
	Groups   []StoredGroup // ascending by ID
	// IsIncompleteCopy accompanies LossCopied if the copy lacks a batch that its original has acknowledged.
	IsIncompleteCopy bool
	// IsMigrated says that Migrate may have changed the hard states.
	IsMigrated bool
	// WasIntactFormat1 says that Migrate has found a directory of format 1 that has never lost data.
	WasIntactFormat1 bool
}

// Migrate gives a directory that has groups from format 1, or an earlier restore, its incarnation. It changes only h: the
// host stores the result in its first batch, so a crash repeats the migration. A directory that has lost its host state
// to damage stays without an incarnation, and learns it from its groups.
func (h *StoredHost) Migrate() {
	isRestored := len(h.State.Boots) == 0 && h.Loss != LossDamaged
	if h.State.Incarnation != 0 || !h.State.IsFormat1 && !isRestored {
		return
	}
	for i := range h.Groups {
		group := &h.Groups[i]
		// After a loss, an empty replica may be all that is left of its group.
		group.HardState.Tombstone = group.HardState.Tombstone || h.State.HadLosses && group.LastIndex == 0
		if group.LastIndex > 0 || group.HardState.Tombstone {
			h.State.Incarnation = InheritedIncarnation
		}
	}
	h.IsMigrated = true
	h.WasIntactFormat1 = h.State.IsFormat1 && !h.State.HadLosses && h.Loss != LossDamaged
	h.State.IsFormat1 = false
	h.State.HadLosses = false
}
