# The baseline

Commit `bd9f27c` is the first at which five processes carried Lorimer's load through the scheduler and
passed the checker, calm and with faults. Later versions are measured against it.

`termraft fleet run SCENARIO --cores-per-host 2`, three runs on an otherwise idle 32-core AMD EPYC VM with one disk.
Every run committed all 1,801,107 requests and passed.

| Scenario | p50, ms | p99, ms | p99.9, ms | Longest gap, ms | `Unknown` calls | Cores | Resident MiB |
|---|---|---|---|---|---|---|---|
| `scenarios/lorimer.json` | 1.76, 1.63, 1.66 | 4.03, 3.74, 3.73 | 6.8, 7.0, 7.0 | 27, 13, 23 | 0 | 6.71, 6.54, 6.61 | 82 |
| `scenarios/lorimer-faults.json` | 1.71, 1.61, 1.59 | 313, 23, 211 | 954, 918, 905 | 1,028, 1,029, 1,021 | 3,130, 1,713, 1,823 | | |

The p99 with faults depends on whether the paused or cut host happens to lead the hottest groups: their requests wait one
election timeout, and they are about 1% of the run.

The first run of the same scenario, while other work kept the load average near 20, had a p99 of 16.8 ms. That is why
the figures in `docs/` come from an idle machine.

What the baseline could not do, as found afterwards: four times the sustainable load committed almost nothing and took
2 GiB; 3,000 groups at 600,000 proposals a second had a p99 of seconds; and it lacks the fixes in `simulator.md`.
