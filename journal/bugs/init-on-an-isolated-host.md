# `init` on an emptied host that is cut off begins a second cluster (outside the fault model)

Known from [inventory.md](../inventory.md), and reproduced by a model that tested the known limits.

**Symptom.** The first host of a grown cluster has only itself in `Peers`. It is emptied and cut off, and `init` succeeds. Both sides commit.

**Why no fix exists.** Two runs: (a) a new cluster of one host; (b) this one. In both, the host has an empty directory, the same flags,
and receives no packet. In (a) `init` must succeed, and in (b) it must not. The other hosts see only that a minority is silent.

After the network heals, the hosts refuse each other for their incarnations and log it. Halting at every such refusal is wrong, because a retired host
that dials a healthy cluster causes one too. So a host halts its replicas only if it was empty at the start of this run, and more hosts of one other
incarnation have reached it than its own cluster has had, or more than half of its `Peers` have answered only for that one. It deletes nothing.
The halt is stored, because a supervisor's restart would otherwise let the second cluster serve again. `adopt --confirm` ends it.
A `remote` client compares the incarnation, so it never fails over to the second cluster.

**What can be told apart** is fixed: [any host of `Peers` that answers](init-misses-initialized-peers.md), and
[a cluster that starts during the call](init-reports-another-clusters-start.md).

**Tests.** `TestEmptiedHostThatWasInitializedAgainHaltsWhenItsClusterReachesIt`, `TestClientRefusesASecondClusterWithTheSameID`.
