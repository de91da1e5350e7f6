# `DeleteRange` in one group made the proposals of the others time out

- **Found by** a model that tested the databases.
- **Symptom.** One group trimmed a queue with `DeleteRange(start, oldest)` 2,000 times a second. Within 20 s nearly all proposals to another
  group failed, and a host grew to 2.7 GiB.
- **Cause.** All groups share the memtable. After each new range tombstone, the next read fragments all of them again, and n overlapping ones
  have n²/2 fragments.
- **Fix and cost.** A range with few keys is deleted key by key, and a flush follows every 128 tombstones. See [the design](../pebble-range-deletions.md).
- **Tests.** `TestRangeDeletionsTakeWorkInProportionToTheirNumber`, `TestMemtableHoldsABoundedNumberOfRangeTombstones`,
  `TestRangeDeletionsMatchAModelAcrossRollbacksFailuresAndRestores`.
