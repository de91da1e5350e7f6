# One log for a follower's deferred records

This design was prototyped and is not merged. The follower's fast path still has the problem below.

## Problem

A follower's log ended either at `Replica.log.last` or in a separate `hotState`, and the loop's dispatched and examined indexes were stale
until somebody synchronized them. That took 25 calls in `raft` and `loop`. Omitting the one before a vote would have lost an acknowledged entry.
A commit by a heartbeat, a read's answer, and the commit of an own entry before the local sync also made the replica decode its records.

## Options

| Option | Result |
|---|---|
| Keep `hotState`, and put one accessor in front of `raft.Replica` | Not built. Code inside `raft` can still read a stale field, and a leader would need the same mirror for its followers' progress |
| Decode every record into the log at once | Not built. It copies each entry on every follower |
| **The log's indexes include its deferred records; only their entries stay encoded** | Prototyped. Votes, commits and reads see exact indexes. The methods of `log` that need entries expand the records themselves |

The conditions of the fast path are now read from the replica for each record, and again before its acknowledgement, so no cached flag can be stale.
The price is that a record touches several cache lines of its replica instead of one.

## What failed

The first version expanded records with the decoder of the record that was being appended. The expansion overwrote that record's entries, and
the follower acknowledged an entry that it had not stored. The simulator's disk audit found it. The seeds also found a panic after `Replica.Delete`, which had reset the replica's reference to its owner in the loop.

With the prototype, no seed of `TestRecoverySeeds` reaches "accepted loss", so that test's check of its own coverage fails. The cause was not traced.

## The loop's cost

Three alternating runs of 3 s at 450,000/s (`termraft-blocking-any`, `-volume nvme`). The prototype is lower in each pair, but the runs drift by more than
that, so they establish no gain.

| | Loop ns for an entry | p99, ms |
|---|---|---|
| Without the prototype | 5,282, 4,796, 3,898 | 79, 57, 24 |
| With it | 4,636, 3,818, 3,767 | 53, 20, 17 |

A profile without this change, in ns for an entry, summed over five hosts at 450,000/s (`bench/peers`, `termraft-blocking-any`, a tmpfs, a busy machine, one run):

| Stage | ns |
|---|--:|
| Take, append and forward calls | 1,105 |
| Encode and send batches | 400 |
| Receive batches | 589 |
| Acknowledgements and commit | 639 |
| Resolve and release calls | 700 |
| Build the write, queue for apply | 355 |
| Ticks, the rest of the flush, other messages | 705 |
| **All** | **4,494** |

The budget is 1,200 ns. Most of the cost is the leader's and the origin's, which still flush a replica for each record. These steps are not built:

1. A leader chains a step's calls by group, encodes each chain once, and appends the result as a deferred record. `GetSpan`, `TakeBatchWrite` and
   `dispatchWithoutFlush` then serve it as they serve a follower. A follower that needs ordinary appends expands the records through `getTail`.
2. An origin whose window has room appends or forwards a call at its submission, without a flush.
3. A follower validates a record without filling a `wire.Entry` for each entry.
