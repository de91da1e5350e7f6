# A restore beside an unflushed Pebble log left the host full

- **Found by:** a model that tested the fixes of the restore's space budget.
- **Symptom:** A restore of 7 MiB succeeded with 29 MiB free, beside another group's unflushed log. The host then stayed full for the
  20 to 35 s observed. Larger restores failed, and left no space free. fd99a5c stays full too.
- **Wrong guess:** The flush takes the host's free space before the reserve. That is true, but explains only the first seconds.
- **Cause:** Pebble keeps three flushed logs for reuse. So a flush took the space of its tables and freed none, and the logs of failed restores
  stayed too.
- **Fix:** Flushed logs are deleted. On real processes with ext4, restores of 8, 10, 12, 14 and 16 MiB, with 29 MiB more than that free, left
  the host full in 4 of 5 runs before, and in none after. It can still be full for up to 4 s. A `Cleaner` from `Options.Configure` replaces this one.
- **Cost:** Every log allocates its blocks. In three alternating runs on a shared machine, a command of 1 KiB took 8.1, 9.0 and 8.3 µs before, and
  9.9, 8.9 and 7.9 µs after. With a sync it took 1.16, 0.81 and 0.74 ms before, and 1.16, 0.76 and 0.87 ms after. The runs after include
  [the check for deleted tables](deleted-pebble-table.md).
- **Test:** `TestFlushDuringARestoreFreesTheSpaceOfTheLog`.
