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

## Results

A quiet 32-core VM, six cores of it, three alternating runs. The rebuild is that of the table above. "After" also has other changes of the commit path
and of `pebblestore`.

| | d4f25662 | After, at e83d001e |
|---|---|---|
| p99 during the rebuild, ms | 42, 119, 75 | 11, 14, 10 |
| The calm p99 | 4.6, 5.6, 4.7 | 8.1, 7.1, 7.0 |
| Rebuild, s | 5.3, 5.5, 5.5 | 5.7, 6.3, 5.6 |

The calm p99 rose in one or two seconds of ten. It is not clear why: [larger pieces](io-budget.md#a-floor-for-the-pieces) did not show that effect by themselves.

What remains is the disk. In a trace, one of the log's writes took over 2 ms about 33 times a second, while its writer waited that long for a
processor 5 times. Both survivors are in every quorum, and all three hosts share one disk.

The yield in saves has no gain of its own that was measured. While three hosts each saved 150 states of 10 MiB on a busy machine (one run), the p99 was 4.2 ms, and
8.1 ms in a second round, which also deletes the first one's files, against a calm 5.1. The slow writes were in the disk, and none waited long for a processor.

## At full size

These ran at e4737e78 on a machine with a load average of about 200, and on its one disk. d4f25662 was not run beside them; its figures are from
[pebble-restore.md](pebble-restore.md#the-rate-of-a-rebuild) and [io-budget.md](io-budget.md#results).

| 300 groups of 10 MiB | p99; calm, in ms | Duration, s | d4f25662 |
|---|---|---|---|
| Rebuild, on six cores with priority over other work, twice | 19; 7.1. 18; 7.6 | 21, 18 | 179; 25, in 23 s |
| The same, on six shared cores | 51; 11 | 26 | |
| Snapshots of all hosts in memory, with priority: the first, the second | 5.5, 11; 4.8 | 16, 24 | 9.8, 38; 3.4 |

**The rebuild and the second round of snapshots miss the target of twice the calm p99,** at 2.3 to 2.7 times. The traces above point to the shared disk. These runs have no trace.
