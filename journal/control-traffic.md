# Control traffic that does not grow with the cluster

## Problem

At 7fc4405, 1,000 hosts on 200 two-core machines never formed a cluster. Every host dialed the catalog's five members. A slow
answer made it try the next member after half an election timeout (ET), and after five attempts ask all its contacts too, so
slowness added load. Each registration was news for every host, and the catalog's leader probed all hosts in turn.

## Decision

Hosts form a tree of fan-out 16 by the rank of their ids. [Architecture](../docs/internals/architecture.md#control-traffic) describes it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who forwards | The parent in a tree that each host computes from ids | A group peer: none exists at the first start, and 600 voter sets would still make 600 callers |
| Layout | Preorder, so a subtree is a range of ids | A heap: all inner hosts have the lowest ids, so one rack orphans everybody. A trie of the ids is stable under registrations, but its root has 15 children on each level. Neither was built |
| A slow server or a dead one | The server sends wait notices | Longer timeouts: an operator's call has two ET, and must get past a dead member |
| A registration | It still raises the epoch, but peers pass the news on | Not raising it. A rebuild relies on many disks knowing each id |
| Finding dead hosts | Each poll carries all hosts heard below, as ranges | Reporting children that stop polling: that misses a parent that fails with its children |
| Addresses of new group peers | The agent fetches them when a membership changes | Addresses in the membership's encoding, which 7fc4405 could not read |
| Notices | Kept, and sent down the tree | Only the poll: a new group would wait for 15 s |

Before `FinalizeUpgrade` a host calls the members directly, because 7fc4405 forwards nothing.

## Figures

`go test ./test/scale -v`, in virtual time, one run each. Each cell has the highest sockets, dials and control messages of any host.
The phases have fixed lengths, and hosts poll every ET. The run of 7fc4405 had a first phase of 13 s instead of 15.

| Phase | 7fc4405, 100 hosts | 7fc4405, 300 | Now, 100 | 300 | 1,000 |
|---|---|---|---|---|---|
| First start | 245, 419, 1,675 | 566, 6,908, 1,440 | 49, 52, 382 | 59, 67, 512 | 66, 70, 566 |
| Idle | 206, 0, 634 | 448, 2,271, 300 | 25, 0, 99 | 25, 0, 109 | 25, 0, 116 |
| Clients start | 244, 38, 458 | 517, 3,392, 395 | 42, 17, 113 | 42, 17, 136 | 42, 17, 163 |
| Cold restart | 326, 2,505, 1,146 | stopped | 45, 160, 259 | 52, 174, 301 | 74, 234, 554 |
| The catalog's leader fails | 264, 1,871, 1,184 | | 43, 66, 212 | 40, 73, 261 | 52, 71, 283 |
| A rack of five fails | 216, 10,991, 3,014 | | 43, 216, 507 | 47, 202, 579 | 52, 219, 671 |

These gains include those of the [connections](transport.md), which changed at the same time. The busiest host's bytes do grow:
1.6, 6.5 and 12.2 MiB at the first start.

The table predates the changes from [Probes after a cold restart](#probes-after-a-cold-restart) on.

## What went wrong on the way

Each row is one change, with one run before and one after.

| Symptom | Cause | Change | After |
|---|---|---|---|
| A cold restart and a new leader: 124 and 140 sockets at 1,000 hosts, against 48 and 51 at 100 | The leader probed a failed forwarder's whole subtree before it had found a substitute, and hosts that had refused one dial | A missing host gets 12 ET. A peer asks before it reports | 56 and 42 |
| A member got 749 messages at the first start, against 328 at 100 hosts | A forwarder sent as fast as the catalog answered | At most eight combined attempts in an ET | 512 |
| Hosts that restart within 3 s, instead of at one instant: 549 sockets | We blamed early hosts that passed over late forwarders | A level opens after 4 ET, the next after 16 | 551, so that was not the main cause |
| The same | The leader probed each host that an earlier peer had reported | While many are reported, a report must last 6 ET; a probe's connection closes at once | 80 |
| Real machines, 1,000 hosts that know only their voter set and a seed: a tenth enrolled after 50 s | Hosts register in random order, so each had other ranks, and requests passed through chains of forwarders. Each hop can double the time, because a forwarder has one attempt at a time | The tree follows ids that have not changed for 4 ET, and a forwarder refuses a caller that is not below it. Balancing waits for pending groups | 600 hosts on 50 machines: from not formed after 35 s, with 2,100 needless moves, to about 5 s |
| The same with 1,500 hosts on 50 machines: never formed | Without a tree yet, they called the members 750 times a second, each time another, and surveyed all five. The backoff ended at one ET. The catalog lost its leader, and the load kept it so | Such a host backs off for up to 16 ET, pauses between requests, and sends the members no survey or poll | All machines were ready 12 to 18 s after the first request. The run was not checked further |
| After that change, a restart of 100 hosts took 5 to 6.6 s | The substitute of a late host at the top backed off like one of the many, and its subtree waited | It is exempt | 3.4 s |
| A forwarder of forwarders gets 2.1 times the messages of the busiest of 100 hosts at a restart | 256 hosts arrive too far apart to be combined | Tried holding lone requests of different hosts too, for ET/4 and for ET/8, with fewer expedited polls | Reverted. With ET/4, a host's `LocateGroup` timed out for a minute while all hosts repeated it; ET/8 gave 2.0 times. [Solved later](#messages-at-a-cold-restart) |

## Wrong guesses

- **Lower ids for forwarders make differing views harmless.** They prevent cycles, but not chains.
- **Virtual time would show a collapse.** It has no CPU limit, and its first version gave every host the whole address book. Both
  failures above appeared only on real machines.
- **Shedding protects the members.** A member that sheds has already paid for the handshake and the message. The callers' own backoff ended the collapse.

## Probes after a cold restart

With 3,000 hosts on 1,000 machines, the catalog's leader failed the growth check 34 s after a cold restart: 49 descriptors against 27
before. We guessed that forwarders were still connected after `WaitReady`. The run's samples refute that. The machine's descriptors rose
from 83 to 101 six seconds after the election, and stayed there. Six seconds is the time for which a report must last, and 20 is the
leader's budget of probes for a tick at that size.

A host that starts early reports its late peers as silent, and it often polls a substitute, because its forwarder is late too. When
the peers appeared it sent its corrected report to its own forwarder. The substitute passed the old one on until that expired: two poll
intervals, or 30 s. The leader probed each of these hosts again after 0.5, 1, 2 s and so on, although all had answered. `test/scale` had missed
it, because its short `DeadHostTimeout` lets a report expire after 2 s.

Now a host withdraws its report from its previous server, and the leader does not ask a host that has answered for one poll interval.
`TestNoHostIsProbedOnceARestartHasEnded` has the default timeout and 300 hosts. In the 30 s from 10 s after the restart, the busiest host had 89 dials and 110 messages
before, and 39 to 41 and 46 to 48 after. With 1,100 hosts it has 42 and 51. The two changes were not measured apart.

## Connections after a rack returns

On 1,000 machines, a catalog member had 24 more descriptors than before, 10 s after 120 hosts had been reconnected. We suspected a leak.
`test/scale` reproduces it with 1,500 hosts, of which every 25th is cut off for 40 s. One run, with the peer of each socket listed:

| Seconds after the cut has ended | Before | 2 | 6 | 10 | 14 | 18 | 22 | 24 to 28 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Sockets of the busiest member | 8 | 12 | 18 | 14 | 22 | 16 | 9 | 8 |

Every additional socket led to a reconnected host: at most 14 for these 60, as 24 for the fleet's 120. By the code they have two sources.
The leader probes a silent host before it calls it live, within its budget for a tick. And a host that was cut off has found all its
forwarders silent, so its next poll goes to a member. Both end within two poll intervals, so nothing leaks, and we changed no product code.
A sample for the growth check must wait that long after the last fault. `TestCatalogMembersCloseTheConnectionsOfAReconnectedRack` checks the bound.

## Messages at a cold restart

The limit is twice the messages of the busiest of 100 hosts. The busiest host of a larger cluster is a forwarder of forwarders. One run each.

| Change, each on top of the previous | 100 hosts | 1,000 hosts | Ratio |
|---|---|---|---|
| None | 256 | 550 | 2.15 |
| A request carries the poll, and only a change of the combined presence expedites one | 249 | 504 | 2.02 |
| A forwarder pauses for as long as its parent took to answer | 241 | 478 | 1.98 |
| A forwarder collects requests for ET/128 | 239 | 460; 444 with 550 hosts | 1.92 |
| The parent says that it is busy, and the pause is then ET/4. This replaces the first pause | 241 | 444 | 1.84 |

The trace showed two patterns. A forwarder was in lockstep with its parent: each answer released a request or two, which then waited for the
parent's next attempt. And in a burst the first request went alone. The earlier attempt with ET/4 had slowed every level, including the top;
now only a forwarder below a busy forwarder waits that long. The price is 8 ms for each forwarder on every request.

## Formation with sparse `Peers`

300 hosts formed in 7.1 to 9.1 s in eight runs, too near the limit of 10 s. A host needs four requests, with a pause of 0.5 to 1 s after each. The late hosts had
also met a change of the catalog's leader, and their first backoff was 1 to 2 s. That is now 0.5 to 1 s, and a registered host pauses in
proportion to the number of hosts, up to 1,000. So the members' load is at most that of 1,000 hosts before. Twelve runs took 6.2 to 8.7 s. The two changes were
not measured apart.

## 10,000 hosts and 100,000 groups

Both runs passed, in 31 and 33 minutes on a shared machine, with about 37 GiB. Each cell has the virtual time, and the highest sockets and
messages of any host. The second run has the changes of this page, except that of the links.

| Phase | df178fe | With the changes |
|---|---|---|
| First start | 14.6 s, 65, 1,537 | 15.4 s, 65, 1,234 |
| Clients start | 5.3 s, 42, 379 | 4.0 s, 42, 211 |
| Cold restart | 8.7 s, 110, 903 | 7.1 s, 91, 612 |
| The catalog's leader fails | 5.5 s, 68, 494 | 3.1 s, 70, 424 |
| A rack of five fails, with a timeout of 10 s | 26.0 s, 68, 1,024 | 31.6 s, 70, 1,213 |

We did not trace why the rack phase took longer.

An earlier run, at 9c60d8b, failed in the rack phase; [voter sets](voter-sets.md#a-replica-that-accepted-no-proposal) has the probable cause.

The time is not that of a quadratic cost. After the first start the process uses 1.7 to 2.3 cores, because virtual time runs its instants one after
another, and the hosts' timers have different ones. In the rack phase the ticks and heartbeats of 500,000 replicas take 36% of the samples, the
agents 11%, and the planner under 1%. Of the 11 GiB of heap after `Open`, 4 are each host's copy of `Peers`, which lists all hosts in this test.

These costs did grow with the product of two sizes, and are gone:

| Cost | Change | Gain |
|---|---|---|
| Each forwarded answer had its own copy of the known ids | One copy for each message | We took this for most of the busiest host's 1,193 MiB at the first start. It is 1,109 MiB now, so the rest is probably the group records |
| Each creation of a group looked at every host, to notify and to count destinations | An index and a counter | From reading; the test creates no group that way |
| The leader chose the catalog's voters among all hosts after each command | At most once in 10 µs for each host | Not measured |
| The status page and `DecommissionHost` read every record each time | The host keeps them, and fetches the changes | An unchanged catalog sends one record |
| Each tick visited every host ever contacted | Only links that were used within 10 ET | Not measured |

## Mechanisms that stay

The planner now chooses the catalog's voters too. These were examined and kept:

| Mechanism | Why it stays |
|---|---|
| Notices | News passes between group peers. The voters of a new group share none, so they would wait for a poll on each level of the tree, 15 s each. So would a declared loss |
| Discovery rounds | A host without a catalog has no stamp to compare and no server to poll |
| Two survey protocols | 7fc4405 speaks both, so a merged one would be a third until that release is no longer supported |
| `SurveyCluster` dials every host | It must say whom this host reaches, without any majority. Through the tree, one failed forwarder would hide its subtree. The status page reuses a survey for longer in a larger cluster |

`Agent` therefore has no fewer methods than before.
