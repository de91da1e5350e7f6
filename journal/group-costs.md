# What each group costs the loop in the cell

Measured by a model on 14 cores of a shared 32-core VM, with `GOMAXPROCS` 2 on each host. A host of the cell has 1,667 replicas, and most see
a call only now and then.

## The problem

In `scenarios/cell/calm.json` the loop took 23% of the hosts' CPU time, and a third of that was not for calls. Counters in a scratch build
showed why, for one host and one second:

| | Before | With the rule for traffic |
|---|--:|--:|
| `Tick`s | 16,680 | 6,600 |
| Housekeepings | 6,500 | 2,900 |
| Flushes | 11,400 | 8,100 |
| Heartbeats received | 2,400 | 1,500 |
| Passes above 1 ms | 20 | 5 |

No replica ever slept, because a weight above that of an idle group keeps it awake, and an entry a second is enough for that. Each
command, read and `RetentionNotice` caused a whole housekeeping, of about 3 µs in cache misses.

## Changes, each by itself

The cell's requests without state or watches, at 25,000 writes and 75,000 reads a second. CPU seconds of all hosts in 8 s, in three alternating runs.
Each row includes those above it.

| Change | The loop | Housekeeping | Tick | Flushes | Kept |
|---|---|---|---|---|---|
| Start | 17.2, 18.4, 18.6 | 1.30, 1.07, 1.02 | 1.02, 0.90, 0.81 | 2.3, 3.1, 2.6 | |
| `IsVoter` from cached ids | 17.7, 18.3, 18.9 | 1.12, 1.29, 1.25 | 1.06, 1.00, 0.84 | 2.6, 2.2, 2.6 | No |
| Finished traffic causes no housekeeping, and every third `Tick` | 17.2, 17.3, 15.9 | 0.83, 0.90, 0.86 | 0.75, 0.51, 0.42 | 2.5, 2.8, 2.4 | Yes |
| Prefetching for the tick and the housekeeping | 17.0, 17.3, 16.6 | 0.66, 0.63, 0.81 | 0.51, 0.50, 0.31 | 2.7, 2.8, 2.7 | Yes |
| Entries bypass a replica that has reads | 16.6, 16.3, 16.0 | 0.70, 0.61, 0.61 | 0.48, 0.53, 0.69 | 2.3, 2.3, 2.1 | Yes |

That is a tenth of the loop's time, and about 4% of the hosts'. The p99 did not change: it was 8 to 11 ms in all 15 runs. With Pebble and at a fifth of that rate,
the rule for traffic alone took the loop from 22.7 to 16.6 s, in one run each. At 60,000 writes a second, the last change took the entries that pass through
a host's logs from 9,000 to 3,000 a second, of 33,000.

Failover is as fast. The longest gap after a SIGKILL was 155, 122 and 124 ms before, and 74, 113 and 100 after. After a pause it was 165, 128 and
136, and then 133, 151 and 230.

## Rejected

| Option | Result |
|---|---|
| Sleep regardless of the weight | On paper. Each heartbeat would wake the replica again, which costs about as much as two `Tick`s. One that changes its state often can also miss both the sweep and its own turn |
| Rounds of three ticks for all replicas, as from 5,000 groups | On paper. It would delay the repair of a lost batch, and every replica that is not steady |
| Prefetching for flushes, read queries and their answers | At 60,000 writes a second the flushes took 3.8, 4.0 and 3.8 s against 3.5, 3.6 and 3.6, and the queries 1.8, 2.1 and 1.9 against 1.8, 1.6 and 1.9 |
| Session records without pointers | On paper. They are a tenth to a quarter of the live heap, but few objects |

## Wrong guesses

- **Long passes decide the p99.** In `calm.json`, 98% of the passes took under 0.25 ms, a tick took 1 to 2 ms, and about one pass a second over 4 ms. The
  median write took 10 ms.
- **The collector does.** A host's mark phase lasts 170 ms, every few seconds, and takes one of its two processors for 5 to 15 ms at a time.
  But `GOGC=off` left the calm p99 at 24 ms, and took that under churn from 33 to 25, in one run each.
- **A leader change is expensive.** At the full load, jobs, views and campaigns together take about 1% of the hosts' time.
- **The loop waits for locks, or for assists.** Two traces of 4 s, at up to 40% of the load, had one wait for a lock of over 4 ms. Assists are 0.3% of the time at the full load.

## What stands in the way

At the cell's full load of requests on two pinned cores a host, the p99 was 57 ms calm, 99 under churn and 424 at the peak, in one run that included
other changes to `remote` and to reads. The targets are 25, 40 and 60. The hosts use 1.2 cores on average. The loop has 27% of that, `remote`'s workers 22%, and `Apply` 20%, and
the loop's profile is flat. A mark phase then lasts 120 to 340 ms and takes half a core, which a host at the peak does not have.

A late host also makes its own work dearer. Its records become overdue and leave the fast path: in its worst second, one host entered that path
again 7,500 times, against 2,700 usually, and spent 0.74 s in twelve passes.
