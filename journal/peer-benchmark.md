# The comparative benchmark

**Problem.** Every speed target is a ratio to the best peer within one run. That ratio is only worth something if all
systems get the same load, the harness costs little, the peers are tuned, and a wrong result cannot pass.
`bench/peers/README.md` has the usage and the method; this entry has the choices.

Unless stated, figures are from single runs of 2 to 4 s on one 32-core VM with one ext4 disk. Other processes used
2 to 15 cores meanwhile, so the figures rank options and are not results: the floor's p99 at 60,000/s ranged from 1.7 to
9.7 ms with the machine's load. That is why the table has the row "Cores used by other processes".

## The generator's timer

`time.Sleep` in an idle process rounds up to about 1 ms, a third of the p99 target. A thread in `nanosleep` would hold
one of a host's two scheduler slots, and spinning would take one of its two cores; neither was built. The generator parks
on a timerfd in the runtime's poller: one system call per sleep, and the same wake-up as a request from a socket.

The remaining choice is the shortest sleep. At 60,000/s, with cores summed over five hosts:

| Shortest sleep | Harness alone: cores | Lateness p50 / p99, ms | Floor: cores | etcd: cores |
|---|---|---|---|---|
| 20 µs | 1.51 | 0.04 / 0.11 | 5.43 | 6.37 |
| 50 µs | 1.34 | 0.05 / 0.12 | 4.96 | 6.50 |
| **100 µs** | 1.19 | 0.07 / 0.16 | 5.18 | 6.48 |
| 200 µs | 0.81 | 0.12 / 0.26 | 4.88 | 6.41 |
| 1 ms | 0.27 | 0.55 / 1.08 | 4.05 | 5.94 |

Wrong guess: that a wake-up costs 5 to 10 µs. From an idle core of this VM it costs about 40 µs, so the harness alone takes
over a core. Under load it adds less, about 0.5 core to etcd between 1 ms and 100 µs. We chose 100 µs, which keeps
lateness near 5% of the p99 target; `-generator-sleep` changes it. A coarse generator also batches for the system under
test, which would hide the cost per wake-up that we want to see.

## Accounting without a table of requests

A request is a 32-byte value, and its ID and intended time travel in the payload. Two bitmaps (applied, acknowledged) give
exactly-once accounting. They are mapped outside the Go heap, since a large table would act as ballast for the garbage
collector and distort both p99 and resident memory. The harness alone allocates nothing per request, in 16 MiB per host.

Load stays on a group's initial leader and is forwarded during churn. Following the leader would need a hand-over of
arrivals between processes, which can lose or duplicate them. In consequence hashicorp/raft, which cannot forward, has
no churn or kill figures.

## Tuning the peers

**dragonboat**, 60,000/s, one shard of each kind and a 16 MiB write buffer unless stated. "Small queues" is 1,024
proposals, 256 received messages and in-memory slices of 128 entries per replica.

| Settings | p99, ms | Resident, MiB |
|---|---|---|
| Default per-replica queues, `GOGC=400` | 126 to 155 | 630 to 801 |
| The same after a 5 s warm-up | 132 | 1,400 |
| Default per-replica queues, `GOGC=100` | 86 | 512 |
| Small queues, `GOGC=400` | 58 | 646 |
| Small queues, `GOGC=100` | 61 | 326 |
| Small queues, `GOGC=100`, two exec and log shards | 55 | 332 |
| Small queues, `GOGC=100`, 4 MiB write buffer | 73 | 256 |
| **Small queues, `GOGC=200`, send queue of 2,048 instead of 16,384** | 49 | 438 |

Wrong guess: that a higher `GOGC` helps every peer. With the default queues it made p99 worse.

**etcd/raft**, median of three alternating rounds:

| Variant | 60,000/s: p50 / p99, ms | Cores | 200,000/s: p50 / p99, ms | Resident at 200,000/s, MiB |
|---|---|---|---|---|
| Sync in the loop, `GOGC=400` | 3.4 / 10.2 | 6.5 | 8.7 / 31 | 109 |
| `AsyncStorageWrites` and a writer goroutine | 2.7 / 11.1 | 7.4 | 6.9 / 31 | 135 |
| Sync in the loop, `GOGC=1000` | 3.4 / 11.4 | 6.5 | 9.6 / 32 | 217 |

The asynchronous variant lowers p50 by a fifth, but not p99, and costs 0.9 core. The targets compare p99 and cores, so
we first kept the synchronous one, and published a lead of 3.9 times in rate against it.

That was wrong: we had tried asynchronous writes only by themselves. The program now also defers proposals during a sync,
so that they share one append, and drops appends that only announce a commit, and acceptances that the next one implies.
A [prototype](speed-prototypes.md) of these changes raised its rate from 122,000 to 217,000/s on a slow VM, which cut our
lead there from 4.4 to 2.4 times. The final program, on an idle VM, as median (worst) of three alternating rounds:

| | Sync in the loop, 7812fe8 | **Tuned** | termraft |
|---|---|---|---|
| 60,000/s: p50, ms | 2.5 (3.2) | 1.8 (1.8) | 1.5 (1.6) |
| p99, ms | 6.1 (8.8) | 4.3 (4.4) | 2.7 (3.1) |
| Cores | 6.2 (6.5) | 5.7 (5.7) | 5.4 (5.5) |
| Highest rate in trials of 2 s, thousands/s | 163 (148) | 245 (221) | 653 (653) |
| One group, thousands/s | 696 (637) | 855 (802) | 1,142 (983) |
| `churn-hot`: p99, ms | 11 (14) | 8.1 (8.6) | 3.6 (3.7) |
| Failed attempts | 3,773 (4,453) | 2,305 (2,470) | 0 (0) |
| Longest gap, ms | 700 (748) | 950 (1,049) | 7.5 (19) |
| `kill`: longest gap, ms | 2,096 (2,221) | 2,608 (2,816) | 10 (11) |

The changes were measured only together. Both longest gaps grew in every round, and we did not find out why. Commit-only
appends stay in workloads that forward, because a follower needs them to acknowledge its own proposals.

**The closed loop's window** decides the one-group figure, in proposals/s:

| Outstanding | etcd | dragonboat (tan) | termraft, first version |
|---|---|---|---|
| 1,024 | 451,000 | 261,000 | 669,000 |
| 4,096 | 478,000 | 290,000 | |
| 16,384 | 562,000 | 543,000 | 758,000 |
| **65,536** | 650,000 | 608,000 | 568,000 |

The first choice, 4,096, halved dragonboat's rate. The default is the window at which the peers do best.

## Confirming a rate for 30 s

A search in trials of 2 s can pass by luck, and a search in trials of 30 s takes too long. `sustained-rate` searches once
with short trials, and then lowers the rate by 10% after each long trial that fails. It never raises the rate or repeats
one that failed, so the last round's rate is the worst, and each earlier round held that rate or a higher one.

| Idle VM, thousands/s | Short search | Long trials, in order, with p99 in ms | Result |
|---|---|---|---|
| `ProposeAsync` on the leader | 653 | 653: 15.2, 16.9, 11.3 | 653 |
| `Propose` on any replica | 277 | 277: 14.9, 20.2; 249: 15.8, 14.7 | 249 |
| etcd/raft | 300 | 300: 14.0, 14.4, 17.8 | 300 |
| dragonboat | 22.1 | 22.1: 32.8; 19.9: 23.2; 18.0: 22.7; 16.2: 22.8; 14.6: 19.6, 19.1, 17.3 | 14.6 |

Wrong guess: that long trials lower every rate. dragonboat lost a third, but the other three had a lower p99 in their
first long trial than in the short one. Three more short searches gave etcd/raft 221,000 to 300,000/s, and termraft
653,000 to 800,000/s. A short trial can thus also fail by chance, and the results are lower bounds.

## Separate machines

A coordinator would need a control port on each machine. Instead, each machine computes all trials' times from its
arguments, and the checks run later, on the result files. The price is a fixed setup and drain time for each trial, and no
search for a rate.

The loopback lead did not carry over: termraft's p99 at 60,000/s is 0.63 of etcd/raft's on loopback, and 1.08 on five
2-core VMs. There even the floor has a p99 of 24 ms, and its generator's p99 lateness is 15 ms. etcd/raft makes a fifth
fewer context switches than termraft, and its generator is late by 6.5 ms, against termraft's 14.

Two trials of 4 to 5 s at 240,000/s preceded the published series, and disagreed with it:

- On new VMs, etcd/raft collapsed, and its replicas had not converged 5 s after the load. Over half of its CPU time was in
  the kernel. We suspect the first access to the VMs' memory, which ran at 0.4 to 1.3 GB/s or less. After we had touched
  2 GB on each VM, the collapse did not recur.
- In the next, termraft had a p99 of 231 ms with 33,000 refusals, and etcd/raft 75 ms. In the series, termraft had 57 to
  71 ms. We did not isolate the cause.

## Preallocation and large folios

termraft appeared to write 2,500 MiB/s at 60,000/s. Preallocating the floor's log with 1 MiB writes instead of 4 KiB
reproduces the effect: 9,336 instead of 75 MiB/s, which is consistent with the kernel accounting a whole large folio as
dirty for each small write. We expected it to be slow too. Over three rounds it cost 3% more cores, and no latency.

## Retries

The generator first retried every failure after 2 ms. Near the limit, one backlog then kept a system overloaded for the
rest of the trial. Jittered exponential backoff (2 to 512 ms) was not enough, which we had not expected: no request gives
up, so with 3,000 groups at 450,000/s a backlog still caused 3.5 to 7 million refusals a second, and 190,000 commits. A
token bucket now limits a host's retries to its rate of new requests. We kept the first backoff at 2 ms, because a longer
one would add to the peers' latency during leader changes.

## The same placement for each peer

The ratio of a forwarded call used to be taken against peers on their leaders. It is now taken only against `etcd-any` and `dragonboat-any`.
etcd/raft's p99 at 60,000/s is about twice as high when it forwards.

The state machine returns one byte that depends on the request and its index, and the caller recomputes it from `Result.Index`. A larger value
would allocate, and a table of indexes would cost a cache miss for each call.

The log reuses its files after about 18 s at 60,000/s. Before that, zero-filling took a tenth of the hosts' CPU time on small VMs, so
the default warm-up is 20 s. The peers' logs are preallocated.
