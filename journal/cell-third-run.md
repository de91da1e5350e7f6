# The cell on separate machines, for 0.6.0

## The question

One machine holds a twentieth of the cell, and emulates its disks and distances. It cannot answer:

1. Where does the time go on nine 8-core hosts, from a fifth of the cell's load to all of it, once no load machine saturates?
2. What does the commit rule of 0.6.0 cost against 0.5.0 where single machines are slow, and do the changes for speed gain there?
3. What breaks at the full load and at the peak, through a pause, a kill and a lost zone? Do the gaps of 3 to 4 s of the
   [second run](cell-on-machines.md#the-second-run) recur, and why?

The smallest cluster for that is the nine hosts and six machines for the load, as before.

## Method

Measured by a model. Nine 8-core AMD EPYC VMs with disks capped at 250 MiB/s and 7,500 IOPS, and six more for the load, 2 ms apart when idle.
Their traffic crosses a tunnel on the same cores, whose TCP segments are part of the counts below. A process may have 20,000 descriptors there,
so the cell is cut to 40,000 workers with a TLS connection and a watch each, and to 3.2 GB of objects. A share refers to the cell's 100,000 writes and
300,000 reads a second. Each figure is one run, and times are in ms. Both releases ran under the same harness.

**The limit is 5 ms for a write:** two round trips, from the client and to a majority, and a sync of under 1 ms. A read needs 4.

## Before the work on speed

The library of 74e2e426. *Healthy* is the median of the six load machines' own percentiles; the other column merges all six.

| Share | Writes, healthy: p50, p99 | All: p99 | 0.5.0, healthy | Median host: user, kernel, disk wait, steal, idle, in % | Segments a second | Disk, MiB/s |
|---|---|---|---|---|---|---|
| None, with the workers connected | | | | User 10, kernel 16, steal 7 | 27,000 | |
| 20% | 29, 84 | 1,925 | 28, 96 | 22, 26, 3, 12, 34 | 78,000 | 77 |
| 50% | 47, 188 | 6,488 | 38, 184 | 31, 28, 3, 9, 24 | 104,000 | 98 |
| 50%, churn | 65, 373 | 8,192 | 69, 573 | 33, 27, 3, 10, 22 | 115,000 | 114 |
| 75% | 127, 2,696 | 8% never committed | 158; overloaded | 37, 29, 3, 10, 18 | 124,000 | 114 |
| 100% | Overloaded | 14% never committed | Overloaded | 41, 29, 3, 4, 17 | 128,000 | 121 |

A second run, with 1 GB of objects and traced stages, split the requests at 20%:

| Stage | Median write | Slowest 1% | Median read | Slowest 1% |
|---|--:|--:|--:|--:|
| Client: lateness, retries and pacer | 1.2 | 16.8 | 1.1 | 10.4 |
| Network and server, both ways | 8.3 | 44.0 | 8.9 | 47.1 |
| The call on the host | 16.8 | 52.1 | 15.3 | 47.6 |
| Of the host's own median and slowest calls: rounds; log and quorum; apply | 2.3; 12.7; 1.1 | 12.1; 45.1; 11.1 | | |

| Phase of that run | Half of the machines had finished, s | 90% | The last | Why it was last |
|---|--:|--:|--:|---|
| The groups form | 3.4 | 3.8 | 3.8 | |
| The objects are stored | 8.1 | 8.5 | 8.5 | |
| The workers connect | 17.5 | 19.1 | 19.1 | A load machine with about 30% steal |
| 20%, until second 60 | 60.05 | 60.11 | 60.11 | |
| 50%, until second 105 | 105.2 | Stopped at 119 | Stopped at 119 | The load machine with the hottest group collapsed |

What that showed:

1. **An idle host has over half of the cost at 20%.** Without any load, a host with 8,400 connections used 2.1 cores, and had 57,000 context switches a second.
2. **The hosts mostly wait for the network.** A round trip that takes 2 ms when idle took 8, and a read took as long as a write.
3. **The limit of the load machines is in `remote.Client`.** With the load balanced by weight, the machine with the hottest group still collapsed. Its timers
   took 22% of its time, because they visited every attempt in flight, and its handshakes 21%. The 40,000 workers opened 289,000 connections.
4. **The hosts' CPU time is spread:** the `remote` server's workers 26%, its readers 7% and handshakes 6%, apply 16%, the loop 15%, the collector 8%, compactions 5%.
   One host allocated 35 GB, over half of it under `ApplyBatch`.

**Wrong guess: that the [interval between rounds](rounds.md), which grows where packets queue, explains the median.** That second run switched it every 3 s.
Cells are medians over the seconds and the load machines.

| Interval | The rule | 1 ms | 2.5 ms | 5 ms | 10 ms |
|---|---|---|---|---|---|
| Writes at 20%: p50, p99 | 26, 70 | 24, 65 | 24, 67 | 25, 59 | 31, 70 |
| At 50% | 39, 188 | 45, 153 | 43, 181 | 53, 166 | 48, 157 |
| Cores of the median host at 20% | 3.6 | 3.8 | 3.7 | 3.6 | 3.5 |

## After the work on speed

Fifteen new machines: those of twenty with the least steal in a test of 10 s. That choice did not last. In most phases several of them had 20 to 57%, so
**these runs compare with each other, and not with the table above.** They ran in the order A, 0.5.0, B, C. The scenario is `scenarios/cell/ramp-machines.json`.

- **A** is 1e5af53b, which had the [overlapping copies](overlapping-copies.md) that were then rejected, and rewrote blob files constantly: its disks wrote 150 to 220 MiB/s.
- **B** is a192dc8a, the library as it stays but for three small fixes. **C** is B with a `WatchTimeout` of 5 s, which the manual recommends for such fleets.

| Writes: p50, p99 | 0.5.0 | A | B | C | B: times the limit | B's median host: user, kernel, disk wait, steal, idle, in % | Segments a second | Disk, MiB/s: B; 0.5.0 |
|---|---|---|---|---|---|---|---|---|
| 20% | 21, 122 | 15, 58 | 19, 80 | 12, 39 | 4, 16 | 14, 22, 2, 13, 45 | 77,000 | 28; 32 |
| 50% | 25, 102 | 22, 212 | 28, 163 | 23, 88 | 6, 33 | 22, 25, 2, 12, 33 | 120,000 | 51; 78 |
| 50%, churn | 30, 121 | 27, 129 | 29, 153 | 23, 118 | 6, 31 | 24, 25, 2, 14, 35 | 112,000 | 59; 108 |
| 75% | 41, 319 | 31, 160 | 41, 299 | 25, 91 | 8, 60 | 31, 28, 1, 9, 23 | 122,000 | 85; 131 |
| 100% | 270, 10,158 | 40, 287 | 54, 1,704 | 45, 391 | 11, 340 | 36, 30, 1, 4, 24 | 146,000 | 116; 129 |
| 50% afterwards | 34, 6,586 | 24, 77 | 20, 56 | 18, 46 | 4, 11 | 24, 27, 2, 5, 36 | 122,000 | 65; 123 |
| Writes that never committed | 7,351 | 0 | 0 | 0 | | | | |
| Connections opened | 234,000 | 121,000 | 150,000 | 136,000 | | | | |
| Leader changes beyond the requested | 9,300 | 1,000 | 2,200 | 1,100 | | | | |
| Checks | Heap growth fails | All pass | All pass | All pass | | | | |

**The gain is capacity.** All three runs carry the full load, and 0.5.0 does not. Up to 75%, B is within the noise of 0.5.0. The machines' volumes reported 24 of 252 GB free,
which makes 0.5.0 [rewrite its blob files](pebble-background-work.md) more than it would on an emptier volume.

| Stages in B | Median write: client, network and server, call | Slowest 1% of writes | Median read | Slowest 1% of reads |
|---|---|---|---|---|
| 20% | 0.4, 7.5, 11.4 | 17, 44, 53 | 0.4, 7.6, 10.4 | 12, 43, 40 |
| 50% | 0.4, 9.1, 18.0 | 33, 36, 180 | 0.4, 8.8, 16.3 | 13, 38, 108 |
| 100% | 1.1, 13.2, 39.4 | 2,389, 27, 432 | 1.0, 15.1, 37.4 | 753, 38, 430 |

| Phase of B | Half of the machines had finished, s | 90% | The last |
|---|--:|--:|--:|
| The groups form | 3.2 | 3.7 | 3.7 |
| The objects are stored | 16.5 | 16.6 | 16.6 |
| The workers connect | 23.6 | 24.4 | 24.4 |
| 20%, until second 22 | 22.06 | 22.08 | 22.08 |
| 100%, until second 70 | 70.18 | 70.24 | 70.24 |

No machine is a long tail. The last to form its groups had 30% steal, and the last to connect its workers 24%, the most of the load machines. Storing the objects takes
1.8 GB on each host, through the log and into Pebble; in A the disks were at their cap of 250 MiB/s meanwhile.

### Faults

| `faults-machines.json`, at 50%: p50, p99; longest gap | 0.5.0 | a192dc8a | The same, with the harness's fixes |
|---|---|---|---|
| A pause of 3 s | 24, 105; 585 | 17, 56; 472 | 23, 176; 675 |
| A kill | 25, 146; 502 | 15, 54; 480 | 21, 80; 502 |
| A lost zone | 24, 358; 948 | 23, 169; 1,094 | 21, 181; 1,168 |
| A restarted host has caught up, s | 9.1 | 11.0 | 14.3 |

Every write committed. All three fail the heap check. The gaps of 3 to 4 s did not recur; see [their trace](bugs/gaps-on-starved-load-machines.md).

**What broke.**

1. A replica's running hash lacked 326 entries after a kill. That was [the harness's position](bugs/fleet-position-behind-applied-index.md).
2. Watches lacked the ends of tasks after a restart. That was [the harness's replay](bugs/fleet-replay-without-terms.md). The full load through faults was not repeated after this fix.
3. **At the full load, a pause of 3 s starts a backlog that lasts for the rest of the run. This is open.** `full-faults-machines.json` has a p99 of 348 before the pause, and 5 to 10 s in almost every second of the
   next minute, while the median is 36 to 115. 70,000 of that minute's 6 million writes never committed. The slowest 1% spend 6 to 10 s before their first attempt, and 0.1 to 0.4 in the call.
   One host had 50% steal, and one load machine 40%. Whether the hottest group or that machine lacks the headroom was not traced. The run with A was worse, and overloaded before the pause.
4. At the peak of 200,000 writes a second, p50 was 4.8 s, and 16% never committed. The hosts and the load machines were 3 to 21% idle. No checker found a lost write or a wrong read.

### The commit path on five machines

60,000 blocking proposals a second, in rounds of 4 or 5 s. The first three rows are alternating rounds on three sets of five of the machines above, and the last on the five noisiest. termraft is A.

| p99 | termraft | 74e2e426 | 0.5.0 | etcd/raft |
|---|---|---|---|---|
| Set 1 | 9.2, 12 | 12, 28 | 44, 12 | 17, 32 |
| Set 2 | 13, **78** | 38, 33 | 24, 15 | 25, 26 |
| Set 3 | 21, **135** | 53, 26 | 64, 11 | 65, 24 |
| 16 to 61% steal | 17, 49, 29 | | 11, 36, 19 | 97, 89, 52 |

Half of etcd/raft's p99 in every round is missed, in six rounds of nine. On the noisiest set, the median was 2 to 3 ms above 0.5.0's in each round. Builds without the changes to the rounds,
or to the verdict on slow hosts, were within the noise on the other sets, and had such outliers too. The final library was not measured here.

### What stands in the way

| Target | Now | The measurement |
|---|---|---|
| p99 of 15 at the full load; 30 under churn | 287 to 1,704; 118 to 153 | The client's one round trip alone takes 5 to 8 ms at the median and 12 to 44 for the slowest 1%, at a fifth of the load. The tunnel takes 0.5 to 0.7 cores and shares them with steal. These machines cannot show 15 |
| Within twice the limit | 11 times at the median | The hosts have a quarter of their time idle, so every stage queues. Their profile is flat: the `remote` server's workers 26% and readers 9%, apply 18%, the loop 15%, the collector 4%, handshakes 2%. The kernel takes 30% of the machine, and user code 36% |
| 200,000 workers | 40,000 | A process may have 20,000 descriptors there. An idle host with 5,000 connections still uses 1.4 cores, as with 0.5.0. C cut its segments from 25,000 to 16,000 a second, but not that time, so **the guess that heartbeats are most of it was wrong** |
| A gap of 500 when a host or zone is lost | 480 to 1,168 | Calm phases have gaps of 130 to 510 on these machines. The lost zone's was not traced |
| 50 from a commit to its watcher | 324 to 1,008, from the write's intended time | That includes the write's own latency |
| Renewals beside a flood | | Not measured |
