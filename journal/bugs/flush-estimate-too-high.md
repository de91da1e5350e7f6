# Batches counted as flushed that were only in the memtable

- **Found by** a model that reviewed the assumptions about Pebble.
- **Symptom.** After a slow flush, the estimate was 0 unflushed bytes with 9 MiB unflushed. Checks of space then missed up to a memtable, and
  an excision could block all commits for a flush that did not fit. Durability used the exact position, and was not affected.
- **Cause.** A flush was taken to cover all that was written before `FlushBegin`. It omits the active memtable, which keeps filling while
  the flush waits or is repeated.
- **Fix.** The flusher records the largest sequence number of each 256 KiB of batches, and compares it with that of the flush's tables.
  The estimate can now only be too low.
- **Cost.** One mutex for each commit to Pebble.
- **Test.** `TestRepeatedFlushDoesNotCoverLaterBatches`.
