package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/timing"
)

// One event can give every group of a host work: a failed peer, its return, or a drain. Done at once, that work makes the
// loop so late that its peers take the host for failed, which is the next such event. So idle groups begin it through a
// window, and sleep while they wait. A group with calls needs no slot. See journal/windows.md.

type windowKind int

const (
	electionWindow windowKind = iota // from an expired election timer until the replica votes under a leader
	rejoinWindow                     // from a leader's wake-up until its followers have rejoined; or an empty replica's search
	handoverWindow                   // from the start of a transfer until the end of the leadership
	retryWindow                      // an election timer of a group whose majority does not answer, which no early result ends
	windowCount
)

// slotTimeouts frees the slot of work that does not finish, and so sets the least rate of each window.
var slotTimeouts = [windowCount]timing.Multiple{timing.ET / 2, 3 * timing.ET, timing.ET / 2, timing.ET / 10}

// window holds each replica at most once in waiting. slots may also hold released slots, until their timeout.
type window struct {
	waiting   fifo.Queue[*replica]
	slots     fifo.Queue[windowSlot]
	usedCount int
}

type windowSlot struct {
	replica   *replica
	expiresAt time.Duration
}

// windowState is one replica's part of all windows. slotExpiries is zero where it has no slot.
type windowState struct {
	isWaiting    [windowCount]bool
	slotExpiries [windowCount]time.Duration
}

// hasManyGroups reports whether work on all groups at once would make the loop late.
func (l *Loop) hasManyGroups() bool { return len(l.running) > l.getGroupsPerTick() }

// getWindowSize returns 250 for the windows whose work takes round trips, and 500 for the one whose work takes ticks.
func (l *Loop) getWindowSize(kind windowKind) int {
	size := max(l.getGroupsPerTick()/10, 4)
	if kind == rejoinWindow {
		return 2 * size
	}
	return size
}

func (l *Loop) queueInWindow(kind windowKind, r *replica) {
	if !r.windows.isWaiting[kind] {
		r.windows.isWaiting[kind] = true
		l.windows[kind].waiting.Push(r)
	}
}

func (r *replica) hasSlot(kind windowKind) bool { return r.windows.slotExpiries[kind] != 0 }

func (l *Loop) takeSlot(kind windowKind, r *replica) {
	w, e := &l.windows[kind], &l.environment
	l.releaseSlot(kind, r)
	expiresAt := e.Now + slotTimeouts[kind].ToDuration(e.ElectionTimeout)
	r.windows.slotExpiries[kind], r.mayHaveSlot = expiresAt, true
	w.slots.Push(windowSlot{replica: r, expiresAt: expiresAt})
	w.usedCount++
}

func (l *Loop) releaseSlot(kind windowKind, r *replica) {
	if r.hasSlot(kind) {
		r.windows.slotExpiries[kind] = 0
		l.windows[kind].usedCount--
	}
}

// releaseFinishedSlots follows every flush and Tick of r.
func (l *Loop) releaseFinishedSlots(r *replica) {
	if !r.mayHaveSlot {
		return
	}
	if r.raft.HasTrustedLeader() && r.raft.IsVoter() {
		l.releaseSlot(electionWindow, r)
	}
	if !r.raft.HasRejoinInProgress() && r.raft.GetLastIndex() > 0 {
		l.releaseSlot(rejoinWindow, r)
	}
	if !r.raft.IsLeader() {
		l.releaseSlot(handoverWindow, r)
	}
	r.mayHaveSlot = r.windows.slotExpiries != [windowCount]time.Duration{}
}

// expireSlots runs in every tick.
func (l *Loop) expireSlots() {
	for kind := range windowCount {
		w := &l.windows[kind]
		for w.slots.GetLength() > 0 && w.slots.GetItems()[0].expiresAt <= l.environment.Now {
			if slot := w.slots.GetItems()[0]; slot.replica.windows.slotExpiries[kind] == slot.expiresAt {
				l.releaseSlot(kind, slot.replica)
			}
			w.slots.Drop(1)
		}
		w.slots.Shrink()
		w.waiting.Shrink()
	}
}

func (l *Loop) canAdmit(kind windowKind) bool {
	w := &l.windows[kind]
	return w.waiting.GetLength() > 0 && w.usedCount < l.getWindowSize(kind) && !l.peers.IsVerifying()
}

// admitToWindows begins the work for which slots are free.
func (l *Loop) admitToWindows() {
	for kind := range windowCount {
		w := &l.windows[kind]
		// A replica that needs no slot has still cost time, so a step admits no more than a whole window.
		for count := l.getWindowSize(kind); count > 0 && l.canAdmit(kind); count-- {
			r := w.waiting.GetItems()[0]
			w.waiting.Drop(1)
			if r.windows.isWaiting[kind] = false; r.group != nil && l.beginWindowWork(kind, r) {
				l.takeSlot(kind, r)
			}
		}
	}
}

// beginWindowWork reports whether the work of r needs a slot.
func (l *Loop) beginWindowWork(kind windowKind, r *replica) bool {
	switch kind {
	case electionWindow:
		return l.runElectionTimer(r) && !r.raft.HasTrustedLeader()
	case retryWindow:
		return l.runElectionTimer(r)
	case rejoinWindow:
		if r.raft.GetLastIndex() == 0 {
			return l.runElectionTimer(r) && !r.raft.IsDormant()
		}
		r.raft.BeginRejoins()
		l.wakeForTick(r)
		return r.raft.HasRejoinInProgress()
	default:
		l.markDirty(r)
		r.raft.YieldToBetterHost()
		return r.raft.IsLeader() && l.isIneligible()
	}
}

// takeUrgentSlot reports whether r has a slot, which it takes ahead of the waiting replicas. Urgent work can fill a second window, but
// no more: each rejoin of an emptied replica costs all members a change of membership. A query that finds no slot is repeated.
func (l *Loop) takeUrgentSlot(kind windowKind, r *replica) bool {
	if !r.hasSlot(kind) && l.windows[kind].usedCount < 2*l.getWindowSize(kind) {
		l.takeSlot(kind, r)
	}
	return r.hasSlot(kind)
}

// hasWindowWork reports whether the next step would admit a replica.
func (l *Loop) hasWindowWork() bool {
	for kind := range windowCount {
		if l.canAdmit(kind) {
			return true
		}
	}
	return false
}

func (l *Loop) countWaitingInWindows() (count int) {
	for kind := range windowCount {
		count += l.windows[kind].waiting.GetLength()
	}
	return count
}
