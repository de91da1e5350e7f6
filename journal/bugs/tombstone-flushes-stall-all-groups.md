# The flushes for range tombstones stalled the writes of all groups

Found by a model that tested [the bound on tombstones](../pebble-range-deletions.md), whose regression it was. One group wrote 1,000 tombstones a second during the
compaction of an import. Pebble stopped all writes for 3 to 4 s.

**Cause.** Every 128 tombstones caused a flush, and each flush a sublevel. The flusher's delay allows 1.8 s up to Pebble's limit, which is less than a long compaction.

**Fix.** That group waits until level 0 has under four sublevels, or until the timer's flush has covered its batch.

**Cost.** The group with the tombstones waits for compactions. Its frequent flushes still cost writes: the tester counted 12 GB against 1.5 GB with single deletions.

**Test.** `TestFlushesForTombstonesStallNoOtherGroupDuringALongCompaction`.
