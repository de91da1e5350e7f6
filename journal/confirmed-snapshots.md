# Confirming a snapshot before it replaces the log

## Problem

A leader checked its hash only before it sent a snapshot. If the group needed the receiver to commit that check, the snapshot went out
unchecked. The copy then agreed with its source, and the correct replica halted as the minority. Two stalls had the same cause: a
disputed leader had no snapshot that it might send, and a diverged replica could not pass on its leader's.

## Options

| Option | Result |
|---|---|
| Send no unchecked snapshot | Rejected on paper. A bare majority would stall after plain crashes |
| Keep the last confirmed snapshot and the log after it | Chosen. A new snapshot is a file that the log does not name yet, so a crash needs no new recovery |
| Store both snapshots in the log | Rejected on paper. Relocation, salvage, backups and recovery would all have to know the second one |
| Store the hash in the snapshot, and compare it after `Restore` | Rejected on paper. A snapshot outlives a change of the hash's definition |
| Wait for the periodic check instead of requesting one | Rejected on paper. A busy group would keep up to 10 election timeouts more of its log |

A database has no older state. A rebuild needs a state at or after the receiver's, `Group.Snapshot` must return without a majority, and
the log needs a bound. So unconfirmed snapshots remain, and so do the timeouts of `release.go`, for those alone. What changed is that
no timeout confirms anything. The receiver stores that its state is an unconfirmed copy, passes that mark to its own snapshots and
checkpoints, and reports it with each hash. Copies add no vote to their source.

- Copies still count as one vote against another hash. Otherwise a source that diverged later would halt its correct copies.
- If every voter has the same hash, it is confirmed. Otherwise a group with two copies could never confirm again.
- A copy that matches its source is ready, because readiness tests `Restore`, and a bare majority must pass its probes.

## Wrong guesses

- A check at the snapshot's own index does not cover it: the test corrupted the memory after that check. The capture now hashes again
  in that case, and otherwise waits for a later check.
- A diverged replica may not send even a confirmed snapshot of its own. The hash covers the state, not what `Snapshot` wrote.
- The replicas' requests crossed the check that answered them, and each caused another. Two tests of idle traffic counted 25 frames
  instead of 22. A host's next hash now cancels its request.
- The mark alone did not protect the correct replica. In a script, the copy became the leader, had no log before its snapshot, and
  overwrote the last correct state. A copy now first hands over its leadership, since its source has kept that log.
- Backups used `Group.Snapshot`'s path, so one disputed group failed the whole backup after 12 s. They now copy its log instead.

## Cost

The scheduler's `BenchmarkPipelinedRenewal` on four cores of a busy machine, in alternating runs. The hashes are those of all three
replicas during 8 million renewals among 200,000 workers, about 25 s.

| | Before | After |
|---|---|---|
| Calls of `HashState` | 36, 33, 33 | 141, 201, 129 |
| Their total time, in ms | 21, 26, 19 | 106, 168, 141 |
| Thousands of requests a second | 317, 311, 336 | 294, 320, 352 |
| The same among 20,000 workers, in runs of 4 million | 300, 255, 292, 228 | 237, 301, 290, 288 |

That is about 0.2% of each replica's time. Each replica's snapshot makes all of them hash.

A slow hash was another matter: a busy group appended a check in every election timeout. With a `HashState` of 0.7 s, three processes
committed 76 MiB in 40 s, against 213 MiB before confirmations (one run each, on a busy machine). A snapshot that nobody waits for now
requests its check only after 10 times the last hash's duration, at most the periodic interval. The same processes
then committed 160 and 308 MiB in two runs. The price is more log: at 8 MiB a second, a data directory levelled off at 356 MiB.

## Why the log stays beside an unconfirmed copy

Host 2 is down. Host 3 takes an unconfirmed copy from host 1, because the group needs it to commit. Both then compact entries that
host 2 lacks, because the log has a bound. Host 2 returns. In one run host 1 has diverged since the last confirmed check, and in the
other it has not.

The runs differ only in the snapshot's bytes and in the hashes of hosts 1 and 3, which agree in both. Host 2 can hash only its old
index, and a database cannot return to that. To reach the new index independently, host 2 needs the entries that no host has. So no host
can compute a value that separates the runs, and both get the same action. In the correct run host 2 must take the snapshot, or it
never catches up, and one more crash stalls a healthy majority.

| Option | Limit |
|---|---|
| **Keep the log while a replica is an unconfirmed copy** (chosen, also for state in memory) | It separates the runs until space is scarce. Then the same choice returns. It costs a long log while one voter is down and another was rebuilt |
| Export host 2's database to the quarantine before the restore | It keeps an old correct state, as a backup does, but host 2 still serves the wrong one. It needs the space of a second state after plain crashes, and no later check can justify its deletion, since all copies agree |

## What remains

- An unconfirmed copy serves like its source until another voter objects. [A disputed replica refuses calls.](bugs/disputed-replicas-keep-serving.md)
- A voter that has seen no dispute, and whose entries no replica has kept, takes an unconfirmed snapshot. If that happens to every
  voter, no correct state is left to object.
- A disputed leader without a confirmed snapshot sends none, even after its objector has failed.
- The marks are tagged fields, so a copy counts as a voter until the upgrade is finalized.
- A dispute in the catalog lasts until `termraft rebuild --group 0`. Counting its copies as voters would end it without a command,
  but would overwrite the correct replica whenever the source is the wrong one.

**Tests.** `internal/sim/snapshot_confirmation_test.go`, `TestDivergenceSeeds`, and the defects whose names begin with "unconfirmed".
`TestWrongStateDoesNotReplaceTheLastCorrectOne` replaced a test that waited for the compaction, which no fix could pass.
Expected to fail: `TestCorrectDatabaseIsSentAfterItsObjectorHasCrashed`.
