# Separate clocks for frames and writes

## Problem

On a volume whose writes take 1 to 2 ms, termraft and etcd/raft had the same p99, and termraft had the worse median. A [round](rounds.md) held its
frames until the host's own write had ended, and lasted twice the round trip plus twice the sync. A forwarded call needs one sync, but waited
for three such rounds: the origin's, the leader's and the followers'. The rounds had been tuned on two-core VMs whose packets cost 0.28 ms of CPU time each.

## Design

Frames leave when a write ends, or an interval after the previous frames. Writes start at least an interval apart, so on a slow disk they follow each
other without a gap. Where a write is shorter than the interval, the frames wait for it, and a round has one write and one frame for each peer, as before.

The interval is twice the least round trip, from 0.7 to 3 ms, divided by the spare cores. With a spare core it is never longer than the earlier rule's. It is never shorter
than the links' queue delay or 0.4 ms. The spare cores are the idle time of the permitted cores in `/proc/stat`, limited by what `GOMAXPROCS` leaves.

The round trip has since become that to the nearest peer: see [holds at a light load](light-load.md).

| Input that was considered | Why it is not enough |
|---|---|
| The round trip alone | Zones 2 ms apart and a tunnel that costs 1.5 ms of CPU time look the same |
| The machine's utilization alone | Two-core hosts were 42% busy on loopback at 0.5 ms, and 50% busy behind a tunnel at 3 ms, where a shorter interval did harm |
| The process's own CPU time | It omits a tunnel or a proxy on the same cores |
| The duration of a socket write | The same |
| The queue delay alone | A round's own frames cause it, so a proportional rule feeds itself. See [packets](packets.md) |

An idle Go process sleeps for at least 1 ms, so a `timerfd` in the runtime's poller ends shorter waits.

## Gain

`bench/peers`, blocking `Propose` on any replica, three alternating runs of 2 s on a 32-core AMD EPYC VM. Cells are p50; then p99 of each run, in ms.
The rows with two cores ran three clusters at once, and the VM waited for its host's CPUs for a fifth of its CPU time, so only their order counts.

| Cores of a host, volume, rate | Before | Least interval 0.2 ms | 0.4 ms | 0.8 ms | 1.6 ms | etcd/raft |
|---|---|---|---|---|---|---|
| 6, cloud, 60,000/s | 7.9; 11.7, 12.4, 11.5 | | 4.8; 8.3, 6.5, 5.8 | | 4.8; 7.1, 6.9, 7.2 | 6.3; 13.6, 10.9, 9.3 |
| 1, cloud, 60,000/s | 8.8; 19, 23, 15 | | 8.1; 17, 13, 12 | | | |
| 2, cloud, 60,000/s | 10.1; 23, 19, 19 | 7.5; 22, 21, 15 | 7.9; 10, 17, 14 | 6.7; 10, 14, 12 | | 7.2; 23, 13, 15 |
| 2, cloud, 6,000/s | 8.4; 20, 15, 13 | | 4.9; 9.9, 9.5, 8.4 | | | |
| 2, cloud, 240,000/s | 19; 285, 27, 37 | | 15; 35, 39, 42 | 12; 27, 22, 18 | | |
| 2, NVMe, 60,000/s | 7.1; 26, 13, 15 | 5.6; 8.8, 13, 12 | 6.1; 11, 15, 14 | 5.0; 13, 11, 8.5 | | |
| 2, NVMe, 450,000/s | 23; 64, 74, 82 | | 19; 55, 66, 55 | 15; 51, 73, 76 | | |

With 0.4 ms, the price was CPU time that was idle: the six-core hosts used 8.3 cores instead of 4.5 (etcd/raft: 8.0), and the two-core hosts 4.2 instead of 3.7.

With one synced write and overlapping writes, on a quiet VM, fixed intervals of 0.25 and 0.5 ms and the rule's 0.68 ms all had a p50 of 3.8 to 4.0 on the cloud volume,
at 6.2, 5.7 and 5.3 cores. So we took 0.7 ms, and a lower bound of 0.4 ms.

Mean times of a forwarded call in those runs, in ms, for two and for six cores: 0.33 and 0.16 until it is forwarded; 4.3 and 3.7 from there to its commit. Of that, one
write takes 1.8, and a one-way message 0.25 and 0.19, of which the sender's goroutine waits for 0.08 and 0.06. Timers are 0.06 late.

## What failed

- **The first version took the control lane's base round trip for the least one.** That follows the load within a few ticks, and its frames leave with the tick's work, so it was
  1 ms on loopback, and the interval 1.8 ms instead of 0.7. It now uses the queue meter's floor.
- **The count of calls in flight was really that of the calls since the previous frame.** A follower that sent each forward at once therefore always
  counted one, and never began to hold. The earlier rounds had hidden this. Forwards now count until they have an outcome.
- At first the earlier rule bounded the interval on saturated hosts too. With a fast disk that is under 1 ms, and one-core hosts at 30,000/s were 96% busy.
- The meter first took a virtual clock for a real one whenever the two happened to run at similar speeds, which made tests in virtual time depend on the machine's load.

## The client

A client of `remote` cannot see a host's spare cores, but a host without any answers slowly. Its writes were up to 1.5 ms apart wherever a round trip took
0.75 ms, and not held at all where it took under 0.5 ms. The interval is now also at most an eighth of the mean duration of a call, so it is unchanged at the 12 ms
of the two-core VMs. A busy connection holds for as little as 0.2 ms, with the same precise timer.
