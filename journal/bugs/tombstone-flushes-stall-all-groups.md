# The flushes for range tombstones stalled the writes of all groups

Found by a model that tested [the bound on tombstones](../pebble-range-deletions.md), whose regression it was. One group wrote 1,000 tombstones a second during the
compaction of an import. Pebble stopped all writes for 3 to 4 s.

**Cause.** Every 128 tombstones caused a flush, and each flush a sublevel. The flusher's delay allows 1.8 s up to Pebble's limit, which is less than a long compaction.

**Fix.** That group waits until level 0 has under four sublevels, or until any flush has covered its batch. The first version counted only requested
flushes, so the next tester saw such groups stop for as long as another group wrote heavily.

**Still open.** On a busy disk one flush can take over 1.6 s, so up to 30% of such a group's calls timed out, where 0.5.0 had none.

**Cost.** The group with the tombstones waits for compactions. Its frequent flushes still cost writes: the tester counted 12 GB against 1.5 GB with single deletions.

**Tests.** `TestFlushesForTombstonesStallNoOtherGroupDuringALongCompaction`, `TestWaitForCompactionsEndsWithAFlushThatAnotherGroupHasCaused`.
