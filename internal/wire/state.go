package wire

import "encoding/binary"

// HardState is the part of a replica's state, other than its log, that must be durable before it votes or acknowledges.
type HardState struct {
	Replica ReplicaID
	// PreviousReplica is the id held before the data directory was found to be a copy. Adoption restores it.
	PreviousReplica ReplicaID
	Term            uint64
	Vote            ReplicaID
	// Tombstone records that this host once held the group, so it never takes part in forming the group again.
	Tombstone bool
}

// AppendTo appends the encoding of s to buffer.
func (s HardState) AppendTo(buffer []byte) []byte {
	buffer = AppendFixed64(AppendFixed64(buffer, s.Replica), s.PreviousReplica)
	return AppendBool(AppendFixed64(AppendUvarint(buffer, s.Term), s.Vote), s.Tombstone)
}

// DecodeHardState reads a HardState.
func DecodeHardState(d *Decoder) HardState {
	return HardState{
		Replica: ReplicaID(d.ReadFixed64()), PreviousReplica: ReplicaID(d.ReadFixed64()),
		Term: d.ReadUvarint(), Vote: ReplicaID(d.ReadFixed64()), Tombstone: d.ReadBool(),
	}
}

// Snapshot describes a snapshot. Its payload is stored in the write-ahead log if File is zero, and in a file otherwise.
type Snapshot struct {
	Position   Position    // of the last entry that it covers; zero if there is no snapshot
	Membership *Membership // in effect at Position; nil only if there is no snapshot
	Size       uint64      // of the payload
	Checksum   uint32      // CRC-32C of the payload
	File       uint64      // random, and local to one host
}

// AppendTo appends the encoding of s to buffer.
func (s Snapshot) AppendTo(buffer []byte) []byte {
	buffer = AppendUvarint(s.Membership.AppendTo(s.Position.AppendTo(buffer)), s.Size)
	return AppendFixed64(binary.LittleEndian.AppendUint32(buffer, s.Checksum), s.File)
}

// DecodeSnapshot reads a Snapshot.
func DecodeSnapshot(d *Decoder) Snapshot {
	return Snapshot{
		Position: DecodePosition(d), Membership: DecodeMembership(d),
		Size: d.ReadUvarint(), Checksum: d.ReadFixed32(), File: d.ReadFixed64(),
	}
}

// Watermark states how far a host's write-ahead log was durable. Peers store it and send it back, which lets the host
// detect that its disk was rolled back. The zero value makes no statement.
type Watermark struct {
	Generation uint64
	Boot       BootID
	Sequence   uint64
}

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

// HostState is the history against which a host checks the watermarks that its peers hold.
type HostState struct {
	Generation uint64 // raised whenever the host finds that it has lost data
	Boots      []Boot // oldest first
	Losses     LossSet
}

// LossSet holds the losses that a host has detected and that no operator has accepted. Each may have taken whole groups.
type LossSet uint8

// The elements of a LossSet.
const (
	LostByCopy   LossSet = 1 << iota // the files are a copy, which may be outdated
	LostByDamage                     // synced data was damaged or rolled back
	LostByWipe                       // a peer knew this host before its directory was empty
	// LostByRecentWipe is set with LostByWipe, and cleared once the host has got back the groups that it runs.
	LostByRecentWipe
)

// AppendTo appends the encoding of s to buffer. Losses is a first boot with the id zero, which older logs lack.
func (s HostState) AppendTo(buffer []byte) []byte {
	s.Boots = append([]Boot{{StartSequence: uint64(s.Losses)}}, s.Boots...)
	buffer = AppendUvarint(AppendUvarint(buffer, s.Generation), uint64(len(s.Boots)))
	for _, boot := range s.Boots {
		buffer = AppendUvarint(AppendFixed64(buffer, boot.ID), boot.StartSequence)
	}
	return buffer
}

// DecodeHostState reads a HostState.
func DecodeHostState(d *Decoder) HostState {
	s := HostState{Generation: d.ReadUvarint()}
	for i := range d.ReadCount(9) {
		if boot := (Boot{ID: BootID(d.ReadFixed64()), StartSequence: d.ReadUvarint()}); i > 0 || boot.ID != 0 {
			s.Boots = append(s.Boots, boot)
		} else {
			s.Losses = LossSet(boot.StartSequence)
		}
	}
	return s
}

// PeerState is what a host stores about one peer.
type PeerState struct {
	Host       HostID
	Watermark  Watermark
	AppVersion uint64
}

// AppendTo appends the encoding of s to buffer.
func (s PeerState) AppendTo(buffer []byte) []byte {
	return AppendUvarint(s.Watermark.AppendTo(AppendUvarint(buffer, s.Host)), s.AppVersion)
}

// DecodePeerState reads a PeerState.
func DecodePeerState(d *Decoder) PeerState {
	return PeerState{Host: HostID(d.ReadUvarint()), Watermark: DecodeWatermark(d), AppVersion: d.ReadUvarint()}
}

// StoredGroup is what recovery finds for one group. Entry payloads stay on disk.
type StoredGroup struct {
	ID        GroupID
	HardState HardState
	Snapshot  Snapshot
	// Base precedes the first stored entry. Base.Index <= Snapshot.Position.Index <= LastIndex.
	Base        Position
	LastIndex   uint64
	CommitIndex uint64        // at most LastIndex
	TermStarts  []Position    // the first entry of each term in (Base.Index, LastIndex], ascending
	Memberships []*Membership // of the membership entries in (Snapshot.Position.Index, LastIndex], ascending
	LogBytes    uint64        // approximate total Entry.Size in (Snapshot.Position.Index, LastIndex]
}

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
}

// GetLosses returns the stored losses together with Loss, which the next host state acknowledges.
func (h *StoredHost) GetLosses() LossSet {
	return h.State.Losses | [...]LossSet{LossCopied: LostByCopy, LossDamaged: LostByDamage}[h.Loss]
}
