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

1. **Idle connections are over half of the cost at 20%.** Without any load, a host with 8,400 connections used 2.1 cores, and had 57,000 context switches a second.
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
