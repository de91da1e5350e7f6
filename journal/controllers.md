# What each controller gains

A review counted 25 controllers, most of them added after one failure and tested alone. Each was switched off in a scratch
build, which ran the simulator's scripts, the integration tests in virtual time, or a schedule written for it.
[architecture.md](../docs/internals/architecture.md#controllers) lists those that remain.

## Removed

| Mechanism | Without it |
|---|---|
| No commit notices while more than 16 groups are due | The same frames and bytes with 300 and with 2,000 groups, under load and after a pause of one host. Batches report their commits, so the limit is no longer reached. Its gain before batches was within the noise |
| The planner's preference for peers | 3.58 peers for each host, against 3.60; see [voter-sets.md](voter-sets.md) |

## Kept

| Controller | Without it |
|---|---|
| Window | The onset of an overload ends calls as `Unknown` |
| Its refusal of late proposals | The same |
| Its stall limit | A leader job commits nothing in the first second of an overload of `Apply` |
| Its limit on the quota | A call after the overload takes 360 ms; the bound is 50 |
| Headroom | A returning replica stays 2,000 entries behind; the bound is 250 |
| Suspicion's allowance for jitter | Pauses of 100 ms on all hosts cause 55 to 69 elections, against 11 to 14 (four seeds) |
| Its allowance for usual silences | Stalls of 200 ms on random links cause 6 to 16 elections, against 0 to 4 |
| Slowness, by the least round trip | Among slow disks, a distant host keeps its groups for all 15 s, against 0.7 to 0.9 s |
| Slowness, by the mean delay | A slow host has not handed over after 3 s |
| Slowness, by freezes | An idle host that freezes keeps its groups. Under load nothing changes, because suspicion takes them first |
| Penalty | A slow host hands its groups to one that has just failed |
| Its doubling, and its extension during stalls | A host that relapses gets its groups back after 3.3 s each time; one that still stalls gets them too |
| Balancer | A returning host leads nothing |
| Stability | A flapping learner replaces a healthy voter |
| Job avoidance | Leadership does not settle within 30 s on the only host whose job works |
| Tick rate | An idle host keeps the full rate of heartbeats; see [idle-hosts.md](idle-hosts.md) |
| Replay | The state machines hold more than their 8 MiB at once |
| Snapshot window | A resumed transfer misses its bound of 3 s, and a returning host is sent 10 MB where the test allows less |
| Fragment window | A small entry beside large ones takes 171 ms; the bound is 150 |

The first schedule for the usual silences, pauses of whole hosts, showed no gain. The allowance for jitter already covers those.
An idle host does not notice freezes that fall between its ticks: with 300 ms in every 600, the fifth seed had no verdict after 25 s.

## Kept without a new measurement

- **Intake, the deadline's margin and the election rate** answer a lack of CPU time, which virtual time does not have. No script
  fails without them. Their figures from real processes are in [admission.md](admission.md),
  [fleet-starvation.md](fleet-starvation.md) and [many-groups.md](many-groups.md).
- **The window's rule for a saturated host** is in the same position. It fired 27 times in one run at five times the capacity.
- **The two slots for snapshot saves** failed no test. They bound the goroutines and files of a host with many groups.
- **The hold rule, congestion, disk space, staging, shedding, the moves and the client's two** were not switched off here.

## The balancer's weight

A group's weight is its commit rate, which admission caps under overload. Three weights ran alternately, three times each: five
hosts with one core each, 300 groups, embedded load, 10 s. The machine was busy, so only large differences count. "Offered" adds five
times the host's own refusals, because a leader does not know those of its followers.

| Weight | 100,000/s, zipf 1.2: p99 in ms | 600,000/s, zipf 0.99: leader changes | Longest gap in s |
|---|---|---|---|
| Commit rate | 87, 2,753, 55 | 128, 132, 143 | 2.3, 2.6, 3.0 |
| Offered load | 84, 96, 49 | 287, 621, 142 | 4.6, 3.5, 5.0 |
| Counts | 258, 133, 136 | 0, 0, 0 | 0.7, 1.2, 0.7 |

Below capacity, the first two are the same weight. Counts are calmer under overload, but have two to three times the p99 under an
uneven load. Offered load is the worst, probably because retries inflate it. So the commit rate stays, and its effect is bounded:

| While admission limits the host, at 300,000/s | Leader changes |
|---|---|
| No rule | 87, 45, 109 |
| A wide tolerance, if the loop is saturated too | 77, 132, 73 |
| A wide tolerance for 10 ET | 0, 60 |
| One transfer in 3 ET (chosen) | 144, 19, 8 |

The wide tolerance would leave a host overloaded that leads all the busy groups. The run with 144 was not traced. No rule changed
the rate of commits measurably.

## One measurement of the round trip

Suspicion, slowness, the window and the hold rule all read `health.Link`. The windows for snapshots and for fragments time their own
bytes: the link's frames take other connections, and are too rare to steer by. They were not merged, because the fragment
window's fixed target of 10 ms does not tolerate the jitter that the snapshot window must.
