package identity

import "github.com/lorimer-scheduling/termraft/internal/wire"

// TermBound is the least first term of a group, after a restore or a recovery. The catalog may have forgotten an earlier
// group with the same id, or its last terms. See journal/bugs/later-group-lowers-terms.md.
type TermBound struct {
	// Term exceeds every term that was in use before the restore or recovery.
	Term uint64 `json:"term"`
	// Since is the Unix time in microseconds at which the first host ran with Term, or zero until then.
	Since uint64 `json:"since,omitempty"`
}

// GetMinTerm returns the bound at the Unix time now, in microseconds. It advances with the clock, so that it also exceeds
// the terms of a group that was created after Since, and that a rebuilt catalog has forgotten.
func (b TermBound) GetMinTerm(now uint64) uint64 {
	if b.Since == 0 || now < b.Since {
		return b.Term
	}
	return b.Term + now - b.Since
}

// Supersedes orders all bounds, so that the hosts agree on one.
func (b TermBound) Supersedes(other TermBound) bool {
	return b.Term > other.Term || b.Term == other.Term && b.Since != 0 && (other.Since == 0 || b.Since < other.Since)
}

// RecordTermBound raises the TermBound in state to term.
func RecordTermBound(state *wire.HostState, term uint64) error {
	return updateStoredRegistry(state, func(c *Content) {
		if term > c.TermBound.Term {
			c.TermBound = TermBound{Term: term}
		}
	})
}
