# Prototypes for the next step in speed

**Problem.** At commit 7812fe8 the tenfold load missed its target by 3 to 250 times, depending on the VM, and on real
machines termraft was no faster than a [tuned etcd/raft program](peer-benchmark.md). [Local changes](cache-misses.md) had
stopped helping. Before a redesign, each candidate was built as a throwaway patch of that commit and measured by itself.

All figures are from alternating runs on one slow, shared VM, with real syncs. The patches had no tests beyond the
benchmark's own checks, and are not in the repository.

## Where the time goes

CPU time for each proposal, in ns, summed over five hosts:

| | 60,000/s | 550,000/s | 3,000 groups, 600,000/s |
|---|--:|--:|--:|
| Loop | 22,800 | 5,280 | 6,700 |
| Sockets | 27,300 | 1,660 | 730 |
| Log | 21,200 | 1,620 | 1,800 |
| Go scheduler | 11,700 | 320 | 160 |
| Apply and API | 4,300 | 1,180 | 1,930 |
| Allocation and garbage collection | 2,600 | 1,110 | 1,260 |
| Utilization of the busiest loop | 23% | 62% | 99% |

Each payload is copied 27 times, and a replica's state takes 1,360 bytes. Five real machines send 120,000 TCP segments a
second at 60,000 proposals a second, and 105,000 at a tenth of that load. There, packets fill the cores, not entries.

## What gained

| Change | Gain by itself |
|---|---|
| The batch as the unit of replication: encoded once across groups, and acknowledged by one counter | Highest rate from 531,000 to 1,100,000/s. Tenfold p99 from 239-3,930 ms to 3-13 ms. On five real 2-core machines, half the p50, but it did not carry the tenfold load there |
| Reference-counted payload buffers and pooled futures | Rate +40%, p99 -30%, and 0.1 allocations for each proposal instead of 4.9 |
| Short headers, and one acknowledgement for each link and write | With 3,000 groups, p50 from 13 to 8.8 ms. With 300, nothing |
| Two loops and two logs in a process | On four cores, +12% with 300 groups and +52% with 3,000. On two cores, nothing |

The first row is a model, so it is an upper bound. It has terms, indexes, checksums, futures, a writer and an apply
goroutine, but no elections, recovery, snapshots, deadlines or admission control.

Pooling matters more in a real application. Beside a heap of 1 GiB of pointers, termraft collapsed at 400,000/s; with
pooled buffers and futures, p99 was 52 ms.

## What failed

| Change | Result |
|---|---|
| Sending batches late to the followers outside the quorum | p99 37% worse |
| Two syncs in flight, tried in the floor | The same p50, for 11% more CPU |
| Encoding once, with nothing else changed | Nothing |
| Fewer goroutine hand-offs | Nothing |
| Writing to sockets from the loop | Nothing |
| `O_DIRECT` | Nothing |

## Conclusion

The cost is per group and message, and per packet, so removing single steps from the existing path gains nothing. Only
the batch model changes that cost, and it is the design to build, together with pooled buffers. A host keeps one loop,
because a second gains nothing on two cores.
