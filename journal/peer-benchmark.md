# The comparative benchmark

**Problem.** Every speed target is a ratio to the best peer within one run. That ratio is only worth something if all
systems get the same load, the harness costs little, the peers are tuned, and a wrong result cannot pass.
`bench/peers/README.md` has the usage and the method; this entry has the choices.

All figures are from one 32-core VM with one ext4 disk, in runs of 2 to 4 s, single unless stated. Other processes used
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
| **Sync in the loop, `GOGC=400`** | 3.4 / 10.2 | 6.5 | 8.7 / 31 | 109 |
| `AsyncStorageWrites` and a writer goroutine | 2.7 / 11.1 | 7.4 | 6.9 / 31 | 135 |
| Sync in the loop, `GOGC=1000` | 3.4 / 11.4 | 6.5 | 9.6 / 32 | 217 |

The asynchronous variant lowers p50 by a fifth, but not p99, and costs 0.9 core. The targets compare p99 and cores, so
we kept the synchronous one; the other was a throwaway prototype.

**The closed loop's window** decides the one-group figure, in proposals/s:

| Outstanding | etcd | dragonboat (tan) | termraft, first version |
|---|---|---|---|
| 1,024 | 451,000 | 261,000 | 669,000 |
| 4,096 | 478,000 | 290,000 | |
| 16,384 | 562,000 | 543,000 | 758,000 |
| **65,536** | 650,000 | 608,000 | 568,000 |

The first choice, 4,096, halved dragonboat's rate. The default is the window at which the peers do best.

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
