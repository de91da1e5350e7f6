# Tests of `pebblestore` hung in a hard link

One CI run of the module hung until its timeout. Only the last goroutine of its dump was kept.

## Cause

In Pebble v2.1.7, `MemFS.Link` takes the read lock of `cloneMu` twice, and `CrashClone` takes its write lock. A clone between the
two deadlocks. Since each table gets a second link, every flush and compaction calls `Link` in the background, while a test clones.
That also concerned the tests of programs, which the manual tells to use `vfs.NewCrashableMem`. No real filesystem is affected.

`TestEveryOperationMatchesAModelThroughPowerLosses` hung there in 2 of about 300 runs on an overloaded machine. With a pause between the
two locks, six of six runs of the module hung, in three different tests.

**A wrong lead.** The goroutine in the dump belonged to [another bug](failed-pebble-read-spins.md), which was active in every run.

## Fix

The database creates no link on a plain `MemFS`, as on any filesystem without links. The tests that need links use `memoryFS`, which
excludes them from a clone. `Lock` and `ReuseForWrite` of `MemFS` have the same defect, but the first is called only by `Open`, and the
second only with Pebble's log and another `Cleaner`.

**Test.** `TestDatabaseCreatesNoLinkOnAPlainMemFS`.
