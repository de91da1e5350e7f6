# Prefetching, pacing and scheduling at the tenfold load

## The problem

With 3,000 groups at 600,000 proposals a second, p99 is about 45 ms against a target of 15. An execution trace shows the
loop running for 0.8 of the time, in slices of up to 8 ms, and the whole host using 1.5 of its 2 cores. A commit passes
through ten hand-offs, and each waits behind such slices. The loop's profile is flat, and its hottest lines are first
touches of a replica, a follower record or a log slot.

On these VMs a load whose address depends on the previous one takes 150-200 ns beyond 4 MiB, and independent loads take
12-14 ns each. So we expected that loading a batch of replicas ahead of their use would halve the loop's time.

## What was tried

p99 in ms, alternating runs on idle VMs. Rows in one block ran together; blocks cannot be compared. One build varies by
±30% from run to run, with the VM's neighbours, so only a change that wins every pair is taken as real.

| Change | 3,000 groups, 600,000/s | 300 groups | Kept |
|---|---|---|---|
| Start | 39, 38, 61, 40 | 24, 20, 19, 20 at 900,000/s | |
| Prefetch passes in every phase of a step, and fewer cache lines in a flush (`6629bf1`) | 60, 45, 65, 47 | 37, 24, 28, 21 | No; the layout stays |
| That, and in the apply pool, with one lock for each step (`3de8a87`) | 48, 58, 42, 46 | 22, 23, 20, 24 | No; the one lock stays |
| | | | |
| With prefetching | 55, 54, 77 | | |
| The passes without their loads | 43, 109, 67 | | |
| Housekeeping spread over the whole tick, not a quarter | 68, 72, 48 | | No |
| No deferred apply | 53, 59, 72 | | No |
| `runtime.Gosched` after 300 µs of steps, so that senders run sooner | 157, 152, 68 | | No |
| | | | |
| Start | 35, 65, 32 | | |
| Prefetching removed (`888435a`, `94d9901`) | 42, 40, 41 | 26, 26, 28 at 1,000,000/s | |
| Calls held for up to 6 ms of a write | 49, 39, 53 | | No |
| Calls taken at most every 2 ms; every 4 ms | 29, 33, 57; 42, 37, 48 | 26, 30, 27 (2 ms) | No |
| The writer gives up its P before the sync (`entersyscallblock`) | 40, 53, 68 | 25, 33, 31, and 13% more CPU | No |
| `GOMAXPROCS=3` on the two cores | 46, 39, 78 | | No |
| | | | |
| Before the next row | 40, 58, 47 | 33, 31, 28 at 1,000,000/s | |
| **Evict applied entries at each dispatch**, not at housekeeping (`51baa96`) | 32, 57, 61 | 24, 24, 24 | Yes |
| That, with the loop locked to a thread | 65, 72, 66 | 114, 40, 47 | No |
| | | | |
| Before the next row | 58, 52, 39 | 32, 27, 31 at 1,000,000/s | |
| Queues stay at the start of their arrays, and shrink (`600741f`) | 50, 38, 55 | 48, 18, 34 | Yes, for memory: log tails held 53-63 MiB of empty slots after an overload |

At 60,000/s, builds with eviction at dispatch had a p99 4-14% higher in six pairs out of six. Restricting it to saturated
hosts changed nothing in six further pairs (medians of 2.68 and 2.63 ms), so that guess was wrong and the switch was dropped.
If the difference is real, its cause is not known.

Huge pages for the heap changed nothing (107 and 54 against 52 and 67, at 450,000/s on a busy machine).

## Why prefetching failed

The loads took 19% of the host's CPU, at about 14 ns a line, and the rest of the loop fell by less than that. Two guesses
were wrong. The misses were not serial: the fields of one replica hang off one pointer, so the CPU already overlapped them.
And they were not most of the cost: with everything in the cache, the loop still needed 0.5 cores for an estimated 550,000 messages and
370,000 flushes a second. The first version, which loaded whole replicas (`641363e`), touched more lines than the code
that it served.

Pacing failed because the number of group events falls only with the logarithm of the batch interval under zipf 0.99:
doubling the interval from 2 to 4 ms removes, by calculation, about a sixth of them.

## What remains

The work for each group event would have to halve, and no function holds more than 4% of it. A second loop could use at
most the half core that is idle. At 400,000 proposals a second the same 3,000 groups had a p50 of 5-13 ms and a p99 of
22-52 ms on a noisy VM.

With 300 groups the garbage collector sets the tail. `GOGC=400` took p99 at 800,000/s from 20.4 and 24.3 ms to 14.5 and
16.4 (and from 29 to 38 in a disturbed run); with 3,000 groups it gained nothing. A ballast allocation inside the library
would do the same, but it would change the memory of the embedding process to flatter a benchmark, so the setting is left
to that process.

## A fencing bug from a fast path

`hasCalls` lets a flush skip the call queues of a replica that has none. That also skipped the update of the term against
which fenced proposals are checked, so one that arrived in the last step of its term was forwarded to the next leader,
against P3. Ten thousand simulator seeds missed it; a review found it (`1f54508`), and it now has a script and a planted
defect.

That fix kept the cached term. It has since been removed: the fence is compared with the protocol's own term at each
append and each forwarding, which costs an unfenced call one comparison. A flag remains, but only to end a fenced call
promptly on a replica without a leader; if it were wrong, the call would end later with the same outcome.

## Reads

A follower's read request is itself proof that this follower accepts the leader, so it can count toward the read's quorum
(`537cfcc`). With five replicas the read p99 was 8.7, 8.3 and 7.8 ms against 8.0, 8.1 and 6.9 without it, so it was taken
out again. With three replicas it would save the whole round; that was not measured.

That commit shifted the simulator's schedule, and the F01 script failed. We took the script for racy and changed it,
wrongly: with 40 seeds it failed again. The cause was a real bug, a vote request that arrived after the winner's entries
(`4b2b5a8`), which [late-vote-request.md](late-vote-request.md) traces.
