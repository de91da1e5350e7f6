package sim

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// recordPlacement notes the decisions that the catalog has committed, and checks each decommission.
func (m *catalogMachine) recordPlacement() {
	w, content := m.replica.process.host.world, m.readContent()
	for _, g := range w.groups {
		record := content.Groups[g.id]
		if record.State == catalogstate.GroupPending && len(record.RequestedVoters) == record.VoterCount {
			g.requestedVoters = append(g.requestedVoters, record.RequestedVoters)
		}
		if record.Move != nil && !slices.Contains(g.moves, *record.Move) {
			w.log("g%d move %+v", g.id, *record.Move)
			w.count("move: " + string(record.Move.Reason))
			g.moves = append(g.moves, *record.Move)
			condition := content.Hosts[record.Move.Add].Condition
			if condition != nil && condition.SpareBytes < 0 && !slices.Contains(record.NonVoters, record.Move.Add) {
				w.fail("placement", "move %+v begins although its destination has reported %+v", *record.Move, *condition)
			}
			w.interruptMove(record.Move)
		}
	}
	for _, h := range w.hosts {
		if condition := content.Hosts[h.id].Condition; condition != nil && condition.Fault != placement.Live {
			w.count("reported as " + condition.Fault.String())
		}
		if !content.Hosts[h.id].IsDecommissioned || h.isDecommissioned {
			continue
		}
		h.isDecommissioned = true
		w.count("host decommissioned")
		for _, g := range w.groups {
			if g.membership.HasHost(h.id) {
				w.fail("placement", "host %d is decommissioned while group %d has it as a member", h.id, g.id)
			}
		}
	}
}

// findBegunMove returns the move that next begins. It adds and removes no host if next only finishes a change of previous.
func findBegunMove(g *groupRecord, previous, next *wire.Membership) placement.Move {
	expected := placement.Move{Group: g.id}
	for _, learner := range next.Learners {
		if !slices.Contains(previous.Learners, learner) {
			expected.Add = learner.Host
			expected.Remove = learner.Replaces
		}
	}
	remaining := wire.Membership{Voters: next.Voters, Learners: next.Learners, NonVoters: next.NonVoters}
	for _, id := range previous.ListHosts() {
		isReplacement := func(learner wire.Learner) bool { return learner.Replaces == id && remaining.HasHost(learner.Host) }
		if !previous.IsJoint() && !remaining.HasHost(id) && !slices.ContainsFunc(previous.Learners, isReplacement) {
			expected.Remove = id
		}
	}
	return expected
}

func (g *groupRecord) hasRecordedMove(previous *wire.Membership, expected placement.Move) bool {
	return slices.ContainsFunc(g.moves, func(move catalogstate.RecordedMove) bool {
		return move.Index == previous.Position.Index && move.Add == expected.Add && move.Remove == expected.Remove
	})
}

// checkPlannedChange checks that next only finishes an earlier change, or begins a move that the catalog has recorded
// for exactly the membership previous.
func (w *world) checkPlannedChange(g *groupRecord, previous, next *wire.Membership) {
	expected := findBegunMove(g, previous, next)
	isRecorded := g.hasRecordedMove(previous, expected)
	if !isRecorded && expected.Add|expected.Remove != 0 {
		w.fail("placement", "group %d begins %+v, which is not recorded for %+v", g.id, expected, *previous)
	}
	if expected.Add != 0 && w.hosts[expected.Add-1].isDecommissioned {
		w.fail("placement", "group %d adds decommissioned host %d", g.id, expected.Add)
	}
}

// mayVote reports whether the committed membership of l, or a later one, has voter.
func (l *lineageRecord) mayVote(voter wire.Member) bool {
	return l.membership.HasVoter(voter) || slices.ContainsFunc(l.group.hosts, func(h *host) bool {
		protocol := h.getRaft(l.group)
		return protocol != nil && protocol.GetMembership().Position.IsNewerThan(l.membership.Position) &&
			protocol.GetMembership().HasVoter(voter)
	})
}

// findUnsettledPlacement describes what the placement job or a host has yet to do, or returns "".
func (w *world) findUnsettledPlacement(content *catalogContent) string {
	var hosts []catalogstate.HostRecord
	for _, id := range slices.Sorted(maps.Keys(content.Hosts)) {
		hosts = append(hosts, content.Hosts[id])
	}
	var records []*catalogstate.GroupRecord
	for _, g := range w.groups {
		if record, exists := content.Groups[g.id]; exists {
			records = append(records, &record)
		}
	}
	plan := placement.MakePlan(catalogstate.BuildView(hosts, records))
	for i, record := range hosts {
		// The learner of a group that has lost its majority never catches up.
		isExcused := record.Availability == placement.Stalled && slices.ContainsFunc(records, func(r *catalogstate.GroupRecord) bool {
			isDestination := r.Move != nil && r.Move.Add == record.ID || slices.Contains(r.Others, record.ID)
			return isDestination && r.State == catalogstate.GroupCreated && !w.hasIntactMajority(w.getGroup(r.ID))
		})
		// Such a group cannot leave a host either, whatever the plan says, nor rule out a recorded move to it.
		isImmovable := func(g *groupRecord) bool {
			move := content.Groups[g.id].Move
			needsHost := g.membership.HasHost(record.ID) || move != nil && move.Add == record.ID
			return g.isLive() && needsHost && !w.hasIntactMajority(g)
		}
		canLeave := record.IsLeaving && plan.ReplicaCounts[i] == 0 && !slices.ContainsFunc(w.groups, isImmovable)
		if record.Availability != placement.Live && !isExcused || canLeave {
			return fmt.Sprintf("host %d has %+v", record.ID, record.HostPlacement)
		}
	}
	for _, record := range records {
		g := w.getGroup(record.ID)
		isPlanned := slices.ContainsFunc(plan.Moves, func(move placement.Move) bool { return move.Group == g.id })
		if w.hasIntactMajority(g) && (isPlanned || record.Move != nil || record.Target != nil) {
			return fmt.Sprintf("group %d has not finished moving: %+v, %+v, %+v", g.id, *record, record.Move, plan)
		}
		for _, id := range record.Departed {
			if h := w.hosts[id-1]; w.hasIntactMajority(g) && !h.isDecommissioned && h.keepsMovedReplica(g) {
				return fmt.Sprintf("host %d stores group %d, which has moved away", id, g.id)
			}
		}
	}
	return ""
}

func (w *world) listDecommissionedHosts() []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return !h.isDecommissioned })
}

// transferExpiryTimeouts bounds, in election timeouts, the life of a suspended snapshot transfer.
const transferExpiryTimeouts = 310

// requireTransfersExpired completes findLeak for the decommissioned hosts. They stay disconnected, so a suspended
// snapshot transfer ends only when it expires.
func (w *world) requireTransfersExpired() {
	for _, h := range w.listDecommissionedHosts() {
		isIdle := func() bool { return h.process.loop.CountBackgroundWork() == 0 }
		if !w.runUntil(transferExpiryTimeouts*w.settings.electionTimeout, isIdle) {
			w.fail("P4", "decommissioned host %d keeps %d background tasks", h.id, h.process.loop.CountBackgroundWork())
		}
	}
}
