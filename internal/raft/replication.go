package raft

import (
	"time"

	policy "github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

type replicationMode uint8

const (
	modeReplicate   replicationMode = iota // send entries as far as the windows allow
	modeMatchSearch                        // send one empty append per Tick until the logs are known to match
	modeSnapshot                           // offer the snapshot once per Tick until the follower has installed it
)

// follower is the leader's record of one other host.
type follower struct {
	link    *Link
	replica wire.ReplicaID // zero until the host has answered

	match, next uint64
	// sealedMatch is the last match that the follower has reported as sealed.
	sealedMatch uint64
	// epoch advances whenever next is reset, which invalidates earlier rejections and disk reads.
	epoch         uint64
	inflight      []inflightAppend
	inflightBytes int32
	// withheldBytes narrows the window after the follower has hit its memory limit. Acknowledgements widen it again.
	withheldBytes int32

	// sentCommit is the last commit index sent on the data lane. awaitedCommit is the one that the host waits for.
	sentCommit, awaitedCommit uint64
	round                     uint64 // the latest read round that the follower has answered

	contactAt, progressAt time.Duration
	matchedAt             time.Duration // when match last advanced
	repairIndex           uint64
	requestedIndex        uint64 // the minIndex of RequireFileFor, until the next Tick
	// firstBatch is the number of the first batch that was meant for replica, and not for an earlier id on its host.
	firstBatch uint64
	// stallCount counts the suspicions of link since match last advanced, during which a commit has waited.
	stallCount int

	mode replicationMode
	// paused suppresses match searches and offers until the next Tick. In modeReplicate it says that the group is in
	// linkWindow.blocked. reading says that a LogRead is outstanding.
	paused, reading bool
	behind          bool
	level           policy.Level
	// isDamaged says that the last heartbeat response asked for a repair. Unlike repairIndex, it outlasts the tick.
	// canApply is the CanApply of the latest response of either kind, and is false before the first one.
	isDamaged, canApply bool
	// canStoreWhileIneligible is that of the latest heartbeat response.
	canStoreWhileIneligible bool
	// needsFile says that the follower has declined the offer of a stream.
	needsFile bool

	// hasAnnouncement says that the leader owes the host a withdrawal. supportStep is that of the follower's
	// announcement, or zero.
	hasAnnouncement bool
	supportStep     uint64
	// awaitsRejoin says that the follower gets no heartbeat while the leader has a quorum without it. See pacing.go.
	awaitsRejoin bool
	// isRejoining says that the group's latest slot in the window for rejoins is for this follower.
	isRejoining bool

	forwarding forwarding
	// applied is that of the latest heartbeat response, and sampledApplied its value at headroom.sampledAt.
	applied, sampledApplied uint64
}

type inflightAppend struct {
	last    uint64
	size    int
	lane    wire.Lane
	isLarge bool
}

// LogRead asks for entries that are no longer in memory, on behalf of one follower.
type LogRead struct {
	Host        wire.HostID
	Term, Epoch uint64
	First, Last uint64
}

func (r *Replica) isResponsive(f *follower) bool {
	e := r.environment
	return f.contactAt != 0 && !f.link.Down && e.Now-f.getContactTime() < responseTimeout.ToDuration(e.ElectionTimeout)
}

// isCaughtUp reports whether f has the entries that were committed at the previous Tick.
func (r *Replica) isCaughtUp(f *follower) bool {
	return r.isReplicatingFrom(f, r.leadership.commitAtTick)
}

// isKeepingUp also holds for a follower with more latency than the majority, which is never caught up under load. It
// must have stored entries within the last heartbeat interval, and be at most about maxFollowerLag behind.
func (r *Replica) isKeepingUp(f *follower) bool {
	e := r.environment
	return r.isCaughtUp(f) ||
		e.Now-f.matchedAt < e.GetHeartbeatInterval() && r.isReplicatingFrom(f, r.leadership.commitSamples[0])
}

// isReplicatingFrom reports whether f is responsive and undamaged, and has the term's first entry and that at index.
func (r *Replica) isReplicatingFrom(f *follower, index uint64) bool {
	return f.mode == modeReplicate && f.match >= max(index, r.leadership.firstIndex) && r.isResponsive(f) && !f.isDamaged
}

// replicate sends f what its mode and windows allow.
func (r *Replica) replicate(f *follower) {
	if f.next > r.log.last && f.mode == modeReplicate {
		return
	}
	if f.next <= r.log.base.Index && f.mode != modeSnapshot {
		r.startMatchSearch(f, f.next-1)
		f.mode = modeSnapshot
	}
	if f.mode == modeReplicate {
		r.sendEntries(f)
		return
	}
	if f.paused || !r.isResponsive(f) {
		return
	}
	f.paused = true
	if f.mode == modeMatchSearch {
		r.sendAppend(f, nil)
	} else {
		r.sendOffer(f)
	}
}

func (r *Replica) sendEntries(f *follower) {
	for f.next <= r.log.last && r.hasWindow(f) {
		if r.blockOnFullLink(f) {
			return
		}
		if first := r.log.getFirstInMemory(); f.next < first {
			f.reading = true
			r.logReads = append(r.logReads, LogRead{
				Host: f.link.Host, Term: r.state.Term, Epoch: f.epoch, First: f.next, Last: first - 1,
			})
			return
		}
		if f.waitsForLane(r.isLargeInMemory(f.next)) {
			return
		}
		r.sendAppend(f, r.log.getTail(f.next))
	}
}

func (r *Replica) hasWindow(f *follower) bool {
	return int(f.inflightBytes+f.withheldBytes) < r.environment.Limits.GroupWindowBytes && !f.reading
}

// isFull also holds while groups wait for window, so that no later entry takes the space that they wait for.
func (r *Replica) isFull(window *linkWindow) bool {
	return window.bytes >= r.environment.Limits.LinkWindowBytes || len(window.blocked) > 0
}

func (r *Replica) isLargeInMemory(index uint64) bool {
	return index >= r.log.getFirstInMemory() && index <= r.log.last &&
		r.environment.Limits.IsLarge(r.log.getTail(index)[0].Size())
}

// blockOnFullLink reports whether the window of f's link is full. If so, the group is flushed once it has space.
func (r *Replica) blockOnFullLink(f *follower) bool {
	// The size of an entry on disk is unknown, so it needs space in both windows.
	isOnDisk := f.next < r.log.getFirstInMemory()
	window := f.link.getWindow(r.isLargeInMemory(f.next) || isOnDisk && r.isFull(&f.link.largeWindow))
	isFull := r.isFull(window)
	if isFull && !f.paused {
		f.paused = true
		window.blocked = append(window.blocked, blockedFollower{r.group, f})
	}
	return isFull
}

// AdmitLogRead reports whether read should start. Other groups may have filled the link's window while it was queued,
// and then it is requested again later.
func (r *Replica) AdmitLogRead(read LogRead) bool {
	f := r.findLogReader(read)
	if f == nil {
		return false
	}
	f.paused = false // the read was requested after the group had left linkWindow.blocked
	f.reading = !r.blockOnFullLink(f)
	return f.reading
}

// IsLogReadAwaited reports whether a follower still waits for read.
func (r *Replica) IsLogReadAwaited(read LogRead) bool { return r.findLogReader(read) != nil }

func (r *Replica) findLogReader(read LogRead) *follower {
	if r.leadership == nil || read.Term != r.state.Term {
		return nil
	}
	f := r.leadership.findFollower(read.Host)
	if f != nil && f.reading && f.epoch == read.Epoch && f.next == read.First {
		return f
	}
	return nil
}

// HandleLogRead sends the entries that the loop has read. They are empty if the read failed.
func (r *Replica) HandleLogRead(read LogRead, entries []wire.Entry) {
	f := r.findLogReader(read)
	if f == nil {
		return
	}
	f.reading = false
	if len(entries) == 0 || read.First <= r.log.base.Index || !r.log.contains(entries[len(entries)-1].Position()) {
		r.startMatchSearch(f, f.next-1)
		f.paused = true
		return
	}
	r.sendAppend(f, entries)
}

// sendAppend sends a prefix of entries, which start at f.next.
func (r *Replica) sendAppend(f *follower, entries []wire.Entry) {
	entries, size := limitEntries(entries, r.environment.Limits.AppendBytes)
	r.sealStreamTo(f)
	// Entries from the disk do not wait for their lane. If they overtake, the follower rejects them.
	lane, isLarge := f.getLane(), len(entries) > 0 && r.environment.Limits.IsLarge(entries[0].Size())
	if isLarge {
		lane = wire.LaneBulk
	}
	if lane == wire.LaneBulk {
		r.environment.Await(f.link)
	}
	entries, data := r.environment.DetachLargeData(entries)
	previous := wire.Position{Index: f.next - 1, Term: r.log.getTerm(f.next - 1)}
	SendTo(r, f.link, f.replica, lane, wire.Append{
		Epoch: f.epoch, Previous: previous,
		Commit: r.commit, Starts: r.listStartsToMatch(f, previous.Term), Entries: entries, RefusesCommands: r.isRefusingCommands(),
	})
	r.environment.AttachData(f.link, lane, data)
	f.sentCommit = r.commit
	if len(entries) > 0 {
		r.recordSent(f, len(entries), inflightAppend{size: size, lane: lane, isLarge: isLarge})
	}
}

// recordSent charges sent, which holds the next entryCount entries, to the windows of f.
func (r *Replica) recordSent(f *follower, entryCount int, sent inflightAppend) {
	if len(f.inflight) == 0 {
		f.progressAt = r.environment.Now
	}
	f.next += uint64(entryCount)
	sent.last = f.next - 1
	f.inflight = append(f.inflight, sent)
	f.inflightBytes += int32(sent.size)
	f.paused = false
	f.link.getWindow(sent.isLarge).bytes += sent.size
}

// releaseInflight frees the window that the appends up to index hold.
func (r *Replica) releaseInflight(f *follower, index uint64) {
	count := 0
	for ; count < len(f.inflight) && f.inflight[count].last <= index; count++ {
		released := &f.inflight[count]
		f.inflightBytes -= int32(released.size)
		r.environment.releaseWindow(f.link.getWindow(released.isLarge), released.size)
	}
	f.inflight = f.inflight[:copy(f.inflight, f.inflight[count:])]
}

func (r *Replica) clearInflight(f *follower) { r.releaseInflight(f, f.next) }

// startMatchSearch abandons the appends in flight, and tests next whether the follower has the entry at index.
func (r *Replica) startMatchSearch(f *follower, index uint64) {
	r.clearInflight(f)
	f.mode = modeMatchSearch
	f.next = index + 1
	f.paused = false
	f.reading = false
	f.epoch++
}

// handleAppendResponse reports whether a Flush is due.
func (r *Replica) handleAppendResponse(f *follower, m wire.AppendResponse) bool {
	if m.Match > r.log.last || m.Term != 0 && m.Match >= r.log.base.Index && m.Term != r.log.getTerm(m.Match) {
		// A follower acknowledges its committed entries without a comparison, so this one has diverged.
		SendTo(r, f.link, f.replica, wire.LaneControl, wire.Heartbeat{ConflictIndex: m.Match})
		return false
	}
	f.canApply = m.CanApply
	r.leadership.recordStability(f, m.Stable)
	if m.Match > f.match {
		if f.getLane() == wire.LaneBulk { // a commit notice may have overtaken the entries
			f.sentCommit = min(f.sentCommit, f.match)
		}
		f.match = m.Match
		f.matchedAt = r.environment.Now
		f.stallCount = 0
		f.progressAt = r.environment.Now
	}
	if !m.IsUnsealed {
		f.sealedMatch = max(f.sealedMatch, m.Match)
	}
	inflightBytes := f.inflightBytes
	r.releaseInflight(f, m.Match)
	f.withheldBytes = max(0, f.withheldBytes-(inflightBytes-f.inflightBytes))
	switch {
	case f.mode == modeReplicate:
		if m.Match >= f.next {
			f.next = m.Match + 1
			f.reading = false
		}
	case f.mode == modeMatchSearch && m.Match+1 >= f.next, f.mode == modeSnapshot && m.Match >= r.log.base.Index:
		f.mode = modeReplicate
		f.next = m.Match + 1
		f.paused = false
	}
	return r.recordMatch(m.Match) || f.next <= r.log.last || r.leadership.transfer.deadline != 0
}

func (r *Replica) handleAppendRejection(f *follower, m wire.AppendRejection) {
	if m.Epoch != f.epoch {
		return
	}
	index := r.log.findPossibleMatch(m.Hint).Index
	wasOnBulkLane := f.getLane() == wire.LaneBulk
	r.startMatchSearch(f, index)
	if f.match == 0 && !m.Busy && r.log.contains(m.Hint) {
		f.mode = modeReplicate // both logs have the entry, and the term may end before a search has confirmed that
	}
	// Only the undetected loss of a write takes a follower's log below its acknowledgements.
	f.match = min(f.match, index)
	f.sealedMatch = min(f.sealedMatch, index)
	f.paused = m.Busy
	if m.Busy {
		f.withheldBytes = int32(r.environment.Limits.GroupWindowBytes - 1)
	} else if wasOnBulkLane && r.isCommitWaitingFor(f) {
		// Probes do not wait behind these entries, so only their loss shows that they do not pass. That has taken a
		// whole silence timeout, and counts as a repeated stall.
		f.stallCount++
		r.recordStall(f)
	}
}

// tickReplication recovers from lost messages, and frees the windows that an unreachable follower holds.
func (r *Replica) tickReplication(f *follower) {
	e := r.environment
	isWaiting := len(f.inflight) > 0 && e.Now-f.progressAt >= e.GetHeartbeatInterval()
	switch {
	case f.mode != modeReplicate:
		f.paused = f.paused && r.isResponsive(f) && (f.awaitsRejoin || !r.admitRepetition(f.link))
	case f.link.Down || e.Now-max(f.getContactTime(), r.leadership.startedAt) >= e.ElectionTimeout:
		r.startMatchSearch(f, r.log.last)
		r.deferRejoin(f)
	case (isWaiting || f.behind) && f.next > r.log.base.Index && r.admitRepetition(f.link):
		// The lane is FIFO, so the follower rejects this append if an earlier one was lost.
		r.sendAppend(f, nil)
	}
	f.behind = false
	f.repairIndex, f.requestedIndex = max(f.repairIndex, f.requestedIndex), 0
	f.needsFile = f.needsFile && (f.mode != modeReplicate || f.isDamaged || f.repairIndex != 0)
	r.answerRepairRequest(f)
}

// answerRepairRequest offers f a snapshot that covers its repairIndex, or asks the loop for one.
func (r *Replica) answerRepairRequest(f *follower) {
	if f.repairIndex > r.snapshot.Position.Index && !r.canOfferStream(f) {
		r.snapshotRequested = true
	} else if f.repairIndex != 0 {
		r.sendOffer(f)
	}
	f.repairIndex = 0
}
