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

Still open: a load that starts at once, near the capacity or on long links, gets refusals that the release avoided. The
suspect is the growth from 4 KiB, whose gain is small while other work delays a group. It was not isolated.
At 2a98739, simulator seeds 117220 and 145035 refuse a call under planned handovers alone. In the first, two slow commits
of a window that is still small span a quarter of the election timeout, which counts as a lasting backlog. A floor of 4 KiB
for the queue fixed only the second.

The cause of those refusals was a small window that took jitter above the base estimate for its own queueing. Of 1,500 seeds
with only planned handovers, one group, and the highest load and network delay, this many refused a call:

| Variant | Seeds |
|---|--:|
| No change | 18 |
| Only a backlog that has exceeded the target latency is an overload | 17 |
| A higher weight for every small window, which also changes the target for a slow `Apply` | 0 |
| With at most 32 KiB in flight on the host, the commit latency counts as base, up to ET/4 (kept) | 0 |
