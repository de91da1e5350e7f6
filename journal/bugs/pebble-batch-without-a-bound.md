# One burst halted every replica of a `pebblestore` group

- **Found by** two models, which tested the databases and the suspects of a code review.
- **Symptom.** 4,000 commands that each rewrote a value of 2 MiB halted all replicas with `batch too large: >= 4.0GB`, and again at each
  start. A catch-up took 2 to 6 GiB for a state of 256 KiB. With `RollBackEntry` or `DeleteRange`, a restarted replica never caught up.
- **Cause.** One call of `ApplyBatch`, with up to 4,096 entries, was one batch of Pebble. That keeps every version of a key. Each rollback
  copied and indexed all of it again, and each read after a range deletion fragmented all its tombstones again.
- **Fix.** The store ends the batch, with its index and hooks, after the entry at which it has 1 MiB, 4,096 records or a range tombstone,
  or 1 KiB after a rollback. So a group that has halted starts again. [Range deletions](../pebble-range-deletions.md) rarely write a tombstone now.
- **First attempt.** A batch ended after every rollback. That split even batches of a few bytes, whose copy costs less than their commit.
- **Rejected on paper.** A bound in `internal/apply`, which knows only the size of the commands, and not that of their changes.
- **Cost.** One more marker for each MiB. If `Apply` fails, earlier entries of that call may be stored, which the host already allowed for.
- **What remains.** One command is still one batch, so it must write less than 4 GiB.
- **Test.** `TestBacklogIsStoredInBoundedBatches`.
