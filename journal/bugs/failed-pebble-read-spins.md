# A compaction that could not read was repeated without a pause or an end

Found in the dump of [a test run that hung](pebble-tests-hang-in-a-link.md): it had started 87 million goroutines in an hour.

## Cause

Pebble repeats a failed compaction of level 0 at once, and its first scan of the tables' statistics too. Only failed writes were delayed. So
`EIO`, `EMFILE` or a table that was truncated after `Open` took a core and flooded the log. Level 0 then grew until Pebble stopped all
writes for good. Damage had the same effect while `OnFailure` had not ended the process, as in `TestDamagedBlobFileEndsOnlyOneRun`.

## Fix

- A failed open or read of a table or a blob file returns after 100 ms, like a failed write. So does each error after the database's failure.
- A truncated table is damage, so the process ends and the next start quarantines the database.
- 200 consecutive failed compactions while a call waits fail the database, as flushes do. An input with `EIO` also marks it as damaged.
  A full volume does not count, since a restart frees nothing.

A pause in `BackgroundError` would hold Pebble's mutex. A concurrency of zero has no effect, since Pebble reads it only after a successful job.

**Tests.** `TestCompactionThatCannotReadIsPacedAndSucceedsLater`, `TestFailingCompactionEndsTheProcessIfWritesStall`,
`TestTableThatIsTruncatedWhileOpenFailsTheDatabase`, `TestFailedDatabaseRepeatsItsCompactionSlowlyAndSilently`.
