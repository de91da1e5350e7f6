# Snapshots as streams

## Problem

The receiver requested 1 MiB, synced it, and requested the next. 300 MiB took 29 s at a round trip of 80 ms. Four unanswered
requests discarded the partial file.

## Decision

The receiver still pulls, so the sender keeps no state, and a transfer outlasts its leader. It keeps a window of requests in
flight, reorders the answers, and writes while more arrive. The window has to fill the link without building a queue, because
entries and heartbeats cross the same bottleneck.

Below the bandwidth-delay product, the round trip does not depend on the window. Above it, the two are proportional. The
receiver changes the window by a fifth, compares the least round trips, and so circles that point. It needs no target delay.

The model of a link in `internal/transfer/link_test.go` gave these utilizations, and queue delays at p90. Each row changes
one thing in the first.

| Window | 120 MiB/s, 80 ms | 12 MiB/s, 80 ms | 120 MiB/s, 1 to 6 ms | 120 MiB/s, 0.3 ms |
|---|---|---|---|---|
| Steps of 1.2, up to 8 at the start; threshold at the square root of the step | 0.83, 14 ms | 0.91, 18 ms | 0.77, 5 ms | 0.98, 0.2 ms |
| Fixed at 32 MiB | 0.97, 187 ms | 0.98, 2,583 ms | 1.00, 263 ms | 1.00, 266 ms |
| Only doubling at the start | 0.75, 17 ms | 0.86, 16 ms | 0.82, 6 ms | 0.94, 0.2 ms |
| Steps of 1.1 | 0.88, 14 ms | 0.93, 18 ms | 0.90, 5 ms | 0.86, 0.1 ms |
| Threshold at the power 0.8 | 0.88, 32 ms | 0.91, 19 ms | 0.96, 8 ms | 0.99, 0.2 ms |
| Threshold at the power 2/3 (chosen) | 0.83, 14 ms | 0.91, 18 ms | 0.88, 6 ms | 0.99, 0.2 ms |

Steps of 1.1 are better on long links, but lose on short ones, and left a median queue of 211 ms instead of 91 at 100 KiB/s.
A fixed target delay was rejected on paper: jitter above the target shrinks the window to its minimum.

## Loss and resumption

A chunk is requested again once a later one has overtaken it. After silence only the last request is repeated, so a slow
source costs one duplicate. After four election timeouts the transfer frees its memory and keeps its file. It resumes from the
old source, whoever leads, or from a host that offers the same size and checksum. It starts over if the receiver restarts,
or if the source has replaced the snapshot or is gone.

## Wrong guesses

- **A short round trip with a full window shows spare bandwidth.** After a reconnect the window was full of lost requests. In
  the simulator it grew from 256 KiB to 2 MiB, and queued seconds of data. A sample now counts only if half a window arrived
  during it.
- **The spread of a burst gives the bandwidth.** Not if its chunks share a frame. A step is now also limited, so that even a
  proportional round trip stays below the election timeout.

## Real processes

Three processes shared a disk and twelve cores. A proxy added the delay, and one unbounded queue into each host. It
terminates TCP, so the kernel's slow start and buffer limits are not in these figures. Times run from the first chunk to the
last write. A second group made 200 proposals a second through the receiver; alone their median is 164 ms.

| 300 MiB at 80 ms, unless noted | 7812fe8 | Streams | Share of the limit | Second group's median |
|---|---|---|---|---|
| 120 MiB/s, alternating | 29.4, 29.5, 30.2 s | 3.05, 3.31, 3.14 s | 76 to 82% | 169 to 176 ms |
| The same, two more runs | | 2.96, 2.96 s | 84% | 169 ms |
| The same, on a machine with a load average of 115 | | 3.49, 3.55, 3.78 s | 66 to 72% | 179 to 188 ms |
| Limited by `SnapshotBytesPerSecond`, five runs | | 1.55 to 2.56 s | 46 to 76% | 165 to 172 ms |
| The same with 1 GiB | | 4.84 s | 83% | 173 ms |
| 60 MiB at 12 MiB/s | 10.7 s | 5.44 s | 92% | 185 ms |
| No delay, alternating, load average 115 | 3.9, 3.7, 4.7 s | 2.3, 2.2, 2.8 s | 41 to 54% | 7 to 12 ms, from 6 |
| No delay, quieter machine | | 1.31 s | 90% | 2 ms, from 2 |
| 120 MiB/s, leadership transfers 0.3 s apart | 29.1 s | 3.18 s, nothing sent twice | 79% | 174 ms |
| 120 MiB/s, all connections reset every second | | 3.6, 4.3 s, 327 MiB sent | | |
| 100 MiB, cut off for 6 s at half | 22.4 s, 150 MiB sent | 8.7 s, 106 MiB sent | | |

The receiver's peak resident memory was 19 to 99 MiB, against 34 to 40, and did not grow with the snapshot.

## Jitter

The simulator delays each frame by up to 40 ms. `TestSnapshotStreamFillsTheLink` failed 16 of 30 seeds before `window.jitter`
was added, and one afterwards. The window still shrank too far: with jitter, the least round trip stays proportional to the
window after the link has begun to idle. The throughput is the window divided by the *mean*.

| Change | Lowest utilization | Seeds |
|---|---|---|
| None | 0.69, and 9 seeds below 0.8 | 300 |
| The jitter decays by an eighth, instead of being replaced | 0.77 | 300 |
| A decrease must also lower the greatest round trip | 0.81 | 300 |
| A decrease must also lower the mean | 0.82 | 300 |
| The mean, without the allowance for jitter | 0.56 | 300 |
| The mean and the decay; above a deep queue, either the least or the mean suffices | 0.75 | 200 |
| The mean and the decay; above a deep queue, one failed decrease is ignored, or the steps are larger | 0.73, 0.77 | 200 |
| The mean and the decay; above a deep queue, an increase needs the mean too (chosen) | 0.79, and 1 seed below 0.8 | 600 |

Rows two to five also had a larger first step. Use of the link and its queue trade against each other. In the model at 120 MiB/s
and 1 to 6 ms, the lowest utilization of 30 seeds rose from 0.78 to 0.86. The queue's p90 exceeds twice the jitter in 20 of
them, against 18 before, and reaches 20 ms. The test's one seed is below that bound.

The test still failed 2 of 800 seeds, so about one change of the simulator's schedule in 14 broke it. In those seeds the window
stayed at half the link's size for 20 epochs: the round trips varied by more than their base, so comparing two epochs was noise.
The window now decreases only above a standing queue, which is a least round trip that exceeds the base by more than that variation.

| Rule | Median, p99 and longest of 800 seeds, in s; the bound is 5 | p90 queue at 120 MiB/s and 1 to 6 ms, median of 30 seeds |
|---|---|---|
| None | 4.29, 4.82, 5.04 | 11 ms |
| On every link | 4.24, 4.58, 4.66 | 12 ms, and the test's seed exceeds its bound |
| The same, and any lower mean continues a decrease | 4.31, 4.69, 4.89 | 10 ms |
| The same, and larger decreases above a deep queue | 4.38, 4.85, 5.34 | 9 ms |
| Only for an epoch of 16 chunks or more (chosen) | 4.24, 4.58, 4.76 | 11 ms |

In the model, the chosen rule also raises the utilization of long links without jitter from 0.91 to 0.95, at the same p90 queue.

## The start

| Option, 300 MiB at 80 ms | Share of 256 MiB/s | Cost |
|---|---|---|
| Steps of up to 8 | 73, 75, 75% | |
| Steps of up to 32 | 77, 70% | After a reconnect, a first step of 32 made the simulator send a quarter of the payload twice |
| The same, with fewer chunks in the first windows | 74, 73, 72% | |
| The same, with twice the estimated step | 83, 76% | A p90 queue of 81 ms instead of 16 at 12 MiB/s, and up to 548 ms with jitter |
| A first step of 8, then up to the round trip divided by 2 ms (chosen) | 77, 74, 72% | At 12 MiB/s and 40 to 80 ms, one of 30 seeds has a p90 queue of 190 ms; the worst was 84 |

The chosen start gains only on the link of 120 MiB/s: 84, 90 and 87% against 84, 85 and 84%, alternating. The wrong guess was
that the limit on a step made the start slow. The first bursts of new processes move at only 40 to 160 MiB/s, so the estimate
itself is low. Only overshooting it reached 80%, and that saves a tenth of a second by delaying other groups.

## Slow syncs

A writer synced every MiB, so 4 ms more for each sync gave 54, 54 and 54% of the limit. A larger fixed interval was rejected
on paper: on a disk of 125 MiB/s the log's sync would wait 32 ms behind 4 MiB. The writer instead times one sync of its empty
file, which shows the fixed cost alone, and syncs after up to 4 MiB only if that is high. The rate limit carries over 20 ms
instead of 10, to cover such a sync. Together they give 74, 70 and 70%. The second group's slowest proposal rose from 18–33 ms
to 43–63 ms.

## Open

- The search costs about four round trips, so a transfer of less than 20 round trips stays below 80%.
- A writer encodes, writes and syncs in turn. Overlapping them needs a second task for each file.

## The first step under jitter

In the first epoch the jitter is unknown, so one late chunk gave the least step, and later steps are bounded by its square.
The first step is now at least 2. In the simulator, 8 MiB over 2 MiB/s with up to 40 ms of delay take a median of 4.3 s either
way. Of 400 seeds, two took over 5 s before, and none does now; the longest takes 5.0 s, so the tail is shorter but not gone.
A larger allowance for jitter, a longer memory of it, and an exponent of 3/4 each lengthened a queue in the link tests.
