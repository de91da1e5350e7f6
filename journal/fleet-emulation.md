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
goroutine for each burst; that cost was not measured by itself. The clients' delay is all on their side, because `remote.Server`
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
