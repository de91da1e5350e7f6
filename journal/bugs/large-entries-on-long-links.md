# Large entries on long links counted as an overload of the host

- **Found by:** a model that tested the [host's window](../host-window.md) on real processes with delayed links. No release has it.
- **Symptom:** At a round trip of 50 ms, idle hosts refused six of a burst of ten 1 MB entries, and a steady 20 entries of 500 kB a second fell to 5.
  Such entries in groups with a distant majority made near groups refuse 2 to 8% of their calls.
- **Cause:** The bulk lane starts a transfer at 16 KiB and doubles that in each round trip. The host's window and the intake limit took those round trips
  for a queue, so both shrank to one or two large entries, for all groups.
- **Fix:** The slow start is part of a completion's base latency. An entry whose slow start takes the window's whole queueing delay, ET/8, stays outside
  the host's window, as all did before that existed: its first round trips cannot tell a burst from a flood, and a second round would miss the deadline.
- **What failed:** With the exemption alone, the steady load still collapsed in virtual time, and the intake limit refused calls of near groups in 4 of 12 runs.
- **Cost, which is an open bug:** The window no longer protects the onset of a flood of such entries. In virtual time, with entries of 512 KiB at three times
  the disks' 8 MiB/s, these many of 613 high-priority calls failed in 12 s, in two runs each:

  | Round trip | Without a host's window | With all entries in it | Now |
  |---|--:|--:|--:|
  | 20 ms | 101, 75 | 0, 0 | 125, 181 |
  | 50 ms | 161, 227 | 0, 1 | 316, 215 |

  In the last 6 s none failed at 20 ms, and 90 and 1 at 50 ms, against 0 and 7 without a host's window. The refusals on idle hosts were judged worse, because
  they need no overload. A bulk lane that kept its window between transfers might remove the need for the exemption; that was not tried.
- **Tests:** `TestIdleHostOnLongLinksAdmitsABurstOfLargeEntries`, `TestLargeEntriesOfDistantGroupsCauseNoRefusalInNearGroups` and
  `TestSteadyLoadOfLargeEntriesOnLongLinksIsNoOverload`. `TestOnsetOfAFloodOfLargeEntriesOnLongLinksFailsNoHighCall` and its variant
  `OnShortLinks` are expected to fail.

## Why the exemption stays

A model that tested admission on real processes found the unprotected onset already at a round trip of 10 ms, and at 4 ms with an ET of 400 ms. Of the
high-priority calls in the first 12 s of a flood of 1 MiB entries, 7 to 17% fail in four runs. Without the exemption none does, in two. At e7e3cd94, which has no
host's window, 3.3 and 4.5% do. So the window with its exemption is worse there than none, for a reason that was not traced. Virtual time shows no such difference.

These are the failed calls in virtual time, in one or two runs each. A burst has entries of 1 MB on idle hosts. A flood has over twice the disks' bandwidth, beside 788 high-priority calls.

| Load and round trip | Exempt from ET/8 (kept) | No exemption | From ET/3 | From ET/3, with the slow start as fixed latency and a gain of up to 3 |
|---|--:|--:|--:|--:|
| Burst of 30 on a follower, 10 ms | 0 | 18 | 18 | 0 |
| Burst of 10 on a follower, 16 ms | 0 | 5 | 0 | 0 |
| Burst of 30 on the leader, 24 ms | 0 | 25 | 25 | 6 |
| Burst of 10 on the leader, 50 ms | 0 | 6 | 0 | 0 |
| Flood of 1 MiB, 10 ms | 22 | 0 | 0 | 0 |
| Flood of 512 KiB, 20 ms | 356 | 0 | 208, 210 | 206, 274 |
| Flood of 512 KiB, 50 ms | 502 | 0 | 442, 530 | 413, 545 |

The bug that the exemption fixed is the worse one. It needs no overload, refuses half or more of an ordinary burst, lasts for as long as a steady load does, and
spreads to other groups. This one needs an overload, and ends within seconds on short links. A higher threshold only moves the boundary, and brings refusals on idle hosts back.
