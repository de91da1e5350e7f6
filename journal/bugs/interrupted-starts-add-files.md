# Interrupted starts added segment files

**Found by** a model that fixed the log. One seed of `TestErrorsAndRestartsKeepWrittenBatches` took 507 s after an added write had shifted its random faults. It passed,
after over 32,768 attempts of `Open` that had left 50 files.

**Cause.** A start writes the last frame again, into a file that recovery cannot need. Until the progress marker names that write, any of the earlier ones
may be the only durable one, so a start that ended between the two took another file.

**Fix.** Of the superseded writes with the same records, a start keeps the oldest, and one that the seal or the marker names. It reuses the files of the others. If one of them was acknowledged, its seal is in
the page cache, or the power has failed since. In that case the oldest write that is still visible has survived the power loss.

**Cost.** One checksum of the last frame for each such write, at a start.

**Tests.** `TestInterruptedStartsReuseFiles` fails 50 starts at the rename of the progress marker, and counts the files. `TestInterruptedStartsKeepTheOnlyDurableWriteOfTheLastFrame` loses an entry
if the seal is not consulted. With faults in 3% of the operations, the loop of `TestErrorsAndRestartsKeepWrittenBatches` had no useful bound, so after 2,000 consecutive failures its next start has no faults.

**Rejected on paper.** Syncing a seal after the rewrite. A start that ends before that sync still adds a file.
