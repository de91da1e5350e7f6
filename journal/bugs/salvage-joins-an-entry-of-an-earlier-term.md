# Salvage joined two histories of a group

**Found by** a model that tested the log, on real processes. The first cause came with [the join for former voter sets](sole-voter-loses-entries-after-two-damaged-frames.md), and was never released.

**How it showed.** As in figure 8 of the Raft paper, a host replaces its entry 45 of term 4 by one of term 3, and later becomes the sole voter. One bit of the replacing record is flipped.
`recover` promotes the group without `--accept-loss`, with the replaced entry in place of a committed command.

| Cause | Fix |
|---|---|
| "No term starts at the next entry" was taken for "the same term". The list of term starts keeps only the lowest index of each term, so a return to an earlier term adds none | Each gap stores the term of the last entry before it and that of the next entry, as decoded. They must be known and equal |
| The join assumed that a deletion changes the replica id. A replica keeps an id that it has offered for the group's successor. Shown only on the log, not on hosts | A group that had other voters must have the same lineage before and after the gap. A hard state between two gaps, with no entry between them, also ends the join: a deletion writes one |

**Cost.** None without damage. With it, the entries after a gap are decoded twice.

**Tests.** `TestEntriesAreNotJoinedIfTheNextOneHasAnEarlierTerm`, `TestEntriesAreNotJoinedAcrossAHiddenDeletionThatKeepsTheReplicaID`, `TestEntriesAreNotJoinedAcrossAHiddenChangeOfLineage`.

**Rejected on paper.** Refusing after any two gaps with no entry between them. An idle group would again lose its later entries to two damaged records of another group.

**Wrong guess.** That every creation writes a hard state, so that the rule of the hard state would suffice. The tombstone flag stays set, so a creation may write only entries.

**What is left.** A replica that was the *sole* voter of a destroyed group under an id that it had offered for the successor, with the deletion's whole frame hidden, and as many
hidden entries of the successor as the old log had. An offered id is that of an empty replica, so the destroyed group would have to fill it and then remove all other voters.
