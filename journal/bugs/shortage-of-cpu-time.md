# Hosts that are short of CPU time (open)

Models found these bugs under floods, and in runs on many machines. None has a fix. Virtual time charges nothing for computing, so each test injects the
delay or the limit that a shortage causes, and shows how the code reacts to it. All are expected to fail.

| Symptom | Cause | Test |
|---|---|---|
| A call exceeds 2 ET | Its timeout leaves 0.3 ET for a late check, and shrinks only after two late checks | `TestCallEndsWithinItsBoundWhenAFloodBeginsToDelayTheChecks` |
| [The busiest group's writes are refused](../cell-fourth-run.md) | Small groups may exceed the intake limit by a quarter, and then leave no room for a larger one. At 1.2 times the capacity, a group with a tenth of the load gets 18% of its calls admitted | `TestBusiestGroupOfAnOverloadedHostKeepsAPartOfItsRate` |
| A starved host keeps its groups | See below | `TestHostThatIsStarvedInShortPausesHandsOverItsGroups` |
| [Hosts are slow in turn](../settling-leadership.md#not-solved) | Whichever host takes the excess waits longer than its peers | `TestHostsThatTogetherLackCPUTimeAreNotSlowInTurn` |
| [After a pause, a host with 100,000 groups fails calls](heartbeats-have-no-flow-control.md#what-remains) | One step wakes all its leaders | `TestHostThatReturnsFromAPauseWakesItsLeadersByDegrees` |

## A leader that collects garbage continuously

One of five one-core hosts has a live heap of 400 MiB under a `GOMEMLIMIT` of 400 MiB. The case requires that the other callers' p99 stays within three times its calm value.
It had passed three of five runs, and three of three at e7e3cd94, so we suspected the changes to admission. **It is no regression.** In runs side by side on a busy machine,
no call failed, and the p99 of the remote client rose by these factors:

| Build | Factors |
|---|---|
| e7e3cd94 | 1.8, 2.2, 2.5, 2.8, 2.8, 3.1 |
| 6ccf6e07 | 1.1, 1.5, 2.4, 2.6, 2.6, 2.6, 2.95 |

In no run did the host count as slow. In two traced runs its frames mostly waited 2 to 7 ms, and its peers' 1.5 ms. A verdict needs twice the peers' wait plus 5 ms, for a second.
So it keeps its groups, and the result lies just below the case's bound. In about half of the runs it got a penalty for a pause at the onset, and handed over for 4 s or more.

**Wrong guess:** that the allowance for [computing jobs](computing-job-moves-leaders.md) hides it. That does apply for 10 s, but three runs without it had no verdict either.
A lower threshold was not tried, because verdicts among busy peers have already caused needless handovers.

## Without a test

| Symptom | Why no deterministic test exists |
|---|---|
| Under a flood, high-priority calls wait for seconds, commits pause for over 5 s, and memory exceeds its estimate | Those depend on Go's scheduler and collector, and were not traced to a decision of this code. Pauses of all hosts in the simulator would show only that a stopped process commits nothing |
| A starved host needs over 10 s to settle | It was seen only on real processes. In the simulator, a host with pauses of up to 100 ms while it leads handed over within a second |
| [The p99 with 3,000 groups](../high-rate-tail.md#what-remains) is twice that of 0.4.0 | It compares real times of two releases, and its cause is only suspected |
| A rebuild slows hosts with 100,000 groups | The work is bounded for each tick, but costs more CPU time than one core has left |
