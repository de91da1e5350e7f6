# Background work and the processors

## Problem

The p99 of proposals was 238 ms during a backup of 100,000 groups, and 179 ms during the rebuild of 3 GiB in `pebblestore`, on hosts
with two processors. Execution traces showed the same wait in both. The log's writer, back from its sync, and the peers' readers were
runnable for up to 190 ms, and the loop for at most 34 ms during the rebuild. The writes themselves took at most 32 ms.

Those goroutines wait in Go's global run queue, which a processor with a queue of its own reads only in one of 61 rounds. A goroutine
that another one wakes inherits its time slice and counts no round, so a view and its reader, which alternate through a pipe, keep a processor. Sockets are
polled only by a processor without any work, or every 10 ms.

## Options

One run each: 100 groups of 10 MiB, three hosts on six cores, 20,000 writes a second. The calm p99 was 6 to 8 ms.

| Every 200 µs, a view and a staged restore | p50, p99 in ms | Rebuild, s |
|---|---|---|
| Continue | 4.4, 58 | 5.6 |
| Call `runtime.Gosched` | 7.8, 31 | 6.1 |
| Wait for the poller | 4.3, 23 | 7.0 |
| **The same, and then run for half as long as they have waited** (chosen) | 4.9, 19 | 6.7 |

`Gosched` puts the work in the global queue, which is read before the sockets are polled. `internal/yield` instead signals an `eventfd`, and
waits for it like any socket. That ends when a processor has run out of work, or after 10 ms. The last two rows do not differ beyond the noise. The
longer slice is for a saturated process, where the other rule would leave 200 µs in 10 ms to a rebuild.

A sleep was rejected on paper: an idle process waits in whole milliseconds. So was a thread with a low priority, which would hold
its processor while the kernel does not run it.

Saves and the loops of a [backup](cluster-backup.md#the-latency-beside-it) yield too. The first slice never waits, so a small state pays nothing.
