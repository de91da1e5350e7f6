# The Pebble adapter, and tests of persistence

## Problem

A service on Pebble copied 236 generic lines from the example. One write error made Pebble panic with its commit lock held. The
host recovered the panic, and the other 29 groups blocked. `termrafttest` never called `LoadAppliedIndex` or `SyncState`.

## A failed write

| Option | Result |
|---|---|
| Reopen the database in the process | Rejected on paper. `Close` waits for the lock that the panic has kept |
| Recover the panic around each write, and exit | Built first. It sufficed for a failed sync. A failed write of a full block ended in the runtime's "unlock of unlocked mutex", with status 2 and no cause |
| Also fail at the first error of Pebble's log file, before Pebble sees it | Chosen |

Pebble reserves its memtables in the block cache, so the cache is sized as those plus `CacheBytes`.

With the adapter, the example's `BenchmarkFiveHosts` committed all of 60,000 writes a second for 30 s, in one run. The machine
had a load average of about 100, so its latencies (p50 10 ms, p99 50 ms) say nothing about the adapter.

## The test kit

| Option | Result |
|---|---|
| Give each state machine the host's faulty `vfs.FS` | Rejected on paper. Pebble has its own filesystem, and would end the test's process at the errors of a crashed host |
| A `DatabaseDisk` that the test clones as a power loss would leave it | Chosen. A clone after each `SyncState` finds an unsynced index without a crash at the right moment |
