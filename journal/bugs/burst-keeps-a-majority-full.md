# After a burst of overwrites, hosts with `pebblestore` stayed full

- **Found by** a model that tested full volumes, as the rest of [an earlier bug](compaction-larger-than-the-free-space.md).
- **Symptom.** Three hosts with 250 MiB of state on 500 MiB, or 80 on 300, take overwrites of 900 bytes at full speed for 18 s. In 3 of 6 runs,
  most commands were still refused when the observation ended, about 30 s later.
- **First cause.** A compaction from level 0 took 10 to 100 MB, and could not use the database's reserve, of which 30 to 60 MiB lay idle. Each
  attempt filled the volume, failed and was repeated, up to 400 times.
- **Second cause.** Flushes had depleted that reserve. The log's compaction then freed space, and new commands took it before the next `SyncState`
  could refill the reserve. Their flush no longer fitted, so the log could never be compacted. This was inferred from one run, in which a host kept
  117 MiB of log beside 36 MiB of reserve, and then shown in a test.
- **Fix.** A compaction that finds the volume full borrows the part of the reserve that the next flush does not need, and each deleted table refills it.
  While the reserve is incomplete, it also grows with the stored batches, even beyond half of the free space.
- **Result.** In six runs, every command committed from at most 6 s after the burst on. Two compactions failed in all, against 13 to 262 on each host before.
- **Tried.** Limiting the base level to eight files made the database a tenth smaller on 300 MiB, and changed no refusal. It was left out.
- **Rejected on paper.** A reservation in the host's ledger would refuse the compaction that frees the space. Releasing the reserve before the
  volume is full would avoid the short refusals, but give the log the space of the flush.
- **Cost.** An atomic load for each batch. With an incomplete reserve, a measurement of the volume for each 4 MiB of batches and each deleted table.
- **What remains.** A compaction that exceeds the free space and the reserve is still repeated, and one that writes blob files does not borrow.
  Entries that are in the log, but not yet applied, have no space for their flush.
- **Tests.** `TestCompactionBorrowsTheReserveToFreeOverwrittenValues`, `TestLogCannotTakeTheSpaceOfTheFlushThatItWaitsFor`.
