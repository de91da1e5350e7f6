# Immediate or paced batching

This describes the pacer and the write hold, which [rounds](rounds.md) have replaced.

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

## An interval between writes to a peer

On five 2-core VMs, packets cost more CPU time in the network than the hosts use. Each data lane first waited between two writes
for twice the time by which the control lane's round trips exceed the link's shortest. That is the median over the peers,
smoothed, and at most twice the shortest round trip, or 4 ms. Below 1 ms it is off. Four alternating runs of 8 s at 60,000/s:

| Interval | p50, ms | p99, ms | Cores outside the hosts |
|---|---|---|---|
| None | 11.1-12.6 | 36, 34, 35, 48 | 3.5 |
| Once the delay | 8.1-8.8 | 20, 25, 25, 26 | 2.7 |
| Twice the delay | 8.3-9.3 | 17, 20, 24, 33 | 2.4 |
| Always 3 ms | 8.5-9.3 | 20, 20, 23, 19 | 2.5 |
| etcd/raft | 11.4-11.8 | 43, 39, 35, 37 | 3.0 |

Three more runs of 15 s gave 17, 18 and 17 ms, against 34, 35 and 32 ms without an interval. At 240,000/s two runs gave 67 and
115 ms; without an interval, one had 401 ms and the other overloaded a host. A fixed interval is as good on these
machines, but it would be most of the latency on a fast network.

- **Pacing the loop's steps** by 1 or 2 ms gave 30 ms against 40 ms, in one run each, and hardly moved the median.
- **The control lane's own least round trip is no reference.** That lane has about one measurement in a period, so the delay
  was mostly zero, and p99 did not improve.
- **Without the bound by the round trip, loopback was paced too** when five hosts shared eight cores: p50 rose from 2.5 to
  3.9 ms, and p99 from 8.3 to 9.0 ms.

## An interval between batches

With [one answer for each batch](streams.md), pacing the answers only adds latency. So the host now starts new work once in each
interval: calls wait in the inbox, and forwarded entries in their batch. Three sets of five 2-core VMs, two alternating runs of 6 s on
each, at 60,000/s. Medians of the six, in ms; only rows of one block ran together.

| Variant | p50 | p99 | Cores outside the hosts |
|---|---|---|---|
| Each lane paced, as above (`53a6e26`) | 8.4 | 18.7 | 2.5 |
| Calls and all frames wait for one clock of 2 ms; 3 ms | 7.5; 7.7 | 19.4; 16.2 | 2.9; 2.1 |
| Only calls wait, for 3.5 ms; **5 ms** | 6.9; 6.8 | 17.8; 13.6 | 2.8; 2.3 |
| etcd/raft | 11.9 | 34.2 | 3.1 |
| | | | |
| Each lane paced | 9.2 | 18.9 | 2.6 |
| Only calls wait, for 5 ms; 7 ms | 7.6; 8.6 | 15.2; 17.6 | 2.4; 1.9 |
| Calls wait 5 ms, and lanes 2 ms | 9.7 | 19.7 | 2.4 |
| `Propose` on any replica: each lane paced; only calls wait 5 ms | 16.5; 17.0 | 37; 45 | 2.4; 3.3 |
| | | | |
| Each lane paced | 8.8 | 17.8 | 2.6 |
| Calls and forwarded entries wait, about 4 ms | 7.5 | 16.3 | 2.8 |
| `Propose` on any replica: the same two | 16.0; 15.7 | 38; 43 | 2.4; 2.9 |
| | | | |
| Each lane paced; no pacing | 8.4; 11.8 | 21.6; 34.6 | 2.6; 3.6 |

The interval is eight times the packets' delay, and at most three round trips or 6 ms. It saves 0.3 of the hosts' 3.7 cores. It gains
nothing for forwarded calls, which wait twice, and their p99 is about a tenth higher than with paced lanes.

At 240,000/s, p99 was 39-75 ms, 35-47 ms with `GOGC=800`, and 27-38 ms on a tmpfs (three runs each). Of two earlier runs with
`GOGC=800`, one had 532 ms.

## Wrong guess

The log renames a marker file every 256 batches, and each rename commits the filesystem's journal. We expected that to be
the tail. With the marker nearly off, p99 was 3.74, 3.01 and 2.56 ms; with it on, 5.38, 2.59 and 2.53 ms. It stays on.

The first trial on a new VM was often several times slower than the later ones, whichever build it was. One comparison
that seemed to give the hold a threefold gain in p99 was that effect.
