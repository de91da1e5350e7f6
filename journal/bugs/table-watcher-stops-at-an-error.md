# The repair of deleted tables stopped at its first error

- **Found by** a model that tested [that repair](deleted-pebble-table.md), on real processes.
- **Symptom.** 250 MiB of tables were deleted with 100 MiB free. Space returned 8 s later, but 80 MiB stayed missing, and a kill after
  another 25 s lost the database on all three hosts.
- **Cause.** `watchTables` returned after any error, and left the repair to a sync, which a host with few writes does not make.
- **Rejected on paper.** A plain retry each second would fill the volume each time, and deplete the reserve. A backoff alone would still do so,
  and delay the repair. A check of the free space alone does not see a quota.
- **Fix.** The watcher continues. It repeats a failed copy only if that leaves 4 MiB free, with a backoff of 1 to 16 s for each table.
  A table's first copy, a sync, a read and `Close` still try at once, and may use the reserve.
- **Cost.** One `statfs` a second for each table whose copy has failed. Under a quota, each retry briefly exhausts it.
- **Limit.** A kill before a successful retry still loses the table.
- **Test.** `TestFailedRepairOfATableIsRetried`.
