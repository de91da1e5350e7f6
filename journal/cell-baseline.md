# The cell's baseline on one machine

## Method

Today's harness on the library of 91aca88, for hosts and clients. In `upgrade`, the hosts therefore restart into the same library.

```
scenarios/cell/build /tmp/cell
for name in calm upgrade peak-rebuild zone-loss flood; do
    cat /proc/loadavg
    /tmp/cell/previous/termraft fleet run scenarios/cell/$name.json --cores-per-host 2 --data /dev/shm --output baseline-$name
done
```

`/tmp/cell/termraft` runs the same on the checkout's library, with a real upgrade. The build script names the previous release.

## Results on an idle machine

`calm.json`, in three alternating runs on a 32-core AMD EPYC VM. Each passed, and every write committed. Times are in ms. The other four
scenarios have yet to run there.

| Phase | Library | Writes: p50 | Writes: p99 | Reads: p99 | Longest gap |
|---|---|---|---|---|---|
| Calm | 91aca88 | 12.9, 11.7, 13.4 | 47, 45, 47 | 57, 52, 55 | 134, 135, 131 |
| Calm | 307655d | 20.9, 11.6, 13.1 | 73, 41, 49 | 81, 47, 59 | 192, 96, 116 |
| Churn | 91aca88 | 13.7, 14.0, 12.5 | 54, 48, 44 | 60, 56, 50 | 205, 168, 163 |
| Churn | 307655d | 12.1, 12.9, 13.1 | 44, 54, 48 | 49, 59, 56 | 194, 251, 198 |

## Results on a saturated machine

**These figures measure a lack of CPU time, and are no basis for a comparison. Repeat them on an idle machine.** Each is one run on a
32-core AMD EPYC VM, whose other jobs left the hosts about 7 of their 18 cores. Times are in ms.

| Scenario | Load average before, after | Result | Hosts' cores | Generator's greatest lateness | p99 lateness of network, volume | Connections | GB written to volumes |
|---|---|---|---|---|---|---|---|
| `calm` | 129, 118 | Passed | 6.7 | 84 | 37, 18 | 35,770 | 13.1 |
| `upgrade` | 118, 105 | P4 failed; P1 unverified | 6.9 | 3485 | 1237, 60 | 135,283 | 10.7 |
| `peak-rebuild` | 110, 202 | P4 failed; P1 unverified | 6.0 | 5648 | 1810, 29 | 116,839 | 12.5 |
| `zone-loss` | 105, 110 | Passed | 6.2 | 144 | 75, 21 | 43,229 | 14.0 |
| `flood` | 202, 180 | P4 failed | 6.8 | 1017 | 182, 26 | 67,640 | 16.8 |

A dash is a percentile among requests that never succeeded. A gap belongs to the phase in which it begins.

| Phase | Never committed | Writes: p50, p99 | Renewals: p50, p99 | Reads: p50, p99 | Longest gap |
|---|---|---|---|---|---|
| `calm`: calm | 0.0% | 58, 483 | 68, 602 | 70, 449 | 1369 |
| `calm`: churn | 0.0% | 92, 2490 | 87, 1442 | 95, 2163 | 2837 |
| `upgrade`: upgrade | 84.6% | –, – | –, – | –, – | 34610 |
| `upgrade`: finalized | 90.5% | –, – | –, – | –, – | 15119 |
| `peak-rebuild`: peak | 79.2% | –, – | –, – | –, – | 49826 |
| `peak-rebuild`: slow zone | 95.0% | –, – | –, – | –, – | 40919 |
| `peak-rebuild`: rebuild | 93.0% | –, – | –, – | –, – | 34454 |
| `zone-loss`: calm | 2.6% | 317, – | 270, 2064 | 313, 2753 | 6934 |
| `zone-loss`: zone lost | 0.0% | 565, 7995 | 434, 5341 | 416, 4030 | 6892 |
| `zone-loss`: zone back | 0.0% | 174, 3129 | 158, 1933 | 154, 1499 | 3106 |
| `flood`: calm | 7.6% | 422, – | 416, 8585 | 408, 6980 | 13690 |
| `flood`: flood | 81.2% | –, – | 2294, – | 2572, – | 16952 |
| `flood`: after | 3.7% | 2376, – | 897, 9241 | 1245, 9634 | 11261 |

No run lost an acknowledged write, gave a wrong answer or expired a live worker. P4 failed only by commit gaps of over 5 s. In
`upgrade` and `peak-rebuild`, throughput fell below a sixth of the offered load and did not recover until the load ended. The wiped
host needed 41 s to vote again, mostly under that overload.

The checkout's library passed `upgrade`, `peak-rebuild`, `zone-loss` and `flood` with every write committed, when they were cut to 300
groups, 1,000 workers, 48 MB and an eighth of the rates, on four cores at a load average of 79 to 103. It has not run them at full size,
and the `-machines` versions have not been run.

## The size of the scenarios

The first version had a tenth of the cell: 20,000 workers, 10,000 writes and 30,000 reads a second, and 480 MB. At a load average of
56 to 77 on 32 cores, it collapsed in its first 5 s, and 77% of the writes never committed; see
[fleet-worker-clients.md](fleet-worker-clients.md). The scenarios have half of that. An idle machine may hold more.
