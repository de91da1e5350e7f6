# The start of an overload

The per-group window of [admission.md](admission.md) has replaced the attempt window described here.

## Problem

`bench/peers -workload overload` sometimes collapsed when other work shared the hosts' cores, and so did 30,000 groups on one
disturbed VM. The benchmark's warm-up of 3 s had hidden that this is the rule. With `-warm-up 1ms` and one busy loop on each core,
five hosts committed under 700 proposals a second for three seconds, and a hundred groups lost their leaders. On idle cores,
633,000 calls ended `Unknown`.

An execution trace showed no long stall: the loop was running or runnable all the time. Congestion is detected only from slow
commits, some tenths of a second late. Until then a host admitted up to `MaxPendingBytes`, and **appended all of it at once.**
That is seconds of work, which has to be replicated although its callers have timed out, and every later call waits behind it.
With `MaxPendingBytes` at 8 MiB the collapse was gone, which confirmed the cause.

## Options

| Option | Result |
|---|---|
| A small `MaxPendingBytes`, or admission that starts slowly | No collapse, but it refuses harmless bursts and the backlog of an election |
| One token bucket for the host | Not built. Groups without a leader would take the tokens and never return them |
| **Admit as before, but append only a window; refuse what has waited 0.75 ET for it** | Chosen |

The window is at the proposing host, so it covers forwarding too. Alone (0ce98d0), with
`-workload overload -rate 900000 -warm-up 1ms -duration 5s`, on a machine with other work. Cells are the median and the worst of three
alternating rounds:

| Busy loops on each core | Variant | Commits, thousands/s | Longest gap, ms | `Unknown`, thousands | Lost leaders | Resident MiB |
|---|---|--:|--:|--:|--:|--:|
| 0 | Before | 553 (320) | 1,686 (4,233) | 633 (907) | 0 | 755 |
| | Window | 802 (783) | 380 (452) | 0 | 0 | 495 |
| | ... and `Receive` of at most 4,096 | 788 (786) | 475 (479) | 0 | 0 | 433 |
| 1 | Before | 136 (95) | 3,609 (4,464) | 447 (815) | 37 (60) | 775 |
| | Window | 281 (224) | 777 (1,062) | 0 (10) | 0 | 268 |
| | ... and `Receive` | 255 (255) | 962 (1,059) | 15 (16) | 0 | 242 |
| 4 | Before | 7 (5) | 6,558 (7,829) | 405 (483) | 127 (160) | 450 |
| | Window | 49 (34) | 2,841 (4,048) | 58 (74) | 0 (58) | 300 |
| | ... and `Receive` | 59 (52) | 2,172 (2,734) | 48 (58) | 0 | 210 |

`CompletionQueue.Receive` had returned the whole backlog of refusals in one buffer, which was 30% of all allocated bytes. Bounding
it saves memory, and no time.

## Later changes, each by itself

| Change | Evidence |
|---|---|
| A quiet follower sends one more attempt every ET/4, whose commit frees the window of lost ones | A reset that lost 3 MiB of forwards blocked it for 1.7 ET; now 0.5 |
| One group counts for at most half of the host's window | A stuck group had half of another's burst refused, at 100 ms a sync |
| An attempt keeps its part of the window after its call has ended | Callers with a timeout of 20 ms reopened the window at every tick, and the backlog grew without limit |
| After an overdue proposal, a group's window is only its recent commits | On links of 768 KiB/s and 1 MiB/s, the successful calls filled 7% and 7% of the link before, and 14% and 60% with this and the previous row |
| ... and the least congested limit follows the mean rate | 90% and 94% |
| The window's period, the overdue age and that limit include the least round trip | A follower on long links (30 ms at an ET of 100 ms) still refused 73% of a light load 20 ET after a short cut. Its window held less than two round trips, and its own backlog kept it marked as overloaded |
| The lower limit ends 3 ET after the last refusal | On such links a host is always congested, so one overdue proposal had cut its capacity for bursts for good |
| The congested limit grows, up to threefold, while commits are not slow | See below |

**One overdue proposal could keep a follower on long links overloaded for ever.** Its window was the commits of ET/8, less than
what two round trips hold. So the window shrank to a few entries, and the refusals behind it renewed the mark. In virtual time, with
100 proposals of 2 KiB in each ET, a cut of 0.48 ET left 73% of the calls refused 20 ET later (round trip 30 ms, ET 100 ms), or 97%
(100 ms, 300 ms). The window's period and the overdue age now include the links' least round trip, and no call is refused. That estimate
rises only while a link carries no data: following a busy link would make the window follow its own queue. So it misses a delay that
begins under continuous load.

**One slow tick could keep a closed loop refused for ever.** Congestion starts at a latency of ET/8, but then admitted only 37 ms of
work for one group. `-workload one-group` needs 60-100 ms. After a burst of contention in the warm-up, three runs committed
419,000-441,000 a second at a p99 of 1.6 s, with 2.5 million refusals. With the growing limit: 610,000-623,000, 160 ms, and none.
It made no difference to 3,000 groups near their limit, and true overload committed from 2 to 11% less in one series of four rounds.

## Tried and dropped

| Variant | Result |
|---|---|
| A window of 512 KiB instead of 2 MiB | The one-group load fell into refusals in 3 of 4 runs, against 0 of 4. It was no better on starved machines |
| Twice the recent commits, over a shorter period | Little gain on slow disks. With a busy loop on each core: 143,000 a second against 178,000, and 118,000 `Unknown` against 10,000. A late tick doubles a long interval |
| One attempt at a time after a timeout, as TCP does | It looked best on starved machines (gaps up to 1.7 s in 8 runs, against 4.1 s), but it could never recover on a slow link: the probe is the oldest call, which is about to time out. Keeping ended attempts in the window replaced it |
| Growing the congested limit only while few calls are refused | Not run: retries with a short backoff make that share large in the very case that it was meant for |

## What it costs

On a quiet VM the collapse is occasional, and the window costs some of the best case. The first 3 s of 3,200,000 proposals a second, in three
alternating runs: 1,170, 354 and 1,085 thousand commits a second before (dd8df4e), with 1.19 million `Unknown` in the second; 1,025, 940 and
963 at e0ad32c, with none. With 0, 1 and 4 busy loops on each core of a shared machine, 90e5b87 committed 1.4, 2.3 and 6.5 times as much as
before. 30,000 groups survived a burst of contention in three of three runs before and after, so their collapse was not reproduced.

A burst needs several round trips instead of one, which matters when they are slow. The share of calls that succeed, in virtual
time, before and after:

| Load in one group | Sync of 20 or 50 ms | 100 ms | 200 ms |
|---|--:|--:|--:|
| 20,000 × 100 bytes at once | 100, 100 | 100, 100 | 100, **29** |
| 16 × 1 MiB at once | 100, 100 | 75, **43** | 6, 6 |
| 15,000 × 100 bytes a second | 100, 100 | 100, 100 | 66, 66 |
| 5,000 × 4 KiB a second | at 50 ms: 71, 93 | 37, 38 | 18, 16 |

The capacity is unknown before the first round trip, so no initial window suits both a slow disk and a starved core.

## Wrong guesses

- **The collapse needs a disturbed machine.** It needs only a sudden start. A warm-up that is not measured hid it.
- **The admission rules for starved hosts had made it worse.** They were never isolated as a cause, and the cause is older.
- **The garbage collector or a long memory move stalls the process.** The trace had no pause above 131 ms.
