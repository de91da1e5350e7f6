# One admission controller

## Problem

Three mechanisms decided what entered a host: see [overload.md](overload.md) and [attempt-window.md](attempt-window.md).
Each failed on a case that it was not tuned on. Of a burst of 20,000 calls on
disks with syncs of 200 ms, only 29% committed.

## Decision

Each group has one window, from a proposal's dispatch to its `Apply`. It starts at 4 KiB, grows by at most 64 times a round
trip, and allows ET/16 of queueing. After ET/4 of backlog it also limits the group's quota, so that callers are refused. A
stall limit covers an `Apply` that suddenly turns slow. The planned host-wide window and deficit round robin were not
needed. The burst now commits whole. The price is that a cold burst takes three round trips.

| Wrong guess | Result |
|---|---|
| Cap the base latency at ET/2 | Long links collapsed |
| A largest gain of 32 | A burst needed four rounds |
| Arrivals counted as backlog | Only proposals that find no room in the window are one |
| Expect the last latency after a stall | Calls were refused too early |
| No stall limit | An `Apply` of 50 ms stalled jobs for 2 s |
| Always serve fenced calls first | Calls were reordered |

## Against the release

`termraft fleet run` on idle 32-core AMD EPYC VMs: five hosts with two cores each, 300 groups, three alternating runs. Each
table is from another VM. Except in `lorimer`, the load generator and its backlog are in the hosts' processes. Counts and
rates are in thousands, except for `Unknown`. "Abandoned" requests were refused until the generator gave up. "Overload" is
the mean rate of commits while 2,400,000/s are offered for 4 or 5 s.

| | 7812fe8 | 3840c3f |
|---|---|---|
| `lorimer`, 8 s: p99, ms | 6.8, 4.6, 3.8 | 6.4, 4.8, 4.2 |
| 550,000/s for 15 s: p99, ms | 13,946, 81, 57 | 163, 92, 70 |
| Abandoned there | 151, 0, 0 | 0, 0, 0 |
| 775,000/s for 15 s: p50, ms | 86, 38, 26 | 134, 52, 131 |
| Abandoned there, of 11,625 | 460, 74, 0 | 1,152, 74, 913 |
| Overload | 545, 655, 744 | 480, 625, 542 |
| Resident MiB there | 445, 500, 503 | 340, 412, 404 |

**At 775,000/s the new code is worse:** two runs refused calls for 12 s or more, with the hosts using 91% of their cores.
A p99 of 2.2 s at 550,000/s on a busy machine did not recur on an idle one.

## What was tried against that

Each row changes 3840c3f. The load is 775,000/s for 7 s, then the overload.

| Variant | Abandoned at 775,000/s | Overload | `Unknown` | Resident MiB |
|---|---|---|---|---|
| 7812fe8, for comparison | 1,505, 0, 0 | 557, 745, 793 | 11,117, 0, 0 | 512, 494, 477 |
| No change | 105, 170, 32 | 687, 636, 659 | 0, 0, 0 | 415, 417, 406 |
| No [copy for `Apply`](entry-copy.md), which is unsafe | 28, 75, 47 | 742, 662, 644 | 0, 12, 0 | 377, 383, 390 |
| Shrink only above the target latency, once a round trip | 110, 114, 71 | 672, 641, 624 | 0, 11, 3 | 472, 444, 555 |
| That, and four queued windows | 152, 279, 407 | 538, 650, 588 | 1,073, 0, 0 | 431, 417, 459 |
| That, but two queued windows and ET/8 | 28, 114, 0 | 565, 576, 624 | 8,096, 29,614, 5,875 | 605, 684, 599 |

The guess that the window was merely too small was wrong: larger ones cost memory and commits under overload. The copy
explains only a part. It was a third of all allocated bytes.

A profile of the overload showed housekeeping's pass over the waiting proposals at 15% of the loop's time. Commit 2de8bb5
skips it while a backlog drains, unless a call was cancelled. "Starved" is 400,000/s for 6 s on one core a host.

| Variant | Abandoned when starved | Abandoned in 3 s at 775,000/s | Overload |
|---|---|---|---|
| f5e99da | 912, 519, 132 | 407, 69, 25 | 470, 623, 674 |
| Without the pass (kept) | 0, 477, 294 | 130, 173, 146 | 547, 657, 618 |
| That, and the quota limit outlasts the backlog by ET/4 | 466, 151, 9 | 137, 232, 35 | 669, 625, 622 |
| Those, and ET/8 | 90, 465, 71 | 346, 465, 190 | 541, 527, 638 |

All these differences are within the noise. The first change stays because it only removes work.

## Result

| | 7812fe8 | 2de8bb5 |
|---|---|---|
| `lorimer`, 8 s: p99, ms | 6.0, 3.7, 3.8 | 4.4, 4.2, 4.2 |
| 550,000/s for 8 s: p50, ms | 20, 14, 15 | 24, 20, 23 |
| p99 there, ms | 819, 61, 61 | 222, 63, 86 |
| Overload | 603, 723, 737 | 647, 709, 604 |
| Resident MiB there | 426, 475, 535 | 347, 374, 400 |
| `Unknown` there | 0, 0, 45 | 53, 14, 16 |
| 60,000/s for 6 s from idle, `flaky` with 25 ms and no loss on all hosts: p99, ms | 109, 109, 109 | 799, 266, 336 |
| Refusals there | 0, 0, 0 | 126, 0.4, 13 |
| p99 there in the last second, ms | 108, 109, 109 | 111, 110, 112 |

The VM's neighbours disturbed the first run of 7812fe8. The two commits also differ in balancing, pacing and suspicion.

On one more VM, 775,000/s for 15 s got 1,631, 153 and 143 thousand refusals at 7812fe8, and 1,335, 2,337 and 1,266 thousand
at 2de8bb5. The generator abandoned 941, 84 and 64 thousand requests, against 194, 442 and 134 thousand.

That version refused a load that starts at once, near the capacity or on long links, and once broke P1.

## Second round: many groups on one host

"The planned host-wide window was not needed" was wrong. Probes in the loop and in the load generator showed why. The setup is
`termraft fleet run` with five one-core hosts and 300 groups: 170,000/s, then 900,000/s for 3 or 4 s, then 170,000/s again.
The other 20 cores of the machine had a load average of 30 to 200, and the capacity of one binary varied by a factor of two.
Each variant ran once or twice, so only large differences mean anything.

| Finding | Change |
|---|---|
| P1: the library had ended the late calls by 1,722 ms. Their results then waited up to 560 ms in the `CompletionQueue`, behind refusals | Immediate refusals have a queue of their own. That wait fell to 40 ms. The watchdog's lateness now adds to its margin |
| The calls that took 1.5 s were those of small groups. All windows shrank by one factor, down to one proposal | A window below the host's mean tolerates up to four times the queueing delay |
| The quota's limit emptied the backlog, which lifted the limit. A host held 30 to 46 MiB of calls, seconds of work | Refusals extend the limit. It holds 2 to 5 MiB after the onset |
| Each window claimed the same spare capacity, and one that was not full ignored slow commits. 5 to 10 MiB were in flight at the onset | A window grows only while the host's total is within the measured gain. 2 to 3 MiB are in flight |
| The loop took all waiting calls in one pass. With `GOMAXPROCS=1` beside a busy loop, groups lost their leaders, and commits did not resume | A pass takes 1,024 calls, and `Intake` limits the rest |
| The base round trip rose by half at each tick, so new delay counted as queueing for a second | The window uses the control lane's latest round trip |

| | 7812fe8 | Before the change that addresses it | After |
|---|---|---|---|
| Seconds with abandoned requests after the overload | 1 to 2 | 3 or more | 1 |
| `GOMAXPROCS=1` and a busy loop, 600,000/s for 6 s: longest gap, s | 5.6 | 8.4, 14.8, 10.6 | 1.8, 1.7 |
| Longest call there, s | 2.75 | 3.42, 3.01, 2.41 | 1.77, 2.45 |
| 60,000/s and 25 ms of delay begin together: p99, ms | 144 | 561 | 195, 208 |
| Refusals there | 0 | 66,723 | 0, 0 |
| Commits at 260,000/s and at 900,000/s, thousands/s | 260, 258 | | 213, 221 |

`peers` with two cores a host, at 1453ebf: 3,100,000/s commit 811,000 and 836,000/s, with no `Unknown` and 613 MiB resident,
which includes the generator. At 775,000/s p99 was 112 and 7,504 ms. The second of these had a commit gap of 1.4 s and 1.9
million refusals, and was not traced.

| Tried and dropped | Result |
|---|---|
| A queueing delay of ET/8 or ET/4 | 40,000 and 260,000 `Unknown`, and P1 broken. With the limit on the host's total, ET/8 gained nothing and failed two tests |
| ET/40 | No `Unknown`, but about a fifth fewer commits |
| Limit every quota once all commits of the host have been late for ET/8 | A short stall then refused calls in all groups |
| No queued window | No difference |
| Refuse the old backlog while new proposals are refused, wholly or one for each | No measurable gain, and bursts that would have committed failed |
| Forget a found capacity when the base latency rises | No difference on long links |

Still open:

- P1 can fail with one thread on half a core at ten times the capacity, as at 7812fe8.
- Saturated one-core hosts commit 15 to 25% less than at 7812fe8. The profiles have the same shape, and the cause was not isolated.
- An idle group's first round trip admits 4 KiB, so a load that starts at once waits one more round trip. A larger first window
  was rejected by reasoning: it gives a slow `Apply` seconds of work.
- 30,000 groups on two cores a host committed nothing for at least 4 s after the onset of 900,000/s, before `Intake` existed. A
  repeat had not finished forming its groups after 45 s.

## Memory at a `MaxPendingBytes` of 4 MiB

Three processes, 300 groups, no snapshots, and 400 MiB of 4 KiB entries or 150 MiB of 128 bytes. The goal is 72 MiB resident.
Spare batches held 33 MiB, and the log's buffers 14 MiB. Both now follow the limit.

| Peak resident MiB | Before | After |
|---|---|---|
| Replay | 49 to 63 | 46 to 65 |
| Catch-up | 79 to 90 | 60 to 63 |
| Full load with one host down, follower | 97 to 111 | 61 to 80 |
