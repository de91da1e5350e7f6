# The cell on separate machines

## The question

One 32-core machine holds a twentieth of the cell, with two cores a host, emulated volumes and emulated distances. It cannot answer:

1. Up to which share of the cell's 100,000 writes and 300,000 reads a second do nine 8-core hosts with Pebble keep up, and what limits them?
2. Separate pacing of frames sends several times as many packets. Does that still gain where a packet crosses a real network, against
   91aca88 on the cell's requests, and against etcd/raft on five of those hosts?
3. What do a lost zone, a rebuild, a flood and an upgrade cost at a load that the hosts can carry?

The smallest cluster for that is the nine hosts, and six 8-core machines for the load. A process may have 20,000 descriptors on these
machines, so nine hosts cannot hold 200,000 connections.

## Method

Nine 8-core AMD EPYC VMs with disks capped at 250 MiB/s and 7,500 IOPS, and six more for the load, all about 2 ms apart. Their traffic
crosses tunnels that take half a core or more. **The machines were noisy: at any time two to four hosts lost 20 to 60% of their CPU time
to steal.** Three were replaced, which only moved the steal. Every fleet figure is one run. Times are in ms.

The scenarios are those of `scenarios/cell/`, cut to 40,000 workers with a TLS connection and a watch each, 20 controllers, 3,000 groups,
and 1 GB or 3.2 GB of objects in Pebble. A share refers to the cell's rates.

## The commit path

Five of the hosts, `bench/peers machine`, 60,000 blocking proposals a second on any replica, three alternating runs at dd67491.

| | p50 | p99 | Cores |
|---|---|---|---|
| termraft | 11.1, 5.3, 4.9 | **136,** 12.7, 9.2 | 7.4 |
| 91aca88 | 12.5, 10.0, 12.1 | 74, 17, 43 | 5.3 |
| etcd/raft | 10.4, 10.8, 7.7 | 44, 25, 23 | 8.2 |

The medians' ratio is 0.51, against a target of 0.5, and the first round was three times worse than etcd/raft's. Its cause is unknown.

The cell's requests without state, watches or separate connections, at 100,000 writes a second, one run each:

| p50, p99 | Calm | Churn | Peak |
|---|---|---|---|
| dd67491 | 36, 154 | 43, 692 | 81, 2,089 |
| 91aca88 | 52, 5,243 | 61, 8,978 | 96; 7% never committed |

Earlier machines gave 91aca88 a calm p50 of 14 to 18, so these figures compare only with each other.

## The cell

| Build | Load | Writes: p50, p99 | Reads: p99 | Longest gap | Note |
|---|---|---|---|---|---|
| dd67491 | 20% | 77; 2% never committed | 11,731 | 9,137 | Collapsed at 25%: 660,000 connections, and 19% of the hosts' CPU time in handshakes |
| With queued handshakes | 10% | 21, 64 | 56 | 150 | Only one of the six load machines left a summary |
| | 20% | 27, 83 | 73 | 329 | |
| | 35% | 36, 1,262 | 803 | 1,586 | |
| | 50% | 86, 1,442 | 1,491 | 1,478 | Every write committed. The hosts were 14 to 27% idle |
| 7bf6f27 | 15%, calm | 24, 127 | 94 | 710 | |
| | Churn | 23, 73 | 69 | 211 | |
| | A zone's disks slow | 30, 163 | 84 | 1,674 | |
| | A zone lost | 28, 336 | 202 | 1,688 | No live lease expired |
| | An empty host | 25, 99 | 92 | 1,094 | Ready after at most 63 s, with 1.8 GB: an eighth of its disk's bandwidth |
| | A rolling upgrade under churn, no watches | 32, 181 | 185 | 1,055 | Passed every check |
| | A tenant offers 400,000/s | Renewals: 201, 2,114 | 4,063 | 3,071 | 204,000/s committed. Renewals were refused 2,621 times, and calls took up to 2.014 s |

From a finish's intended time until its worker's watch had the event, p50 was 51 and p99 475, over the faults above but the last two.

**Every target of the cell is missed.** No checker found a lost write, a wrong read or an event out of order. The two collapsed runs ended with
replicas that had not applied their logs yet, which the checker reports under P2.

## What limits it

1. **CPU time.** In the ramp to 50%, `Apply` took 26% of the hosts' time (Pebble's reads 10%, its batches 7%), the `remote` server 27%
   (watch frames 6%), and the loop 12%. At 15% of the load the hosts already use 22 cores, so much of the cost is for each connection
   and each round, and not for each call.
2. **Reads of cold objects.** Seven hosts read 150 to 1,000 times a second from their disks, although their state fits in memory. `Apply` waits for each.
3. **The first seconds of load** had gaps of 2.6 and 2.8 s in both runs with watches at 7bf6f27, and 0.3 s in the one without. All workers renew just before.
4. **Slow hosts.** At first, penalties left five of nine hosts without a group; see [fitness-to-lead.md](fitness-to-lead.md).
5. **Priorities do not survive a flood here.** A forwarded call has none at its leader, and `Apply` has no queue for them. Neither cause is confirmed.

## Wrong guesses

- The first collapse looked like a stalled disk. The disks were at under half their limits, and the same load passed with queued handshakes, shorter penalties and three other machines.
- The harness refused to write a summary of over 50 KB, which lost five machines' figures of one run. It now writes it whole.
- The heap grew by 110 MB under the cell's requests. That was mostly the bounded history of events, and not the pools of calls.

# The second run

## The question

Since the first run, `pebblestore` merges batches and caches values, a flooded host limits its windows, idle watchers get fewer heartbeats,
and the tool no longer renews all leases at once. One machine cannot show whether that raises the share of the load that nine 8-core hosts
carry, or protects renewals from a flood over a real network. The first run's comparison with etcd/raft also had an unexplained outlier.
The cluster is the same: nine hosts and six machines for the load.

## Results

The same scenarios at b717ee2, one run each. Steal was 1 to 23% in the ramp, and up to 51% in the others.

| Load | Writes: p50, p99 | Reads: p99 | Longest gap | First run: p99 |
|---|---|---|---|---|
| 10% | 18, 103 | 75 | 419 | 64 |
| 20% | 20, 77 | 69 | 382 | 83 |
| 35% | 27, 116 | 105 | 377 | 1,262 |
| 50% | 31, 139 | 129 | 366 | 1,442 |
| 70% | 43, 217 | 179 | 439 | |
| 100% | 313; 17% never committed | | 2,214 | |

The ramp passed every check, and its watchers had an event after 45 ms at p50 and 252 at p99. At 100% the hosts committed 82,000 writes a second.

| At 15% | Writes: p50, p99 | Reads: p99 | Longest gap | First run: p99 |
|---|---|---|---|---|
| Calm | 26, 109 | 103 | 497 | 127 |
| Churn | 26, **2,245** | 2,933 | 3,852 | 73 |
| A zone's disks slow | 35, **2,007** | 2,523 | 3,049 | 163 |
| A zone lost | 26, **918** | 950 | 3,623 | 336 |
| An empty host: ready after 21 s, with 1.8 GB | 31, 313 | 328 | 1,404 | 99, and 63 s |
| A tenant offers 400,000/s: renewals | 89, 391 | | 1,588 | 2,114 |

Under the flood 341,000 writes a second committed, against 204,000. Five renewals were refused once and then committed, and no call took over 1.64 s.

**The run with faults was worse than the first, and the cause is not traced.** Seven of its 2 million writes never committed, and one call had no
answer for 6 s. The load machine that fell behind from second 33 on lost 38% of its CPU time, and four hosts 20 to 36%. The first ten
seconds again had a gap of 2 s, so the burst of renewals was not its only cause.

**The growth check failed in the last three runs,** by 60 to 120 MB on four or five hosts. Their machines carry no load, so they took the
first sample about a minute before time 0, while other machines were still storing the objects, workers and sessions. That explains
some growth, but no profile shows that it explains all.

In the ramp, the `remote` server's workers took 26% of the hosts' CPU time and its readers 8%, the loop 16%, and `Apply` 16% (26% before).
System calls were 22%. Leaders changed 5,620 times in it without a fault, mostly away from hosts that counted as slow.

## Wrong guesses

- Two runs were lost because each machine computed the start time from its own clock, and one got another value, and so another cluster id.
  In one of them the checker reported P6: its objects had never been created, and a write to a missing object stores nothing.

## The commit path again

The comparison with etcd/raft needs only five of those machines, and ran afterwards with the final commit path.
Five alternating rounds at e061501, with 9 to 20% steal:

| | p50 | p99 | Cores |
|---|---|---|---|
| 0.5.0 | 10, 20, 15, 16, 16 | 34, **213,** 81, 40, 40 | 5.6 |
| 0.4.0 | 13, 28, 19, 37, 15 | 60, 77, 67, 81, 50 | 5.3 |
| etcd/raft | 17, 30, 21, 24, 24 | 73, 132, 76, 142, 109 | 6.7 |

The medians' ratio is 0.37, but two of the five rounds were worse than etcd/raft's. The outlier recurred, this time with 18 refusals for
pending data, and is still not traced.
