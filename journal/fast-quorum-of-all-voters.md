# A fast quorum of all voters

## Problem

An entry must survive when any minority of its voters loses its unsealed writes, whichever majority then elects a leader.
[Four of five did not](bugs/two-damaged-tails-lose-an-entry.md).

## The size

Of n = 2f + 1 voters, f may forget an unsealed write, and a majority may leave out f others. An unsealed entry thus needs 2f + 1 copies: all of them.
Mixing the counts gains nothing: s sealed and u unsealed copies suffice if s + max(u − f, 0) > f, which is a sealed majority or all voters.

Of an even number, all but one would do. But while a membership of four replaces one voter, two of its five hosts could then lose the entry. So it is all voters there too.

## Compared with sealing every write

The other safe design seals every frame: by a copy, or from the third frame above 256 KiB in a row by a second sync. To build it, let `isSealRequired` return true.

`bench/peers -cores 1`, system `termraft`, 300 groups of five voters, alternately, 3 or 4 s after 2 s. **The machine was shared:** other processes used 20 to 27 of its 32 cores, and the
same disk. Each host had one core, at a raised priority. "One down" is the workload `kill`. Cells are p50 / p99 in ms for each of three runs.

| Load | Four of five (0.5.0, unsafe) | All voters | Every write sealed |
|---|---|---|---|
| Cloud volume, 60,000/s of 128 B | 6.0 / 14, 5.5 / 12, 5.5 / 12 | 5.9 / 13, 5.9 / 14, 6.1 / 27 | 5.6 / 14, 5.3 / 12, 5.6 / 12 |
| The same, one down | 5.8 / 13, 6.9 / 19, 6.0 / 13 | 6.2 / 13, 5.7 / 13, 7.9 / 25 | 5.7 / 12, 5.6 / 12, 5.7 / 12 |
| Real disk, 60,000/s of 128 B | 3.5 / 35, 3.8 / 11, 4.2 / 18 | 3.8 / 11, 3.7 / 14, 3.3 / 13 | 3.2 / 15, 4.0 / 28, 3.6 / 12 |
| The same, one down | 5.5 / 15, 5.0 / 16, 4.3 / 13 | 5.9 / 15, 5.0 / 18, 4.5 / 38 | 6.1 / 18, 5.1 / 20, 4.3 / 11 |
| Cloud volume, 60,000/s of 1 KiB | 24 / 96, 6.2 / 11, 6.0 / 11 | 21 / 40, 8.8 / 23, 6.8 / 18 | 11 / 27, 7.2 / 15, 6.8 / 12 |
| Cloud volume, 20,000/s of 2.5 KiB | | 5.8 / 49, 5.7 / 13, 5.8 / 14 | 5.3 / 12, 6.2 / 16, 5.6 / 11 |
| Cloud volume, 20,000/s of 4 KiB | | 295 / ∞, 8.6 / 20, 7.0 / 20 | 8.4 / 21, 8.4 / 20, 8.6 / 18 |
| Device bytes for a payload byte: 128 B, 1 KiB, 2.5 KiB, 4 KiB | 2.71, 1.07 | 3.02, 1.41, 1.83, 1.26 | 3.70, 2.02, 2.05, 1.44 |

We did not find why one run at 4 KiB fell behind. A first series at normal priority had such runs for all three builds, and was abandoned.

The real hosts in virtual time have no such noise: 10 groups, 5,000 blocking calls a second on any replica, no limit on bandwidth. Each cell is the median of three runs.

| A sync takes | Four of five | All voters | Every write sealed |
|---|---|---|---|
| 1 to 2 ms | 2.18 / 3.8 | 2.44 / 4.4 | 2.63 / 3.5 |
| The same, one down | 2.39 / 4.8 | 2.87 / 4.0 | 2.88 / 3.9 |
| 1 to 2 ms, and 1% take 10 ms more | 2.49 / 9.8 | 2.78 / 8.7 | 2.76 / 4.2 |
| The same, one down | 3.07 / 11.8 | 3.03 / 11.1 | 3.02 / 10.8 |
| 0.2 to 0.4 ms | 0.50 / 0.70 | 0.58 / 0.77 | 0.49 / 0.69 |
| The same, one down | 0.56 / 0.77 | 0.53 / 0.74 | 0.53 / 0.74 |

**The cost of the fix** for five voters is 12 to 16% of the median, or 20% on a slow disk with one down, and 11 to 32% more device bytes. The rule for three voters is unchanged.

## The choice

Neither design wins everywhere. Sealing has the better p99, by up to a half on a disk with stalls, and about the same median. The fast quorum writes 11 to 30% fewer bytes, and needs no change for three voters.

We kept the fast quorum. It was built for rates at which the volume's bandwidth is the limit, where a second sync [more than doubled the latency](one-synced-write.md), and five shared cores
could not produce those rates. Also, a leader must count unsealed acknowledgements and ask for seals for as long as a follower may run 0.5.0, so little of it could be deleted yet.

## On a quiet machine

32 idle cores, hosts of two, `termraft-blocking-any`, 4 s after 3 s, alternately. The two safe builds are c323c824, so they have the other fixes up to it too. Cells are p50 / p99 of each run.

| Load | Four of five (0.5.0) | All voters | Every write sealed |
|---|---|---|---|
| Cloud, 60,000/s | 4.0 / 6.4, 3.9 / 5.5, 3.8 / 5.4 | 4.1 / 6.2, 4.3 / 6.9, 4.4 / 7.2 | 4.8 / 6.5, 4.6 / 6.1, 4.8 / 6.6 |
| The same, one down | 4.0 / 6.5, 4.1 / 7.1, 4.0 / 6.2 | 4.7 / 8.1, 4.6 / 8.0, 5.0 / 8.9 | 4.9 / 6.7, 4.5 / 6.1, 4.7 / 6.5 |
| Real disk, 60,000/s | 2.6 / 4.4, 2.6 / 4.3, 2.4 / 4.0 | 2.7 / 4.5, 2.7 / 4.5, 3.1 / 5.7 | 2.9 / 4.7, 2.7 / 4.3, 2.9 / 4.7 |
| The same, one down | 2.5 / 4.5, 2.6 / 4.6, 2.5 / 4.3 | 2.7 / 4.5, 2.7 / 4.5, 2.9 / 5.2 | 2.6 / 4.4, 2.6 / 4.2, 2.8 / 4.8 |
| Cloud, 240,000/s | 6.6 / 30, 5.1 / 8.4, 5.2 / 20 | 6.1 / 17, 5.4 / 13, 7.3 / 20 | 9.0 / 15, 7.2 / 13, 9.1 / 16 |
| Cloud, 550,000/s, six cores | 23 / 754, 4.6 / 7.2, 4.8 / 9.0 | 5.4 / 12, 5.6 / 17, 5.3 / 12 | 23 / 32, 23 / 31, 23 / 31 |
| Real disk, 450,000/s | 8.5 / 22, 10 / 25, 11 / 28 | 11 / 29, 9.6 / 26, 10 / 23 | 11 / 39, 8.2 / 19, 9.5 / 27 |

The fast quorum wins clearly where the volume's bandwidth is the limit: a quarter of the median at 550,000/s. At 60,000/s sealing has the better p99, by 6% with all hosts up and
by a fifth with one down. So the fast quorum stays. Why it is slower than sealing with one host down, when both seal every write, is not traced.
A third design, [overlapping copies](overlapping-copies.md), was faster than both at 60,000/s, but less safe.

## Wrong guesses

- That the fast quorum would keep its lead in latency. It waits for the slowest of five writes, and each stall of any disk first costs the timeout and then makes all hosts seal.
- That the least timeout could stay 1 ms. In the simulator a healthy host then sealed up to a third of its writes, in 3 of 12 schedules. With 2 ms it seals less than a quarter in all 12.
  The first table was measured with 1 ms, and the second with 2 ms, except for four of five.
