# Thousands of groups on one loop

## The problem

With 3,000 groups at 600,000 proposals a second, the baseline's loop filled a core and p99 was 0.2 s or worse. The profile
was flat; its hottest function compared two integers, the first time that a message touched its replica.

## Changes, each by itself

Closed loop, 3,000 groups, 1,500 calls in flight on each host; thousands of commits a second in three alternating runs on
an idle VM. Each row includes those above it. The two series ran on different VMs, and runs differ by up to 15%, so only
the large steps are certain.

| Change | Rate | Resident MiB | Kept |
|---|---|---|---|
| Start | 315, 528, 601 | 229-272 | |
| One allocation for each message instead of an arena for each group | 503, 541, 593 | 136-140 | Yes, for the memory; it is also simpler |
| The apply worker reports only when something waits for it | 553, 516, 526 | 139-156 | Yes; no gain here |
| No commit notices when more than 16 groups are due | 554, 541, 596 | 141-155 | Yes; within noise |
| Hot fields together, cached lineage and last term, no shared atomics on the fast path | 620, 654, 605 | 149-164 | Yes |
| *Second series:* all of the above, with housekeeping spread over steps | 490, 642, 562 | 133-194 | |
| No flush after a write or an acknowledgement that cannot advance the commit index | 551, 662, 614 | 141-206 | Yes |
| A saturated host's followers apply in batches unless a call waits | 609, 696, 705 | 165-172 | Yes |
| A saturated leader sends at once only to the followers that its quorum needs | 646, 629, 669 | 165-175 | **No** |

The last one is commit `20240ab`. We expected it to halve the work. In the open loop at 600,000/s it used 7.47, 7.09 and
7.17 cores against 7.69, 7.61 and 7.55, with a p99 of 49, 43 and 45 ms against 43, 42 and 53 ms. Five percent does not pay
for losing the other followers as a hedge, and the simulator found a window leak in it at once.

Two buffers that shrank after every small step and regrew at the next large one were 35% of all bytes allocated. Apply
items now travel in blocks of one size. This was found in a heap profile and not timed alone.

Splitting a large input into several steps gave a p99 of 58, 46 and 32 ms (128 KiB a step) and 47, 39 and 44 ms (32 KiB)
against 55, 37 and 37 ms: no gain, although a first experiment had suggested 20%. It stays for another reason: on real
machines, one step with 65,000 new calls delayed the deadlines past two election timeouts.

The target of 15 ms is missed; `roofline.md` and `cache-misses.md` say why. A second loop would not help on two cores, where the rest of the
host already takes most of the other one.

## Apply: a pool or a goroutine for each group

The pool keeps one worker outside user code whenever a group waits, so it isolates a blocked state machine as a goroutine
for each group does. Commit `cfd93ee` has the goroutines. Three alternating runs on a noisy VM:

| | Pool | A goroutine for each group |
|---|---|---|
| p99 at 60,000/s, ms | 3.1, 2.9, 3.3 | 2.8, 10.1, 3.6 |
| p99 at 1,000,000/s, ms | 29, 32, 53 | 36, 1,139, 37 |
| Cores there | 7.1, 7.1, 7.3 | 7.5, 7.7, 7.6 |
| p99 with 3,000 groups at 600,000/s, ms | 58, 51, 81 | 60, 77, 147 |
| Resident MiB with 30,000 groups | 271, 295, 291 | 401, 397, 393 |

An earlier series is left out of the table: on that VM both builds fell behind at 600,000/s and 1,000,000/s, and once with
30,000 groups. The calm p50 had doubled there, so we blame its neighbours, but did not establish that.

The pool stays: it needs 5% less CPU at high rates and 110 MiB less with 30,000 groups. For the same reason the promotion
job starts only when a member is ready for it.

## Idle groups

Heartbeats that change nothing no longer cause a flush, and an idle replica gets its housekeeping every eighth tick. That
took 3,000 idle groups from 0.45 to 0.25-0.29 cores, and 300 from 0.12 to 0.08-0.10. Half of the latter was system calls
and wake-ups; `idle-hosts.md` continues from there.

## 30,000 groups

They never all had a leader within two minutes. A round of heartbeats is 48,000 messages on each host, which took most of a
core; campaigns added the rest; the control lane backed up by 80 s; and groups that had won lost their leader again. Two
bounds broke the cycle: a round is spread over up to three ticks, and election timers run at most 5,000 times a second
after a burst. They were not measured apart.
