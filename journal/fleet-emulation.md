# Volumes, distances and state on one machine

## Problem

The fleet's figures came from one shared disk, loopback and almost no state. The cell has a limited volume for each host, zones
2 ms apart, and 32 GB of objects.

## Delays

`go test -run xxx -bench . -count 3 ./internal/testkit/volume ./internal/testkit/netfault`, on four cores of a 32-core AMD EPYC VM
with a load average of 30:

| Delay | Mechanism | Measured mean |
|---|---|---|
| 0.5 ms on a connection | The runtime's timers, as for faults | 1.19, 1.25, 1.22 ms |
| 0.5 ms on a connection | One timerfd for the process | 0.66, 0.61, 0.66 ms |
| A sync of 1 ms | `nanosleep`, which blocks a thread as a sync does | 1.22, 1.25, 1.20 ms; the median is 0.12 ms late, p99 1.6 to 3.0 |
| 25 MiB at 250 MiB/s | The same, with a burst of 10 ms | 99.3 ms in all three |

`netem` would keep the connections plain, but needs root and Linux. A wrapped connection does not use `internal/rawio`, and starts a
goroutine for each burst, so the hosts now use [a relay](#the-harnesss-own-share). The clients' delay is all on their side, because `remote.Server`
polls idle connections only if they are plain. A measurement of pushes from a host to a client will lack its half of the round trip.

A large sync enters the volume's queue 1 MiB at a time. In one piece, a table of 64 MiB would stop the log for 256 ms, which a
real device does not do.

## State

Objects share their groups with the scheduler, so that leases and jobs compete with them in one log. The scheduler's server accepts
only its own commands, and the previous release must run too, so objects have a second `remote.Server` and port. The workers'
connections therefore carry only renewals, tasks and their reads.

A `PersistentStateMachine` resumes at its stored index, and the scheduler is in memory. A checkpoint in each batch would cost its whole
state each time. So each of its commands is stored in one of 1,024 slots, and every 1,024th is replaced by a checkpoint.

The objects are preloaded through the log. A short command from which each replica generates them would be faster, but an empty
host could then replay that command instead of receiving the state.

A write returns the version that it modified. Reads alone miss a lost update that the next write hides. Two planted defects, which
dropped every 97th write and read a wrong key, each failed a run of 5 s.

The first growth check with Pebble failed: without cgo, its cache and memtables are on the Go heap, and were 77% of it. The check
now subtracts them, and the open tables.

## The harness's own share

Measured by a model, with `scenarios/cell/calm.json` and the library of 74e2e426. Times are in ms.

**The network's lateness of 45 to 95 at p99 was an artefact of the report.** It was the percentile of the worst process over its whole life. A
client process with 1,000 workers has this lateness:

| Period | Segments | p50 | p99 |
|---|--:|--:|--:|
| The setup | 17,000 | 0.09 | 6 to 7 |
| The load | 7,300 | 0.04 | 1.7 to 3.7 |
| After the load, when all its workers disconnect | 7,200 | 21 to 28 | 73 to 79 |

The report now merges the histograms of all processes, for each phase. **Wrong guess:** the handshakes of the setup.

**The emulation did distort the hosts,** in four ways:

| Cause | Share of the hosts' profile | Remedy |
|---|--:|---|
| A delayed socket started a goroutine for each burst, woke its host once more, and lost `internal/rawio`. Data in flight waited for the sender's two processors | 2.7% for queues and timers, and 8.6% in reads and writes, with their system calls | A relay process between the zones. It takes 0.9 of the clients' cores |
| The emulated sync kept its Go processor, which [the real one releases](blocking-write.md) | | The same call into the runtime. Pebble's syncs kept theirs in these runs, as they then really did. They now follow the release under test |
| Each second's sample built every group's status twice, and listed every descriptor | 1.0%, in one piece of 6 ms | Counters. Sockets are counted only where a growth check needs them |
| A write cloned its object twice, and its command once | 10 of a host's 35 GB of allocations on separate machines | One clone, and a pooled buffer |

A real host has the system calls of the first row too. All four together, on a quiet 32-core VM with two cores a host, 8 s of calm load, in the order of the runs:

| Harness | Writes: p50, p99 | Reads: p50, p99 | Hosts' cores | Lateness at p99: zones, clients, volume |
|---|--:|--:|--:|--:|
| Before, with 41% steal | 46, 146 | 41, 121 | 7.9 | 17.5, 10.0, 15.6 |
| After, with much steal | 43, 112 | 37, 90 | 7.0 | 7.4, 9.4, 12.7 |
| Before | 12.1, 28.0 | 9.8, 22.5 | 9.5 | 2.7, 0.9, 2.6 |
| After | 11.8, 25.9 | 9.3, 15.1 | 8.3 | 0.6, 0.8, 2.1 |
| Before | 12.1, 28.7 | 9.7, 21.5 | 9.3 | 2.3, 0.9, 2.6 |

The third run after the change was cut from the captured output, and the four were not timed separately. **None of this is a gain of the library.**

**What remains.** In the hosts' profile, the history's recording takes 0.6%, the rest of the replica's wrapper 0.7%, and the emulated syncs 1.4%,
which stand for real ones. In a median write, the lateness of the generator, the client's delay, two zone delays and a sync adds up to about 0.5.
The relay's own wake-ups are not in its lateness: an idle round trip of 2.00 takes 2.27 (`BenchmarkRelay`), the echo's wake-ups included.
A sync's lateness at p99 is probably its wait for a processor afterwards, which a real sync has too.

The kernel that was at hand has neither `netem` nor `fq`, which `TCP_TX_DELAY` needs. So there is no control without the harness's delays.
