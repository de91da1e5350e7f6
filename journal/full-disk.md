# A full disk, and the space of deleted groups

## Problem

Three processes, each on its own 250 MiB tmpfs, with 64 clients that propose 64 KiB. The first release filled every volume
and never committed again. Compaction and `DeleteGroup` are records, so they waited behind the batch that did not fit.
`Open` rewrites the last frame, so it failed too. Separately, a segment is freed only by a later frame, so an idle host
kept a deleted group's log for good.

## Decision

[docs/internals/disk-format.md](../docs/internals/disk-format.md#reserved-space) has the rules: a reserve file, a byte budget for commands,
and a pass that shrinks the log.

| Option | Verdict |
|---|---|
| Refuse below a free-space threshold | Not built. Another program takes the rest |
| Preallocated segment files as the reserve | Not built. They survive a program that keeps writing, but do nothing for snapshot files and the metadata, and change the files on the commit path |
| A reserve file, shortened by the size of each write that fails | Chosen. A competing writer gets only 64 KiB of slack each time |
| Count unwritten entries exactly | Not built. The entries in memory are an upper bound that is counted already, so admission costs a comparison |
| Shrink whenever the host is quiet | Not built. A bursty load would lose its zero-filled spares between bursts. Only a deletion or scarce space starts a pass |

A follower that only answers "busy" is not enough. If a majority does, the leader's uncommitted commands block the next
term's first entry and every membership change, including the one that destroys the group. So frames say that their sender
is full, the leader refuses for a full majority, and its appends then let followers store that last tail in their reserve.

## Results

One run of each, on a busy machine. Clients retry after 20 ms. ext4 is a 250 MiB loop device.

| Step | First release, tmpfs | Now, tmpfs | Now, ext4 |
|---|---|---|---|
| 6 s burst: committed, unknown | 3,947, 64; then nothing commits | 20,186, 0 | 8,598, 0 |
| A group whose snapshots fail fills the volumes: free MiB | 0 | 9 to 30 | 5 to 20 |
| `DeleteGroup`, until the next commit | Deadline exceeded | 1.1 s | 1.0 s |
| Host 1's log before, and 5 s later | Unchanged | 252 MiB, 4.5 MiB | 164 MiB, 0.75 MiB |
| Another program takes all space; kill and start all | `Open` fails | Starts | Starts |
| Then a read, a snapshot, `RemoveMember`, `DestroyGroup` | | Succeed | Succeed |
| Its file is deleted, until the next commit | | 1.7 s | 1.8 s |

The commit path gains a few comparisons, one byte in each append and each frame, and no system call. User CPU time of
192,000 commits on three in-memory hosts and one thread, 15 alternating runs: minimum 0.887 s and median 0.985 s before,
0.892 s and 0.967 s after. Six earlier pairs had medians of 0.91 s and 0.94 s. Four pairs with real processes, at a load
average of 64 on 32 cores, gave 44,000 to 47,000 commits a second before and 41,000 to 47,000 after, which settles nothing.

## Wrong guesses

- "A full host is a draining host." A change of voters needs a healthy majority, which excludes draining hosts, so no
  group could be moved off full ones. They now count for that check, but not for `CheckSafeToStop`.
- "Snapshots need only their own part of the reserve." Three restarts took a little of it, and the snapshot no longer fit.
- "Reserve the largest snapshot's size at all times." While its successor is written that counts it twice, so a state of
  over a third of the volume would be refused at every snapshot.
- "Every refusal is `NotLeader`." In about 3% of the runs of one test, a full leader handed over, and calls that it had not
  answered were refused by its successor. They stay `Unknown`, as with `ErrOverloaded`. The first suspect was a follower
  that refuses its own forwarded entry. That is possible too, and was closed, but it was not the cause.
- "The reserve holds whatever is unwritten when another program takes the rest." In about 1 of 170 runs of one test it did not,
  and that batch blocked `DeleteGroup`. Doubling the reserve of a small volume caused early refusals. Making commands wait
  for earlier writes helped only on a nearly full volume. See below.
- The heap stayed at 28 MiB after a deletion. Dropping the batch and frame buffers during the pass left 7 to 11 MiB.

## Commands that no longer fit

The writer repeated a failed batch for ever, so one batch beyond the reserve blocked every deletion. The loop now withdraws
it, and writes each replica's changes only when its commands fit.

| Option | Verdict |
|---|---|
| Keep the unwritten commands below the reserve | Built for nearly full volumes, and removed. Elsewhere it would limit every burst, and one entry can exceed the reserve |
| Let only deletions bypass the batch | Not built. Compaction, the catalog and the votes of other groups would still wait |
| Write a replica's hard state without its entries | Not built. It would create states on disk that no crash produces today |
| Postpone a replica's whole write, except a snapshot and a base within its durable log | Chosen. Batches already leave out whole replicas |

Three processes on 128 MiB tmpfs, or one of them on ext4, hold 30 MiB of log. Another program takes the free space, and a client
proposes 24 MiB at once. Before, `DeleteGroup` timed out on the leader (one run). Now it takes 1 ms, and the other group commits
1.1 s later (two runs). The write failed on tmpfs in each. In two runs on ext4 alone, no write failed.

A start copied the last frame to a new segment, so a last frame above the reserve kept a full host from starting. Without the
space, it is now overwritten in place with its own bytes. An empty frame after each large one was tried first, but a crash can
fall between the two.
