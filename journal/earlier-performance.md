# Performance figures of earlier commits

The manual's page had collected these tables from many commits and machines. It now has the figures of one commit, so they moved here
unchanged. Each table names its commit.

Five hosts with two cores each, fsync on, 300 groups of five, an election timeout of 1 s, 128-byte payloads, zipf 0.99,
open loop. A cell is the median of three alternating runs, with the worst in parentheses; an empty cell was not measured.
VMs differ by 20% or more, so compare within a table.

termraft has its default settings, and its state machine is a `BatchApplier`. The blocking `Propose` is called from 4,096 goroutines
a host. Every etcd/raft figure is from the tuned program, with asynchronous writes and `GOGC=400`. That program has no checksums,
recovery or snapshots.

## Against the peers, on five machines

```sh
cd bench/peers && CGO_ENABLED=0 go build -o /tmp/peers . && ./build-revision 7fc4405 /tmp/previous
# On each machine:
/tmp/peers machine -machines $MACHINES -index $INDEX -start-at $START -data /var/tmp -output results -forward -duration 8s \
	-systems termraft-blocking,termraft-blocking@/tmp/previous,etcd,termraft
/tmp/peers merge results/machine*.result
```

Three sets of five 2-core AMD EPYC VMs. Each host's data is on ext4 on a loop device. A round trip takes about 1.5 ms when idle, through
tunnels with an MTU of 60,000 bytes that run on the same cores, so latencies are higher than on a physical network. Such VMs differ in
speed by up to a factor of two, and share their physical machines.

**On any replica,** at 60,000/s, with etcd/raft forwarding too. Commit 79e1d8d, 8 s after a warm-up of 18 s:

| | `Propose` | `Propose` at 7fc4405 | `ProposeAsync` | etcd/raft | Ratios of `Propose`; of `ProposeAsync` |
|---|---|---|---|---|---|
| p99 on the first set, ms | 32 (36) | 41 (43) | 27 (28) | 109 (115) | 0.30; 0.25 |
| On the second | 86 (114) | 135 (144) | 73 (73) | 124 (167) | 0.69; 0.59 |
| On the third | 26 (27) | 34 (38) | 18 (19) | 75 (77) | 0.35; 0.24 |
| p50, all nine runs | 11.5 (15) | 15 (17) | 11 (14) | 31 (36) | |
| Cores, all hosts | 3.6 | 3.6 | 3.5 | 4.0 | |

The targets are 1/3 and 0.3. `Propose` meets its target on one set of three, and `ProposeAsync` on two. On the second set, every system had a long tail.

The other loads ran on one set each, for 4 to 8 s, at commit 7eda4d6 or shortly before it:

| Load | Figure | termraft | 7fc4405 | etcd/raft | Target | Met |
|---|---|---|---|---|---|---|
| `Propose` on any replica, 4-core VMs | p99, ms | 21 (21) | 22 (24) | 33 and 46, forwarding | | |
| The same on two cores, 30 ms between all hosts | p99, ms | 75 (80) | 97 (101) | 136 (143), forwarding | | |
| `ProposeAsync` on the leader | p99, ms | 17 (17) | 18 (19) | 38 (44) | 0.4 of etcd/raft | No: 0.44 |
| The same at 240,000/s | p99, ms | 70 (126) | | 176 (245) | 1/3 of etcd/raft | No: 0.40 |
| `Propose` on any replica at 240,000/s | p99, ms | 2,343 (3,080) | 3,555 (3,883) | 176 (245), on the leader | etcd/raft's | No: overloaded |
| `Propose` on any replica at 6,000/s | Cores | 2.4 | 2.5 | | 0.4 of the full load's | No: 0.66 |
| The same at 200/s | Cores | 1.3 | 1.3 | | 0.3 of the full load's | No: 0.35 |
| One sequential caller on the leader | p50, ms | 2.3 (2.4) | 3.9 (4.3) | | | |

At 240,000/s the slowest VM of a set saturates, and the callers' goroutines run out. At a quieter time, `Propose` had 64 to 106 ms on that set,
against etcd/raft's 42 to 86.

## Against the peers, on loopback

```sh
systems=termraft,termraft-blocking-any,etcd,dragonboat
/tmp/peers -workload calm -warm-up 2s -duration 15s -systems $systems,floor
/tmp/peers -workload sustained-rate
/tmp/peers -workload max-rate -systems termraft,etcd,floor
/tmp/peers -workload tenfold -warm-up 3s -systems termraft,floor
/tmp/peers -workload one-group -warm-up 2s -systems termraft,etcd,dragonboat,floor
/tmp/peers -workload idle-300,idle-3000,kill,churn-hot -warm-up 3s -systems $systems
```

`ProposeAsync` is called on the leader, which is also where the peers get their proposals, and `Propose` on a random replica.
All cells are from one run at commit 0b4672b, on a 32-core AMD EPYC VM that ran nothing else. The hosts are pinned, and
share one virtual disk. Trials last 5 s unless the command or the row gives a duration.

| | `ProposeAsync` | `Propose` | etcd/raft | dragonboat | Floor | Target | Met |
|---|---|---|---|---|---|---|---|
| p99 at 60,000/s, ms | 2.7 (3.1) | 5.3 (6.2) | 4.3 (4.4) | 54 (69) | 1.7 (1.8) | 1.3 times the floor | No: 1.6 |
| p50 there, ms | 1.5 (1.6) | 1.9 (2.1) | 1.8 (1.8) | 11 (12) | 1.1 (1.2) | | |
| Cores there, all hosts | 5.4 (5.5) | 6.0 (6.0) | 5.7 (5.7) | 8.0 (8.3) | 5.0 (5.0) | The best peer's | Yes |
| Resident MiB there, largest host | 36 (36) | 61 (61) | 60 (60) | 475 (493) | 19 (19) | 100 | Yes |
| Highest rate with p99 ≤ 20 ms for 30 s, worst run, thousands/s | 653 | 249 | 300 | 14.6 | | 5 times etcd/raft; 450 for `Propose` | No: 2.2; no |
| Highest p99 there, ms | 17 | 16 | 18 | 20 | | | |
| Highest rate in trials of 2 s, thousands/s | 653 (653) | | 245 (221) | | 1,355 (1,355) | | |
| 3,000 groups at 600,000/s: p99, ms | 63 (74) | | | | 3.0 (4.1) | 10 | No |
| p50 there, ms | 18 (21) | | | | 1.7 (1.8) | | |
| One group, closed loop, thousands/s | 1,142 (983) | | 855 (802) | 662 (583) | 1,412 (1,223) | Twice the best peer, or 0.9 of the floor | No: 1.3, and 0.81 |
| Idle cores, 300 groups | 0.033 (0.035) | | 0.123 (0.128) | 0.091 (0.094) | | 1/3 of the best peer | No: 0.36 |
| Idle cores, 3,000 groups | 0.21 (0.23) | | 0.68 (0.70) | | | 1/3 of the best peer | Yes: 0.31 of etcd/raft |
| Longest commit gap after a SIGKILL, ms | 10 (11) | 13 (19) | 2,608 (2,816) | 2,490 (2,667) | | 100 | Yes |
| p99 while the 30 hottest groups change leader 3 times a second, ms | 3.6 (3.7) | 5.9 (6.7) | 8.1 (8.6) | 4,915 (5,472) | | Twice the calm p99 | Yes |
| Refused or unknown attempts there | 0 (0) | 0 (0) | 2,305 (2,470) | 271,090 (274,652) | | 0 | Yes |

That commit predates the admission controller, [batches](streams.md) and [rounds](rounds.md). The next table is of
commit 7eda4d6, in trials of 3 s on a VM that shared its cores. It has the p99 of each run in ms. The VM got quieter from run to run, which
favours the later commit, so the table shows no gain by itself.

| Load | termraft | 7fc4405 | Target | Met |
|---|---|---|---|---|
| `ProposeAsync`, 60,000/s | 19, 5.0, 3.1 | 13, 12, 6.3 | 1.3 times the floor | No |
| The same at 1,000,000/s | 1,245, 502, 19 | 4,145, 30, 22 | | |
| The same with 3,000 groups, at 600,000/s | 104, 37, 26 | 2,408, 62, 37 | 10 | No |
| `Propose` on any replica, 60,000/s | 28, 10, 5.3 | 23, 22, 7.0 | | |
| The same at 450,000/s | 75, 47, 26 | 643, 65, 49 | 20 | No |

Highest rates have a resolution of 11%. dragonboat completed only half of the scheduled leader changes.

## termraft alone

The first two tables are from commit e0ad32c, on another VM of the same kind, and predate the current admission controller.
Their trials last 2 to 5 s, so the rates are not confirmed for 30 s.

```sh
/tmp/peers -warm-up 3s -workload reads,overload,tls
/tmp/peers -warm-up 1ms -workload overload -rate 800000
```

| Workload | Result | Target | Met |
|---|---|---|---|
| Nine linearizable reads for each write | p99 7.1 (7.8) ms for reads, 6.9 (8.1) ms for writes | No worse than writes | Equal within 4% in each run |
| Mutual TLS, highest rate | 775 (775) thousand/s, as for plaintext on that VM | 80% of plaintext | Yes: equal, within the search's step of 11% |
| 3,200,000/s offered, four times the highest rate | 1.24 (1.04) million/s commit, none `Unknown`; 616 (650) MiB resident | 90% of the peak; memory within its limit | Rate: yes. Resident memory exceeds `MaxPendingBytes`, which bounds pending data only |
| The first 3 s of that load, from idle | 963 (940) thousand/s commit, none `Unknown`; longest gap 375 (397) ms | No collapse | Yes |
| 30,000 groups, 60,000/s | p50 2.9 ms, p99 36 (39) ms, 285 MiB | | |

At 60,000/s unless a rate is given:

| Interface or input | p50, ms | p99, ms |
|---|---|---|
| `ProposeAsync` on the leader, at 500,000/s | 4.0 | 13 (14) |
| On random replicas (forwarded) | 2.2 | 4.4 (4.6) |
| The same at 500,000/s | 7.6 | 23 (25) |
| `Propose` on the leader, from 4,096 goroutines a host | 1.8 | 4.8 (5.2) |
| The same at 500,000/s | 8.8 | 38 (38) |
| `Term.ProposeBatch` | 1.8 | 3.6 (4.0) |
| The same at 500,000/s | 6.0 | 20 (21) |
| One group | 1.2 | 2.0 (2.1) |
| 16-byte payloads | 1.9 | 2.9 (3.3) |
| 4 KiB at 10,000/s | 1.6 | 3.1 (3.5) |
| 64 KiB at 1,000/s | 1.9 | 3.9 (4.0) |
| 1 MiB at 150/s | 8.3 | 24 (27) |

The next table is from `scenarios/measure.sh`, with `embedded.json` and `overload.json` of `scenarios/speed/` set to the given
rates and durations. The hosts' processes also run the scheduler's state machine, the load and the checker's recording.

| Load | Commit | Result | Target | Met |
|---|---|---|---|---|
| 550,000/s for 8 s, from idle | 2de8bb5 | p50 23 (24) ms, p99 86 (222) ms; all commit | | |
| 775,000/s for 15 s, from idle | 2de8bb5 | 98% (96%) commit; 1.3 (2.3) million refusals, which recur in every run | No sustained refusals | No |
| 2,400,000/s for 4 s | 2de8bb5 | 647 (604) thousand/s commit; 16 (53) calls are `Unknown` | 90% of the peak | No: 83% of 775,000/s |
| | | 374 (400) MiB resident | Twice `MaxPendingBytes`, plus 64 MiB | Yes |
| | | p99 is 8 (9) ms from 2 s after its end | Calls work within two election timeouts | Yes |
| 400,000/s for 6 s, one core a host | 2de8bb5 | 88% (80%) commit; longest gap 369 (414) ms | | |
| 60,000/s for 6 s, from idle, links with 25 ms of delay | 2de8bb5 | p50 105 ms; p99 336 (799) ms, and 111 (112) ms in the last second | | |

## Through the scheduler

`termraft fleet run scenarios/lorimer.json --cores-per-host 2`, shortened to 8 s, at commit 2de8bb5: 60,000 requests a second
from separate client processes. The target is a p99 of 8 ms.

| p50, ms | p99, ms | Longest gap, ms | Cores | Resident MiB |
|---|---|---|---|---|
| 2.1 (2.1) | 4.2 (4.4) | 12 (13) | 6.2 (6.3) | 50 (50) |

## What limits it

- **On separate machines, message delays.** A forwarded call takes three, and each waits for its sender's [round](../docs/internals/architecture.md#rounds). The tail
  comes from garbage collections and from stalls of the VMs.
- **At low rates, rounds.** From a few thousand calls a second on, a host runs as many rounds as at full load.
- **On loopback at 60,000/s, the disk.** A commit takes about 1.4 syncs, and nearly every long wait is inside one.
- **At high rates, Go's garbage collector.** Each replica allocates each payload, and on two cores the collector takes one
  for milliseconds at a time. `GOGC=400` lowered p99 at 800,000/s by 30% in two runs of three.
- **With thousands of groups, the loop's core.** Most messages carry one entry, for a replica that is not in the cache.
- **With one group, the leader's two cores,** which also generate the load.
- **When idle, wake-ups:** each pair of hosts exchanges heartbeats every three tenths of an election timeout.

Near the limit, callers that retry `ErrOverloaded` without backoff can keep a host overloaded. The calculation is in
[the roofline](roofline.md), and the attempts to go further in [cache-misses.md](cache-misses.md) and
[speed-prototypes.md](speed-prototypes.md).

## Snapshots, restart and the scheduler

```sh
taskset -c 0,1 go test ./bench/lifecycle -bench 'SaveSnapshot|RestoreSnapshot|Restart' -benchtime 1x -count 3
taskset -c 0-5 go test ./bench/lifecycle -bench 'TransferSnapshot|Rejoin' -benchtime 1x -count 3
taskset -c 0-5 go test ./scheduler -run '^$' -bench Renewal -benchtime 100000x -count 3
taskset -c 0-5 go test ./scheduler -run '^$' -bench Job -benchtime 1x -count 3
go test ./scheduler -run '^$' -bench State -cpu 1 -count 3
```

All hosts and clients of a benchmark share one process, with real files and loopback sockets. A cell is the median of
three runs, with the worst in parentheses, from before commit b5c7ef2. The VM and its disk also ran other work, and files were in the page cache.

| Snapshot, ms | 1 MiB | 32 MiB | 1 GiB |
|---|---|---|---|
| `Group.Snapshot` | 8.5 (16) | 130 (140) | 4,090 (4,380) |
| From `Open` until it is verified and restored | 7.3 (14) | 26 (35) | 636 (655) |
| From `AddMember` until an empty host has restored it | 121 (121) | 239 (301) | 4,670 (4,990) |

Saving runs at the default `SnapshotBytesPerSecond`, 256 MiB/s. The last row and the next table are of today's transfers, which
take about four round trips to reach the lower of that rate and the link's. These ran between two processes, through a proxy,
from the first chunk until the file is stored. The target of 80% is missed in two rows.

| Transfer | Seconds | Share of the limit |
|---|---|---|
| 300 MiB, round trip of 80 ms, link of 120 MiB/s | 2.88 (2.99) | 87% (84%) |
| 300 MiB, 80 ms, unlimited link | 1.59 (1.62) | 74% (72%) |
| 1 GiB, 80 ms, unlimited link, one run | 4.43 | 90% |
| 300 MiB, no delay, 4 ms added to each sync | 1.66 (1.67) | 70% (70%) |

The proxy terminates TCP, so its slow start is not included. On a long link TCP moves at most one send buffer in each round
trip; on Linux, raise the maximum of `net.ipv4.tcp_wmem`.

The next table has 7812fe8 in parentheses. Its first row is the median of alternating runs at commit 49ac90c. The others are
single runs at 1eed755, with the two versions on different 8-core VMs.

| Start, ms | 1 group | 300 | 3,000 | 30,000 |
|---|---|---|---|---|
| One of three hosts restarts, until `WaitReady` returns | | 62 (110) | | 1,040 (690) |
| The only voter restarts, until every group serves a read; 1,000 entries in all | 509 (4) | 516 (13) | 723 (215) | 6,350 (5,760) |
| The same with 2,000,000 entries of 128 bytes, and no snapshot | 621 (587) | 1,040 (949) | 1,600 (1,180) | 7,370 (6,460) |
| From `InitCluster` until every group has committed (`-bench InitCluster`) | | 158 | | 3,680 |

A sole voter waits half an election timeout for a peer that could reveal a rollback of its disk.

A host starts at most 5,000 elections a second, which is most of the time with 30,000 groups that all lack a leader.

| Scheduler: three hosts, all workers in one group | 20,000 workers | 200,000 workers |
|---|---|---|
| Renewals, pipelined protocol, 4,096 in flight, thousands/s | 358 (357) | 310 (262) |
| Renewals, HTTP/JSON, 256 connections, thousands/s | 27 (26) | 30 (29) |
| The lease job expires all workers, ms | 29 (35) | 496 (517) |
| The reconciler assigns one task to each worker, ms | 94 (134) | 900 (1,290) |
| From `TransferLeadership` until the new leader has assigned a task, ms | 6.1 (9.4) | 5.5 (11) |
| The state machine's `Snapshot`, which delays `Apply`, ms | 0.75 (0.75) | 9.5 (9.7) |
| The same with its encoding, ms | 7.1 (7.4) | 54 (67) |
| The state machine's `Restore`, ms | 16 (17) | 218 (245) |

Four fifths of the HTTP server's time is in `net/http` and its system calls. A job commits one command of 16 KiB at a
time, and keeps no state that a new leader would have to rebuild.

## Backup and restore

Nine host processes on one AMD EPYC virtual machine with 32 cores and one disk, which ran other work too. 40 managed groups of
three voters hold 256 MiB each, and each leader proposes up to 100 commands a second. During the backup one host is
decommissioned, and another is killed. The state is generated instead of stored, and the restore compares every byte. One run:

| Step | Result |
|---|---|
| `termraft backup` of 10 GiB, verified and synced | 43 s, during which 14 replicas moved off the decommissioned host |
| Peak memory of the host that gathers it | 134 MiB |
| `termraft restore` on nine hosts at once, until all are ready | 55 s. All 40 groups are managed again |

```sh
go test ./bench/backup -run '^$' -bench . -benchtime 1x # needs 40 GiB of disk
```

## Figures that the manual had before version 0.5.0

These are from commit 1fe5cd6.

### On five machines

```sh
cd bench/peers && CGO_ENABLED=0 go build -o /tmp/peers .
# On each machine:
/tmp/peers machine -machines $MACHINES -index $INDEX -start-at $START -data /var/tmp -output results \
	-forward -warm-up 12s -duration 6s -systems termraft-blocking,etcd
/tmp/peers merge results/machine*.result
```

Two sets of five AMD EPYC VMs. Their network is a tunnel that runs on the same cores, with a round trip of about 1.5 ms when idle,
so latencies are higher than on a physical network. Such VMs differ in speed by up to a factor of two, and share their physical
machines: compare only within a set. Trials last 3 to 6 s, after a warm-up of 12 s at 60,000/s and less at the other rates.

| p99 | Set A | etcd/raft | Set B | etcd/raft | Ratios | Target | Met |
|---|---|---|---|---|---|---|---|
| **Blocking `Propose` on any replica, 60,000/s** | 30 (77) | 93 (183) | 22 (22) | 110 (165) | 0.32, 0.20 | 1/3 | Yes |
| `ProposeAsync` there, some minutes after etcd/raft's runs | 28 (31) | 93 (183) | 28 (48) | 110 (165) | 0.30, 0.25 | 0.3 | Narrowly |
| `ProposeAsync` on the leader, 60,000/s | 30 (37) | 43 (47) | 14 (15) | 54 (59) | 0.69, 0.25 | 0.4 | On set B |
| The same at 240,000/s | 42 (53) | 88 (103) | 87 (103) | 201 (205) | 0.47, 0.43 | 1/3 | No |
| Blocking `Propose` on any replica at 240,000/s; etcd/raft on its leader | 274 (803) | 88 (103) | Overloaded | 201 (205) | 3.1 | 1 | No |

| Blocking `Propose` | Set A | Set B | Target | Met |
|---|---|---|---|---|
| p50 at 60,000/s; etcd/raft's | 13 (18); 32 (38) | 11 (11); 33 (35) | | |
| Cores of all hosts at 60,000/s | 3.5 | 3.7 | | |
| At 6,000/s | 2.2 | 2.1 | 0.4 of the full load's | No: 0.6 |
| At 200/s | 0.89 | 0.97 | 0.3 of the full load's | Yes: 0.26 |
| p50 of one sequential caller on the leader; the floor's | 3.3 (3.3); 3.2 (4.1) | 2.9 (3.0); 2.6 (2.8) | 1.1 times the floor | Narrowly |

### Through the scheduler

[`termraft fleet machine`](../docs/internals/fleet.md#running-on-many-machines) with the load of `scenarios/fleet/machines-5-calm.json` for 30 s: a sixth
machine sends 60,000 requests a second through [package remote](../docs/remote.md). The target is 0.45 of the previous release's p99.

| VMs | p99 | At 7fc4405 | Ratio | Met |
|---|---|---|---|---|
| Two cores, one set | 23 (32) | 52 (55) | 0.44 | Yes |
| Two cores, another set | 52 (69) | 63 (64) | 0.83 | No |
| Four cores | 34 (45) | 29 (34) | 1.16 | No; the cause is not known |

### On loopback

```sh
bench/peers/measure-speed    # 12 minutes
```

One 32-core AMD EPYC VM with pinned hosts and one disk. The calls are `ProposeAsync` on the leader, unless the row says otherwise, and
trials last 2 to 22 s. The script first touches the VM's memory: a new VM otherwise supplies pages too slowly for the highest loads.
**Every target in this table is missed.**

| Load | termraft | etcd/raft | Floor | Target |
|---|---|---|---|---|
| 60,000/s: p99 | 2.1 (2.2) | 4.4 (5.1) | 1.6 (1.6) | 1.3 times the floor; it is 1.32 |
| The same beside one entry of 8 MiB a second, in another group | 6.5 (6.9) | | | 3 times the first row; it is 3.1 |
| The same with snapshots of 10 MiB in every group | 8.3 (20) | | | 1.5 times the first row |
| 3,000 groups at 600,000/s: p99 | 27 (39) | | 2.3 (2.3) | 10 |
| Blocking `Propose` on any replica at 450,000/s: p99 | 31 (61) | | | 20 |
| 400,000/s beside an application heap of 1 GiB | Overloaded in every run | | | p99 60 |
| Highest rate with p99 ≤ 20 for 30 s, thousands/s | 720, in two runs | 300, for 2 s | 1,225, for 2 s | 5 times etcd/raft |
| The same with 16 bytes | 1,200; none higher was tried | | | 2,000 |
| One group, closed loop, thousands/s | 751 (616) | 667 (553) | 1,236 (1,128) | Twice etcd/raft |

