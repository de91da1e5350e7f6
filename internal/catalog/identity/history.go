package identity

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A copy of a cluster continues its logs with the original's lineages, indexes and even terms. So a directory that may be
// a copy draws a history id, and the labels of its databases name it. See journal/persistent-state.md.

// history identifies the continuation of a directory's logs. It is zero if the directory has never moved.
type history struct {
	ID uint64 `json:"id"`
	// EarlierIDs lists the previous values of ID.
	EarlierIDs []uint64 `json:"earlier,omitempty"`
	// LastIndexes holds the end of each log that had a database when ID was drawn.
	LastIndexes map[wire.GroupID]uint64 `json:"last_indexes,omitempty"`
}

// BeginHistory draws a history id if another directory may continue the logs of stored, and reports whether it has. It
// puts the id into stored, so that the loop's first batch has it. Call it once, directly after PrepareMove.
func (r *Registry) BeginHistory(stored *wire.StoredHost) (hasBegun bool) {
	previous, err := decodeRegistry(&stored.State)
	mayBeCopy := r.hasNewAddress || previous.IsAdopted || r.isRejoining || r.content.Branch.IsPending && !previous.Branch.IsPending ||
		stored.Loss == wire.LossCopied || stored.State.IsRestoreUnchecked
	if err != nil || !mayBeCopy || r.incarnation == 0 {
		return false
	}
	next := history{
		ID: r.config.Process, EarlierIDs: append(previous.History.EarlierIDs, previous.History.ID),
		LastIndexes: map[wire.GroupID]uint64{},
	}
	for i := range stored.Groups {
		if group := &stored.Groups[i]; group.HardState.DatabaseLimit != 0 {
			next.LastIndexes[group.ID] = group.LastIndex
		}
	}
	r.content.History, previous.History = next, next
	stored.State.Registry = catalogstate.EncodeJSON(&previous)
	return true
}

// recordHistory stores the history id of host, which has been admitted with g. An empty directory takes the id of the
// cluster that it joins, because its own zero would be that of a copy's original.
func (r *Registry) recordHistory(host wire.HostID, g *HandshakeInfo) {
	r.mutex.Lock()
	if r.incarnation == 0 && !r.hasMetOriginal && r.content.History.ID == 0 && g.HistoryID != 0 {
		r.content.History.ID = g.HistoryID
		r.revision++
		r.config.OnChange()
	}
	r.mutex.Unlock()
	if g.Incarnation != 0 {
		r.UpdatePeer(host, func(peer *PeerRecord) { peer.HistoryID, peer.MetInHistoryID = g.HistoryID, r.content.History.ID })
	}
}

// GetHistoryID implements apply.Histories.
func (r *Registry) GetHistoryID() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.content.History.ID
}

// CompareHistory implements apply.Histories.
func (r *Registry) CompareHistory(historyID uint64, group wire.GroupID, appliedIndex uint64) task.HistoryMatch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	own := &r.content.History
	if historyID == own.ID {
		return task.HistoryOwn
	}
	isEarlier := slices.Contains(own.EarlierIDs, historyID)
	for _, peer := range r.content.Peers {
		if peer.HistoryID == historyID && peer.MetInHistoryID == own.ID {
			return task.HistoryShared
		}
		isEarlier = isEarlier || peer.HistoryID == historyID
	}
	if isEarlier && appliedIndex <= own.LastIndexes[group] {
		return task.HistoryShared
	}
	return task.HistoryForeign
}
