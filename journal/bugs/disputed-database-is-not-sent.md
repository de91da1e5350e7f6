# A disputed leader sends no database after its objector has failed (open)

Known from [confirmed-snapshots.md](../confirmed-snapshots.md).

**Symptom.** In a group of three with a database, host 2 reports another hash than the leader, host 1, and fails. Host 3 needs a snapshot, and gets none, so the group stops.

**Why the wait stays.** Two runs: (a) the state of host 2 is wrong; (b) that of host 1 is. In both, host 1 has two different hashes for one index, and host 3 has
neither that state nor the entries that lead to it. A database has no confirmed older state to send. (a) should serve. In (b), hosts 1 and 3 would
answer from the wrong state.

**Test.** `TestCorrectDatabaseIsSentAfterItsObjectorHasCrashed` is expected to fail.
