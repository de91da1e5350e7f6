# A table whose write had failed stayed open, and kept its space

- **Found by** a model that tested full volumes.
- **Symptom.** After a burst of overwrites, a majority refused every command with `ErrDiskFull` until a restart, although the state took 30% of a
  volume. Over 100 MiB were in deleted tables that the process kept open, and it leaked five more descriptors a second.
- **Cause.** `pacedFile` returns the error of a piece from every later sync. Pebble's `Close` syncs first, and returns that error without
  closing the file.
- **Fix.** `pacedFile` closes its file as soon as it learns of the error. That covers flushes, compactions, blob files and restores.
- **Wrong guess.** The first test passed without the fix. For a file in memory, Pebble syncs after each 512 KiB, and `Close` then skips its sync.
- **Cost.** None.
- **Test.** `TestFailedWriteOfATableClosesItsFile`.
