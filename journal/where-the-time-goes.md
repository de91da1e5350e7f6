# Where the time goes on one machine

Measured by a model with the fleet tool, on a 32-core AMD EPYC VM that ran nothing else, with `--cores-per-host 2` and `"trace_stages": true`.
Each figure is one run, and times are in ms unless stated. [cell-third-run.md](cell-third-run.md) has separate machines, and
[fleet-emulation.md](fleet-emulation.md#the-harnesss-own-share) the harness's share. Tracing adds 3 to 6% to the hosts' CPU time.
The stages are defined in [the fleet's manual](../docs/internals/fleet.md#where-the-time-goes).

## The limits

| Job | Limit of a write | How it is counted |
|---|--:|---|
| `scenarios/lorimer.json`: five hosts, 60,000 writes/s, one real disk | 1.7 at p99 | The floor of `bench/peers` at that rate: a round trip on loopback and a sync |
| `scenarios/cell/calm.json`: nine hosts, 5,000 writes/s and 15,000 reads/s | 5; a read 4 | 2 from the client and back, 2 to a majority and back, and a sync of 1 |
| `scenarios/cell/full-rate.json`, without state, watches or emulation: 100,000 writes/s and 300,000 reads/s | 1.7 | As the first, if 18 cores suffice |

## Before the work on speed

The library of 74e2e426.

| Job, phase | Writes: p50, p99 | Reads: p50, p99 | Hosts' cores | Machine: user, kernel, disk wait, steal, idle, in % | Hosts' p99: best, median, worst |
|---|--:|--:|--:|---|--:|
| Lorimer | 2.8, 5.0 | | 5.8 of 10 | 12, 13, 3, 0, 72 | 5, 5, 5 |
| Cell, calm | 13.8, 36 | 11.1, 27 | 9.2 of 18 | 23, 20, 0, **12,** 45 | 24, 27, 37 |
| The same without steal or tracing | 11.8, 26 | 9.3, 15 | 8.3 | | |
| Cell, churn | 11.8, 30 | 10.2, 24 | 10.1 | 30, 23, 0, 2, 46 | 25, 26, 28 |
| Full rate, calm | 21, 150 | 20, 151 | 13.7 of 18 | 53, 23, 7, 1, 15 | 98, 119, 197 |
| Full rate, churn | 17, 121 | 17, 108 | 13.9 | 54, 23, 5, 0, 17 | 86, 106, 127 |
| Peak: 200,000 writes/s | 545, 5,603 | 586, 4,145 | 15.1 | 61, 21, 4, 0, 13 | 819, 1,049, 2,228 |

| Writes | | Client, retries | Pacer | Request | Rounds | Log | Apply | Reply | Not traced |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Lorimer | Median | 0.12 | 0.06 | 0.17 | 0.49 | 1.71 | 0.11 | 0.11 | |
| | Slowest 1% | 0.4 | 0.1 | 0.5 | 0.8 | 3.7 | 0.3 | 0.2 | |
| Cell, calm | Median | 0.21 | 0.67 | 2.74 | 1.74 | 8.02 | 0.22 | 0.22 | |
| | Slowest 1% | 12.9 | 0.8 | 8.3 | 2.2 | 13.1 | 1.1 | 5.1 | |
| Cell, churn | Median | 0.15 | 0.63 | 2.59 | 1.74 | 6.42 | 0.21 | 0.16 | |
| | Slowest 1% | 4.3 | 0.6 | 4.9 | 5.8 | 17.4 | 1.7 | 0.7 | |
| Full rate, calm | Median | 0.4 | 0.3 | 2.2 | 2.5 | 13.4 | 1.8 | 0.7 | 0.1 |
| | Slowest 1% | 33 | 0.5 | 22 | 42 | 42 | 8 | 2 | 38 |
| Peak | Median | 360 | 2 | 10 | 23 | 39 | 5 | 14 | 90 |

| Reads | Median: client, pacer, transit, call | Slowest 1% |
|---|--:|--:|
| Cell, calm | 0.20, 0.65, 3.01, 7.23 | 5.5, 1.0, 14.0, 16.2 |
| Cell, churn | 0.15, 0.59, 2.79, 6.63 | 0.3, 0.7, 5.6, 22.1 |
| Full rate, calm | 0.4, 0.3, 4.7, 14.5 | 38, 0.6, 49, 92 |

| Setup, in s from the start | Cluster initialized | Groups formed | Objects stored | Workers registered | Workers connected |
|---|--:|--:|--:|--:|--:|
| Lorimer | 2.1 | 2.2 | | 2.3 | |
| Cell, with up to 24% steal | 2.2 | 3.4 | 15.5 | 15.7 | 29.8 |
| Full rate | 2.1 | 2.6 | | 3.2 | |

One machine has no spread between machines. Each phase's last request ended within 0.1 s of the phase, except the peak's, 3.1 s after it.

**What the hosts wait for.**

- **The cell's hosts mostly wait for each other.** They use half of their cores, and lead equal numbers of groups. A median write spends 8.2 in rounds and
  log, where 3 are needed, and a read 6.6 in its call, where 2 are.
- **The slowest writes of the calm cell first open a session.** A client's first write to a group takes two commits. With no tasks, and a warm-up that
  touches every group, the client stage of the slowest 1% fell from 10.8 to 0.6, on a busier machine.
- **At the full rate the hosts compute.** Each uses 1.5 of its two cores, and every stage queues for them. At the peak the backlog is on the clients' side.
- **Initializing the cluster waits for timers:** the machine is over 90% idle for its 2 s.

## After it

The library of dc21b3cf. [docs/performance.md](../docs/performance.md#clients-and-the-cell) has three untraced runs of each job beside 0.5.0.
**The traced run of the cell lost 19% to steal, so it shows proportions only.** The untraced ones had at most 1%.

| Job, phase | Writes: p50, p99 | Times the limit | Reads: p50, p99 | Hosts' cores | Machine: user, kernel, disk wait, steal, idle, in % | Hosts' p99: best, median, worst |
|---|--:|--:|--:|--:|---|--:|
| Lorimer | 3.0, 5.2 | 3.1 at p99 | | 5.8 | 13, 13, 3, 0, 71 | 5.1, 5.1, 5.1 |
| Cell, calm | 12.4, 27 | | 9.9, 20 | 9.8 | 22, 20, 0, **19,** 39 | 20, 20, 23 |
| The same without steal or tracing | 8.7, 20 | 1.7; 4 at p99 | 6.6, 13 | 11.0 | | |
| Cell, churn | 13.4, 35 | | 11.6, 29 | 10.0 | 23, 19, 0, **19,** 38 | 29, 31, 33 |
| The same without steal or tracing | 8.6, 21 | 1.7; 4 at p99 | 6.8, 17 | 11.2 | | |
| Full rate, calm | 10.5, 62 | 36 at p99 | 7.3, 47 | 14.3 | 54, 24, 4, 0, 18 | 39, 47, 59 |
| Full rate, churn | 12.1, 116 | 68 at p99 | 9.1, 85 | 14.4 | 55, 22, 3, 0, 19 | 74, 86, 111 |
| Peak | 28, 377 | 220 at p99 | 22, 332 | 15.5 | 65, 18, 2, 0, 15 | 205, 328, 410 |

| Writes | | Client, retries | Pacer | Request | Rounds | Log | Apply | Reply | Not traced |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Lorimer | Median | 0.12 | 0.06 | 0.18 | 0.56 | 1.83 | 0.12 | 0.11 | |
| | Slowest 1% | 0.3 | 0.1 | 0.5 | 0.8 | 3.8 | 0.3 | 0.3 | |
| Cell, calm | Median | 0.25 | 0.28 | 2.78 | 0.96 | 7.4 | 0.19 | 0.26 | |
| | Slowest 1% | 12.6 | 0.3 | 4.1 | 1.4 | 11.1 | 0.5 | 0.7 | |
| Cell, churn | Median | 0.27 | 0.55 | 2.92 | 1.35 | 7.7 | 0.25 | 0.30 | |
| | Slowest 1% | 4.8 | 0.7 | 4.8 | 7.8 | 22 | 1.1 | 0.9 | |
| Full rate, calm | Median | 0.2 | 0.2 | 0.8 | 1.3 | 7.0 | 0.6 | 0.4 | |
| | Slowest 1% | 7 | 0.2 | 9 | 21 | 33 | 6 | 1 | 6 |
| Full rate, churn | Median | 0.2 | 0.2 | 0.9 | 1.6 | 8.0 | 0.8 | 0.4 | |
| | Slowest 1% | 20 | 0.3 | 7 | 41 | 46 | 5 | 2 | 26 |
| Peak | Median | 0.5 | 0.4 | 1.9 | 2.0 | 18.6 | 1.9 | 0.9 | 1.8 |
| | Slowest 1% | 187 | 2.5 | 5 | 67 | 18 | 2 | 1 | 161 |

| Reads | Median: client, pacer, transit, call | Slowest 1% |
|---|--:|--:|
| Cell, calm | 0.24, 0.23, 3.1, 6.3 | 0.6, 0.7, 6.7, 15.3 |
| Cell, churn | 0.28, 0.49, 3.3, 7.5 | 1.2, 0.8, 5.9, 28 |
| Full rate, calm | 0.2, 0.2, 1.3, 5.6 | 10, 0.2, 6, 46 |
| Peak | 0.5, 0.4, 3.9, 16.7 | 42, 0.9, 78, 294 |

The setup of Lorimer and of the full rate is unchanged, and the cell's workers were connected after 21 s. Each phase's last request ended within 0.13 s of the phase, also the peak's.

**What stands in the way.**

- **Lorimer has not gained.** Log and rounds are 2.4 of its median of 3.0, and the machine is 71% idle. One untraced run of three had a p99 of 65 and a gap of 162, without steal. Its cause is not known.
- **The calm cell's p99:** two fifths of the slowest writes' time is before their first attempt, as before. A session's registration does not travel with its first write.
- **The full rate:** the hosts use 1.6 of their two cores, and the slowest writes wait in every stage on the host. The generator is at most 5 late at p99, so the load is not the limit.

## The bounds that were to be kept

Five hosts at 60,000 writes a second, in runs of 8 to 20 s: one at 74e2e426, and two at e4737e78, which still had [overlapping copies](overlapping-copies.md). Cells are p99; the longest gap. All 36 runs passed their checks.

| Scenario | Before | After | Note |
|---|---|---|---|
| Step-downs in 30 groups | 6.3; 21 | 5.6; 16. 15; 51 | No failed call |
| In all groups | 6.8; 22 | 7.3; 22. 12; 61 | The two worse runs were consecutive |
| A rolling restart | 5.8; 68 | 5.3; 48. 5.1; 61 | The bound for the gap is 50 |
| A kill | 6.1; 24 | 5.4; 44. 6.2; 42 | |
| A slow disk | 6.7; 23 | 5.6; 25. 5.7; 14 | |
| A stalled disk | 25; 66 | 16; 49. 15; 37 | |
| A power loss of all hosts: the recovery | 515 | 428. 426 | |
| `lossy-and-flapping` | 12; 196 | 14; 143. 11; 113 | `Unknown` calls rose from 249 to 611 and 635. That is noise: four alternating runs later had 221 to 1,127 with 0.5.0, and 316 to 1,216 |
| `two-lossy-hosts` | 12; 187 | 16; 209. 9.7; 170 | `NotLeader` calls rose from 449 to 989 and 1,016 |
| `broken-link-embedded` | 5.8; 99 | 4.9; 94. 5.3; 95 | |
| `short-pauses` | 5.1; 88 | 5.1; 98. 4.9; 88 | |
