# The roofline of the commit path

Five hosts with two cores each share one virtual disk. Every host stores and applies every entry, and leads a fifth of
the groups. An entry with a 128-byte payload takes about 160 bytes in the log.

| Resource | Cost | Measured in | Limit |
|---|---|---|---|
| Sync of 4 KiB, five writers | 0.3 ms and 85 µs of CPU | `wal-io.md` | 3,300 batches a second for each host |
| Loopback round trip | 30 µs | `transport.md` | |
| Socket write, and read | 12 µs and 2 µs at the median | execution trace at 60,000/s | |
| Disk bandwidth | 5 x 160 bytes an entry | the floor reached 1.66 million a second | about 1.3 GB/s |
| CPU | 2 cores for every entry of the cluster | | 3.3 µs an entry at 600,000/s |

**Latency.** A commit needs the rest of the followers' current syncs, one whole sync, and two hops: at least 1.4 syncs
plus 0.1 ms, or 0.5 ms. The floor, which has no protocol at all, measured a p50 of 1.14-1.26 ms and a p99 of
1.7-2.2 ms under the same generator, because a sync under load takes about 0.5 ms (p99 1.5 ms) and every hand-off wakes
a halted virtual CPU. In a trace at 60,000/s, nearly every wait above 1.2 ms was inside the writer's system call. At this
rate the library is within 1.5 times the floor, and the disk is the limit.

**CPU at 60,000/s** is per wake-up: half of it is system calls. See `pacing.md`.

**CPU at high rates** is per *group event*: one group's share of one frame or one batch. With 300 groups, batches grow
with the load, and the hosts commit 1.3 to 1.7 million entries a second when flooded, which is the disk's limit. With
3,000 groups and zipf 0.99, 40% of the entries travel alone, so a host handles about 280,000 group events a second at
600,000/s. The loop took about 3 µs for each, in a flat profile whose hottest lines were first touches of a replica,
a follower record or a log slot. We took that for memory latency alone, but prefetching showed a third of it to be misses
and the rest instructions. See `many-groups.md` and `cache-misses.md`.

**The tail at high rates** is the garbage collector's. A host allocates one payload for each entry, since a state machine
may keep it: about 110 MB/s at 600,000/s. On two cores the collector's worker takes one of them for slices of up to 8 ms
(execution trace), and a cycle is in progress far more than 1% of the time. A library cannot set `GOGC`, and reusing
payload memory would break the rule that an entry never changes. The floor allocates nothing, which is most of the
difference that remains.
