# Idle hosts with slow syncs refused part of a burst of large entries

- **Found by:** a model that tested the [host's window](../host-window.md) on real processes. No release has it.
- **Symptom:** With syncs of 70 ms, idle hosts refused 21 and 30 of a burst of 100 entries of 300 kB. e7e3cd94, which has no such window, committed all.
- **Cause:** A large entry had no fixed latency, so its syncs counted as a queue. The window at most doubled in each round of 140 to 280 ms, and the rest of the burst became too late.
- **Fix:** The latency that `HostLoad.BaseLatency` explains lets the window grow. That estimate can be too high, so the gain from it is at most 4, and
  at most that which would make the queue an ET long. The original case now refuses nothing, in three runs. The change never lowers the window.
- **What failed:** A gain of 3 over two syncs still refused 4 of the 100. The latency of small commits, as the finder suggested, does not exist in a burst of large entries only.
- **Cost:** A few operations for each commit of large entries. The onset of a flood can queue for longer; the last two rows show no clear change.
- **What remains, and why the window stays:** Syncs of 120 ms leave too few rounds. The refused calls are safe to repeat. Without the
  window, the onset of a flood on such disks fails calls of every priority as `Unknown`, which is worse. These are the failed calls in virtual time:

  | Load | Before | Now | No host's window |
  |---|--:|--:|--:|
  | Burst of 100 x 300 kB, syncs of 70 ms | 0 to 16 | 0, rarely 8 | 0 |
  | The same, 120 ms | 53 | 27 | 15 |
  | Burst of 30 x 1 MB, 120 ms | 11, 16 | 8, 6 | 0 |
  | Of 788 high-priority calls beside a flood of 512 KiB, 70 ms | 2 | 2, 1 | 356, 205 |
  | The same with 1 MiB and five hosts | 0 | 1, 0 | 379, 590 |

- **Tests:** `TestBaseLatencyOpensTheHostWindowForLargeEntriesWithinBounds`. A test of the whole burst at 70 ms was not kept: it failed in three of six runs
  without the fix, and in one of 300 with it, for a reason that was not traced. `TestIdleHostWithVerySlowSyncsAdmitsABurstOfLargeEntries` is expected to fail.
