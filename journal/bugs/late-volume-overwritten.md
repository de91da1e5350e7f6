# A running host overwrote a volume that was mounted late

Found by a model that tested the storage. A host started without its volume. The operator mounted it, and the running host
overwrote its segments and `metadata`.

## Cause

The lock belongs to the directory, but every later call went by path.

## Fix

`vfs.OS` makes each call within a locked directory relative to the lock's descriptor, and fails it while the path leads elsewhere.
That covers the log, the snapshots, the reserve, the offline commands, and any `FS` that wraps `vfs.OS`.

**Cost.** One `stat` for each call that takes a path. Reads and writes of open files are unchanged. The host reports a disk
failure until it is restarted.

**Test.** `TestRunningHostLeavesAVolumeThatAppearsAtItsPathUntouched`, with renames. A bind mount under three real processes
changed the volume before the fix, and not after it.

## Rejected

`os.Root` refuses a `snapshots` directory that is a link to another volume. A check of the path before each call leaves a race.
