# Immediate or paced batching

## The problem

At 60,000 proposals a second the hosts used 6.5-6.9 cores, against 6.3 for etcd/raft, and half of that was system
calls. Every arrival woke the loop, and every step sent a frame to four peers. Each finished write sent four more.

## Options

1. **Immediate:** step whenever there is input.
2. **A fixed interval.** Go's timers have a granularity of about 1 ms on an idle process, which is several syncs.
3. **Hold new calls while a write is in flight** (chosen). They could not be stored locally any earlier, and then leave in
   the same frames as the acknowledgements of that write. No timer is needed: the completion, or any later input, ends
   the hold. It switches itself off when writes take more than 1 ms on average.

Loopback, idle machine, three alternating runs of `bench/peers` (both builds with the progress marker nearly off):

| | p50, ms | p99, ms | p99.9, ms | Cores |
|---|---|---|---|---|
| Immediate | 1.23, 1.42, 1.35 | 2.37, 2.85, 2.73 | 5.2, 8.1, 3.9 | 6.73, 6.94, 6.88 |
| Hold | 1.78, 1.57, 1.42 | 3.74, 3.01, 2.56 | 5.2, 4.2, 3.3 | 5.89, 5.84, 5.73 |

Five real 2-core VMs, 2 ms apart through user-space tunnels that saturate them, three alternating runs of the fleet tool:

| Sync | | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| 0.6 ms | Immediate | 17.7, 18.8, 18.6 | 42.8, 48.4, 45.8 | 3.60, 3.64, 3.49 |
| | Hold | 22.5, 19.8, 20.0 | 67.1, 45.8, 57.6 | 3.85, 3.70, 3.55 |
| 5 ms | Immediate | 66.6, 65.0, 60.9 | 146, 127, 118 | 3.28, 3.24, 3.27 |
| | Hold (inactive) | 66.6, 66.6, 62.0 | 133, 121, 120 | 3.44, 3.32, 3.20 |

Fixed intervals on those VMs, one run each, against 20.1 and 55 ms: a sender that sleeps 1 or 2 ms after each write gave
17.5 and 49, and 15.7 and 46; steps at least 0.5, 1 or 2 ms apart gave 17.8 and 44, 18.8 and 42, and 21.2 and 43. None
saved CPU: saturated machines batch by themselves.

The hold saves 15% of the CPU on loopback for 0.1-0.5 ms at the median. On the real machines it gained nothing and cost
1-5 ms at the median. It stays because CPU is the scarcer resource for a library that shares two cores with its service,
but the evidence is mixed. Setting `maxHoldTime` to zero gives option 1.

## Wrong guess

The log renames a marker file every 256 batches, and each rename commits the filesystem's journal. We expected that to be
the tail. With the marker nearly off, p99 was 3.74, 3.01 and 2.56 ms; with it on, 5.38, 2.59 and 2.53 ms. It stays on.

The first trial on a new VM was often several times slower than the later ones, whichever build it was. One comparison
that seemed to give the hold a threefold gain in p99 was that effect.
