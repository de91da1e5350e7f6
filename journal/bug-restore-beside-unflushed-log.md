# A restore beside an unflushed Pebble log leaves the host full (open)

- **Found by:** a model that tested the fixes of the restore's space budget.
- **Symptom:** A restore of 7 MiB succeeded with 29 MiB free, beside another group's unflushed log. The host then stayed full for the
  20 to 35 s observed. Larger restores failed, and left no space free. fd99a5c stays full too.
- **Cause, from reading:** The restore's batches start the flush of the earlier log. The budget counts on the reserve for that, but the
  reserve is released only after `ENOSPC`, so the flush takes the host's free space first.
- **Fix:** None was tried. Freeing space or a restart ends it.
- **Test:** None yet. It showed in 6 of 6 runs on real processes.
