package raft

// SetApplied records the last index that the state machine has applied.
func (r *Replica) SetApplied(index uint64) { r.applied, r.log.reusableIndex = index, index }

// GetApplied returns the index of the last SetApplied since Start, or zero.
func (r *Replica) GetApplied() uint64 { return r.applied }

// SetRepairIndex asks the leader for a snapshot that covers index, up to which stored data is unreadable. Zero cancels
// the request.
func (r *Replica) SetRepairIndex(index uint64) { r.repairIndex, r.isRepairOptional = index, false }

// NeedsRepair reports whether a request of SetRepairIndex is outstanding.
func (r *Replica) NeedsRepair() bool { return r.repairIndex != 0 }

// Abstain keeps the replica from campaigning for an election timeout, because it could not replicate its log.
func (r *Replica) Abstain() { r.abstainUntil = r.environment.Now + r.environment.ElectionTimeout }

// IsAbstaining reports whether Abstain is in effect.
func (r *Replica) IsAbstaining() bool { return r.environment.Now < r.abstainUntil }
