# A complete run on 1,000 machines

## The questions

1. **Rehearsal, 25 one-core machines.** Do faults from outside, the deferred check and the collection of every output work with the
   current code? One machine cannot lose its power or be cut from outside, and 25 is the smallest fleet with one machine in each zone.
   The same machines also show whether the paced frames cost a one-core machine more than the previous release does, above all
   with one group at 6,000 proposals a second. That would decide the large run before it starts.
2. **1,000 one-core machines.** Do 3,000 managed hosts keep every promise through the power loss, pause and cut of a rack, with no
   machine unverified? What is the p99 of all groups, the busiest included, at 60,000 and 600,000 proposals a second? One 32-core machine
   gives each of 1,000 hosts a thirtieth of a core, so it shows that they form, but neither a latency nor a bound on time.

Both use `scenarios/fleet/machines-1000-rack.json`; the rehearsal has a fortieth of its hosts, groups and load.

## The check for leaks

It allowed 64 MiB on each host, five times the heap of an idle host in that fleet. After 30 s of Lorimer's load a host's live heap had
grown by 4.5 MiB beside its events, with 240 MB of log, and the log's index was the largest part. Of 120 hosts with a light load and three
faults, the median grew by 0.2 MiB and the worst by 1.8. A first limit, 4 MiB plus a 32nd of the host's files, failed
`stalled-disk.json` and `bursts.json`: after a backlog the queues keep their capacity, and hosts had grown by up to 16 MiB. The limit
is 4 MiB plus an eighth of the files, up to 48 MiB in all; `overload.json` leaves 32 MiB, and `tenfold.json` 45.

## The rehearsal

It passed, with every output collected: all 556,127 writes committed, and the longest call took 774 ms. The outputs had 24 to 96 KB.
Then two alternating runs of each release without faults, with the profiler on. The cells are p50 / p99 in ms.

| | 1,500/s | 7,500/s, of which one group has 6,200 | 15,000/s |
|---|---|---|---|
| 0.4.0 | 11 / 138, 10 / 104 | 16 / 111, 15 / 226 | 35 / 234, 38 / 151 |
| 0.5.0 | 12 / 145, 14 / 124 | 25 / 222, 26 / 248 | 40 / 168, 46 / 181 |

The hosts used 4.5 to 4.7 of the 25 cores in all four runs, and the machines were 65% busy in the rehearsal, so the tunnels and the kernel
take most. The new code is no faster here, and its median for the hot group is 10 ms worse. It does not collapse, so the large run went ahead.

## 1,000 hosts on one machine

With 6,000 groups, an election timeout of 1 s, 6,000 proposals a second and sparse `Peers`, 0.4.0 had not formed after 170 s on
32 cores. Its leftover files then exhausted the memory of the later runs, so that attempt says nothing about 0.5.0. An idle host costs
about 0.02 cores, so `local-1000.json` has an election timeout of 3 s and 1,000 proposals a second.

Its first run committed every write, but four hosts failed the growth check, with up to 21 more descriptors. All four were forwarders
of the [control tree](control-traffic.md). A series of socket counts, with 300 hosts, showed waves of polls, and then a plateau of 17
further sockets that began when the hosts were asked to catch up. The tool's own `WaitReady` makes each host open a bulk connection to its
forwarder, which closes after five idle election timeouts, and the tool waited for only three. Most runs passed because the sample
before the load fell on the same plateau. The tool then waited for up to seven, until [the cause](bugs/connection-of-wait-ready-stays-open.md) was found.

The second run passed, on a machine that was busy with other work: formed in 19 s, with a longest call of 873 ms.

## 500 machines instead

No more than 500 machines were available, so the second question stays open for 1,000. `machines-500-rack.json` halves the hosts, groups
and load, which keeps each machine's share. It asks the same of 1,500 hosts, whose control tree has three levels like that of 3,000.

It passed, at ccc3f56, and every output was collected: in five parts, of which none held over 400 KB for a machine.
[The results](../docs/fleet-results.md#500-machines) have the figures. The power loss lasted 10 s, the pause 6 s, and the cut 30 s, of
which 12 went into injecting it and 11 into removing it. The cluster cost 119 core-hours.

The calm p99, 92 ms, misses the target of 35. The hosts used 87 of the 500 cores, the median machine was 55% busy, and the five busiest
98% or more. In the rehearsal's profile, system calls took 35% of the hosts' time, and the scheduling of goroutines 12%. So the packets of
the busiest groups, on machines that also run their tunnel, are the likely cause. This run has no profile of its own.

## The limit under the cell's requests

Nine two-core hosts were overloaded by the cell's requests in three runs. Their heaps kept 58 to 73 MB, so all three runs failed the
new limit. What holds that memory is not traced. 0.4.0 passed its limit of 64 MiB in its three runs.

## The run for 0.6.0

The question is the second one above, for a library whose commit rule, admission, leadership and control traffic have changed since the run on 500 machines.
The rehearsal ran 25 machines as processes on one, with a kill and a pause from outside and the deferred check. It passed, and all 57,425 writes committed.

Again no more than 500 machines were available, so the question stays open for 1,000. `machines-500-rack.json` passed at 87fbe9cb, with every output collected.
The power loss lasted 10.5 s, the pause 6 s, and the cut 19 s, of which 8 went into injecting it and 7 into removing it. The cluster cost 108 core-hours.

| p99; longest gap | Calm | Power loss | Pause | Cut | Ten times the load |
|---|---|---|---|---|---|
| 0.5.0 | 92; 681 | 88; 1,234 | 92; 608 | 133; 963 | 177; 1,767 |
| 87fbe9cb | 84; 1,339 | 59; 2,249 | 66; 745 | 57; 880 | 97; 450 |

Each is one run, on different machines. The hosts used 95 cores instead of 87. The two longer gaps were not traced.
