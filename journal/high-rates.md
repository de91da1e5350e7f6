# High rates on loopback

## The problem

The tenfold load had a p99 of 26-104 ms against a target of 10, and several loads had never been measured. All figures below are from
32-core VMs that ran nothing else, but whose physical machines did: the same build had a p50 of 6 ms at the tenfold load on one, and
16 ms on another. So small changes were switched on and off each second within one run, and compared by those seconds.

## The first access to memory

In a new VM, the tenfold load had a p99 of 7.6 s, and 400,000/s beside a heap of 1 GiB never recovered. The hypervisor supplies each page at
its first access, at about 140 MB/s for a thread, and each host's log fills 100 MB/s of new page cache for its first ten seconds. After a
program had touched 24 GiB, the same loads had 22 and 22 ms. `bench/peers/measure-speed` therefore does that first. The floor never
notices, because it overwrites one file of 32 MiB.

Dropping the log's old pages from the cache would bound that memory. It was not built: restarts, relocation and lagging followers read
those pages, and [wal-io.md](wal-io.md) measured reads from the disk as 30 times slower.

## Roofline

| Load | Limit | Needed | Measured |
|---|---|---|---|
| Tenfold | 2 cores: 3.3 µs for each entry of the cluster, on each host | The floor: 1.9 µs, of which 1.3 in the kernel | 2.3 µs, of which 0.4 in the kernel; 2.5-2.7 on slower VMs |
| Highest rate, 128 bytes | The disk: 1.3 GB/s for five hosts, or about 1.9 million/s | | The busiest host's cores, at about 1.1 million/s. It leads 27% of the entries |
| 16 bytes | The busiest host's cores. The floor has 2.5 ms at 3,000,000/s | | 1.5 million/s had 15 ms; a closed loop reaches 1.7 to 2.5 million/s |
| One group | The leader's cores, which also run the callers | The floor: 0.8 µs an entry | 2.1 µs: callers 23%, loop 31%, apply 15%, sockets 11%, log 9% |
| Heap of 1 GiB | A collection marks for 2.4 s, about every 17 s at 400,000/s | | p99 20-30 ms during one, and 4 ms between them |

At the tenfold load the loop takes 41% of a host's CPU time, apply 18%, callers 15% and the log writer 11%. No function has more than 5%,
apart from the system calls. The hottest lines are first accesses to a group's objects.

## What the tail consists of

At the tenfold load the hosts use 70% of their cores, and the busiest more. p50 is 6 ms, which is two rounds.

| Part | Evidence |
|---|---|
| Collections: 10-15 ms of marking, once a second | p99 22 ms; 14 ms with `GOGC=2000` (one run each) |
| Queueing for the two cores | The remainder. It grows steeply with the VM's speed: 10% more CPU time doubled p99 |
| Ticks: about 5 ms of heartbeats and responses, ten times a second | Spreading them changed nothing that we could resolve |
| Relocation and new segments | p99 is the same before and after relocation begins |

## What was tried

| Change | Gain by itself | Kept |
|---|---|---|
| A future holds its own request, instead of a reused one | Closed loop with 16 bytes: 1.48 to 1.75 million/s, measured with requests that are not reused | Yes |
| `CompletionQueue.Add` allocates its item | 1.73 to 1.80 million/s | Yes |
| A write above 64 KiB keeps its processor | 1.48 to 1.74, 1.42 to 1.78, and 1.57 to 1.71 million/s; p50 at the tenfold load 21 to 15 and 17 to 13 ms | Yes |
| Every write keeps it | 1.88 to 1.99 million/s beyond that | No: it [costs latency](blocking-write.md) on small machines |
| The log's entry buffers are not reused | 1.73 to 1.81 million/s | No: the reuse saves forwarded calls their collections |
| The apply worker loads the next 32 jobs' groups | 2% less CPU time in two runs, and 0 to 6% in four noisier ones | Yes |
| A tick serves its replicas in slices over 50 ms | Median p99 of a second: 35 to 41, 57 to 41, 76 to 46 ms. No change in CPU time | No: within the noise, and more packets |
| Relocation yields while it searches the index | 41 to 35 ms, within the noise | No |
| Rounds of at most 2 ms, or without a hold | p50 8.7 to 8.7, and to 9.1 ms with 3% more CPU time | No |
| Varints decoded without a branch for each byte | 72-114 to 111-133 ns a record | No |
| Replicas snapshot at 2 to 2.25 times the last size, instead of all at 2 | Not measured by itself | Yes |

## Wrong guesses

- **That reusing requests is free.** It removed half of the allocated bytes, and cost `ProposeAsync` a fifth of its highest rate: 2.4 against
  1.9 million/s in three alternating runs, and 1,000,000/s went from a p99 of 16-25 ms to seconds. Our explanation is that a new object is
  in the allocating core's cache, while a reused one was last written by the other core.
- **That the hold is half of the latency.** Without it the cores are busier, and calls wait for those instead.

## Open

In the first complete run of `measure-speed`, after touching 28 of the VM's 125 GiB, one of three trials beside the heap was overloaded, and left
calls unfinished. Two of three with snapshots of 10 MiB had a p99 of 155 and 516 ms, after a warm-up of 17 s. In an earlier run, the first snapshots
of all groups had taken 16 s, at a p99 of up to 350 ms: five hosts at `SnapshotBytesPerSecond` saturate one disk. We suspect untouched memory and that
phase, and did not trace either. The script now touches nine tenths of the memory, and warms up for 22 s. The rate limit of snapshots does not react to
the log's latency.

That did not cure the heap's row. At 1fe5cd6, on a VM whose cores often waited for the physical machine, all three trials were overloaded (p99 1.3 s or
more), so untouched memory is not the explanation, or not all of it. The one trial at af1c727 had 22 ms. The two commits were not compared on one VM.
The snapshots' row had 20, 2.5 and 8.3 ms.

## What remains

Ten ms at the tenfold load needs about a third less work for each group and round, so that a collection fits into the idle time. The
leader still expands each report into four acknowledgements, and passes each call through four queues of its group. A leader's fast path,
like the [follower's](streams.md), is the next step. It would need a second commit rule.
