# One verdict on a host's health

With a host frozen half of the time, the page said "healthy". The slowness tests discount the loop's own lateness, so that
load on every host moves no leader, and the penalty for a broken link keeps a host's groups where they are. A restart forgot
every penalty. `PriorityTracker` now has one `Impairment`, from which the priority, `Stats`, the status and the page follow.

| Signal | Tried | Result |
|---|---|---|
| Freezes | The share of ten seconds lost in pauses of 60 ms or more, less the loop's busy time | Kept. A long step makes the next one late, so without the subtraction an overloaded host would count as frozen |
| One long pause | Counting each for at most a twelfth of the window | With 3 s of freeze in every 6 s, one of 12 seeds had no verdict after 25 s. It is a tenth now |
| Whether the peers freeze too | The silences that this host sees | Wrong: with freezes of 80 ms, its own made it see silences, and it kept its groups. The lesser of its own and the median peer's works |
| Restarts | The count of short runs that placement stores in the registry | Kept, so there is one count |

Placement replaces a host that keeps crashing, from that count. It balances no replica onto one that freezes or
restarts, but still repairs onto it: refusing it altogether would block every repair in a fleet whose machines are all short of cores.

## The slowness test

It took the lesser of two periods' delays, because the peers' reports are a period old. That biased a noisy delay downwards.
It now compares the previous period's delay, and bounds the evidence of one period instead. The times are those until a host
whose writes take up to 60 ms has handed over all its groups, in the simulator.

| | Seeds | Median | Longest |
|---|---|---|---|
| 7fc4405 | 40 | 1.1 s | 3.2 s |
| Before the change | 40 | 1.3 s | 4.8 s |
| After it | 60 | 0.8 s | 1.3 s |

## A saturated state machine

The apply pool measures each machine's busy share over periods of a second. From 80%, the status names the group. A proposal
waits in its group's window for earlier ones to be applied, which slow-proposal reports counted as queue time: 94 s against
94 s of apply time, in a test that offers twice what `Apply` can take. The busy share of that wait is now apply time.
