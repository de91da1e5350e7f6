# Priorities and fair shares

## Problem

Three cases, each with 300 groups on one-core hosts that the load generator shares:

| Case | What refused whom |
|---|---|
| 300,000 `ProposeAsync` a second in one group | The loop fell behind, and `Intake` had one counter and one queue for the host. 15 to 34% of the other groups' calls were refused, and the rest waited 400 ms |
| One `remote` client sends 4 KiB commands to one group | Its window aimed for ET/16 in the log that all groups share. The group's quota refused its few other callers as often as the flood |
| Blocking callers offer three times the capacity | Each group stayed within its own limit, while the host held tens of thousands of goroutines. The loop got 19% of the CPU time, and 40 to 99% of the jobs' proposals failed |

## Decision

- One `FairQueue` orders the loop's backlog by group, and a group's backlog by caller. It exists only while calls wait.
- A limit admits a user that holds less than eight times the free room. So the largest is refused first, with no list of users.
- A limit counts only the calls that it has admitted. Otherwise the backlog of the onset leaves no room for anyone. It also
  means that a host without overload keeps no counter for any caller.
- `Intake` limits all waiting proposals of a busy host, not only those before the loop.
- A window that causes most of its host's log aims for ET/128 before the commit. The log has every origin's entries, so
  this also protects the leader from forwarded calls, with no change to the protocol.
  That limit is the window's recent rate times its target.

## What was tried

Three one-core hosts on a busy machine, one run for each row, so only large differences count. Calm p99 is 15 to 20 ms, except
in the rows marked †, where other programs raised it to 26 to 68 ms.

**The `remote` flood,** on volumes of 2 ms and 125 MiB/s:

| Step | Other groups' p99, ms | Failed calls of the group's other callers | Flood, /s | Resident MiB |
|---|---|---|---|---|
| Before † | 305 | 334 | 13,400 | 464 |
| Fair queues and limits, and a short target above the host's estimate of the base latency | 241 | 186 | 16,000 | 558 |
| The base is the window's own least latency | 36 | 0 | 8,600 | 114 |
| ET/16 of work may wait, not one short window | 79 | 0 | 16,600 | 260 |
| Slow growth after each shrinking | 32 | 0 | 10,000 | 105 |
| The limit follows the rate, not single latencies | 37 | 0 | 17,900 | 206 |
| A queue of the least latency or ET/160, instead of 1.5 times that or ET/128 | 73 | 18 | 9,900 | 121 |
| The least latency rises only after ET/4 without a queue (kept) | 26 | 0 | 15,600 | 139 |

**The embedded flood:**

| Step | Other groups' calls refused on that host | p99 of `remote` calls, ms | Flood, /s |
|---|---|---|---|
| Before † | 34% | 485 | 165,000 |
| Fair queues and limits | 1.3% | 139 | 157,000 |
| The least latency; small groups pass a limit that has fallen | 0 | 68 | 97,000 |
| Slow growth | 0 | 40 | 123,000 |
| The limit follows the rate | 0 | 48 | 178,000 |
| The shorter queue | 0 | 58 | 110,000 |
| The least latency rises only after ET/4 (kept) | 0 | 31 | 197,000 |

**Blocking callers,** 270,000/s offered after 90,000/s:

| Step | Commits, /s | Failed proposals of jobs | Resident MiB |
|---|---|---|---|
| Fair queues; the intake limit is what is in flight plus ET/16 | 50,000 | 7.0% | 502 |
| That, without the wait of ET/4 | 52,000 | 14.5% | 548 |
| The limit counts only the flight time from before the overload | 55,000 | 0.4% | 347 |
| That, without the wait. It also refused 9% of the calm load | 51,000 | 0 | 241 |
| A wait of ET/16, only above 4,096 blocked callers (kept) | 135,000 | 0 | 376 |

## Result with five hosts

Six cores of a busy machine, of which other programs took up to 22%.

| Case | Runs | Figures |
|---|---|---|
| `remote` flood | 1 | Other groups' p99 25 ms; no failed call; 188 MiB; the flood commits 13,700/s |
| Embedded flood | 4 | No other group refused. p99 of jobs 37, 32, 28 and 60 ms, against 9 to 11 when calm. The goal of three times that was met in two runs. The flooding host's core is 93% busy |
| The same with a queue of the least latency or ET/256 | 3 | 23, 57 and 26 ms: within the noise, and it commits less, so it was not kept |
| Blocking callers, 450,000/s after 140,000/s | 1 | 94,000/s commit, and no job fails. That is two thirds of the peak, not nine tenths: the same cores start 450,000 goroutines a second |

## A flood of many groups

On [separate machines](cell-on-machines.md), a tenant of 100 groups gave renewals a p99 of 2,114 ms. The suspects were the forwarded calls, `Apply` and the
`remote` server. Probes in the loop showed another cause: no window was a quarter of the log, so none had the short target, and each measured its base latency
under the load of the others. That estimate rose from 10 ms to between 200 and 500 ms, and the windows rose with it, to 8 MB on a one-core host. The intake
limit did not act, because the loop itself was not busy.

The *ceiling* limits all windows of a host to one size, from the latency before the flood. High calls pass it. Three one-core hosts with Pebble, 2,000 watching
workers, and a flood of 80,000/s for 10 s; one run for each row, on a machine with a load average of 100:

| Target of the ceiling | Renewals: p50, p99, ms | Other groups' writes: p99 | Commits/s in the flood |
|---|---|---|---|
| None | 315, 1,004 | 1,565 | 22,200 |
| The calm latency plus ET/16, in periods of 8 ms | 139, 688 | 741 | 20,400 |
| Plus ET/32, in periods of 8 ms | 77, 403 | 864 | 23,100 |
| Plus ET/32, in periods of a round trip | 64, 198 | 473 | 17,200 |
| Plus ET/80, in periods of a round trip | 36, 140 | 6,619 | 6,800 |

Twice the calm latency plus ET/32 was kept. **The first design aimed for ET/128, to reach a p99 of 30 ms. It committed 9,300 of the 30,000/s that the hosts could
carry,** because the cost of a round, a write and a Pebble batch is then shared by few proposals. A saturated Go process also reads its sockets only every 10 ms.
So 30 ms needs idle cores, and not only short queues. In periods of 8 ms the ceiling fell to its minimum whenever a period had no completion of a large window.

With that target from its first period, a cold start of 150,000 blocking calls a second on five one-core hosts committed 72,000 and 77,000/s in its first 2 s,
against 118,000 and 141,000 without a ceiling. A new ceiling therefore adds ET/8 to its target, which falls to zero in ET/2. At 125,000/s offered, three
alternating runs then committed 106,000, 125,000 and 125,000/s, against 96,000, 125,000 and 104,000.

A ceiling never holds a host below 1.25 times its earlier rate, so slower links refuse nothing.

## Wrong guesses

- **That fair queues were the main thing.** They saved the jobs, and little else. In all three cases a controller measured its base
  under the load that it controlled. The estimated base latency rose from 12 ms to 500 ms and more, and the limits rose with it.
- **That blocked callers hurt through the garbage collector.** It took 7% of the time. Each hop between the host's goroutines
  waited 100 ms in Go's run queue, behind the callers. That ends only when the host admits less than its CPU can do.
- **That one unqueued commit measures the base.** A pause at that moment switched the short target off, and the flood then kept the
  latency high. One run with five hosts had a p99 of 1 s and 245 new terms, which fits that but was not traced.
- **Deficit round robin between the priorities.** With an `Apply` of 50 ms, the turn of the normal calls took a second, and a job's
  proposal was refused as late. Priorities now have virtual times, so a job goes next.
- **That the server's priority is enough.** A renewal waited 0.9 s in its own client, behind `MaxInFlightPerGroup` other requests.
- A blocking `Propose` was refused before its context had been checked for a fence.
- An old fault showed in one of 60 runs of a test. Acknowledgements arrived in a burst, one proposal measured 3 ms behind a full
  window, and the window grew 17-fold. It now at most doubles once it has found the capacity.

## Not done

- A leader appends forwarded calls in the order of their arrival. Their origin's windows keep the leader's queues short.
  A high priority [is forwarded](bugs/forwarded-call-loses-its-priority.md), but only exempts a call from the leader's refusals for lagging followers.
- The intake limit distinguishes a group's callers only while that group has a limit of its own too.
- Read barriers share the loop's backlog fairly, but only `MaxPendingBytes` limits them.

## The ceiling on a quiet machine

Three four-core hosts with Pebble, offered 200,000 writes a second, which is about their capacity. Three alternating runs, in ms:

| | Without the ceiling | With it |
|---|---|---|
| Renewals: p99 | 348, 238, 178 | 151, 172, 168 |
| Ordinary writes of other callers: p99 | 721, 279, 182 | **1,343,** 217, **1,409** |
| Commits/s in the flood, thousands | 148, 192, 203 | 186, 185, 189 |

The target of 30 ms is missed. The ordinary writes' tail is worse in two runs, probably because their busiest groups are limited like the flooding ones.
