# Figures that the manual used to publish

The manual had accumulated tables from many commits and machines, which a reader took for today's product. They were not measured
again after protocol version 5, so they moved here unchanged. [faults.md](../docs/faults.md) keeps the targets, and a summary that
says which release it is from. "Target met" refers to those targets.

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
