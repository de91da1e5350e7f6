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
  `TestSteadyLoadOfLargeEntriesOnLongLinksIsNoOverload`. `TestOnsetOfAFloodOfLargeEntriesOnLongLinksFailsNoHighCall` is expected to fail.

Two later finds are open, both by a model that tested admission on real processes. No fix was tried.

- The onset of a flood of 1 MiB entries fails 11 to 15% of the high-priority calls already at a round trip of 10 ms, and 9.7% at 4 ms with an ET of 400 ms.
- Idle hosts with syncs of 70 ms refuse 21 and 30 of a burst of 100 entries of 300 kB. e7e3cd94 commits all. By the code, `MeasureCommit` takes those syncs for a queue.
