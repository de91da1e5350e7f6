# Three assumptions of the models that no host can check (open)

Shown on real processes by a model that tested the known limits. Each loses acknowledged writes. In each, the hosts that act see
the same disks and messages as in a run in which they must serve.

| The run that loses data | The run that looks the same | Test, expected to fail |
|---|---|---|
| Hosts that a rebuild named as lost return behind a partition, with a majority of a group | They restart after a power loss, and the other host is down | `TestLostHostsThatReturnBehindAPartitionServeNothing` |
| A voter is rolled back to its enrolled, empty replica, and the only witness of its entries is down | It has been off since it enrolled, and one of three voters is down | `TestRollbackToAnEnrolledReplicaLosesNoCommittedEntry` |
| An empty host meets the sole voter of a retired cluster with the same cluster id, and no host of the current one | A member's disk was replaced, and the other hosts are down | `TestEmptyHostDoesNotJoinTheSoleVoterOfARetiredCluster` |

What can be told apart is fixed: [a restore with short `Peers`](bug-fill-takes-empty-directory.md), and
[a lost host that has once been refused](bug-excluded-host-serves.md).

Considered, and not tried: an empty host could take its incarnation only from the catalog. That covers the third row unless the retired
host was the catalog's sole voter too. But `recover` needs emptied hosts to join a sole voter while the catalog has no majority.
