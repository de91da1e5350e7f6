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
