package sim

import (
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/offline"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// recoveryRecord relates a lineage to the one from which a recovery has derived it.
type recoveryRecord struct {
	predecessor *lineageRecord
	// promotionIndex is that of the entry that the recovery has appended.
	promotionIndex uint64
	// isReplaced says that a recovery has derived another lineage from this one.
	isReplaced bool
}

// hasServedSinceRecovery reports whether l is a recovered lineage that has committed an entry of a leader.
func (l *lineageRecord) hasServedSinceRecovery() bool {
	return l.recovery.predecessor != nil && l.getCommit() > l.recovery.promotionIndex
}

func getReportedTerm(r *offline.Replica, index uint64) uint64 {
	return getStoredTerm(&wire.StoredGroup{TermStarts: r.TermStarts}, index)
}

// countCommittedEntries returns the length of the prefix of the log of r that l has committed.
func (l *lineageRecord) countCommittedEntries(r *offline.Replica) uint64 {
	index := min(r.Last.Index, l.getCommit())
	for index > r.TermStarts[0].Index && getReportedTerm(r, index) != l.committedTerms[index-1] {
		index--
	}
	return index
}

// recordRecovery follows the changes that plan has made to the directory of h.
func (h *host) recordRecovery(plan *offline.Plan, options *offline.RecoveryOptions) {
	w, after := h.world, h.inspectDirectory()
	for i, decision := range plan.Decisions {
		before := &plan.Directory.Replicas[i]
		w.log("h%d g%d recovery of %v: %+v", h.id, before.Group, before.Last, decision)
		switch decision.Action {
		case offline.Keep:
			continue
		case offline.Refuse:
			w.count("refused group")
			continue
		case offline.Promote:
			w.recordPromotion(before, &after.Replicas[i], options)
		case offline.Discard:
			// The agent would announce such a catalog. No host has used it yet, and the source has its earlier entries.
			isUnreadablePromotion := before.Group == wire.CatalogGroup && before.SnapshotError != "" && before.RecoveredAfter.Index != 0 &&
				before.Lineage > plan.Directory.CatalogLineage &&
				(!before.RecoveredAfter.IsNewerThan(decision.SourceLast) || slices.Contains(options.AcceptLoss, before.Group))
			if l := w.getGroup(before.Group); after.Replicas[i].Last == before.Last {
				w.count("retained log")
			} else if !l.hasServedSinceRecovery() && !isUnreadablePromotion {
				w.fail("deletion", "group %d: the recovery deletes the log of host %d before the group has served", before.Group, h.id)
			}
		}
		delete(h.promises, before.Group)
		h.usedIDs[before.State.Replica] = true
	}
}

// recordPromotion starts the record of the lineage of promoted, which continues the whole log of source.
func (w *world) recordPromotion(source, promoted *offline.Replica, options *offline.RecoveryOptions) {
	g := w.getGroup(source.Group)
	for _, earlier := range g.lineages {
		for term := range earlier.leaders {
			if term >= promoted.Last.Term {
				w.fail("term order", "group %d is recovered in term %d, after term %d", g.id, promoted.Last.Term, term)
			}
		}
	}
	predecessor, l := g.getLineage(source.Lineage), g.getLineage(promoted.Lineage)
	sharedCount := predecessor.countCommittedEntries(source)
	l.committedTerms = slices.Clone(predecessor.committedTerms[:sharedCount])
	for index := sharedCount + 1; index <= promoted.Last.Index; index++ {
		l.committedTerms = append(l.committedTerms, getReportedTerm(promoted, index))
	}
	for index, entry := range predecessor.applied {
		if index <= sharedCount {
			l.applied[index] = entry
		}
	}
	// The recovery commits entries that a later leader may have replaced, so the outcomes of their calls are void.
	for i, c := range w.clients.calls {
		if c.replica.record == g && l.applied[c.appliedAt.Index].term == 0 {
			w.clients.calls[i] = &call{id: c.id, replica: c.replica}
			w.clients.calls[i].request.Data = c.request.Data
		}
	}
	predecessor.recovery.isReplaced = true
	l.recovery = recoveryRecord{predecessor: predecessor, promotionIndex: promoted.Last.Index}
	l.membership = &promoted.Membership
	if source.State.Retention != wire.RetainNone {
		w.count("retained log promoted")
	}
	if slices.Contains(options.AcceptLoss, g.id) {
		w.count("accepted loss")
	} else {
		w.checkSurvivingEntries(predecessor, sharedCount, options.Reports)
	}
	g.recovery.isReplaced = true
	g.lineageRecord = l
}

// checkSurvivingEntries checks that no survivor holds more than keptCount committed entries of l.
func (w *world) checkSurvivingEntries(l *lineageRecord, keptCount uint64, reports []offline.Report) {
	for i := range reports {
		for j := range reports[i].Replicas {
			r := &reports[i].Replicas[j]
			if r.Group == l.group.id && r.Lineage == l.lineage && l.countCommittedEntries(r) > keptCount {
				w.fail("recovery loss", "group %d continues from %d committed entries, but host %d has %d",
					r.Group, keptCount, reports[i].HostID, l.countCommittedEntries(r))
			}
		}
	}
}

// requireRecoveredGroups waits, without any further step of the operator, until findProblem accepts each recovered group
// that has a majority.
func (w *world) requireRecoveredGroups(findProblem func(*groupRecord) string) {
	var problem string
	if !w.runUntil(w.getCatalogBound(), func() bool {
		return !slices.ContainsFunc(append([]*groupRecord{w.catalog}, w.groups...), func(g *groupRecord) bool {
			if g.recovery.predecessor == nil || !w.hasIntactMajority(g) || findProblem(g) == "" {
				return false
			}
			problem = fmt.Sprintf("group %d: %s", g.id, findProblem(g))
			return true
		})
	}) {
		w.fail("recovery liveness", "%s", problem)
	}
}

func (w *world) requireRetainedLogsReleased() {
	w.requireRecoveredGroups(func(g *groupRecord) string {
		for _, h := range w.hosts {
			if protocol := h.getRaft(g); protocol != nil && protocol.IsRetained() {
				return fmt.Sprintf("host %d still retains its log", h.id)
			}
		}
		return ""
	})
}
