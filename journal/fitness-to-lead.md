# Fitness to lead

A host with a quota of 0.4 cores, or with an `Apply` of 5 ms in every group, kept its leaderships. The slowness tests saw only links and
disks: a round trip leaves out the wait for the loop, and the host's own lateness counted as noise.

Both new measurements are independent of what a host leads or admits, so it knows when it has recovered. Each must exceed the median
peer's for one second, net.

## The wait for the loop

| Option | Result |
|---|---|
| Count freezes from 20 ms | Hands over only after about 8 s |
| Read the cgroup's throttled time | Not built: it finds one cause, on one system |
| The time from a frame's departure until the loop processes it, less the least such time | About 18 ms against 0.1 ms in the simulator. It failed twice, see below |
| **The greater of that, and the mean wait that the loop's late steps imply** | Chosen |

- With equal quotas, hosts that pause together see no wait in each other's frames, so one in another phase looked slow. A host now
  reports at least half of its timers' recent lateness.
- With 20 calls a second, many periods had no frame inside a pause. Carrying two thirds of a period's value into the next did not suffice,
  and neither did the late steps. That load is still not detected within 2 s; the test uses 250 calls a second.
- With equal quotas in fixed phases, the older test of round trips can still call one host slow. Its delay is then six times its peers'.
- A host with over twice the median peer's load is exempt. Its wait would move with the hot group, from host to host.

## Apply

The delay from commit to apply was rejected on paper: one slow group would make its whole host slow, and the median of 6 ms is too close
to a busy loop's. The pool instead samples each machine's time for one entry once a period. The host's median is compared with the peers'
90th percentile, so a slow kind of group that they also run explains it. A period with under three active machines has no median: one
slow group on an otherwise idle host made the whole host slow. Such a replica gives way only once it is an ET behind.

## On real processes

Five one-core hosts at 30,000 proposals a second, one run each on a busy machine. Both hosts led no group when the first 5 s had passed, and
got none back.

| Fault | Callers on other hosts, p99 in ms | Calm in that run | 91aca88, in earlier runs |
|---|---|---|---|
| Quota of 0.4 cores | 27 | 19 | 61 to 65, with a calm 12 |
| `Apply` of 5 ms, `remote` clients | 14, and a p99.9 of 23 | 19 | 33 to 82, and a p99.9 of 500 to 1,100 |

The tests of round trips and of freezes remain. They find a distant host and an idle one that freezes, which the new measurements do not.
In-process callers on the host with the slow `Apply` still fail, since their results come from that replica.

## Corrections

- In another run with the quota of 0.4 cores, the host got groups back after 7 s and lost them 3 s later. The wait does depend on what a host
  leads: without its groups it needs less CPU time. A late host now stays `Recovering` while its wait exceeds twice the median peer's, and that
  by 1 ms. If its work as a follower fits the quota, nothing shows the limit, and only the doubling penalty bounds its returns.
- A peer without a run in its period reported an `Apply` time of zero, so a host that replayed its log beside idle, equal peers was slow. A
  peer now repeats its last measurement, and does not count before its first.
- Once a host needed only half a core, that quota went unnoticed in two runs of three, at a p99 of 40 to 50 ms against a calm 13 to 20: a pause
  of 25 ms in each period adds 3 ms to the mean wait. Half of the period's longest pause now counts too. The host then handed over in three runs
  of three, and got no group back, at a p99 of 12 to 19 ms. Five equal quotas in different phases caused no election.

## Penalties that add up

On nine machines with up to 60% of CPU steal, five hosts led nothing. Each had been slow at some time, and relapses had doubled its penalty.
While most hosts have a penalty, one now ends 3 s after the last verdict.
