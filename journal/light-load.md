# Holds at a light load

Measured by a model. Times are in ms, and "12.0 / 25" is p50 / p99. Unless stated, the load is the calm phase of `scenarios/cell/calm.json`:
nine two-core hosts in three zones 2 ms apart, clients 2 ms away, a sync of 1 ms, 5,000 writes and 15,000 reads a second.

Whole runs differ by more than the options do. So a temporary build switched all processes between the options every 0.53 s, by the wall clock,
and kept histograms for each option. Only the rows of one table can be compared. Frames and syncs are those of one host in a second, and cores those of all hosts.

## The problem

A write took 10 to 12 ms where it needs 5, and a read 8 to 10 where it needs 4. The interval between [rounds](rounds.md) was 2.1 to 3 ms although each host
had a spare core, because [the rule](two-clocks.md) took the median round trip for the CPU time of two packets. Between zones it is distance.

A write waited half an interval for its leader's round, and then for the next write of the slowest follower that it needed. A read waited half an interval
on its own host, and again on each voter. A frame waited only 0.02 ms for the loop, and the loop 0.006 ms for a processor.

## The changes

| Change | Reason |
|---|---|
| The interval follows the round trip to the nearest peer | Any round trip bounds the cost of a packet, and the shortest bounds it best. A host without a near peer is unchanged |
| A read asks the leader and the nearest voters of a majority | Two queries instead of four among five voters. The others are asked if they get a query anyway, or if an answer is late. To the protocol that is a delay of their messages |
| The answer to a read leaves at once, if its recipient has had no frame in this round | The read has been held on its own host. A peer still gets at most one frame in a round, so the rounds still bound the frames |
| The queue delay is divided by the spare cores before it lengthens the rounds beyond 3 ms | See [below](#eight-core-machines) |

Each change's own gain, in three runs of 28 s on 14 cores of a shared machine. Each row adds to the one above:

| | Writes: p50 | p99 | Reads: p50 | p99 | Cores | Frames | Syncs |
|---|---|---|---|---|---|---|---|
| Before | 9.3, 8.9, 9.1 | 19.7, 18.8, 18.8 | 7.4, 6.9, 6.9 | 13.2, 10.0, 10.8 | 5.4-5.7 | 4,400-4,470 | 420-430 |
| The nearest round trip | 8.0, 7.3, 7.3 | 17.4, 15.0, 16.2 | 5.9, 5.5, 5.5 | 11.4, 9.6, 11.1 | 7.2-7.7 | 10,540-11,850 | 1,080-1,350 |
| A majority is asked | 7.4, 7.1, 7.1 | 16.2, 15.0, 16.2 | 5.8, 5.5, 5.5 | 11.4, 10.6, 12.0 | 7.0-7.6 | 8,660-9,080 | 1,150-1,230 |
| Answers leave at once | 7.6, 7.1, 7.3 | 16.2, 15.0, 15.8 | 5.7, 5.2, 5.4 | 10.8, 10.6, 11.1 | 7.1-7.6 | 9,300-9,740 | 1,170-1,250 |

The gain of the last change grows with the interval: 0.1 to 0.3 here, and 0.9 on the slower VM below, without the bound of one frame.

At 400,000 calls a second without zones, in one noisy run on two-core hosts, the changes left the frames at 4,900 and the syncs at 440. At 120,000 a second there were 20,600 frames instead of 21,500.

**With zones, a busier host does send more frames than before,** until its queue delay approaches 3 ms. The load of `cell-load.json` with zones 2 ms apart, on 14 shared cores, before and after:

| Calls a second | Writes | Cores | Frames | Syncs |
|---|---|---|---|---|
| 220,000 | 8.4 / 20; 7.6 / 22 | 7.5; 7.6 | 3,110; 4,640 | 350; 520 |
| 220,000, again | 8.6 / 22; 8.0 / 29 | 7.3; 7.4 | 3,140; 4,280 | 350; 480 |
| 320,000 | 11.1 / 45; 10.8 / 39 | 7.8; 7.8 | 2,830; 3,140 | 290; 330 |

## Options

On a quiet 32-core VM, three runs of 60 s together. The zones' delay was still emulated inside the hosts, which cost them about a fifth of their CPU time.

| | Writes | Reads | Cores | Frames | Syncs |
|---|---|---|--:|--:|--:|
| Before (an interval of 3.0) | 12.0 / 24.7 | 9.6 / 17.4 | 9.6 | 3,960 | 310 |
| The nearest round trip (1.1) | 10.0 / 23.5 | 7.8 / 17.4 | 11.7 | 7,740 | 640 |
| And only a majority is asked | 9.8 / 22.4 | 8.0 / 18.3 | 11.5 | 6,970 | 630 |
| And no answer is held | 9.8 / 21.8 | 7.1 / 16.6 | 11.8 | 8,490 | 630 |
| The same, with all voters asked | 10.0 / 25.3 | 7.1 / 19.2 | 12.2 | 10,470 | 570 |
| A majority; an interval of 0.3, and writes 0.5 apart | 9.1 / 21.8 | 6.9 / 17.0 | 12.0 | 9,130 | 650 |
| A majority; no hold, and writes 0.3 apart | 8.9 / 20.7 | 6.4 / 17.4 | 12.0 | 10,480 | 720 |

So latency is bought with CPU time, at about 40 µs for each frame, and the shortest holds gain the last millisecond for little more. We kept the queue delay as the
least interval all the same, because it limits the packets of a busy host.

On 14 cores of a shared machine, one run of 60 s, with the delay in a relay process:

| | Writes | Reads | Cores | Frames |
|---|---|---|--:|--:|
| Before | 9.8 / 20.2 | 7.8 / 15.4 | 5.8 | 4,990 |
| The nearest round trip, a majority, and no answer is held | 7.6 / 16.2 | 5.7 / 12.0 | 7.1 | 9,770 |
| **At most one frame for a peer in a round** | 7.8 / 17.0 | 5.9 / 13.2 | 7.1 | 9,080 |
| The second row, and the loop writes to the sockets itself | 7.8 / 17.9 | 5.8 / 13.9 | 7.0 | 9,470 |
| The second row, and a connection's reader runs the loop's step itself | 8.0 / 17.0 | 5.8 / 12.0 | 7.0 | 9,600 |
| Both of those | 7.8 / 16.2 | 5.7 / 12.3 | 7.0 | 9,670 |

## Eight-core machines

Nine hosts behind a tunnel, at a fifth of the cell's load, had a queue of several milliseconds and a third of their cores idle. Nearly all of their 78,000 segments
a second were not frames, so longer rounds could not shorten that queue. One run of 45 s, without a load machine that lost 45% of its CPU time:

| Interval | Writes | Reads |
|---|---|---|
| It follows the queue delay | 20.7 / 59 | 19.7 / 62 |
| It ignores the queue delay | 17.9 / 47 | 16.6 / 41 |
| The same, with the two changes to reads | 17.9 / 40 | 17.4 / 38 |
| 3 ms, with those changes | 17.9 / 50 | 15.8 / 41 |
| 1.5; 0.7; no hold, each with a majority asked | 16.2; 17.4; 17.9 | 16.2; 17.4; 17.4 |

At half the load all options had a median of 31 to 34. One-core machines [need](packets.md) the longer rounds, so we divide by the spare cores instead of
deleting the rule. That should give the fourth row here; the division itself has not run on such machines.

## Wrong guesses

- **That the hand-offs between goroutines matter.** Removing both of a frame's saved 2% of the CPU time and no latency, as the table shows. At 220,000 calls a second,
  where a sender waits 0.4 ms for a processor, the loop's own writes saved a read 0.4 ms and a write nothing. That does not justify I/O in the loop.
- **That a fixed majority is always enough.** At 400,000 calls a second on a shared machine a read then took 13.2 ms instead of 11.4, and saved no CPU time. Every peer gets a frame there anyway, and
  the read waited for the slower of two hosts instead of the faster ones of four. Hence the voters that get a query anyway are asked too.
- **That the collector is the calm tail.** A mark phase covers 3 to 5% of a host's time, and three quarters of the periods in which both processors are busy for over 2 ms. Yet
  with `GOGC=1500` the quiet VM had a p99 of 23.5 and 17.4, against 21.8 and 16.6.
- **That the emulated sync was a detail.** It kept its processor, unlike [the real write](blocking-write.md). Releasing it took the reads' p99 from 25.3 to 17.4. That is a correction of the benchmark.

## What stands in the way

- **A median of 7.** A write takes 7.1 to 7.6 on the shared machine, and even without any hold 8.9 on the slower VM. Outside the host it spends 2.4 to 3.1 instead of 2. A sync of 1 ms takes 1.25, a follower
  waits for the start of its next write, and a round trip exceeds its least by 0.5 to 1.0, because threads wait for cores that are 40 to 65% busy.
- **A p99 of 10.** A write has 9 to 11 inside the host, and a read 11 at its client. Three percent of the writes are those of tasks, whose median is nearly twice that of the others.
- **Four cores.** The hosts need 4.9 to 5.8 with rounds of 2 ms, and the shorter rounds add a fifth to two fifths to that. The profile is flat: the loop 20%, `remote` 19%, Go's scheduler and monitor 18%,
  writing frames 11%, reading them 9%, apply 8%. The median and this target pull in opposite directions, and we chose the median: the interval grows again as the spare cores go.
