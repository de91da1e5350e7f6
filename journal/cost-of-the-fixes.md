# What the fixes since fd99a5c cost under Lorimer's load

`termraft fleet run scenarios/lorimer.json` ran three times for each commit, alternately, on 32 virtual cores. All runs passed.

| Commit | p50, ms | p99, ms | CPU time, s | Wait for the physical cores, s | Heap of five hosts afterwards, MiB |
|---|---|---|---|---|---|
| fd99a5c | 16, 4.3, 3.9 | 58, 26, 12 | 262, 378, 412 | 437, 182, 126 | 63, 61, 62 |
| 1b7e38a | 2.9, 2.7, 3.3 | 49, 36, 22 | 409, 427, 412 | 125, 89, 129 | 86, 88, 87 |

Other tenants took much of the machine. At an equal wait, the CPU time is equal and the p99 is higher, but three such noisy runs do not
establish a difference in latency. The additional heap holds [session tables](heap-growth.md#sessions).

The same method, on a quiet machine, before and after [the copy of each frame](bugs/damage-that-resembles-a-torn-tail.md) and the
other fixes between those commits. All runs passed.

| Commit | p50, ms | p99, ms | CPU time, s |
|---|---|---|---|
| 7ceb638 | 2.5, 2.2, 2.2 | 4.7, 3.7, 3.7 | 475, 469, 470 |
| b058931 | 3.1, 2.9, 3.1 | 5.1, 4.7, 4.9 | 412, 410, 417 |

## After the fixes of collapses and hangs

A quiet 32-core VM, three alternating runs of `bench/peers` with blocking calls on any replica, for 4 s after 3 s. The candidate is b27464cb. Cells are each run's p99, in ms.

| | 0.5.0 | Candidate | Cores, median |
|---|---|---|---|
| 60,000/s, cloud volume | 6.4, 5.6, 5.6 | 7.8, 6.6, 6.6 | 5.2; 5.0 |
| 60,000/s, one disk | 5.0, 4.1, 4.2 | 5.4, 4.5, 4.4 | 5.1; 5.1 |
| 450,000/s | 252, 23, 30 | 34, 30, 39 | 6.5; 7.4 |
| 3,000 groups at 300,000/s | 58, 28, 26 | 53, 32, 45 | 6.6; 7.2 |
| `scenarios/lorimer.json`, at 58af3157 | 4.1, 13.5, 4.7 | 6.1, 10.2, 5.1 | 5.6; 5.9 |

The second pair of the last row had much steal. The candidate's median is slower in every row. Before these fixes, other runs had the ratios 1.13 for the cloud volume and 1.12 for the disk,
against 1.18 and 1.08 here.

A direct comparison of the builds before and after these fixes shows no cost beyond the noise, so the distance to 0.5.0 is older. It had four alternating runs of 3 s on a quiet VM.

| p99 of each run, in ms | e7e3cd94 | 6ccf6e07 |
|---|---|---|
| 60,000/s, cloud volume | 8.0, 6.7, 7.1, 6.9 | 7.0, 6.7, 6.2, 7.5 |
| 450,000/s | 128, 26, 26, 40 | 16, 16, 38, 66 |
| 3,000 groups at 300,000/s | 26, 22, 56, 42 | 40, 30, 37, 86 |
| 3,000 groups at 600,000/s, async | 471, 56, 53, 369 | 50, 30, 75, 98 |

[The manual](../docs/performance.md) has the figures of b475f566. In one of its three runs at the full rate, a host's descriptors exceeded the check's limit by three.
The check counts the log's segment files, which grow in number under that load, but no run has confirmed that cause.

**`Unknown` calls on lossy links may have become more frequent.** In three alternating runs of `lossy-and-flapping`, b475f566 had 745 to 1,158, and 0.5.0 had 226 to 445. Every request
committed. [Earlier runs](where-the-time-goes.md) had 221 to 1,127 with 0.5.0, and took the difference for noise. It is not traced.
