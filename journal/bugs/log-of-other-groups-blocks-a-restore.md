# The unflushed log of other groups blocks a small restore

Found on real processes by a model that tested the storage. With 27 MiB in Pebble's log and 20 MiB free, a restore of 1 MiB failed at
every retry.

**Cause.** Since 80e2641 `Restore` required free space for a flush of the whole log, although the reserve exists for that flush.

**Fix.** The files that the reserve holds count toward the part of the log that precedes the restore. The restore's own batches still need
free space. `TestSmallRestoreSucceedsWhileTheReserveCoversTheBatchesOfOtherGroups` shows both.

**Cost.** A flush during a restore can use the reserve, as one during commands can. Any part of the log that exceeds the reserve still needs
free space.
