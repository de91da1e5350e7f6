# Three assumptions of the models that no host can check (open)

Shown on real processes by a model that tested the known limits. Each loses acknowledged writes. In each, the hosts that act see
the same disks and messages as in a run in which they must serve.

| The run that loses data | The run that looks the same | Test |
|---|---|---|
| Hosts that a rebuild named as lost return behind a partition, with a majority of a group | They restart after a power loss, and the other host is down | `TestLostHostsOfARebuildStopAndKeepTheirDataOnceTheyAreRefused` |
| A voter is rolled back to its enrolled, empty replica, and the only witness of its entries is down | It has been off since it enrolled, and one of three voters is down | `TestRollbackToAnEnrolledReplicaHaltsOneSideAndDeletesNothing` |
| An empty host meets a retired cluster with the same cluster id whose catalog serves, or two of its hosts, and no host of the current one | A member's disk was replaced, and the other hosts are down | `TestEmptyHostDoesNotJoinARetiredClusterWhoseCatalogServes` |

What can be told apart is fixed: [a restore with short `Peers`](fill-takes-empty-directory.md), [a retired sole voter](retired-sole-voter.md), and
[a lost host that has once been refused](excluded-host-serves.md).
