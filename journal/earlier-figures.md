# Figures that the manual used to publish

The manual had accumulated tables from many commits and machines, which a reader took for today's product. They were not measured
again after protocol version 5, so they moved here unchanged. "Target met" refers to the targets of
[the later measurement](#faults-and-many-clients-at-commit-1fe5cd6).

## Degraded networks

Times are in milliseconds, from commit 29821a0 unless another is named. Each loopback run had an idle 8-core AMD EPYC VM for
all hosts and clients, with the data in memory (`--data /dev/shm`). The speed of those VMs varies by up to a factor of two.

The scenarios in `scenarios/networks/` offer 60,000 proposals a second, for which the calm p99 there is 9 to 13 ms. Their
target is a p99 of at most 25 ms, and a gap of at most 300 ms, or 150 ms for a silent host. Every write committed in each of
the three runs.

| Scenario | p99 | Gap | Target met |
|---|---|---|---|
| `lossy-and-flapping` | 36, 16, 38 | 230, 108, 181 | Gap: yes. p99: in one run |
| `two-lossy-hosts` | 58, 34, 27 | 204, 152, 181 | Gap: yes. p99: no |
| `broken-link-embedded` | 16, 8.6, 13 | 211, 204, 213 | Yes |
| `short-pauses` | 8.3, 13, 12 | 96, 98, 120 | Yes |
| `../faults/pause`, on the healthy hosts | 13, 12, 12 | 88, 84, 104 | Yes |
| `../faults/isolate`, on the healthy hosts | 11, 12, 10 | 93, 88, 85 | Yes |

A call that is made on a paused or isolated host cannot be fast. So `report.json` has `healthy_host_latency_ms` and
`max_healthy_host_gap_ms`, which leave out the requests that a host named by a fault answered. With those requests, the gap
in the last two rows is 300 ms: the time until a rarely used group gets its next request on another host.

`termraft fleet generate` prints a random scenario, with 5 to 12 hosts, reads and writes, and an ET from 0.3 to 2 s. Eight
in ten have overlapping faults on a minority of every group. The others are a chain of five hosts, or a star whose centre has
an old log.

```sh
termraft fleet generate --seed 5001 --rate 5000 --duration 6 > scenario.json
termraft fleet run scenario.json
```

Seeds 5001 to 5100 were not used for tuning. All passed the promise checker, and every write committed. A cell has the
median run, the 90th percentile where there are enough runs, and the worst.

| Shape | Load | Runs | p99 | Gap |
|---|---|---|---|---|
| Minority | Clients | 42 | 5.9, 24, 76 | 99, 194, 587 |
| Minority | Embedded, on the healthy hosts | 39 | 4.8, 10, 14 | 90, 169, 389 |
| Minority | The same runs, on all hosts | 39 | 1876, 3015, 3539 | 497, 1415, 2528 |
| Chain | Clients | 5 | 3.0, 89 | 131, 483 |
| Chain | Embedded | 3 | 174, 311 | 702, 843 |
| Star | Clients | 7 | 111, 245 | 168, 297 |
| Star | Embedded, with the calls on the isolated centre | 4 | 3260, 3293 | 813, 859 |

In 77 of the 81 runs of the first two rows, p99 was at most 25 ms. Each of the other four has a host with 15 or 40 ms of delay.

### On separate machines

`scenarios/fleet/machines-5-degraded.json` ran on five VMs and a client machine, with faults injected from outside. Every
write committed. Their network runs on the hosts' cores, so the calm p99 is high.

| Condition | 2 cores: p99 | Gap | 4 cores: p99 | Gap | Target met |
|---|---|---|---|---|---|
| Calm | 54, 48, 45 | 101, 87, 64 | 40, 34, 31 | 68, 60, 67 | |
| Two hosts lose 10% of their packets, 15 ms late: 7 s around the onset | 97, 92, 118 | 165, 172, 222 | 86, 91, 91 | 177, 205, 152 | In two runs of six |
| The next 19 s | 58, 51, 54 | 199, 86, 80 | 35, 34, 30 | 57, 64, 66 | Yes |
| All lose 1% | 52, 63, 55 | 87, 128, 137 | 42, 37, 43 | 65, 72, 76 | |
| One host pauses for 4 of 12 s | 58, 59, 51 | 295, 209, 171 | 37, 37, 40 | 185, 159, 128 | In one run |
| One host is cut off for 4 of 14 s | 50, 51, 59 | 258, 187, 213 | 35, 33, 40 | 148, 141, 158 | In two runs |

The target beside lossy hosts is twice the calm p99. They led no group 2 s after the onset.

[`peers machine`](../bench/peers/README.md) ran on the 4-core VMs at commit 7054c92, with 60,000 proposals a second for 9 s.
A cell has the median and the worst p99 of three rounds. That program chooses the leaders with `TransferLeadership` and proposes
on them, so the lossy hosts keep their groups, and it compares only replication.

| Condition | termraft | etcd/raft |
|---|---|---|
| Calm | 10 (11) | 14 (15) |
| Two hosts lose 10% of their packets, 15 ms late | 60 (64) | 56 (58) |
| All lose 1% | 9.2 (18) | 14 (26) |

### The price

| Condition, with 300 groups | Commit | Result |
|---|---|---|
| Calm, 30 s | 7054c92 | 7 or 8 leader changes, as the balancer adapts to the skewed load |
| One core a host, 200,000 or 300,000 proposals a second for 60 s | 7054c92 | 0.1 to 0.4 leader changes for each group and minute, in six runs |
| Idle, on four VMs | 7054c92 | 0.97, 1.02, 1.04 and 1.12 times the CPU time of 7812fe8 |

## Faults on loopback

```sh
RUN_PREFIX="taskset -c 0-15" scenarios/measure.sh 3 scenarios/speed/embedded.json scenarios/faults/*.json
```

prints one line for each run. `BINARIES="a b"` alternates two builds.

The figures are from copies shortened to 6 to 15 s, at commit 522ac3c, and the last six rows at 2de8bb5. An idle VM with 32
AMD EPYC cores and one disk ran two scenarios at a time on 16 cores each, and the wipe alone: five hosts with two cores each,
300 groups, 60,000 proposals a second, ET 1 s. The second scenario, and the load and recording that mostly run inside the
hosts, raise the calm p99 above that in [performance.md](../docs/performance.md). Times are in milliseconds, each cell has three
runs, and "afterwards" is the run's last second.

| Scenario | Figure | Result | Target met |
|---|---|---|---|
| Calm | p99 | 9.3, 9.7, 10.3 | |
| Step-downs, 30 groups | p99 | 11.8, 11.5, 12.2 | Yes |
| Step-downs, all groups | p99 | 15.7, 11.1, 10.9 | Yes |
| SIGKILL | gap | 29, 33, 24 | Yes |
| Rolling restart | gap | 31, 36, 30 | Yes |
| | p99 | 12.4, 11.1, 10.0 | Yes |
| Slow disk | gap | 33, 26, 25 | Yes |
| | p99 afterwards | 9.3, 8.3, 6.0 | Yes |
| Stalled disk | gap | 43, 42, 39 | Yes |
| | p99 afterwards | 9.2, 8.2, 7.3 | Yes |
| Failing disk | gap | 38, 50, 36 | Yes |
| | p99 afterwards | 9.3, 8.3, 9.4 | Yes |
| Slow `Apply` | p99 | 22, 29, 22 | |
| | gap | 290, 1076, 470 | |
| Wipe | until all replicas vote | 4306, 4778, 4252 | Yes |
| | p99 | 13, 21, 17 | Yes |
| | all leader changes | 182, 182, 191 | Not if handovers count |
| Power loss of 2 s | gap, with the outage | 2373, 2299, 2298 | Yes |
| `../variations/restart-into-overload` | gap, with the outage of 1 s | 1466, 1441, 1392 | |
| `../variations/bursts` | p99 | 22, 23, 23 | |
| `../variations/slow-hosts` | p99 | 9.4, 7.5, 10.9 | |
| Pause | gap with `"load": "client"` | 97, 100, 99 | Yes |
| Isolation | gap with `"load": "client"` | 101, 97, 102 | Yes |

No call failed in the step-down scenarios or the rolling restart. Every run passed the promise checker.

The reports and `termraft_leader_changes_total` count every leadership that begins, whether by an election or by a
handover. In a wipe, the 60 groups that the host led must elect a leader when it stops, as after any SIGKILL. The rebuild
itself causes no election: no leader is lost, and replacing the replica ids changes no term. Once a replica votes again, the
balancer may hand its group to the rebuilt host, as in a step-down, until that leads its share.
`DisableLeaderBalancing` leaves only the first 60.

`scenarios/soak.json` ran once at 45d1ed2, on a busy machine: 108 million proposals and 900,180 leader changes in 30 minutes, with no
failed call. These are sums over the five hosts.

| Minute | Goroutines | Threads | Descriptors | Heap, MB | Disk, MB |
|---|---|---|---|---|---|
| 5 | 2,055 | 55 | 180 | 102 | 829 |
| 15 | 2,057 | 56 | 176 | 113 | 829 |
| 30 | 2,051 | 56 | 175 | 115 | 829 |

## State machines, before the example moved to `pebblestore`

On one AMD EPYC virtual machine, over loopback, with two cores for each host and one disk for all.

| Benchmark | Result |
|---|---|
| The library's cost to apply a run of one entry of 128 bytes, or of 4 KiB, without the queue | 84–91 ns or 1.1–1.8 µs with `Apply`; 43–70 ns and no allocation with `ApplyBatch` |
| Pebble example, five hosts, 60,000 writes/s of 128 bytes offered on all hosts for 30 s, Zipf keys | All succeed in three runs. p50 3.3–3.9 ms, p99 33–39 ms |
| Pebble example, one host with 10 GiB, from its start after SIGKILL until it is ready and has served a read | 1.26 s, and 0.82–0.83 s for two further restarts. The page cache is warm |

```sh
go test ./internal/apply -run '^$' -bench ApplyOneEntry -cpu 2
cd examples/pebble
go test -run '^$' -bench FiveHosts -benchtime 1x -first-core 0
go test -run '^$' -bench Restart -benchtime 3x -first-core 0 # needs 12 GiB of disk
```

## Cost of the status page and of a scrape

A scrape reads every local group once, and the page makes each host do so. Concurrent viewers of one host share a survey.
These figures are from `curl` on a 32-core machine that other work kept fully loaded, over two to four runs each:

| Cluster | Request | Time | Size |
|---|---|---|---|
| Five hosts of `termraft serve --groups 30000 --replicas 3` | The page | 0.15 to 0.38 s | 28 kB |
| The same, with three hosts killed | The page | 1.6 to 1.7 s, of which 1.5 s wait for the catalog | 37 kB |
| 60 hosts and 600 groups, with two hosts killed | The page | 1.0 to 1.1 s, of which 1 s wait for those hosts | |
| `termraft cluster --groups 30000` | `/metrics` | 0.06 to 0.16 s | 16 kB |

The host that serves the page connects to every other host. Joining and rendering prepared reports for 3,000 hosts and 30,000
groups takes 0.11 s (`go test ./admin -bench PageOf3000Hosts`).

## Costs of the scheduler's state machine

From `go test ./scheduler -run '^$' -bench State`, on one core of an AMD EPYC VM:

| Operation | 67 workers in the group | 200,000 workers in the group |
|---|---|---|
| Apply a renewal of a random worker (no allocation) | 90 ns | 1.4 µs |
| The lease job's check | 62 ns | 61 ns |
| Plan one assignment | 176 ns | 151 ns |

With 67 workers, `Snapshot` delays `Apply` by 2.7 µs, and takes 10 µs with its encoding.

## The summary of faults.md, before commit 1fe5cd6 was measured

| Scenario | What the cluster does | Target | Worst of three runs |
|---|---|---|---|
| `step-down`: 30 groups change leader three times a second | The leader hands over behind its last append. A call that provably was not committed is proposed again to the successor | No failed call; p99 at most twice the calm one | None failed; p99 12.2 ms |
| `step-down-all`: all 300 do | The same | No failed call; p99 at most 20 ms | None failed; p99 15.7 ms |
| `kill` | A refused connection starts the elections at once | Gap at most 100 ms | 33 ms |
| `pause`, `isolate` | Elections start once a majority [suspects](../docs/internals/architecture.md#failure-detection-and-the-choice-of-leaders) the leader | Gap at most 150 ms | 102 ms, with remote clients |
| `rolling-restart` | `Close` hands over every leadership, and lets calls finish | No `Unknown`; gap at most 50 ms; p99 at most three times the calm one | None failed; gap 36 ms; p99 12.4 ms |
| `slow-disk`, `stalled-disk`, `disk-error` | The leader commits on its followers' copies, and hands over | Gap at most 1.5 ET; afterwards p99 at most twice the calm one | Gap 50 ms; p99 9.4 ms |
| `wipe`, with 1 GiB in one group | The host pulls snapshots, a few at a time, and its replicas are promoted as they catch up | All vote within 20 s; p99 at most five times the calm one; no election in the rebuild | 4.8 s; p99 21 ms; no election, but the balancer's handovers |
| `power-loss` of all hosts for 2 s | Replicas campaign as soon as they start | Commits within 2 s of the restart | Gap 2.4 s, with the outage |

**The last column was measured on an earlier release,** before protocol version 5. Five hosts with two cores each ran on one
32-core AMD EPYC VM, with 300 groups, 60,000 proposals a second and an ET of 1 s, for 6 to 15 s. The calm p99 was 9.3 to 10.3 ms.

The scenarios in `scenarios/networks/` have a target p99 of 25 ms and a target gap of 300 ms. These are three runs each, with all
hosts and clients on one machine, at 60,000 proposals a second:

| Scenario | p99 | Gap | Target met |
|---|---|---|---|
| `lossy-and-flapping` | 14 to 19 ms | 117 to 156 ms | Yes |
| `two-lossy-hosts` | 16 to 18 ms | 173 to 189 ms | Yes |

The results vary with the machine: on an 8-core VM, [a slightly earlier build](connections.md) missed the p99 target of the second.

The gap after a SIGKILL grows with the process's memory: it was 243 ms with 1.6 GiB resident, in one run of an earlier release.

## Many remote clients, before commit 1fe5cd6 was measured

Of a connection without requests: It costs a host about 1 KiB, or 10 KiB with TLS.

These figures are from three runs each of `termraft fleet run scenarios/workers/NAME.json --cores-per-host 2`, on a 32-core AMD
EPYC VM. 20,000 workers send 60,000 requests a second to five hosts, and all connect at once. No request failed, and no lease expired.

| Scenario | The start | p99 afterwards | Largest resident set of a host |
|---|---|---|---|
| `calm`: the load follows 3 s after the connections | Served within about 1 s | 6.4-7.6 ms | 72-79 MiB |
| `faults`: full load from the start, a SIGKILL, a rolling restart | Settled within 2 s | 44-55 ms in the second of the kill; 12-13 ms over the restart | 125-136 MiB |
| `tls`: full load from the start | Settled within 9 s | 5-29 ms in each second | 187-199 MiB |

## Placement on separate machines, and the planner

Each host ran on its own two-core virtual machine, under `termraft fleet`, with 300 groups of five voters and load from
clients. Every request committed. Clients repeat the calls that reach a replica which has just moved.

| Scenario | Runs | Result |
|---|---|---|
| `add-hosts`: five hosts grow to nine, at 60,000/s | 1 | Balanced in 26.7 s. Each host ends with 161 to 171 replicas. p99 is 99 ms, against 109 ms before |
| `zone-loss`: three of nine hosts are killed for 15 s, with a timeout of 5 s | 1 | No move. The longest commit gap is 204 ms |
| One of 20 hosts is lost, with a timeout of 5 s, at 40,000/s | 3 | Its 75 replicas are replaced 10.7 to 11.2 s after the loss. That predates the limit on peers during balancing |
| 20 hosts at 100,000/s, with one voter set each; with four | 3 | p99 is 43 to 61 ms; 75 to 79 ms |

`go test ./internal/placement -bench MakePlan` plans for 10,000 hosts and 100,000 groups of five voters. On one core of a busy
AMD EPYC machine, that takes 0.2 s for a settled cluster, and 0.5 to 1.1 s with 17,882 to 500,000 moves.

## Faults and many clients at commit 1fe5cd6

### Method

```sh
scenarios/measure-targets.sh    # one run of every row, in about 8 minutes
```

All figures are from commit 1fe5cd6, on one otherwise idle 32-core AMD EPYC VM with one disk. **A cell has the median of three runs,
and the worst in parentheses.** A target is met only if every run met it. Every run passed [the fleet tool's](../docs/internals/fleet.md) promise checker.

- Five host processes on loopback have two pinned cores each, with fsync on, 300 groups of five and an ET of 1 s.
- The load is 60,000 proposals of 128 bytes a second, which never wait for replies. It follows *zipf* 0.99: the group of rank k gets a
  share proportional to 1/k^0.99, so the busiest gets about 16%.
- The hosts propose in-process, unless a row says *clients*. Those are separate processes that use [package remote](../docs/remote.md).
- The script shortens most files of `scenarios/` to 10 to 20 s. It drops no fault, and shortens none but the continuous step-downs.
  It touches the VM's memory first, so that the hypervisor's page faults do not count as latency.
- The VM waited much more for its hypervisor's CPUs in the first run, which has the worst calm p99.

### Without faults

| Scenario | Result | Target | Met |
|---|---|---|---|
| `speed/embedded`, the *calm* reference | p99 3.9 (5.9) ms; gap 15 (15) ms; 59 (59) MiB resident on a host; 6.2 (6.3) cores for all five | 100 MiB | Yes |
| `lorimer`: clients | p99 3.3 (6.3) ms; gap 12 (13) ms; 54 (55) MiB; 6.3 (6.4) cores | p99 8 ms; 100 MiB | Yes |
| `speed/reads`: also nine linearizable reads for each write, on all replicas | p99 12.7 (13.5) ms for reads and 12.1 (12.7) ms for writes; none failed | Reads about as fast as writes | Yes |
| `speed/overload`: 600,000/s, then 2,400,000/s for 5 s, then 60,000/s | 537 (488) thousand/s commit in those 5 s; gap 501 (666) ms | 90% of the peak rate | **No:** 89.5% (81%) of 600,000/s, and the peak may be higher |
| | 838 (867) MiB resident on a host | 2.5 times `MaxPendingBytes`: 640 MiB | **No** |
| | 53 (54) thousand calls end `Unknown`, and 8.4 of 15.9 million requests never commit. In the run's last 2 s, p99 is 5.7 (8.6) ms | | |

### Faults and changes of hosts

These are files in `scenarios/faults/`. A ratio to the calm p99 is taken within one run.

| Scenario | What the cluster does | Result | Target | Met |
|---|---|---|---|---|
| `step-down`: 30 groups change leader three times a second | The leader hands over behind its last append. A call that provably was not committed is proposed again to the successor | p99 4.6 (6.2) ms; gap 16 (17) ms; no call failed | No failed call; p99 twice the calm one, or 20 ms | Yes |
| `step-down-all`: all 300 do | The same | p99 7.4 (8.8) ms; gap 19 (81) ms; no call failed | The same | Yes |
| `kill`: SIGKILL of a host | A refused connection starts the elections at once | Gap 39 (44) ms; p99 5.0 (5.9) ms | Gap 100 ms | Yes |
| `pause`: SIGSTOP of a host for 5 s | Elections start once a majority [suspects](../docs/internals/architecture.md#failure-detection-and-the-choice-of-leaders) the leader | On the other hosts: gap 78 (80) ms; p99 8.0 (12.5) ms. With the paused host's calls: gap 299 (300) ms; p99 4.7 s | Gap 150 ms | On the other hosts only |
| `rolling-restart` | `Close` hands over every leadership, and lets calls finish | Gap 52 (53) ms; p99 4.2 (5.4) ms; no call failed | No `Unknown`; gap 50 ms; p99 three times the calm one | Gap: **no,** in two runs. The others: yes |
| `slow-disk`: one host's syncs take 50 ms more | The leader commits on its followers' copies, and hands over | Gap 17 (24) ms; p99 5.7 (6.2) ms, and 4.9 (5.0) ms in the last 2 s | Gap 300 ms; afterwards p99 twice the calm one | Yes |
| `stalled-disk`: they hang for 5 s | The same | Gap 64 (74) ms; p99 14.5 (15) ms, and 4.1 (4.4) ms in the last 2 s | The same | Yes |
| `wipe`: a host returns with an empty disk, and one group holds 1 GiB | The host pulls snapshots, a few at a time, and its replicas are promoted as they catch up | All vote after 4.3 (4.5) s; p99 9.0 (11.3) ms; gap 74 (79) ms | 20 s; p99 five times the calm one | Yes |
| `power-loss` of all hosts for 2 s; clients | Replicas campaign as soon as they start | Every group commits 418 (427) ms after the restart; gap 2.4 s, with the outage | 2 s after the restart | Yes |
| `add-hosts`: five hosts grow to nine, for 40 s; clients | The cluster [moves replicas](../docs/placement.md) to the new hosts | Balanced in 25.6 (25.6) s; p99 4.6 (4.9) ms, against 3.4 (3.8) ms before; gap 38 (48) ms | 60 s; no failed request; p99 three times the one before | Yes |

Every request committed, except up to 47 in `kill` and 40 in `wipe`, where the load dies with its host. Some calls had to be
repeated. In the worst run, 460 ended `Unknown` and 430 `NotLeader` in `pause`, and 1,022 and 78,220 in `stalled-disk`. In
`power-loss`, 1,988 got no reply, and in `add-hosts`, 251 ended `NotLeader`.

### Degraded networks

A host that is much slower than its peers, in its links, its disk, its `Apply` or for lack of CPU time, logs the measurement and hands over its groups within about 2 s. It
gets them back 3 s after it recovers, or up to a minute later if it keeps relapsing. `DisableLeaderBalancing` turns that off, and
a leader chosen with `TransferLeadership` stays.

If two hosts cannot reach each other, other hosts relay their connections. A broken link never replaces a leader that has a majority.

The scenarios in `scenarios/networks/` last 14 s, with faults for 10 s. Their target p99 is 25 ms. Every request committed; `Unknown`
counts the calls that had to be repeated for that reason.

| Scenario | p99, ms | Gap, ms | `Unknown` | Target gap, ms | Both met |
|---|---|---|---|---|---|
| `lossy-and-flapping`: one host has 10% loss and 20 ms of delay, and another is cut off for 0.4 of every 1.1 s; ET 0.5 s; clients | 15 (20) | 138 (167) | 674 (1,081) | 300 | Yes |
| `two-lossy-hosts`: two have 5% loss and 15 ms of delay; clients | 22 (23) | 158 (187) | 656 (707) | 300 | Yes |
| `broken-link-embedded`: two hosts cannot reach each other | 4.5 (4.7) | 157 (158) | 0 | 300 | Yes |
| `short-pauses`: one host stops for 0.7 of every 2 s; clients | 3.7 (3.9) | 81 (87) | 0 | 150 | Yes |

The results vary with the machine: on an 8-core VM, [an earlier build](connections.md) missed the p99 target of the second.

### Many clients

In `scenarios/workers/`, 20,000 workers with a client each connect at once, and send 60,000 requests a second to five two-core hosts.
The figures are from commit 1fe5cd6 on a 32-core AMD EPYC VM, by the same method: the median of three runs,
and the worst in parentheses. The start has *settled* after its last second with a p99 above 100 ms.

| Scenario | The start | p99 afterwards, ms | Largest resident set of a host, MiB | p99 at most 10 ms | At most 150 MiB |
|---|---|---|---|---|---|
| `calm`, 15 s: the full load follows 3 s after the connections | Settled in 1 s; p99 0.9 s in the first 3 s | 6.1 (6.9) | 83 (86) | Met | Met |
| `faults`, 41 s: full load from the start, a SIGKILL, a rolling restart | Settled in 2 s; p99 0.8 s in the first 20 s | 63 (70) in the second of the kill; 11.9 (12.9) over the restart | 153 (159) | **Missed** | **Missed** |
| `tls`, 20 s: full load from the start | Settled in 8 s; p99 4.7 (4.9) s in the first 12 s | 6.2 (6.3) | 174 (193) | Met | **Missed** |

20,000 TLS clients that each send one proposal at once to three one-core hosts are all served in 10.1 to 11.4 s, with 1.03 connections each
(three runs on an AMD EPYC VM). `Server.GetQueuedHandshakeCount` is the gauge of such a backlog.

The p99 target is applied to the time after the start. The target that no request fails was met in every run, and no live worker's lease expired.

## Many groups at commit 905bba5

After finalization, idle groups [sleep](../docs/internals/architecture.md#sleeping-groups), and take turns at elections, rejoins and handovers. These are
single runs of three hosts that share four cores with their load, on tmpfs. Every group has three voters and three jobs, and 300 groups get
10,000 proposals a second.

| | Groups | Result |
|---|--:|---|
| Creation with listed voters | 100,000 | 15 s |
| An idle host | 100,000 | 0.02 cores and 2.4 GiB |
| SIGKILL of a host | 100,000 | A call waits up to 0.37 s. All idle groups have a leader after 4.6 s |
| A host returns with an empty disk | 60,000 | A call on the others waits up to 0.35 s. The host is ready after 28 s |
| `Drain`; a restart of one host, until it is ready | 30,000 | 0.9 s; 6.6 s |

The time to create managed groups grows with the square of their number: 30,000 take 33 s on five hosts.
