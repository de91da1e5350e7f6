# A backup of the whole cluster

## Problem

A backup held the groups of one host. Once a managed cluster had more hosts than voters in a group, the runbook's backup held
25 of 30 groups, and the backup, its verification and the restore all exited with 0. A restore also pinned every group.

## Options

Only the chosen ones were built. The others were compared on paper.

| Question | Option | Result |
|---|---|---|
| Who gathers | The command, from every host's admin port | Rejected. The library call would stay partial, and a host need not serve that port |
| | Any host, over the peer connections | Chosen |
| Transfer | The snapshot fetcher of the loop | Rejected. It writes a file on the receiver, and cannot carry a log or a database's export |
| | A new kind of connection | Rejected. It would need its own relays, greeting and version |
| | A window of 2 MiB over the existing lossy messages (`internal/pull`) | Chosen. The previous release drops these messages as malformed JSON |
| Retransmission | After a timeout | Rejected: on a slow link it adds load. A status on the lane of the chunks proves a loss instead |
| A source fails within a group | Stage each group on the gatherer's disk | Rejected. That host would need room for the largest group, and write everything twice |
| | A discard record, after which the group follows again | Chosen |
| A stopped or halted group | Require `AllowStale`, as before | Rejected. A log that could win an election among the answers holds every committed entry, so it is not stale |
| Placement after a restore | Calls that manage each group once the catalog is filled | Rejected. A host that returns late would undo an operator's pin |
| | The restored registry holds the voter counts, and a group's first report carries its count | Chosen |
| A stopped database | Keep its state machine, and read it later | Rejected. After `Stop` the program may have closed it |
| | `Stop` takes a snapshot within its usual half election timeout | Chosen. A large database, or one that has not been started since `Open`, still needs a running replica on some host |

## Measured

One run of `bench/backup` on a busy machine: 10 GiB in 43 s with 134 MiB on the gathering host, while 14 replicas moved and a host
was killed. The first bytes came only after several seconds: the sources write their snapshots at `SnapshotBytesPerSecond`,
which they shared with the moves.

## Wrong guesses

- `AllowStale` first meant only "a fallback for a group without a majority". That broke the rescue of a host whose log conflicts
  with its group's: the backup took the other side. That host's own replica now comes first.
- With `Voters` set, a restored group first kept the smaller of its voter count and their number. A cluster of one host that was
  restored onto three then shrank every group back to one voter. The count is now that of `Voters`.

## Non-voters and stopped databases

A restore keeps the non-voters, unless `Voters` selects other hosts. A database that is stopped on all its hosts without a snapshot still
fails the backup, with its name and the remedy. Its log is compacted, and only the program can open it: `Config.OnUnknownGroup` must not be
called after `Stop`, and has no way to close what it opens. An unbounded snapshot in every `Stop` would cost a copy of each database.

## Many small groups

A backup of 100,000 almost empty groups on 20 hosts took 51 s for 8 MB. Each group cost two streams, each with its own goroutines, timers and
384 KiB of buffers, and eight groups at a time waited for a sync.

| Option | Result |
|---|---|
| More streams at once | Not built. It hides the syncs, but keeps the cost of 200,000 streams, and large groups would store hundreds of snapshots at once |
| One stream for all groups of a host | Not built. The choice of another source, the second request after a blocked `Snapshot` and the discard record would all be needed twice |
| Batches of up to 1,024 probes, and of the copies up to 32 KiB, as a fast path | Chosen: 3.3, 3.5 and 3.8 s on six cores, against 49 to 52. The p99 of a light load rises from 10 to 14 ms to 148 to 254 ms for those seconds |

A batch holds the unchanged answers of single groups, so each copy still follows its own read barrier. Whatever a batch omits takes the earlier
path: a large group, one without a leader, a blocked snapshot, a silent host. So do all groups before the finalization, with `AllowStale`, and in a
backup of at most 64 groups. The copy of a database is never batched, because its log says nothing about its size; its probe is.

## The latency beside it

The batches of 20 hosts were decoded by 20 goroutines on the gatherer's two processors, so its loop and its log's writer waited for up to
20 time slices. Runs on six cores of a busy machine, two for each row, of which the second finds the snapshots of the first. The changes are cumulative.

| Change | p99, ms | Calm | Backup, s |
|---|---|---|---|
| None | 283, 409 | 7.4 | 4.3, 3.5 |
| One batch is decoded at a time | 47, 23 | 6.5 | 4.8, 3.7 |
| The loops [yield](background-cpu.md) | 16, 37 | 5.9 | 3.5, 2.8 |
| Less garbage: no JSON decoder for each answer, and lists of their final size | 21, 32 | 9.4 | 3.8, 2.8 |
| The same, with five times the load, which gives 1,500 samples instead of 300 | 75, 27 | 7.1 | 3.3, 2.8 |
| At most 128 groups in unanswered batches, each for up to 10 ms | 11, 12; again 10, 8.5 | 6.0; 5.0 | 5.4, 3.2; 4.9, 3.1 |

The third and fourth rows are within the noise. Their evidence is in the traces: the gatherer's loop waited for at most 12 ms instead of 19, and
there were three collections instead of four. The guess was that the gatherer alone mattered. But every 1,024 groups, all sources woke, synced
and answered at once.

A limit of three open batches gave 14 and 9 ms too. It was rejected on paper: with 1,000 hosts a batch has one group, and a silent host would keep
its slot for seconds. Over long links the chosen limit adds up to 80 ms for each 1,024 groups, which was not measured.

Three alternating runs on six cores of a quiet 32-core VM, each with 400 to 850 proposals during the backup:

| | d4f25662 | After |
|---|---|---|
| p99 during the backup, ms | 223, 315, 228 | 6.5, 10, 12 |
| The calm p99 | 2.5, 3.1, 5.3 | 4.5, 5.7, 3.2 |
| Backup, s | 4.0, 5.0, 4.0 | 5.7, 8.0, 7.8 |

**One run of three misses the target of twice the calm p99.** Its first two seconds had 25 and 19 ms, and the others at most 9. In those the catalog's 100,000 records
are encoded and decoded as one message, which cannot yield, and the probes follow. In the traces the gatherer's collections then marked for up to 0.3 s, in slices of 10 ms and more.
Listing the records in pages was not built, because it changes the catalog's protocol.
