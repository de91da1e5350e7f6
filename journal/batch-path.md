# The batch as the unit of work for the leader and the origin

## Problem

Only a follower's records bypassed `raft.Replica`. A leader copied each entry into its log, encoded it twice, expanded every report into four
acknowledgements, and flushed the replica two or three times for each record. An origin flushed its replica for each call. The loop took 3,900 to 5,300 ns
for an entry at 450,000/s, summed over five hosts, and nearly all of that was first accesses to a group's objects.

## Design

- **The leader** chains a round's commands by group in their stream, encodes each chain once, and hands the result to its own batch receiver. From there the code
  of followers and origins writes, commits and applies it. So there is no new commit rule: the leader is an origin of its own batch.
- Each report writes one value into the leadership. The followers' records get the appends and responses that those stand for only when something reads them.
- **The origin** dispatches a command without flushing its replica.
- **A committed record is applied before it is durable here,** unless the state machine has a database. Before, an origin left the fast path whenever the others' disks were faster than its own.

| Option | Why not |
|---|---|
| Keep the leader's log and followers exact, and only skip flushes | Five prototypes of that kind gained nothing. The cost is the cache lines, and those stay |
| Seal the batch when a leader leaves the fast path | The replica leaves within loops over the batches, which a new batch would change. Its waiting entries go to its log instead |
| One `Forward` message for all groups | It saves 30 bytes and one map lookup for each group, but loses the check of the lineage, and needs a gate for older hosts |
| Keep deferred records on the fast path at a tick | The replica would not notice a lost batch. A busy group now leaves ten times a second, for one write |

## Gain

`bench/peers` on a quiet 32-core AMD EPYC VM, five hosts of two cores, three alternating runs of 2 s. The first pair ran on untouched memory.

| Load | Loop ns for an entry, before | After | p99 in ms, before | After |
|---|---|---|---|---|
| 60,000/s, cloud | 18,550, 16,590, 16,500 | 15,420, 13,580, 13,270 | 9.0, 7.1, 7.1 | 9.8, 7.8, 8.0 |
| 240,000/s, cloud | 7,290, 6,550, 6,440 | 6,140, 4,690, 5,220 | 17, 19, 15 | 18, 14, 14 |
| 450,000/s, NVMe | 5,040, 4,980, 4,600 | 4,800, 3,650, 3,380 | 340, 43, 46 | 69, 34, 25 |
| Tenfold, NVMe | 9,950, 5,390, 4,770 | 4,520, 3,870, 4,190 | 1,696, 40, 36 | 69, 71, 99 |

The loop is a quarter cheaper, and the budget of 1,200 ns is missed. At 450,000/s the origin still takes 1,300 ns, because it keeps a queue and a window for each group, and
touches each call three times. The followers take 650, the leader 800, and ticks and the step itself 600.

Three smaller changes followed: a follower scans a record without filling an `Entry`, the apply item takes over the loop's reference to a call, and the order of forwards is checked
without a map. With five hosts on one core, in virtual time, their gain together was within the noise.

**Prefetching now gains,** although it [failed before](cache-misses.md): a command on the fast path uses about fifteen known cache lines, and an instruction that does not wait replaces the earlier loads.
With five hosts on one core in virtual time, both builds sharing that core, two runs each:

| Load | Loop ns for an entry | With prefetching | All CPU time, µs | With prefetching |
|---|---|---|---|---|
| 450,000/s on any replica | 6,530, 6,710 | 5,070, 4,960 | 19.8, 19.7 | 18.5, 19.2 |
| Tenfold, on the leader | 6,710, 7,400 | 5,660, 5,490 | 23.1, 22.7 | 21.4, 20.8 |

Prefetching the requests in the apply worker too made that 15% slower, and was dropped. That version also prefetched nil pointers.

## Against the previous release

[The manual](../docs/performance.md) has the latencies. Three alternating runs, with all of this release's changes:

| Load | Loop ns for an entry at 91aca88 | Now |
|---|---|---|
| 450,000/s, NVMe | 4,630, 4,390, 4,830 | 3,880, 3,660, 3,620 |
| Tenfold | 4,030, 5,360, 4,860 | 3,500, 4,130, 4,280 |
| Closed loop, six cores | 3,960, 4,330, 4,390 | 3,270, 3,450, 3,590 |
| One group | 1,880, 1,730, 2,000 | 2,340, 2,130, 2,260 |

Shorter rounds make smaller records, which takes back a part of the gain. **Three results were worse than 91aca88's,** which [high-rate-tail.md](high-rate-tail.md) follows up:

- p99 at 240,000/s on a new log. Without garbage collections it was 9.2, 8.5 and 18 ms instead of 45, 17 and 43. In virtual time, half of the library's allocated bytes are the growth of the log's index,
  which has an element for each record. A stall of 12 ms on one, two or five hosts caused no lasting wave of seals there. An index in fixed chunks, or one element for each batch, is the next step.
- p99 at 450,000/s and at the tenfold load. The same cause is likely, but was not shown. The tenfold load's p99 also rose in two of three runs with the leader's fast path alone.
- One group's rate, by 15%. It was not traced. Its 65,536 calls in flight probably exceed the memory for batches, so that entries are copied on the fast path and then expanded.

## What failed

- Letting records bypass a replica on which reads wait. In a profile of nine real hosts, expansions were 8% of the loop's time. But each apply then causes a flush, and with three
  reads for each write the loop's time did not change (98 and 90 µs for a write, against 100 and 90).
- A pending membership change made its leader leave the fast path in the check that postponed it. The flush entered it again, and the step never ended.
- The first version limited deferred entries only by the link's window. A script showed that a silent follower was sent more than its group's window.

## An earlier prototype: one log for a follower's deferred records

It is not merged.

### Problem

A follower's log ended either at `Replica.log.last` or in a separate `hotState`, and the loop's dispatched and examined indexes were stale
until somebody synchronized them. That took 25 calls in `raft` and `loop`. Omitting the one before a vote would have lost an acknowledged entry.
A commit by a heartbeat, a read's answer, and the commit of an own entry before the local sync also made the replica decode its records.

### Options

| Option | Result |
|---|---|
| Keep `hotState`, and put one accessor in front of `raft.Replica` | Not built. Code inside `raft` can still read a stale field, and a leader would need the same mirror for its followers' progress |
| Decode every record into the log at once | Not built. It copies each entry on every follower |
| **The log's indexes include its deferred records; only their entries stay encoded** | Prototyped. Votes, commits and reads see exact indexes. The methods of `log` that need entries expand the records themselves |

The conditions of the fast path are now read from the replica for each record, and again before its acknowledgement, so no cached flag can be stale.
The price is that a record touches several cache lines of its replica instead of one.

### What failed

The first version expanded records with the decoder of the record that was being appended. The expansion overwrote that record's entries, and
the follower acknowledged an entry that it had not stored. The simulator's disk audit found it. The seeds also found a panic after `Replica.Delete`, which had reset the replica's reference to its owner in the loop.

With the prototype, no seed of `TestRecoverySeeds` reaches "accepted loss", so that test's check of its own coverage fails. The cause was not traced.

### The loop's cost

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
