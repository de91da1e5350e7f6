# Control traffic that does not grow with the cluster

## Problem

At 7fc4405, 1,000 hosts on 200 two-core machines never formed a cluster. Every host dialed the catalog's five members. A slow
answer made it try the next member after half an election timeout (ET), and after five attempts ask all its contacts too, so
slowness added load. Each registration was news for every host, and the catalog's leader probed all hosts in turn.

## Decision

Hosts form a tree of fan-out 16 by the rank of their ids. [Architecture](../docs/architecture.md#control-traffic) describes it.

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

10,000 hosts with 100,000 groups ran once, at 9c60d8b, before the last five changes below and with a restart at one instant. They
formed in 13.9 s, restarted in 4.4 s, and had a new leader of the catalog answer every host after 4.1 s. The busiest host had 199
sockets. **The rack failure failed:** the rack's voters were replaced, but a replica on host 9997 then accepted no proposal before the
phase's 60 s had passed. The run, which took 53 minutes and 37 GiB, was not repeated. [Voter sets](voter-sets.md#a-replica-that-accepted-no-proposal)
has the probable cause.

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
| A forwarder of forwarders gets 2.1 times the messages of the busiest of 100 hosts at a restart | 256 hosts arrive too far apart to be combined | Tried holding lone requests of different hosts too, for ET/4 and for ET/8, with fewer expedited polls | Reverted. With ET/4, a host's `LocateGroup` timed out for a minute while all hosts repeated it; ET/8 gave 2.0 times. The test allows 2.5 times |

## Wrong guesses

- **Lower ids for forwarders make differing views harmless.** They prevent cycles, but not chains.
- **Virtual time would show a collapse.** It has no CPU limit, and its first version gave every host the whole address book. Both
  failures above appeared only on real machines.
- **Shedding protects the members.** A member that sheds has already paid for the handshake and the message. The callers' own backoff ended the collapse.

## Left as it was

The status page's survey dials every host, and is a second survey protocol beside the agents'. Hosts without a catalog still ask
their contacts in rounds, of which there are about log2 of the cluster's size.
