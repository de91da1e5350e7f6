# Retired hosts that had met their successor still captured an empty host (narrowed)

The [journal](retired-sole-voter.md) admitted that two retired hosts capture an empty one. A model that tried to fix it found this part.

**Symptom.** Two hosts run on the volumes of a retired cluster, and the current cluster refuses them. While the current hosts are down or cut off, an
empty host joins the two, serves their data and acknowledges writes.

**Cause.** The empty host asks which of its silent `Peers` may run a successor. The answer listed only the hosts that were declared lost. A refusal for
another incarnation is better evidence, and nothing stored it.

**Fix.** A host stores for each known peer whether its last handshake with data was of another cluster, and lists those with the lost ones. The existing rule
then applies: the empty host waits for `members add` unless at least two hosts answer, and as many as are listed.

**Cost.** The evidence is symmetric. If most of an empty host's `Peers` last ran on retired volumes and are now silent, it waits beside the current
cluster too, until they return, are decommissioned, or `members add` invites it.

**What remains.** Retired hosts that have never met their successor, or that are at least as many as the hosts that they have met in it. The empty host then has the same
disk, flags and messages as a replaced disk beside a healthy majority, which must rejoin. Requiring a majority of `Peers`
[was tried](retired-sole-voter.md), and stalls that case. A new `ClusterID` for each new cluster rules it out.

**Tests.** `TestEmptyHostDoesNotJoinRetiredHostsThatHaveMetTheirSuccessor`, `TestEmptiedVoterRejoinsAfterRetiredHostsHaveBeenReplaced`.
Expected to fail: `TestEmptyHostDoesNotJoinRetiredHostsThatHaveNotMetTheirSuccessor`.
