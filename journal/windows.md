# Windows for elections, rejoins and handovers

## Problem

With 60,000 groups on three hosts, one host that returned with an empty disk took the other two down, without recovery. [Sleep](sleeping-groups.md)
alone did not help: a failed, returning or draining host wakes every group. The loop then ran late, its peers took it for failed, and that woke
every group again.

## Steps

Three hosts and the load shared four cores of a busy machine, with data on tmpfs. 300 groups had 10,000 proposals a second. Each figure is one run.

| Step | Creation of 60,000 groups | Longest wait of an active group after a kill | After a wipe |
|---|---|---|---|
| Sleep, and 5,000 election timers a second | 21.8 s and 140,000 elections, then a collapse | 2.1 s, with 30,000 groups | No leader left |
| Three windows; leaderless replicas sleep; rarer reviews by the agent and `WaitReady` | 15.7 s and 139,000 elections | 0.34 s | 38% of the calls failed |
| A member query wakes no replica; empty replicas use the window for rejoins, which has 500 slots instead of 1,000; a slow host keeps its idle groups | 10.5 s and 61,500 elections | | 0.35 s, no failure; ready after 28 s |

The changes within a row were not measured separately. 100,000 groups then formed in 41 s, with the catalog's agent at 46% of the CPU, while other
tests ran on the same cores. An index of the catalog's recent changes, and rarer copies of its records while no group is managed, made that 15 s.

## What went wrong

- **A rate is no window.** 5,000 timers a second was half a core on one machine and more than a core on another. A window follows the speed of the
  slowest participant. Its timeout sets a least rate, so that groups without a quorum cannot block it.
- **The first windows leaked.** The wiped host asked about all its groups, and each question woke a leader outside the window.
- **Slowness fed itself.** A host that was busy with the creation counted as slow, and gave all its groups to the next one, which then became slow.
  One host ended with 52,450 of 60,000 groups. No call gains from the move of an idle group.
- **A leaderless replica was never idle.** It had a flush and its housekeeping in every round, half of the loop's time during a collapse.
  It now sleeps with its deadline in a heap.
- **Groups without a majority first took no slot,** so that they could not delay the others. Nothing then bounded their retries. They have a fourth window.
- **A suspicion sent two member queries for each group,** although one for each host has the same effect.

The status of a rejoining replica without a leader used to advise `adopt` or a recovery after 3 ET. A host that is short of CPU time now says that instead.

## The barriers of `WaitReady`

`WaitReady` began the read barriers of all groups at once. With 100,000 groups on three hosts, the active groups then waited for up to 2.07 s, and
87,608 of their calls were refused, because the barriers had used up `MaxPendingBytes`. With at most 512 barriers in progress, the longest wait is
0.13 s and none is refused. `WaitReady` takes 4.2 s instead of 2 to 2.7. Each figure is one run on four busy cores.

`CheckSafeToStop` still asks about all groups at once: spread over seconds, its answers would no longer describe one moment.

## Not done

A leader that has lost its supporting majority wakes at once, because it must resign in time. So a host that is cut off still does work for all
its groups in one tick. The agent's review and `WaitReady` are only rarer, not incremental. The review takes 4% of a host's CPU time while
100,000 groups form.
