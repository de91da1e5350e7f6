# Retired hosts that have met their successor capture an empty host (open; a fix was undone)

The [journal](retired-sole-voter.md) admitted that two retired hosts capture an empty one. A model that tried to fix it found this part.

**Symptom.** Two hosts run on the volumes of a retired cluster, and the current cluster refuses them. While the current hosts are down or cut off, an
empty host joins the two, serves their data and acknowledges writes.

**Cause.** The empty host asks which of its silent `Peers` may run a successor. The answer lists only the hosts that were declared lost.

**The undone fix** (b939dd8d). A host stored for each peer whether its last handshake was of another cluster, and listed those with the lost ones.
A model that tested it found two faults:

- The flag stayed set for a host that was emptied and rejoined, as the refusal advises. With three such hosts silent, an emptied voter did not rejoin a healthy majority.
- Empty peers counted for the retired cluster, so two empty hosts were captured where one waited.

**Repairs that were tried.** Both cleared the flag at the handshake of an empty host, and compared the flagged hosts only with those that answer with data.

| A host counts as foreign if | Captures | Stalls |
|---|---|---|
| any answer lists it | none in 10 runs of each test | 10 of 10, if one voter was down while the flagged hosts rejoined |
| every answer lists it | 3 of 3 runs of each test | none in one run |

Only the acceptor of a refused handshake learns the other incarnation, so one retired host listed hosts 1 to 3 and the other none. A current host that has
missed a return, beside one that has seen it, gives the same answers. Telling the dialer too would move the stall to the case in which both have missed it.
A refusal says that two clusters existed, but not which is the successor, nor that the other still exists. The stall hits a healthy majority, so the fix was undone.

**What rules it out.** A new `ClusterID` for each new cluster. Requiring a majority of `Peers` [was tried](retired-sole-voter.md), and stalls too.

**Tests.** Against the stall: `TestEmptiedVoterRejoinsAfterRetiredHostsHaveBeenEmptied`, `TestEmptiedVoterRejoinsAfterRetiredHostsHaveBeenReplaced`.
Expected to fail: `TestEmptyHostDoesNotJoinRetiredHostsThatHaveMetTheirSuccessor`, `TestEmptyPeersAreNoEvidenceForRetiredHosts`,
`TestEmptyHostDoesNotJoinRetiredHostsThatHaveNotMetTheirSuccessor`.

## A second fix, also undone

babd7933 stored in each directory when it had got its incarnation, so that only the older cluster flagged the other. An empty host then waited for the answers of two members.
A model that tested it on real processes found two faults:

- With one peer paused, an emptied host that listed three of five hosts did not rejoin a healthy majority, in 3 of 4 runs. The discovery did not ask the members for which it waited.
- Retired hosts that had only dialed their successor stored no flag, and captured the empty host in 6 of 8 runs. The refusal would have to carry the time too.

Both look repairable. The stall needs no retired cluster, so it was the worse bug.
