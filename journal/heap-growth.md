# What fills the heap of an idle host

The figures are sums of five hosts with 300 groups on six cores, from one run each. The parts come from heap profiles.

## Sessions

The heap of `lorimer.json` rose after fd99a5c from 47 to 70 MiB before the load, and from 63 to 84 MiB after it. Session tables have
22 MiB. That is a cost of the fix for [late copies](bugs/scheduler-late-copy.md): the burst that registers a group's workers takes
a large window, and each slot has 56 bytes on each replica. The 65,536 slots bound that at about 3.5 MiB a group, plus the commands' values.

## The soak

| Duration | Leader changes | Idle heap, MiB | The scheduler's tasks | The log's index | Goroutines | Descriptors |
|---|--:|--:|--:|--:|--:|--:|
| Before | | 61 | | | 1,979 | 126 |
| 40 s | 20,004 | 94 | 10 | 16 | 1,980 | 130 |
| 200 s | 100,020 | 110 | 25 | 16 | 1,980 | 130 |

The growth ends after about 110 s, when the first finished tasks reach `FinishedTaskRetention`. An earlier run of 30 minutes ended at 115 MiB.

## The allowance of the growth check

The check then allowed 64 MiB a host. The mean growth of a host was 10 MiB in the soak and in `large-entries`, 8 in `lorimer-faults`, and 25 in
`overload`. The allowance was [lowered later](fleet-complete-run.md#the-check-for-leaks), once the other scenarios were measured.

## The schedulers' state

The cell's runs failed the check mostly for their finished tasks, which stay for ten leases. The check now subtracts the heap of copies of the schedulers, restored
from snapshots. So it still counts what a scheduler keeps beyond its replicated state, such as [the free slots of its arenas](bugs/scheduler-keeps-its-peak-memory.md).
A constant for each task was rejected: too low a value leaves the failure, and too high a one hides a leak.

A model that reviewed this planted leaks. The check caught those in the library and in the state machine, but no longer a scheduler that never collects its finished tasks.
So each replica now follows one finished task at a time, and reports it if it outlasts its retention.
