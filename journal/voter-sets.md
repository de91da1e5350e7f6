# Voter sets

## Problem

A batch serves the groups that have the same followers, and a host pays for each peer. The planner preferred hosts that were
peers already, one replica at a time. After a quarter of 120 hosts were replaced in turn, and 60 added, a host had 85 peers and
47 voter sets on average, for 50 replicas: nearly every group had its own batch.

## Decision

Above 16 hosts, the planner divides the hosts into disjoint voter sets. It cuts each into four shares, and gives the hosts
that are left over their part of the shares. The groups are then divided among the shares. Sets and shares are placed by the
same code as the groups of a small cluster, so zones, spares and failed hosts need no second implementation.

No record holds the sets. The planner finds them again from the groups' voters, heaviest first, and makes the moves that no
group needs only if they lower one cost: sets beyond the limit, then squared loads, sets and moves.

## The alternatives

All were built. **One** leaves up to four hosts empty. **Four** gives every host four different sets. **Drifting** began with
disjoint sets, and only bounded them at four; it is commit da3a551. **Peers** is the earlier planner.

Twenty two-core virtual machines, 300 groups of five, load from clients, the same build for every layout, alternating runs.
Drifting and Peers have the layout that results from replacing three of 14 hosts and adding six.

| Layout | Sets, peers of a host | 100,000/s, even: p50; p99, in ms | 60,000/s, zipf 0.99: p99 |
|---|---|---|---|
| One, and the chosen planner | 1, 4 | 14-17; 43, 44, 61 | 37, 35, 35 |
| Four | 4, 7.6 | 22-24; 75, 76, 79 | 49, 57, 50 |
| Drifting | 4, 11 | 34-37; 132, 114, 148 | 86, 75, 103 |
| Peers | 68, 19 | 47-52; 193, 162, 170 | 141, 159, 91 |

The next tables are computed from the planners' layouts: three zones, 15 groups for each initial host, a quarter of the hosts
replaced one at a time, and then half as many added. The hot host is the busiest one under zipf 0.99, over the mean, in 200
random rankings. A loss is the chance that random simultaneous failures take some group's majority, with the groups that it
then takes, in 40,000 draws. The repair is that of one host with 50 replicas.

| 20 hosts, then 30 | Peers, sets (most) | Hot host | Loss, 3 hosts | Repair: most to one host; all moves | Moves in all |
|---|---|---|---|---|---|
| Chosen | 4, 1 | 1.73 | 1.5%, 50 | 19; 104 | 2,916 |
| One | 4, 1 | 1.76 | 1.4%, 50 | 11; 251 | 4,240 |
| Four | 14, 4 | 2.03 | 5.5%, 13 | 16; 98 | 2,347 |
| Drifting | 14, 4 | 2.03 | 5.5%, 13 | 17; 103 | 2,404 |
| Peers | 29, 50 | 2.07 | 38%, 2 | 4; 53 | 1,593 |

| 120 hosts, then 180 | Peers, sets (most) | Hot host | Loss, 18 hosts | Repair: most to one host; all moves | Moves in all |
|---|---|---|---|---|---|
| Chosen | 4, 1 | 5.2 | 25%, 54 | 20; 116 | 18,652 |
| One | 4, 1 | 5.1 | 25%, 54 | 3; 250 | 25,680 |
| Four | 16, 4 | 5.7 | 62%, 22 | 19; 116 | 15,382 |
| Drifting | 16, 4 | 5.7 | 62%, 22 | 16; 115 | 15,735 |
| Peers | 126, 51 | 5.8 | 99.99%, 13 | 3; 55 | 9,608 |

With 23 hosts, One leaves three empty and the others 16% above the mean. The chosen planner has 2.0 sets a host, at most four,
and no host is over 4% above the mean. A repair there sends on average 61 of 75 replicas to one host.

The price is about twice the moves, and a repair that goes to fewer hosts. On the 20 machines, at 40,000/s and with a timeout of
5 s, a lost host's 75 small replicas were replaced after 11.2, 10.7 and 11.1 s, against 9.6, 9.8 and 9.6 s for the previous release
on a ring. It made 144 moves against 76. p99 during the repair was 30-32 ms against 48-50, which includes that release's other
differences. Repairs of large groups were not timed; they should take longer in proportion to the column "most to one host".

## Wrong guesses

- "At most four sets is nearly as good as one." Drifting met that bound, and lost over half of the gain. Peers cost as much as sets.
- "Disjoint sets concentrate hot groups." The hottest group dominates any layout, and overlapping sets add others to its hosts.
- "Planning the disjoint sets afresh converges." When a plan was cut short and made again, 22 hosts moved for ever: which hosts
  were left over changed with the weights. Three changes were needed. Sets are cut in the order of their hosts. A leftover's
  set claims only the shares that it weighs. The layout that keeps the heaviest sets competes. With only the first two, 10 of 96 cases did
  not end in 300 plans; with only the last, 2 of 32 in 400. With all, every case ended, most with 1.0 to 1.7 times the
  first plan's moves, and the worst with 5.4 times. There is no proof.
- "Squared loads and sets make a sufficient cost." One host stayed 42% above the mean to save sets, and after that was fixed, a
  new one stayed empty. Loads far from the mean now weigh more.
- "A host without recorded groups is empty." At the first start of 1,000 hosts, the job began 3,759 moves towards hosts whose groups
  were still pending. Those now count, and a host says when it has enrolled its own. One timeout remains, because nothing tells
  when a program has made its last `StartGroup` call.

## Peers while groups move

All the figures above are for layouts after the last move. With 300 hosts and 50 groups for each set, a survivor of five failed hosts
had 247 peers and over 500 sockets during the moves. The plan was right: 295 hosts make 59 sets, so it dissolved one, and gave its
50 groups to 50 others. But each group's repair already took its new voters from its future set, and all groups moved at once.
Filling a new set has the same shape.

Three changes were made:

1. **Repair sets.** The groups of a set get the same new voters, unless one move takes a group to its future set.
2. **Deferral.** An optional move waits if it would give a host that has other moves more than 16 peers. A host without other moves
   always accepts one, so the plan ends. A host with over 32 peers is scattered already, and defers nothing.
3. **Continuation.** A new plan keeps the previous one's unfinished optional moves. If the usable hosts have changed, it keeps only
   those of groups that have begun.

The table is from `TestHostsKeepFewPeersWhileGroupsMove`, for 60 hosts with 50 replicas, of which five fail. A round is one move of
each group that may proceed, and a new plan.

| Changes | Most peers, sets | Moves | Rounds |
|---|---|---|---|
| None | 44, 28 | 395 | 12 |
| 1 and 3 | 39, 25 | 475 | 19 |
| 2 and 3 | 28, 25 | 391 | 59 |
| All | 13, 7 | 480 | 50 |

In 150 random clusters of 20 to 49 hosts, with up to two failed and three added, of which 130 had moves, one reached 17 peers and one 18.
**The limit of four sets does not hold during moves:** 100 exceeded it, and the worst had 14. A group changes one voter at a time, so it
passes through up to four other sets, and a host that has four sets cannot exchange one without a fifth.

The price is time. In `test/scale`, with 60 hosts and 11 groups for each set, the layout settles 123 s after the failure. Before, it took
28 to 30 s with 20 groups for each set. Until then the hosts that took the repairs have up to twice the replicas. The repair itself
took 25.0 s with 300 hosts, against 21.6 s, and the busiest host had 48 sockets, against 511 (one run each).

### Counting the hosts that meet

The deferral charged each host of two sets with all hosts of the other one, so a set exchanged groups with only two others at once.
But the first voter to leave meets one new host, and only the last meets five. The rounds below are the sum over 69 clusters (the nine of
`TestHostsKeepFewPeersWhileGroupsMove` and 60 random ones), and those of the slowest cluster.

| Change | Rounds: sum; most | Clusters above 16 peers | Most sets |
|---|---|---|---|
| None | 1,506; 84 | 1 | 11 |
| Count only the hosts that meet | 1,249; 79 | 1 | 11 |
| And each pair of sets has its own order of leaving and joining | 1,086; 49 | 2 | 12 |
| And hosts that have many peers leave first and join last; one peer is held in reserve (kept) | 1,172; 56 | 0 | 11 |
| The same with two in reserve | 1,394; 67 | 0 | 11 |

In 209 clusters, the earlier planner took 3,976 rounds, and three clusters exceeded 16 peers (17, 17, 19). Without the reserve it took 2,812, and one
had 18. The kept one takes 3,263, and none exceeds 16. The most sets were 13, 15 and 13. The model alone did not show why a reserve is needed: in
`test/scale`, where members learn of a step at different times, one of 33 runs without it had 17 peers. With it, 30 runs had 14 or 15 peers, and
settled after 69 to 84 s, against 126 s and 13 peers before.

A move replaces one voter, so a group needs five of them to change its set, and passes through four other sets. Only a membership change
that replaces several voters at once could hold four sets during moves, or be much faster. That was not built.

### Even loads

Where the hosts divide into sets of five, the tests demand loads within 10% again; 300 hosts have 49 to 51 replicas. Otherwise four equal
shares for each host cannot be divided into sets of five, and a few hosts have three: 39 to 53 replicas on 294 hosts. Five shares would
divide, but would need a solver that keeps two of each host's shares in one set. It was not built.

Plans that continue each other make no extra move. If the catalog's leader changes after every round, so that nothing is continued, 22, 28
and 60 hosts make 25, 12 and 12% more moves than the first plan has. The test allowed 100, 100 and 25%, and now 30, 15 and 15%.

### What failed

- **One step at a time for each host,** with all groups of a step in lockstep. It had at most 9 sets and 20 peers in the random
  clusters. But 20 hosts, of which five were replaced, no longer settled within the minute that an integration test allows.
- **"Deferral only changes the order."** Plans are made again while groups move. A group that has made one move is still closest to
  the set that it left, so the next plan sent it back, for ever. Without change 3, two of the 150 clusters do not end in 600 rounds.
  With one step at a time, continuing only the groups that had begun was not enough, nor was merging each group's moves as well.
- **Counting the optional moves behind a repair as in progress.** Their hosts then seemed to be peers already: 35 peers.

## A replica that accepted no proposal

The run with 10,000 hosts ([control traffic](control-traffic.md)) failed because one replica accepted no proposal for 60 s. The
same symptom appeared with 60 hosts, in three of seven runs, once the test proposed on every replica while a set was dissolved.
The replica had moved away, and its host had deleted it. The last status of a stopped replica always had `Removed` false, so a
caller that retried until `Removed` never ended. Now the deletion sets it. The large run logged no status, so it is not proven
that it had this cause.

## Cost of planning

A plan for 10,000 hosts and 100,000 groups takes 0.2 to 1.1 s. Making the planner itself incremental was not tried. Instead the job
follows a plan while the catalog changes only by that plan's own steps, and plans again at most every 15 µs for each group.
It still compares all records with their previous copies, by pointer. About 1 in 4,000 random clusters needs a second plan.

## Left out

Clusters of up to 16 hosts are placed replica by replica as before. Four shares cannot balance them: six hosts need six sets.

## The preference for peers is removed

A share that had no voter set to follow preferred a host that shared most groups with its voters. A planted defect that
switched this off had begun to survive. Over 30 layouts (22 to 120 hosts; no, three and four zones; five voters, or three and five;
four seeds each), a quarter of the hosts died one after another:

| | Mean peers of a host afterwards | Moves |
|---|---|---|
| With the preference | 3.60 | 4,128 |
| Without | 3.58 | 4,145 |

Disjoint sets are chosen before shares are placed, so the preference had nothing left to gain.
