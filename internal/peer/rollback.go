package peer

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxStoredBoots bounds the boots that a host remembers.
const maxStoredBoots = 256

// identity detects that the host's disk has lost data. Each frame carries the sender's durable watermark. Peers store
// it and echo it, and a host that is echoed a watermark which none of its boots reached was rolled back. They keep one
// for each directory of the host, so that a run on an empty one does not outdate the real one.
type identity struct {
	state              wire.HostState
	directory          wire.DirectoryID
	isDirty, isWriting bool
	// The revisions are those of state.Registry, of the one in the batch in flight, and of the one on disk.
	revision, submittedRevision, durableRevision uint64
	isRegistryDirty                              bool
	// hasSubmittedFinalization is state.IsProtocol6Finalized of the last batch with a host state.
	hasSubmittedFinalization bool
	// submitted and durable are batch sequences. Batches that hold only peer states do not advance them, or two idle
	// hosts would keep each other writing.
	submitted, durable uint64
	// hasNewIDs says that every replica id was created in this boot, so that no earlier loss can concern it.
	hasNewIDs bool

	// unverified lists the peers that have neither answered nor refused since the start. While it is not empty, and
	// until verifyDeadline, the host takes part in no group: any one of them may know of a rollback.
	unverified     []*Peer
	verifyDeadline time.Duration

	// contactDeadline ends the wait for the peers that are in no stored membership. isAwaitingContact makes the
	// verification last until verifyDeadline in any case, which covers a peer's heartbeat interval and its redial.
	contactDeadline   time.Duration
	isAwaitingContact bool
	memberLinkCount   int // the links below this index lead to members of the stored groups
	// restoreWitnesses lists the peers that must answer while state.IsRestoreUnchecked is set.
	restoreWitnesses     []*Peer
	getRestoredDirectory func(wire.HostID) wire.DirectoryID
	dirtyPeers           []*Peer
	isPeerWriteDue       bool
	isAwaitingAdoption   bool
}

// NewTable returns the table of a host that has recovered stored, and begins the check for a rollback. environment must
// have the links to the members of the stored groups. contacts lists further hosts to ask, and isSoleVoter says that
// the host is the only voter of a group.
func NewTable(
	environment *raft.Environment, boot wire.BootID, stored *wire.StoredHost, contacts []wire.HostID, isSoleVoter bool,
) *Table {
	t := &Table{environment: environment, boot: boot, released: map[wire.HostID]releasedPeer{}}
	own := &t.identity
	e := t.environment
	boots := slices.Clone(stored.State.Boots)
	if len(boots) >= maxStoredBoots { // the first one identifies the directory
		boots = slices.Delete(boots, 1, len(boots)+2-maxStoredBoots)
	}
	*own = identity{
		state: stored.State, isDirty: true, submitted: stored.Sequence, durable: stored.Sequence,
		hasNewIDs: len(stored.Groups) == 0, isAwaitingContact: isSoleVoter,
	}
	own.state.Boots = append(boots, wire.Boot{ID: t.boot, StartSequence: stored.Sequence})
	own.directory = own.state.GetDirectoryID()
	e.IsProtocol6Finalized = own.state.IsProtocol6Finalized
	t.beginVerification(contacts)
	for _, state := range stored.Peers {
		p := t.GetPeer(e.GetLink(state.Host))
		p.state = state
		if own.state.Incarnation == 0 {
			p.state = wire.PeerState{Host: state.Host} // it may concern another cluster
			t.markStateDirty(p)
		}
		p.directory = p.state.Directory
	}
	if stored.Loss != wire.LossNone {
		own.state.AnsweredVoters = nil // they may have met a later state of the directory
	}
	if stored.Loss == wire.LossDamaged {
		own.state.Generation++
		own.hasNewIDs = true
	}
	return t
}

// beginVerification selects the peers that are asked about a rollback. A rolled-back membership may lack every witness,
// so the contacts are asked too, and a sole voter, which needs no answer to lead, gives other hosts time to connect.
func (t *Table) beginVerification(contacts []wire.HostID) {
	own := &t.identity
	e := t.environment
	own.verifyDeadline = e.Now + e.ElectionTimeout
	own.contactDeadline = e.Now + contactTimeout.ToDuration(e.ElectionTimeout)
	own.memberLinkCount = len(e.Links)
	for _, host := range contacts {
		e.GetLink(host)
	}
	for _, link := range e.Links {
		own.unverified = append(own.unverified, t.GetPeer(link))
	}
}

// ForkDirectory gives a copy its own directory id, so that its watermarks do not outdate the original. The caller must
// replace every replica id before the next EncodeWrite. isAdoptionPending says that some replica has done so before, and
// may still get its earlier id back.
func (t *Table) ForkDirectory(isAdoptionPending bool) {
	own := &t.identity
	if !isAdoptionPending {
		own.state.AdoptedDirectory = own.state.Directory
		own.state.ForkedDirectories = wire.RetiredDirectories{}
	}
	own.directory = wire.DirectoryID(t.environment.DrawID()) | 1
	own.state.Directory = own.directory
	own.state.ForkedDirectories.Add(own.directory)
	own.hasNewIDs = false // an adoption would bring the old ones back
	own.isDirty = true
}

// AwaitAdoption makes the verification last for this whole run, because the directory may be a copy.
func (t *Table) AwaitAdoption() { t.identity.isAwaitingAdoption = true }

// ExtendVerification gives the peers delay longer to answer.
func (t *Table) ExtendVerification(delay time.Duration) {
	t.identity.verifyDeadline += delay
	t.identity.contactDeadline += delay
}

// isEchoMisdirected reports whether the sender of info has not heard yet that this host runs on another directory.
func (t *Table) isEchoMisdirected(info *wire.FrameInfo) bool {
	return info.EchoDirectory != 0 && info.EchoDirectory != t.identity.directory
}

// MayHideRollback reports whether the messages of a frame with info must be dropped, because its sender may know that
// this directory was rolled back, and has not said so.
func (t *Table) MayHideRollback(info *wire.FrameInfo) bool {
	return t.isEchoMisdirected(info) && !t.identity.hasNewIDs
}

// DetectRollback compares the watermark that p echoes in info with the stored boots. It reports whether the caller must
// replace every replica id, before the next EncodeWrite.
func (t *Table) DetectRollback(p *Peer, info *wire.FrameInfo) (needsNewIDs bool) {
	if p.incarnation == 0 {
		t.markVerified(p) // it holds no watermarks
		return false
	}
	if t.isEchoMisdirected(info) {
		t.RequestHello(p, wire.LaneControl)
		return false
	}
	own, echo := &t.identity, info.Echo
	if !own.includes(echo) {
		if !own.hasNewIDs || echo.Boot == t.boot {
			needsNewIDs = true
			own.hasNewIDs = true
		}
		// All watermarks of lower generations are void from here on.
		own.state.Generation = max(own.state.Generation, echo.Generation) + 1
		own.isDirty = true
		t.finishRestoreCheck()
	} else if echo.Generation > own.state.Generation && own.hasNewIDs { // see wire.PeerState.FindEcho
		own.state.Generation = echo.Generation
		own.isDirty = true
	}
	if !p.isChecked {
		p.isChecked = true
		t.markVerified(p)
	}
	t.recordRestoreWitness(p)
	return needsNewIDs
}

// includes reports whether the disk holds everything that watermark vouches for, or whether watermark is void.
func (own *identity) includes(watermark wire.Watermark) bool {
	if watermark.Boot == 0 || watermark.Generation != own.state.Generation {
		return watermark.Boot == 0 || watermark.Generation < own.state.Generation
	}
	end := own.durable
	for _, boot := range slices.Backward(own.state.Boots) {
		if boot.ID == watermark.Boot {
			return watermark.Sequence <= end
		}
		end = boot.StartSequence
	}
	// The boots between the first and the second are forgotten.
	return len(own.state.Boots) == maxStoredBoots && watermark.Sequence <= own.state.Boots[1].StartSequence
}

func (t *Table) markVerified(p *Peer) {
	t.identity.unverified = slices.DeleteFunc(t.identity.unverified, func(other *Peer) bool { return other == p })
}

// IsVerifying reports whether the host still waits for the peers that may know of a rollback.
func (t *Table) IsVerifying() bool {
	return len(t.identity.unverified) > 0 || t.identity.isAwaitingContact || t.identity.state.IsRestoreUnchecked ||
		t.identity.isAwaitingAdoption
}

// Tick asks the unverified peers again or gives up on them, and makes the peers' changed states due for a write.
func (t *Table) Tick() {
	own := &t.identity
	e := t.environment
	own.isPeerWriteDue = len(own.dirtyPeers) > 0
	if e.Now >= max(own.contactDeadline, e.ResumeAt) {
		own.unverified = slices.DeleteFunc(own.unverified, func(p *Peer) bool {
			return p.Link.Index >= own.memberLinkCount
		})
	}
	if e.Now >= max(own.verifyDeadline, e.ResumeAt) {
		own.isAwaitingContact = false
		own.unverified = nil
	}
	for _, p := range slices.Concat(own.unverified, own.restoreWitnesses) {
		t.RequestHello(p, wire.LaneControl)
	}
}

// getWatermark returns what p may store about this host. A peer must keep its old watermark until the host has
// checked it, and until the consequences are durable.
func (t *Table) getWatermark(p *Peer) wire.Watermark {
	own := &t.identity
	if !p.isChecked || own.isDirty || own.isWriting || !t.SharesIncarnation(p) {
		return wire.Watermark{}
	}
	return wire.Watermark{Generation: own.state.Generation, Boot: t.boot, Sequence: own.durable}
}

// RecordPeerState keeps the latest watermark and application version of a peer.
func (t *Table) RecordPeerState(p *Peer, info *wire.FrameInfo) {
	// The finalization is stored no later than a tagged field of the frame, so no peer with version 5 is sent that field.
	if own := &t.identity; info.IsProtocol6Finalized && !own.state.IsProtocol6Finalized {
		own.state.IsProtocol6Finalized, own.isRegistryDirty = true, true
	}
	if p.state.AppVersion != info.AppVersion {
		p.state.AppVersion = info.AppVersion
		t.markStateDirty(p)
	}
	for i := 0; i < len(info.RetiredDirectories) && info.RetiredDirectories[i] != 0; i++ {
		// No image of a retired directory has this boot, so its first watermark suffices.
		if retired := info.RetiredDirectories[i]; p.state.FindWatermark(retired).Boot != info.Boot {
			t.recordWatermark(p, retired, info.Watermark)
		}
	}
	t.recordWatermark(p, info.Directory, info.Watermark)
}

func (t *Table) recordWatermark(p *Peer, directory wire.DirectoryID, next wire.Watermark) {
	last := p.state.FindWatermark(directory)
	isOlder := next.Generation < last.Generation || next.Generation == last.Generation && next.Sequence < last.Sequence
	if next.Boot != 0 && !isOlder && (next != last || directory != p.state.Directory) {
		p.state.SetWatermark(directory, next)
		t.markStateDirty(p)
	}
}

func (t *Table) markStateDirty(p *Peer) {
	if !p.isStateDirty {
		p.isStateDirty = true
		t.identity.dirtyPeers = append(t.identity.dirtyPeers, p)
	}
}
