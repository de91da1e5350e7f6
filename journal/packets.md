# Packets and wake-ups on one-core machines

## The problem

On 1,000 one-core machines p99 was 74 ms at 60,000 proposals a second, and 162 ms at 600,000. We reproduced a machine's share on three
sets of five one-core VMs: three managed hosts and a client on each, 30 groups in three voter sets. One run has four phases:

| Phase | Proposals a second | Stands for |
|---|---|---|
| Light | 100, zipf 0.99 | The fleet's median voter set |
| Mean | 300, zipf 0.99 | Its mean machine at 60,000/s |
| Tenfold | 3,000, zipf 0.5 | Its mean machine at 600,000/s |
| Hot | 6,600, zipf 4 | Its hottest group, which has a tenth of the load, so that the fleet's p99 is near this group's p90 |

Variants rotate over the sets. Times are in ms. A machine is saturated at about 75% busy, because the rest of its core goes to work outside the VM.

## What a proposal must cost

A lone proposal needs a request, a reply, four batches, four acknowledgements and five syncs. TCP adds up to five packets without data. An idle
pair of hosts needs two heartbeats, two responses and one acknowledgement every 0.3 ET, or less if their ticks coincide. So an idle machine needs
about 100 packets a second, and sent 140-150.

Packets that one machine sent in a second, at the mean load of 62 proposals:

| | To peers | Their bare TCP acknowledgements | Clients and replies; bare | All | For a proposal | Context switches |
|---|--:|--:|--:|--:|--:|--:|
| Before | 965-990 | 375-390 | 75-80; 30 | 1,450-1,490 | 23-24 | 19,900-21,500 |
| After | 700-820 | 240-280 | 85-115; 35-40 | 1,090-1,200 | 18-19 | 15,500-17,100 |

By the protocol's count, which we did not trace, 500 of the frames to peers are batches and their acknowledgements. Heartbeats and their responses were 240, and commit reports the
rest. The hosts and the client took 26% of the core, a third of it in Go's monitor thread. The tunnel took about as much, and the log on a tmpfs saved 10-12 points.

## The changes

Each cell is p99 in three runs, one on each set.

| | Light | Mean | Tenfold | Hot |
|---|---|---|---|---|
| df178fe | 19, 15, 17 | 28, 36, 29 | 161, 204, 165 | 118, 126, 49 |
| With raw socket calls, and the other changes of that hour | 16, 14, 22 | 38, 70, 95 | 134, 132, 119 | 73, 106, 40 |
| And longer rounds, fewer heartbeats and later reports | 12, 13, 14 | 16, 18, 20 | 88, 93, 107 | 153, 94, 22 |
| The same, 25 minutes later | 12, 8, 13 | 20, 12, 29 | 92, 70, 99 | 152, 43, 70 |
| And a majority first | 10, 10, 13 | 15, 11, 25 | 80, 62, 99 | 68, 31, 106 |

The hot phase depends on whether the leader shares a core with the group's client, so only comparisons within one run resolve it.

### Raw socket calls

The first system call after an idle period wakes Go's monitor thread, which then sleeps 20 µs at a time: 1,000-1,500 context switches a second in each host.
Calls on a non-blocking socket need no monitor, so [package rawio](../internal/rawio) makes them without telling the runtime. The log's write still wakes it.
By itself, in two runs each at the mean load: our processes took 19-20% of the core instead of 22-24%, and p99 was 13-18 instead of 22-31.

### Fewer heartbeats, and later commit reports

While round trips exceed their least by 0.75 ms, a host sends heartbeats every 0.3 ET, as an idle one does, and a commit report that no call waits for
after 31 ms instead of 5. Together they cut the packets from 900 to 545 at light load, and from 1,450 to 1,070 at the mean. We did not separate the two. A report
after 100 ms saved nothing more, because TCP then sends a bare acknowledgement instead.

The ticks stay at 0.1 ET, since deadlines and repairs depend on them. A group that waits for responses, such as one in a transfer, keeps its heartbeats.

### Longer rounds

At the tenfold load three hosts with a round every 3 ms want 4,000 packets a second, and the core has about 2,500. Round trips then exceeded their least by
7-10 ms. An earlier experiment with longer intervals had found no gain in p99. The interval now follows that queue delay, and settles at 12-15 ms.

| Interval, with the changes above, two runs each | Tenfold: p50 | p99 | Two cores, blocking `Propose` at 60,000/s: p50 / p99 |
|---|---|---|---|
| 3 ms | 53, 38 | 124, 132 | 14 / 30 (three runs) |
| 4 × the queue delay | 28, 31 | 78, 109 | **23 / 43** (three runs) |
| 6 × its excess over 3 ms | 35, 33 | 103, 91 | |
| **5 × its excess over 1.5 ms** (three runs) | 35, 32, 33 | 88, 93, 107 | 9.5 / 15, 9.7 / 16, 12 / 24; beside 10 / 17, 9.3 / 15, 9.5 / 15 at 3 ms |

**Wrong guess: that the queue delay vanishes once a machine has CPU time to spare.** A round's own frames queue behind each other for 1.3 ms on two cores, and for
longer as the interval grows. A proportional rule therefore fed itself. The delay of the control lane and the lateness of the loop's timer were no
better signals: the first had the same values, and the second is 0.5 ms on any idle Go process.

**Large rounds are left alone.** With `ProposeAsync` at 240,000/s on two cores, the rule doubled p99: 55, 49, 52 against 28, 29, 26. That queue comes from
bytes, which a longer round does not save. The backlog's interval now falls to zero between 96 and 192 calls in a round. In six further pairs p99
was 31, 301, 22, 53, 48, 48 against 18, 35, 29, 57, 52, 48 with all of this switched off; we did not trace the 301. Blocking at 200,000/s it was 61, 61, 116
against 54, 3,391, 141.

**The price on two cores:** `ProposeAsync` on the leader at 60,000/s had a p99 of 15.7, 17.7, 17.8 against 14.7, 16.1, 14.7 with all of this switched off.

Twice the gain, and all of it from the second call on, lowered p99 at 900/s from 52-67 to 45-52, and raised p50 by 1-2 ms. We did not take it, because two-core
machines would then lengthen their rounds at every small disturbance.

### A majority first

Under a backlog, a batch goes at once only to the two followers that were first to answer a recent one. Every 31 ms a batch goes to all, which carries the
postponed ones and chooses the two again. So does any batch with a forwarded entry, or after one that has waited 8 ms for its commit.

We switched variants every 2 s within one run on each set. Cells are the medians of the seconds' p99.

| | Hot | 1,200/s, zipf 1.5 |
|---|---|---|
| To all (two series) | 52, 67, 41; 54, 66, 42 | 53, 58, 48; 54, 53, 52 |
| **To two, only within 12 ms of the previous batch** (16 ms is kept) | 42, 44, 37 | 46, 50, 45 |
| To two | 40, 41, 36 | 44, 46, 44 |
| To three | 38, 43, 39 | 47, 49, 46 |

In calm runs, waiting for two fixed followers did not lengthen the tail as we had expected. With a lossy machine at 900/s it did: p99 was 200-214 against
84-160. So a batch is now postponed only within 16 ms of the previous one, and if the two have answered within that time; p99 was then 143-176 against 128-330.
After a cut, the longest gap was 357-540 against 351-438, probably because the followers with shorter logs cannot win. The remaining price is that an entry is on only three disks for up to 31 ms, and that a call can wait
that long if one of the two fails. A lone entry after a pause still goes to all: saving its packets would need delays of 100 ms.

It was later deleted, without a new measurement. It applied only to batches without a forwarded entry, and with calls on any replica or through `remote`'s
failover nearly every batch of a busy stream has one. Its gain was about a fifth of p99 on saturated one-core machines, and it made the tail under packet loss
worse. It also contradicts a commit rule that counts more stored copies than a majority, since each such commit would wait for a second sync.

## What gained nothing

| Option | Result |
|---|---|
| `TCP_QUICKACK` off before each write and at each tick | 3-8% fewer packets, and the same latency |
| CUBIC instead of the machines' BBR | The same |
| The client's interval follows its queue delay too | A third fewer client packets at the tenfold load; p99 82, 80, 162 against 104, 85, 122, and p50 2-10 ms higher |
| The client holds its writes on loopback too | Hot: p99 43, 55, 29 against 43, 61, 30 |
| The fleet's generator wakes every 1 ms instead of 0.1 | Hot: p50 11, 18, 9 against 15, 22, 8, and the same p99. So the generator does not cause the tail, and is unchanged |

## Result

One run on each set, alternating. The later commit has other changes too.

| | df178fe: p50 | p99 | Packets a second | 1fe5cd6: p50 | p99 | Packets a second |
|---|---|---|---|---|---|---|
| Light, 100/s | 8, 7, 4 | 27, 20, 13 | 890-905 | 7, 6, 4 | 18, 14, 11 | 525-615 |
| Mean, 300/s | 12, 8, 5 | 57, 39, 27 | 1,380-1,490 | 8, 6, 4 | 32, 18, 14 | 980-1,140 |
| Tenfold, 3,000/s | 95, 77, 56 | 222, 198, 253 | 2,000-2,380 | 37, 35, 26 | 95, 100, 80 | 1,560-2,110 |
| Hot group, 6,600/s | 21, 30, 14 | 144, 99, 58 | 1,410-1,840 | 13, 13, 10 | 61, 93, 42 | 1,050-1,340 |

Five two-core VMs at 1fe5cd6, blocking `Propose` on any replica, three runs: the hosts took 3.4 cores at 60,000/s, 2.1-2.3 at a tenth of that (0.64; the
target is 0.4), and 0.83-0.91 at 200/s (0.26 of the full load's).

## Faults

At 900/s on the one-core sets, with a fault on one machine in each phase, three runs each without a majority first: the longest gaps were 156-266 ms after a kill
(df178fe: 202-327), 283-339 after a cut (354-576), 370-533 after a pause (381-489) and 305-332 with a lossy machine (303-352).

On loopback, on an 8-core VM, two runs each; p99 / longest gap:

| Scenario | df178fe | With all changes but the last two limits |
|---|---|---|
| `short-pauses` | 13 / 111, 11 / 136 | 11 / 109, 9 / 97 |
| `lossy-and-flapping` | 27 / 224, 21 / 160 | 24 / 151, 18 / 170 |
| `two-lossy-hosts` | 22 / 208, 16 / 189 | 22 / 217, 16 / 152 |
| `broken-link-embedded` | 13 / 160, 5 / 155 | 12 / 157, 4 / 155 |
| `kill`, cut to 5 s: the gap in six runs | 36-73 | 35-48 |

One full run of `kill` before that had a gap of 142 ms against 55. We did not find out why.

## Not tried

- **One hold for a forwarded call.** With rounds of all hosts in phase, we estimate 9 ms instead of 11.
- **A client that calls the replica on its own machine.** At the tenfold load 40% of the packets are now the clients'. Forwards would share the hosts' frames.
- The log of a young host commits the filesystem's journal often, probably because each larger file is used before it is filled.
