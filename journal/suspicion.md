# Suspicion, priorities and second copies

## Problem

With three of five hosts healthy, p99 at 7812fe8 went from 4 ms to between 0.5 and 8.7 s in `scenarios/networks/`. A host
that froze for 0.7 s at a time kept its groups, and a leader whose heartbeats passed but whose entries did not was never
replaced. The scheduler's client kept using a lossy host, because it completed enough requests to count as healthy.

## Decision

An election fails no call, so leadership moves on little evidence. Hosts suspect a silent data lane within round trips.
A host that has failed is Recovering, and an outlier is Slow. The client sends second copies and avoids the hosts that lose
to them. [earlier-figures.md](earlier-figures.md#degraded-networks) has the figures.

Up to "Real machines", figures are from one 32-core VM that other work held at a load average of 60 to 115. The data was in memory, to
keep the shared disk out of them. Differences under a factor of three in p99 are noise; the counts are reliable.

## What each mechanism gains

Scratch builds, each without one mechanism. The scenarios were cut to 8 s at 15,000 proposals a second, with ET 1 s unless
stated, at a load average over 100. Each cell has three runs: p99 in ms; longest gap in ms; leader changes.

| Build | `two-lossy-hosts` | `lossy-and-flapping` | `short-pauses` |
|---|---|---|---|
| Everything | 1532, 113, 211; 832, 334, 411; 157, 153, 130 | 89, 43, 138; 876, 207, 435; 179, 130, 152 | 66, 32, 19; 252, 164, 162; 73, 80, 73 |
| No suspicion | 4948, 1704, 428; 1655, 1420, 835; 110, 198, 172 | 680, 786, 618; 965, 1237, 929; 124, 138, 130 | 717, 713, 700; 793, 818, 792; 8, 6, 7 |
| No suspicion, ET 150 ms | 3768, 2007, 3801; 6176, 2232, 4125; 597, 188, 232 | 259, 70, 565; 493, 423, 485; 152, 284, 139 | 204, 80, 59; 263, 202, 173; 467, 439, 419 |
| No Recovering | 1843, 61, 193; 856, 316, 359; 316, 151, 141 | 43, 48, 170; 256, 316, 624; 142, 138, 145 | 61, 46, 18; 171, 191, 139; 353, 352, 332 |
| No Slow | 5636, 76, 1188; 1210, 293, 674; 90, 139, 138 | 64, 68, 33; 235, 320, 202; 130, 136, 130 | 28, 20, 16; 143, 176, 99; 75, 75, 73 |
| No second copies | 614, 385, 522; 730, 616, 687; 164, 122, 161 | 124, 142, 203; 540, 526, 800; 123, 129, 127 | 131, 101, 33; 313, 308, 299; 80, 61, 74 |

- Suspicion gains the most. A short ET is no substitute: beside lossy hosts its gaps are longer than those of ET 1 s, and
  one run left 39 writes uncommitted.
- Recovering saves four of five leader changes beside a host that keeps pausing. It gains no measurable latency.
- Slow matters only where a lossy host escapes suspicion.
- Second copies cut the gap by about half in seven of nine runs, and were worse in two.

## The price

Five hosts, 300 groups, 20 s, embedded load. A calm run has 5 leader changes.

| Condition | Leader changes, by run |
|---|---|
| All round trips jump to 80 ms | 1, 1 |
| Every host pauses for 30 to 50 ms about once a second | 5, 5 |
| Every host pauses for 100 ms every 1.4 to 2.3 s | 5, 190 |
| ETs of 0.5, 0.75, 1, 1 and 1.5 s | 8, 9 |
| One shared core a host, 300,000/s offered | 98, 32; without balancing 0 |
| The same at 600,000/s | 261 |

A pause of 100 ms exceeds the least suspicion timeout, so it can cost the host its groups. At 300,000/s the changes come
from the balancer, not from suspicion. A group's weight is its commit rate, which under saturation measures its leader's
capacity rather than its demand. In the run at 600,000/s, five calls also ended up to 88 ms after 2 ET; it did not measure
the hosts' stalls.

Giving a host with `Sample.IsSaturated` the priority Recovering cut the changes from 32 to 0. But on this machine hosts
are in that state at 60,000/s too, where it stopped all balancing, and p99 in `step-down-all` was 132, 23 and 20 ms against
28, 15 and 14 ms. It was dropped. A signal of real overload in the host's report might do better.

## Wrong guesses

- **A host can tell from its own lateness that it was paused.** That lateness also raised its threshold. `short-pauses`
  had 522 leader changes and a p99 of 144 ms, against 135 and 24 ms when its peers tell it.
- **The least write time of a tick shows a slow disk.** It missed a disk with random delays. The mean is used.
- **A penalty may double at every failure.** It doubled within one episode, and reached 20 s. Only a relapse doubles it.
- **A penalty can end after a fixed time.** A host that waited for a core was given groups, and lost them again. Adding the
  mean wait for the loop to its delay did not help. The penalty now lasts while the host's mean delay is an outlier.
- **200 ms as an outlier proves that a host is slow.** When all simulated hosts slowed down together, one compared itself
  with reports from before that, and another drew four long writes in a row. The first period no longer counts, and the
  evidence had to last 50 times the peers' delay, until the sequential test replaced that rule. Using the upper median of the peers changed nothing.
- **Lateness explains any delay.** On the busy machine its margin hid round trips of 30 ms for almost 3 s (generated seed 1008,
  p99 1,278 ms). It no longer applies to the least round trip.

## Second copies

Only reads and small renewals are copied. A late registration can revive an expired worker, and a late submission or
completion can take effect after its caller has seen a refusal. The delay follows the median latency, because a faulty
minority moves every higher percentile. A host counts as slow only if the copy that beat it was prompt: while a group has
no leader, the order of the replies says nothing about the hosts.

## Generated scenarios

Seeds below 100, and 1001 to 1100, were used for tuning. Eleven of the latter failed the leak check, 1 s after their faults
had ended, because relays were still open. With a longer run the descriptors were released (170 before, 174 after), so
the generator now appends an idle phase.
[broken-links.md](broken-links.md) has the stars and chains.

On the busy VM, 68 of the 80 minority runs among seeds 2001 to 2100 had a p99 of at most 25 ms. On idle VMs it was 76 before
the changes below, and 76 after most of them, so that shortfall was mostly the machine. Later builds had 81 of 81 (seeds from
3001), 73 of 80 (from 4001) and 77 of 81 (from 5001). Seed 4025 found a slow host that waited ET/2 for a successor that had
paused; the fix cut its p99 from 650 to 165 ms. Every remaining miss has a host with a delay of 15 or 40 ms. In a run of 6 s, the
0.3 to 0.8 s until it has handed over affect more than 1% of the calls. Sampling more often than the tick would shorten that
at long election timeouts, and was not built.

The simulator's new faults changed its seeds, and one of them found an unrelated bug. An empty replica took a restarted
leader's commit index of 0 as proof that it was up to date, and forwarded a proposal. The group was destroyed and created
again, the replica missed the entry in the new log, and proposed it a second time. An empty replica no longer forwards.

## Real machines

With two of five hosts losing 10% of their packets, 15 ms late, p99 was three to five times the calm one, and those hosts kept
their groups. A trace showed why. Their least round trip was 18 ms, against 2.5 ms elsewhere. But the rule compared it with three
times the peers' *mean* delay of 6 ms, plus 10 ms. Real TCP repairs a loss within a round trip, so suspicion hardly fired either.

Hosts now compare like with like, least round trips and mean delays, each in a cumulative sum test whose unit is the peers'
noise. That replaces the fixed duration of the evidence and its factor. On five 4-core VMs, one run each with only this change:

| | Calm p99 | p99 from 6 s after the onset | Groups that the lossy hosts lead |
|---|---|---|---|
| Outlier rule | 36 | 147 | 127 |
| Sequential test | 35 | 36 | 0, after 0.8 s |

The gap after a pause or a cut was 273 to 417 ms on 2-core VMs. These changes were added in turn:

| Change | 4 cores | 2 cores |
|---|---|---|
| A host's own past silences no longer raise its timeout, unless its peers report such silences too | 169, 167 | 195, 251 |
| A refused pre-vote is granted once the voter suspects the leader; a pause counts as ET/2 of lateness at most | 150-179 (8 faults) | 161-237 |
| A follower holds its proposals while it suspects the leader; replication had also changed by then | 127-185 (8 faults) | 171-295 |

About 90 ms of it is the suspicion. The rest is several round trips of 5 to 10 ms, and the backlog. A lower floor than 60 ms was
not tried: one of those VMs stalled for 100 ms by itself, and lost its groups.

- **A slow host finds every follower late.** Lateness then hid their priorities, and it handed its groups to a flapping host,
  which had the least load.
- **Faster reconnects hid a leader whose entries do not pass.** Each new connection answered a probe, so its followers did not
  suspect it for long enough. It now resigns when the same entry stalls twice.
- **One early run of `lossy-and-flapping` collapsed,** with p99 3.4 s and 30 writes uncommitted. Its hosts had got 2.4 cores at a load
  average of 54, where they use 4.3. Confined to two cores, the scenario has p99 4.8 s, and 0.6 s without its faults; every write
  commits. Thirty runs on idle VMs had p99 16 to 49 ms. So a shortage of CPU time is the likely cause.
- **Not settled:** `two-lossy-hosts` may have become slower. Alternating runs on a busy machine had p99 22, 29, 20 and 42 ms at
  8fcf099; 26, 33, 28 and 39 ms at 1dc57a4, which has the faster route search and much else; and 30, 26, 35 and 31 ms at 29821a0.

## The balancer

It moved random groups, most of them cold, so closing one gap took dozens of elections. A follower also forgot a group's weight
whenever it lagged, and a restarted host began at zero, so both understated their load. Now the heaviest group that fits moves
first, the weight follows the leader's commit index without a bias, and a transfer aims for half the tolerance.

| Leader changes of 300 groups, on idle 8-core VMs | Calm, 30 s | One core a host, 300,000/s, for each group and minute |
|---|---|---|
| Before | 34 | 1.2 |
| Heaviest first, unbiased weights | 11 | 0.17 |
| And half the tolerance, without the random wait | 6, 7, 8 | 0.55, 0.89, 0.50 |

Ten calm minutes at 20,000/s had no suspicion and five leader changes, all in the first 30 s. The second row made a heavy group
wait for a random tick, so that two hosts would not choose the same recipient. That delayed the return of leaders to a recovered
host by a second, and was dropped.

## Two timeouts that fed on their own silence

- **An unanswered probe counted as jitter.** If a tick fell within the wait, a leader whose entries did not pass raised its own
  timeout from 60 to 170, 570 and 1,000 ms, and kept its groups for a second. The test passed in 999 of 1,000 runs only because
  of its phase. We first blamed stalls that did not overlap, and counted them for each follower; that changed nothing (5 of 4,800
  runs failed either way). Jitter now comes from answered frames alone, and the test covers five phases.
- **A round trip that spanned a pause set the interval between pre-votes.** In one of 96,000 simulator seeds, the only replica
  that could win waited for 67 s. The interval is now at most one election timeout.
