# Scaling the fleet: what broke at each size

The machines were virtual (AMD EPYC, 4 GiB a core), joined by user-space tunnels that run on the same cores. The idle round
trip was 2 ms, and 3-25 ms under load; a sync took 0.6 ms. Current figures are in `docs/fleet-results.md`. Every run is
listed here, with its commit.

## One machine, 120 hosts

`local-120.json` passed at once. `local-120-wide.json` failed the growth check of P4: goroutines 148 to 198 and descriptors
79 to 104 on some hosts (00614c6).

- Wrong guess: two followers do not connect until an election. I allowed for each additional connected peer (de00a53). The
  run failed again with the peer count unchanged.
- The control lanes are all open after the first election. It is the data lanes that open when leadership moves. That is
  bounded by the placement and is no leak, so the check was wrong. It now allows one descriptor and two goroutines for each
  additional socket, and counts sockets only up to the number that the placement calls for (9575310, 61921f8). On five hosts
  nearly all of those are open before the load, so little is allowed there.

120 hosts with 1,200 groups on 8 cores could not compare placements. Idle, they used 3.4-4.3 cores at width 8 and 6.6 (all
that the machine gave) at width 40. At 30,000/s width 40 broke P1 in three runs of three (2.01-2.15 s, 01c9413), the same
starvation as on 50 machines below. The comparison moved to 50 machines.

## Five machines

| Run | Commit | Result |
|---|---|---|
| Calm; 30 ms between sites; cuts, delay, loss and a throttled disk | 00614c6 | Passed |
| Power loss of 1, 2 and 5 | 00614c6 | Failed. Calls of 2.10 s, idle heap 11 to 87 MB, 436 MiB resident, about 300,000 duplicates |
| The same, with one retry queue and an earlier deadline | 01c9413 | Failed. Heap fixed; 755 calls of up to 2.05 s |
| The same | c31cff9 | Discarded unread: the machines were started after time 0 |
| The same, with the client's backlog released as fast as the hosts answer | 834f8a9 | Passed. Longest call 0.89 s, 136 MiB |
| A replaced machine | b7b1b3f | Failed. Goroutines 412 to 524: the promotion job started on need, but never ended |
| The same, with a job that ends | 5213628 | Passed. Leader changes also fell from 380 to 160: the balancer had counted the silent host |
| Ramp | b7b1b3f | Failed. Descriptors 34 to 54: one for each log segment. Bounded in e66d192 |

No acknowledged write was lost in any of them. The failures after the total power loss were not about the disk: in five
seconds the client queued 350,000 calls, and sent them all to hosts that were still replaying their logs. Moving the deadline
did not help; pacing the client did.

Pacing inside a host gained nothing. At 60,000/s of embedded load, p50 / p99 in ms:

| Variant | Default disk | Syncs capped to about 5 ms |
|---|---|---|
| Submissions wait for the write in flight | 22.5 / 67, 19.8 / 46, 20.0 / 58 | 67 / 133, 67 / 121, 62 / 120 |
| They do not | 17.7 / 43, 18.8 / 48, 18.6 / 46 | 67 / 146, 65 / 127, 61 / 118 |
| The sender sleeps 1 or 2 ms after a write | 17.5 / 49; 15.7 / 46 | |
| Steps at least 0.5, 1 or 2 ms apart | 17.8 / 44; 18.8 / 42; 21.2 / 43 | |

I expected fewer packets to free the tunnels' share of the cores. The hosts used 3.5-3.9 cores in every variant with the default
disk: a saturated machine batches by itself.

## Fifty machines

Tenfold load passed at once. The ramp broke P1 and P4 in its last phase (01c9413; 4.0 million offered, 3.0 million committed a
second): calls of 2.2 s, a gap of 5.03 s, and descriptors as above. Goroutines waited up to 1.1 s for a core, and the deadline
left only 0.175 s. Calls now end at 1.4 ET on a congested host, and a step takes bounded input. The ramp then passed (5213628),
with a lower peak: 2.71 million against 3.00, and on five machines 268,000-299,000 against 309,000-323,000 (other machines).

## Two hundred machines

`machines-200.json` passed at once (5213628). It showed about 20 leader changes a second without any fault: the machines of a
hot group are slow because of each other's processes, so their hosts hand over, recover, and get the groups back.

To rehearse the hottest group of the large run, the rack scenario ran on these 200 machines at the full 60,000/s.

- A client on a machine that loses power observes nothing of the failover. The load of a group now comes from a replica's
  machine that no external fault hits (232e8a4).
- First run (5213628): two hosts failed the growth check, 89 to 116 goroutines against a limit of 113. The check had counted
  listeners and clients against the peers' sockets (61921f8). A listing of sockets also showed 3-5 third connections from a
  peer on restarted hosts.
- Second run (61921f8): 5,800 calls of 2.0-2.76 s, in the four seconds after a paused rack resumed. The first run had passed
  P1 with the same faults. A host process got about a tenth of a core, and the hottest group's client was 2.2 s behind.
- The digests of the hottest group's machines exceeded 300 KB, so they have to be collected apart when space is shared.
- Third run (bbd684e), after three fixes: a call's duration ends with the call and not with its reply, a late tick shortens the
  deadline, and the client ignores its own stalls. It failed again: 1,986 calls of 2.0-3.26 s, this time at the second hottest
  group, which no fault touched. So the paused rack was not the cause, only one trigger. Its client made 68,000 calls that ended
  `Unknown`, and retried them on machines whose three hosts shared 0.22 of a core. `fleet-starvation.md` has the cause and
  the fix.
- The growth check passed in the second and third runs. The bulk lane now also closes after 5 idle seconds.

That scenario is now `machines-200-rack.json`, with longer declared faults. It passed three times on one set of machines: at
7c287ef, at 303e456, and at 7c287ef again. In the two runs at 7c287ef, the faults were in effect at these times, in seconds:

| Fault | Declared | First run | Second run |
|---|--:|--:|--:|
| Power loss, until the restart | 30-54 | 32.8-44.6 | 33.3-43.7 |
| Pause | 60-76 | 62.8-68.9 | 63.3-69.4 |
| Cut | 85-109 | 87.8-100.4 | 88.3-100.1 |

A declared pause is subtracted from the calls on the paused hosts, so P1 is checked less strictly for those 24 hosts in the
ten declared seconds in which they ran.

## A thousand machines

`machines-1000.json` passed on its only run (4ea26c3). Five machines' outputs were too large for the first collection; the report
listed them as missing until they were collected.

`machines-1000-rack.json` ran once and did not pass. An outside fault took 2-26 s to reach its machines, which I had not allowed
for: the pause, declared until 52 s, lasted until 57-60 s, and the cut, declared until 100 s, until as late as 114 s. Three
unanswered calls fell outside the declared faults and are unverified. No check failed. I did not widen the declarations
afterwards, and did not repeat the run.

The five-machine scenarios for power, network, sites and calm load were repeated at bbd684e and passed. Calm p99 there was 55,
62 and 66 ms; on other machines it was 61 (00614c6), 168 (5213628), 159 and 61 (61921f8).

At 647bc2e, on other machines, the calm load, reads and reads with TLS ran three times each, in turn. p99 of the writes was 116,
66, 66; 90, 99, 145; and 109, 156, 150 ms. The third run with TLS had 8,675 refusals. A run with TLS of 80 s had 99 ms. The power
scenario passed again with the client's window: p99 around the total power loss fell from 7.9 to 6.6 s, and its 39,066 `NotLeader`
to none. The outside measure of CPU use is an average over about 30 s, so for runs of 30 s it read anything from 23% to 97%; only
the long run's reading is reported.

At 90e5b87 the scenarios for power, network, a replaced machine, 50 machines and 200 machines with rack faults ran again, and passed. The
total power loss left 84,211 requests uncommitted for the first time. This client machine had two cores and so one client, whose `MaxInFlight`
holds 4.4 s of the load. The ramp's peak on 50 machines was 3.33 million a second, against 2.71 on other machines before.

## A false gap in the checker

A request of embedded load that is in flight when its host is killed has no recorded end, and waits until the host's outage
starts. The checker took the first outage that ended before the run did, to skip the outage from which the process had itself
restarted. An outage includes 2 s for the restart, so a late one outlasted the run, and the request seemed to wait until the end.
The same rule also hid a real gap: a request that hung in a restarted process ended with the earlier outage. The checker now takes
the first outage that began after the process was created.

## A thousand machines at 1fe5cd6

[The results](../docs/fleet-results.md) are incomplete, through three mistakes in running them.

- The first start of `machines-1000-restart.json` allowed 83 s for the command to reach the machines, and it took 93. All started 10 s after
  time 0, so none initialized the cluster, and nothing committed. The second start allowed over two minutes.
- The collection had a limit of 67 KB a machine, and both runs' outputs were collected together. That left out the 51 busiest machines, which send
  43% of the calm load. A second collection without `groups.json.gz` did not fit for them either, and the fleet's budget was then spent. Collect
  each run by itself, and the busiest machines first.
- The cut took 44 s to inject and 22 s to remove, so its removal ended 8 s after the load. The checker needs an end within the load, and got the
  load's end. That is shorter than the real fault, so the growth sample came only 10 s after the removal.

The host that failed the growth check had 24 more descriptors than before. The earlier failure of that size was the catalog leader's
[probes](control-traffic.md), and a rack that has just been cut off gives it reason to probe. That is a guess: the sockets were not listed.
