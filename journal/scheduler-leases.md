# Scheduler: lease expiry by counting ticks

## Problem

Expiry must not remove a live worker under a new leader, and must remove a dead one when terms last 100 to 300 ms. Wall
clocks may be skewed or jump, and a group may have had no quorum, during which no renewal could commit.

## Options

Only the last was built. The others were rejected on the counterexample given.

| Option | Counterexample |
|---|---|
| A wall-clock deadline in each renewal | A leader whose clock is ahead expires everyone. So does any leader after an outage |
| Each new leader grants a full lease | With terms shorter than a lease nothing ever expires |
| Each replica records its monotonic time when it applies a renewal | Survives short terms, but an outage counts as lease time, and a restart forgets every age |
| The same, with gaps between applies capped | A replica that works off a backlog during an outage still counts the outage. It also reads the clock in every renewal |
| The leader proposes the time elapsed in its own term | The time after the last tick of each term is lost, so 100 ms terms need ticks every few tens of milliseconds |
| **A replicated counter, advanced lease/8 after the proposer applied the previous tick** | None found |

The first draft of the last option carried a capped duration in each tick. The duration was unnecessary: if ticks are at
least lease/8 apart, more than eight of them are at least a lease, and "an outage counts as one tick" is the cap. The
state then holds no durations at all. The only local input is the time at which a replica applied the last tick, which
followers know too.

Eight ticks bound the lateness to 12.5% and cost 0.8 entries a second in a group with workers and a 10 s lease.

## Measured

`TestJobsProgressWhenTermsAreShorterThanTicks`, with the race detector: with a 3 s lease and 36 terms in about 3.6 s, the
dead worker expired after 3.37 s (1.125 leases is 3.375 s). The live worker stayed and received all 20 tasks.

## State layout

Workers are a list in order of renewal, so the job reads only the expired prefix. The lists live in slices with index
links instead of `container/list`, so that a snapshot is one copy of each slice. Copy-on-write pages would make
`Snapshot` cheaper still, but the first renewal on each page after a snapshot would allocate. They were not built: the
library snapshots only after the log has grown by twice the snapshot's size, which amortizes the copy. The figures are in
`docs/scheduler.md`.

Finished tasks are retained by ticks, not by count: a fixed count is used up in well under a retry timeout when a group
finishes thousands of tasks a second.
