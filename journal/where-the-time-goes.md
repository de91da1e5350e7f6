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
| The cell's requests at full rate, without state, watches or emulation: 100,000 writes/s and 300,000 reads/s | 1.7 | As the first, if 18 cores suffice |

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
