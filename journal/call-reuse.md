# The blocking call: reuse, and what limits it

Figures are from two sets of five two-core VMs, with the blocking `Propose` on any replica. Times are in ms.

## The problem

Two thirds of the slow intervals at 60,000/s [had a garbage collection](rounds.md), which came every 1.7 s on each host. A call depends on two hosts, so
collections of 20 ms touch over 2% of the calls. To leave p99 they must be five times rarer. A caller's future and its copy of the data were 44% of the allocated bytes,
and the logs' copies of received entries 29%.

## The roofline

A blocking call needs one park, one wake-up, one copy, and no allocation. An open-loop generator adds a second wake-up. Each takes a few hundred nanoseconds
while its memory is in the cache. But a caller sleeps for 10 ms or more, and its request passes from the caller to the loop, an apply worker and back, on either core.

| At 240,000/s, of 22 µs of CPU time for each proposal on all hosts | µs |
|---|---|
| The callers: inside `Propose`; in the benchmark | 3.5; 1.3 |
| Completing the request and waking its caller | 1.4 |
| Go's scheduler; the generator | 1.7; 1.2 |
| The loops | 7.0 |
| Applying on five replicas | 2.3 |
| The log, the sockets and the rest | 4.1 |

The profile is flat, and its top lines are first touches of a cache line: in `chanrecv`, `gopark` and `Mutex.Lock`. Waiting for a lock is 0.2% of it.

## Reuse

| What | Owner | Reused when |
|---|---|---|
| A request and its copy of the data | The caller, the loop and each apply item have a counted reference | The last is released. The loop releases only calls that have succeeded, and the collector frees the others |
| A small entry's data in the log | The log, which copies it | The entry is applied and evicted |
| The watchdog's chunks | The watchdog | A check finds them empty |

We rejected generation numbers, because the loop reads a request's fields without a lock, and a rule that only the loop recycles, because a cancellation would race with it.
With counts, a forgotten release costs an allocation and nothing else. The watchdog has no reference: it takes one under the request's mutex, if the request is still in its slot.
We also rejected chunks that several groups' entries share, since one stuck group could pin a chunk for each of its entries.

The simulator submits pooled requests, and ten planted defects cover these rules. Two survived at first, because the simulator never overwrites a frame and has no change stream.

Each row is three alternating runs at 60,000/s:

| Change | p99 before | After | Allocations for each commit | A collection every |
|---|---|---|---|---|
| Requests and their data | 44.5, 45.3, 39.7 | 33.3, 39.2, 28.9 | 3.4 to 1.6 | |
| [The log's write releases its processor](blocking-write.md) | 31.7, 31.6, 28.5 | 27.6, 25.2, 21.8 | | |
| The log's buffers | 48.4, 27.6, 26.1 | 26.8, 26.4, 27.5 | | 9-10 s |

The last change is within the noise for p99. Its p99.9 was 41, 35 and 36 against 86, 54 and 38. None of the three gained anything at 240,000/s.

**A mistake:** futures first used pooled requests too, and we did not measure that. It cost `ProposeAsync` a fifth of its highest rate, because a reused request is
several cache lines that another core has written last. A future contains its request again. `CompletionQueue.Propose` is for callers that need no future.

Against 7fc4405, 79f3012 has these changes and those of [packets.md](packets.md). In three alternating runs at a time when both sets were slow, its p99 at 60,000/s was
68, 46, 77 against 79, 117, 56 on one set, and 56, 37, 42 against 52, 63, 49 on the other. At 240,000/s both versions were overloaded on both sets. A quarter of an hour earlier, the
same commit had 17-24 at 60,000/s, and 103-123 at 240,000/s on the first set.

## What did not help at high rates

One build switched each option every 2 s within a run. A cell has the median of the seconds' p50 and p99, with the option and then without it.

| Option | 240,000/s | 190,000/s | Verdict |
|---|---|---|---|
| Wake 32 callers, and let the last of them wake the next 32 | 31, 106 against 31, 124; 28, 86 against 27, 90 | 19, 55 against 18, 48 | No gain |
| The same with 8 | 31, 109 against 31, 124 | | No gain that we could resolve |
| The apply worker yields after 32 results | 36, 119 against 31, 124 | | No gain |
| The loop yields after it has woken the senders | 30, 95 against 33, 95 | | A tenth of p50. Beside a busy application, the loop would wait in the global run queue |
| The same after a write too | 30, 104 against 31, 113 | 19, 53 against 18, 48 | No gain |
| Prefetch instructions for requests, data and channels | 27, 86 against 27, 90 | 18, 44 against 18, 48 | Too little for assembly code. The CPU time was unchanged |
| Batched wake-ups, yielding and prefetching together | 27, 96 against 33, 95 | 17, 45 against 18, 48 | A fifth of p50, and nothing of p99 |
| Own entries wait for the local disk, and waiting proposals keep the fast path | 36, 98 against 37, 111 | | At 60,000/s p99 rose from 31 to 35 |

**Wrong guess:** that the order in which goroutines run makes the tail. Samples of 100 ms show one host at a time with no idle core, for up to seconds. Its process
gets 1.2 cores, the hypervisor takes 0.1-0.3, and the tunnel and the kernel take the rest. Its rounds stretch from 3 to 25 ms. A fifth of all calls start on it and a fifth are led by it,
so no order of its work can keep it out of p99. Only less CPU time can, and etcd/raft on its leader has no callers, no forwarding and no checksums.

About a tenth of such a host's time goes to records with its own entries, which leave the fast path when they commit before its disk has them. Applying them straight from their batch would
save that without the wait of the last row. It would put the applied index beyond the replica's log, and we did not build it.

## The benchmark's callers

The adapter has 4,096 callers on each host, while etcd/raft's has no limit on its requests in flight. That looked unfair to us: at 240,000/s, a host whose mean latency passes 85 ms falls
behind its generator, which explains the p99 of seconds. But the limit protects the host:

| Callers | 60,000/s, p99 | 240,000/s |
|---|---|---|
| 4,096, in turn | 33, 39, 29 | All commit on the faster set |
| A new one whenever none is idle | 32, 32, 29 | 132,000/s commit. Stacks take up to 100 MB, and a collection 0.5-0.9 s |
| A goroutine for each request | | 141,000/s commit |
| 4,096, the last idle one first | | All commit, with no lower latency |

We kept the adapter as it was. A server that starts a goroutine for each request should bound their number: admission refuses calls only once a backlog has lasted a quarter of an election timeout.
