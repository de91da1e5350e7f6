# Telling the first start from lost disks

The mechanism below was replaced by [the catalog](catalog.md).

## Problem

There is no bootstrap flag, so initial voters with empty disks must find out whether their group exists. The candidate
asked eight other hosts, and went on after one election timeout (ET) whatever they had said. A group that began on host 1
and grew to three voters formed a second time after one lost disk and a cut: host 1 served linearizable reads from an
empty state and committed its own history. The manual told users to empty `InitialVoters`, which is no fix.

Reading the code for that case showed three more, two of which need no cut at all:

- With over eight other hosts in the address book, eight non-members answered within a round trip, and the group formed
  before the real leader's next heartbeat.
- With an address book that is filled later, there was nobody to ask, with the same result.
- A heartbeat of the real leader only postponed formation. If the leader then went silent, the replica formed the group
  that it had just heard from. An answer that came after the ET was ignored too.

## Options

k is the number of initial voters. The options were compared by counterexample, not by measurement.

| Rule | Verdict |
|---|---|
| Go on after one ET | The bug |
| Fewer than k hosts are silent | Fails with one lost voter. Hosts 1, 2, 3 begin; 4 and 5 replace 2 and 3, which return empty with their old configuration; host 1 loses its disk; a cut separates 1, 2, 3 from 4, 5. Both sides commit. It is now the planted defect "formation tolerates a silent majority" |
| **At most k/2 hosts are silent** | Chosen. A group of at least k voters with a majority of its copies is on more than k/2 hosts, none of them an empty initial voter, so one of them must answer. Creating a group tolerates as many failed hosts as the group will |
| No host is silent | Also covers a group that has shrunk or lost its majority. But one host that is down would block every new group in a small cluster, and some host is always down in a large one |
| A refused connection counts as "no" | Unsafe: after a power loss, the empty hosts may start first |
| Ask the whole address book | 3,000 hosts would open 9 million connections |

The price: three initial voters no longer form while two listed spares are down, because that is exactly what hosts 1, 2
and 3 see in the counterexample. One test of the command relied on the like, with one voter and one absent peer. A retired
host would have blocked new groups until a restart, hence `RemovePeerAddress`.

## The other changes

- Books of up to 32 other hosts are asked whole. From a larger one the sample is the next eight ids, then hosts that share
  a group, then any with a link. A wiped host shares no group yet, but the old members' frames give it links to them.
- The sample is drawn again at each retry, so it follows `SetPeerAddress`.
- Any message with a lineage from a host outside the initial voters is a veto. One from an initial voter is not: it may
  hold entry 1 of an abandoned formation.
- If the query cannot cover every possible member, it lasts ET/2: a redial takes up to ET/10 and a round of heartbeats up
  to 3 ET/10. A single-host cluster pays that once for each new group.
- A blocked query repeats every ET/2 instead of every ET/10, because it draws on the host's budget of election timers.

A member that returns is not harmed by any of this: a query changes nothing on the host that answers, and formation votes
go only to initial voters. If a second group does form, in the cases that `docs/promises.md` lists, it has another
lineage, and replicas that know of a commit drop its messages.

## Tests

The three public tests of a second formation failed before the change, each with a read from an empty state. The simulator
had never wiped a disk in a run with one initial voter, and always left one initial voter its entries; it now needs only
more than k/2 intact copies. The scripts catch all five planted defects of the query, and the first 200 seeds none.

## A tombstone is not a removal

A veto is stored as a tombstone, and so is a group that damage has left without entries. A replica that started with one
reported `Removed` until its leader's first heartbeat, and `WaitReady`, which skips removed replicas, returned at once for
an empty member. The stored flag cannot tell these cases from a deletion.

| Option | Verdict |
|---|---|
| Removed after two ET without a heartbeat | The first fix, and wrong. With the leader away, `WaitReady` and `CheckSafeToStop` returned nil, and `Backup` succeeded without the group |
| Store why the tombstone was made | A deleted replica may still be a member, or be added again, and existing tombstones have no reason |
| **Probe the initial voters and the query's sample every ET, until one confirms the removal** | Chosen. It is how a removed replica with a log finds out |

An empty replica cannot compare the answer with a membership of its own, and in a test a host that had been removed
earlier told a later member that it was none. So only a leader, or a follower that keeps up, gives it that answer. The
price: a host that starts a group which is deleted everywhere, or whose members it does not ask, is not ready.

## A host that knows of its loss

Damage can leave no record of a group, so not even a tombstone. A sole voter then formed the group again and served reads
from an empty state; so did three damaged voters, and a sole voter on a copied, rolled-back or emptied disk. The host had
detected the loss each time.

| Option | Verdict |
|---|---|
| List the groups in the metadata file | Damage, copies and rollbacks affect that file too, and every new group would cost a rewrite |
| Refuse during the run that found the loss | The second start finds an intact log |
| Refuse if the generation is not zero | It never returns to zero, and a copy does not raise it |
| Store the loss; neither campaign nor vote | Safest, but one repaired disk would block every new group of that host until an operator acts |
| **Store the loss; vote, but do not campaign** | Chosen. No message changes, and one initial voter without a loss forms new groups, up to (3 + k)/2 ET later |

A wipe counts for good only for a sole voter: otherwise replacing each disk in turn would block all new groups.
The losses were first a trailing byte of the host state, which broke the rule that no prefix of an encoding decodes.

## Voters that are wiped together

At first a wipe did not count at all among several voters. Three of nine hosts then lost their disks at once, were told so
by their peers, and formed their group again, even while a silent fourth member had its entries.

| Option | Verdict |
|---|---|
| After a wipe, no host may be silent | Covers the silent holder, but not one outside the sample, nor a group without a copy |
| A wipe counts unless another initial voter is its witness | Exact about the order of the wipes, but the witnesses must be stored |
| A wipe counts for a fixed time | A lost group forms when the time is over, or after the next restart |
| **A wipe counts until the host votes again and no replica waits for a formation** | Chosen. A lost group keeps the flag on each of its voters, and a routine replacement clears it with the rebuild |

It also covers most holders outside the sample: a large fleet has many witnesses, and those that share a group contact the
host by themselves. The price: a new group on hosts that were all wiped, and have had no group since, needs `accept-loss`.
What remains is a voter that no reachable peer knew, one that was rebuilt without this group (the program starts it later,
or the voter never received entry 1), and a cluster that loses every disk. A spare that has only answered a query is no
witness: only the candidate asks, and a first frame carries no watermark. Every host could greet its sample at each start;
that is not built.

The first version looked only at running replicas. After a restart, a tick between two calls of `StartGroup` cleared the flag.

The loss was checked only before a campaign. With no other host to query, the first initial voter campaigns as soon as it
starts, learns of its wipe from the frames that bring the votes, and still won. A campaign now ends at that point.

A rollout that replaces each disk and also adds a group leaves the flag on all of its voters, so that group needs
`accept-loss`. An initial voter without a loss could vouch that the group is new, but one that was wiped a moment ago does
not know of its loss yet; that is not built.

A host that may not campaign got no refusals, and so never found out that the other initial voters had removed it. It now
probes them.

## When two groups meet

Messages of another lineage were dropped, but an empty replica has no lineage yet. It kept the commit index of one
lineage's leader for the other's entries of the same term, and installed a snapshot that it had begun to fetch from one
over the log of the other. Both are now checked. Only heartbeats were reported, and the first group, which has lost its
majority, sends none; its probes now are. The second group is not stopped: it cannot tell that it is the second, since a
recovered group meets its old members in the same way.

## Old answers

A blocked query kept its answers for ever, although the group can move to a host that has answered. A test formed a second
group next to a reachable holder. The hosts that have answered are now asked again every 10 ET. Asking them at each retry
would cost up to 64 probes a group each ET while a fleet starts.
