# `pebblestore.Open` hung on a full volume

Found by a model that tested the storage. A rolling restart of full hosts stopped all of them.

## Cause

Pebble flushes its log to a table during its open, and repeats a failed flush without end. Only the data directory had a reserve.

## Fix

The database has its own reserve, as large as the memtables that can wait for a flush. Every write but a restore's may take a file of
it, and `Open` and `SyncState` refill it. A flush that still fails during `Open` fails the database with its cause.

Opening read-only until there is space was rejected on paper: the replicas could apply nothing, and the database would have to be
replaced under its readers. The data directory's reserve is internal to another module, whose version may differ.

**Cost.** 68 MiB of disk space by default. Pebble preallocates only on Linux, so elsewhere the start fails instead of hanging.

**Tests.** `TestDatabaseOpensOnAFullVolume`, `TestOpenFailsOnAFullVolumeWithoutAReserve`.
