# `DiskSpaceUsage` of a database was about 2^64

- **Found by** a model that tested moves and power losses.
- **Cause.** Pebble v2.1 starts the size of its local blob files at zero in each run, and subtracts those of earlier runs when it deletes them.
  `pebblestore`'s own decisions never read that field.
- **Fix.** `GetMetrics` replaces it by the size of all blob files, which is right.
- **Cost.** None.
- **Test.** `TestDiskSpaceUsageIncludesTheBlobFilesOfAnEarlierRun`.
