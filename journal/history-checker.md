# The history checker

## Problem

A fleet run must check P1 to P6 on every operation without disturbing what it measures. Thirty minutes at 60,000
writes a second is 108 million requests and 540 million applies. Hosts are killed with SIGKILL, replay their logs and
skip entries through snapshots. Across machines, each machine may send only 50 KB.

Only the options with figures were built. The others were rejected by calculation or by a counterexample.

## Recording

| Option | Result |
|---|---|
| A buffered file, flushed by a timer | A kill loses the last records, which are the ones that matter |
| Fixed 32-byte records in one mapped array | 17 GB for 30 minutes, and the checker must sort them by group |
| Only hashes on the replicas | Nearly free, but cannot say which request an entry holds, so P1 is unchecked |
| **Mapped 16 KiB blocks, one group each, delta-encoded** | **45-49 ns and 6.8 B an apply; 120-145 ns and 21 B a request** |

The figures are from `BenchmarkRecord` (300 groups, Zipf, one id source; alike on tmpfs and on disk). A block's length
is stored after its record, so a kill leaves no partial record. Blocks have sequence numbers, so a lost one is reported.
Full blocks leave the resident set through `MADV_DONTNEED`; otherwise the history would count against the host's memory
target. A request is recorded before it is sent, because with embedded load the client dies with its host. Times are on
`CLOCK_MONOTONIC`, which processes share and a clock jump does not move.

Blocks had no checksum at first, on the guess that damage would always break the decoding or a promise. It does not: 64
random bytes could decode as valid records that replaced three whole writes, and the delta encoding kept the rest consistent.
The test's outcome depended on the recorded times, so it failed only sometimes. Each block now has a running CRC-32C, stored
in one word with the length. An apply then took 76-81 ns and a request 228-239 ns, on a busier machine than above.

## Checking

Groups are independent, and each block belongs to one, so the checker loads one group at a time for each core, with at
most 256 MiB of records loaded unless one group alone is larger. Attempts find their request by position, and requests
find their entry by index: only unacknowledged entries need a hash table.

| `BenchmarkCheck`, five replicas, on a busy machine | Time | Peak resident memory |
|---|---|---|
| 30 s of load, 2 cores | 0.4-1.1 s | |
| 30 minutes, 4 cores, first version (one run) | 60 s | 5.6 GiB |
| The same, with the three changes below (one run) | 29 s | 2.6 GiB |

The wrong guess was that the peak would be the hottest group's live data. It was twice that, from the copies of a
growing slice and the collector's headroom. The request count is now in the block header, so the array is allocated
once; waiting intervals are merged as they are read; and a collection follows each large group. The three changes were
not measured separately. Memory still follows the hottest group, at about 160 B for each of its requests.

**Linearizability without search.** A write returns its index and a read returns one, so the log is the only candidate
order, and one backward pass verifies that it never contradicts real time. That covers every operation. Porcupine runs
as a second implementation on up to 1,000 operations of one key in each group. An outage makes hundreds of operations
concurrent, for which a plain register model has exponentially many dead ends; in ours a write names its predecessor
and the number of reads of it, which accepts the same histories.

## Snapshots and other machines

The wrapped state holds a running hash. A nested chain, `h = H(h, entry)`, cannot verify a range that the driving
machine's replica skipped if even one entry in it is unknown, and after a kill that is the normal case: an attempt
without a reply commits, and so does its retry. The hash is therefore a **sum** of `H(index, term, id, checksum)`, kept
separately for requests and for other entries. The index fixes the order, and sums can be subtracted:

1. The driving machine subtracts the acknowledged writes from the skipped range. Usually nothing remains.
2. If something does, it publishes the residual. The other machines publish the entries whose id they applied twice.
3. The merge requires that those duplicates explain the residual exactly, and that enough attempts had no answer.

Rejected: an invertible Bloom table in each snapshot (kilobytes in every snapshot, for about 150 entries), and fetching
entries from other machines (no machine accepts commands). The sum has 32 bits, so one comparison misses a difference
with probability 2^-32.

The digests and duplicates are never truncated. If they exceed 25 KB they go to `groups.json.gz`, beside the summary.

## Definitions that needed a choice

- A check is `passed`, `failed`, `unverified` (evidence is missing, and the run does not pass) or `not_exercised`.
- A request that never commits ranks above all others, with the run's highest latency. Its own lower bound runs to the
  end of the run, so that giving up early cannot look fast.
- `recovery_ms` is the longest commit gap after the last fault's end. The time to the first commit would penalize a cold
  group that had no request, and miss a group that commits once and then stalls.
- Growth limits are for each host: 10%, plus 16 goroutines (and 8 for each further group led), 16 descriptors, and 16
  threads. Between the idle samples, threads may also grow by the number of cores and the heap by 64 MiB, and disk use is
  not compared. Within a phase of 60 s or more, the last quarter's minimum is compared with the second quarter's
  maximum, with 16 MiB for the heap and 128 MiB for the disk. These limits were reasoned, not fitted to runs.

## Limits

- A skipped range on the driving machine that holds an applied but never acknowledged request is `unverified`.
- On a machine that does not drive the group, a divergent suffix that a snapshot later overwrites is compared only with
  that machine's other replicas. Two leaders' jobs in one term are found only if they are on one machine.
- Records survive a kill, not the loss of the page cache. Losing whole blocks at the end of a stream is not recognized
  as such: it shows as a violation, such as an entry that no client sent.
