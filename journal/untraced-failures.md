# Three failures that had no cause

## Writes of the soak that never committed

A soak on a loaded machine had 8,535 `Unknown` calls and 447 writes that never committed. Its record is gone, so the scenario was repeated for
25 s at 60,000/s, once for each row, on a shared machine.

| Cores for five hosts | `NotLeader` | `Unknown` | Never committed | Promises |
|---|---|---|---|---|
| Not pinned (5.1 used) | 0 | 0 | 0 | Passed |
| Three | 39,032 | 0 | 0 | Passed |
| One | 4,076,081 | 220,750 | 1,450,077 | P2, P3 and P6 passed; the time bounds of P1 and P4 failed |

"Never committed" counts the writes that the generator abandons: it retries for 10 ET, and queues at most 16,384. Starvation produces both
symptoms, and loses no acknowledged write. That it caused the original 447 is an inference.

## Simulator seed 103578

It replays at cbcfa3c. Group 1 had lost its majority, so the catalog's record kept a learner whose addition was cancelled. That host asked
for the record every 2 ET, as it must, and the check for an idle agent did not expect it. 0212821 corrected the check, and the seed passes with that change alone.

## Replicas that differed in an overloaded benchmark

Each machine reads its digests `-drain-time` after the load, but a late generator proposes for 3 s after it. With one host paused for 2.2 s at
the end of a trial at 240,000/s, a drain time of 1 s failed the comparison (144,682 entries against 127,073), and one of 10 s passed it. The
tool now refuses a drain time of 3 s or less.
