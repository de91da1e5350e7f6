# Retired hosts that have met their successor captured an empty host

The [journal](retired-sole-voter.md) admitted that two retired hosts capture an empty one. A model that tried to fix it found this part.

**Symptom.** Two hosts run on the volumes of a retired cluster, and the current cluster refuses them. While the current hosts are down or cut off, an
empty host joins the two, serves their data and acknowledges writes.

**Cause.** The empty host asks which of its silent `Peers` may run a successor. The answer lists only the hosts that were declared lost.

**Fix.** A directory stores the time at which it got its incarnation, and sends that in each handshake. A host flags a peer of another incarnation only if
that peer's directory is the younger one, so the current cluster never flags retired hosts. Any other handshake of the peer clears the flag. An empty host that
hears no majority of its `Peers` asks two members, if two run, and waits while the flagged silent `Peers` are at least as many as the members that run.

**Cost.** About 35 bytes in the registry and in each handshake. A cluster beside which several hosts have run a second `init` counts as the retired one.
If a voter has not met them since they rejoined, and they are down again, an emptied host can wait for `members add`.

**What remains.** Retired hosts that have not met their successor, or that are most of the empty host's `Peers`. A successor that an earlier release has
initialized has no time, and clocks that differ by more than the retired cluster's age reverse the order.

**An earlier fix, which was undone** (b939dd8d). A host stored for each peer whether its last handshake was of another cluster, and listed those with the lost ones.
A model that tested it found two faults:

- The flag stayed set for a host that was emptied and rejoined, as the refusal advises. With three such hosts silent, an emptied voter did not rejoin a healthy majority.
- Empty peers counted for the retired cluster, so two empty hosts were captured where one waited.

**Repairs of that fix that failed.** Both cleared the flag at the handshake of an empty host, and compared the flagged hosts only with those that answer with data.

| A host counts as foreign if | Captures | Stalls |
|---|---|---|
| any answer lists it | none in 10 runs of each test | 10 of 10, if one voter was down while the flagged hosts rejoined |
| every answer lists it | 3 of 3 runs of each test | none in one run |

Only the acceptor of a refused handshake learns the other incarnation, so one retired host listed hosts 1 to 3 and the other none. A current host that has
missed a return, beside one that has seen it, gives the same answers. Telling the dialer too would move the stall to the case in which both have missed it.
A refusal says that two clusters existed, but not which is the successor, nor that the other still exists. The stall hit a healthy majority. The order of the two clusters was the missing fact.

**What rules out the rest.** A new `ClusterID` for each new cluster. Requiring a majority of `Peers` [was tried](retired-sole-voter.md), and stalls too.

**Tests.** `TestEmptyHostDoesNotJoinRetiredHostsThatHaveMetTheirSuccessor`, `TestEmptyPeersAreNoEvidenceForRetiredHosts`. Against the stall:
`TestEmptiedVoterRejoinsAfterRetiredHostsHaveBeenEmptied`, `TestEmptiedVoterRejoinsAfterRetiredHostsHaveBeenReplaced`,
`TestEmptiedVoterRejoinsAfterTheHostsOfALaterClusterHaveRejoined`. Expected to fail: `TestEmptyHostDoesNotJoinRetiredHostsThatHaveNotMetTheirSuccessor`.
