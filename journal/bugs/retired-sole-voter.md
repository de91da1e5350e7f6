# An empty host joined the sole voter of a retired cluster

Found on real processes by a model that tested the known limits. The host served the retired cluster's data, and acknowledged writes
that the current cluster never got.

**Cause.** A heartbeat of any leader gave an empty host its incarnation unless a running peer had another. A sole voter leads without
any other host, so the silence of the current cluster counted as consent.

**First fix.** A heartbeat counted only from the catalog, beside a second peer with the same incarnation, or if every known peer
answered. Two retired hosts, or one whose catalog had been rebuilt, still captured an empty host.

**Fix.** `Peers` is the only fact that an empty host has from its operator, so it decides. Once some group has a quorum, and no running
peer has another incarnation, the host joins in these cases:

| Evidence | Needed for |
|---|---|
| More than half of the other hosts in `Peers` answer with that incarnation, or all answer | A replaced disk without the catalog |
| The catalog serves, or a second host has the incarnation; and the cluster has declared none of the silent `Peers` lost | A seed that is emptied while another of three is down or decommissioned; a replaced disk in a healthy group while most hosts are down |
| The same, and as many hosts answer as silent `Peers` are lost, but at least two | The same after `declare-lost` of that seed, and new hosts after a recovery |
| An invitation, from [a call that adds the host](sole-voter-cannot-add-empty-host.md) or from the run that checks a recovery | Every other case |

Empty peers do not count towards the first row's majority: three empty hosts would otherwise join one retired sole voter, which the first
fix refused. An invitation is not stored, or a retired volume would repeat it. Of more than 32 `Peers`, the host's usual sample counts.

Wrong guess: *a majority of `Peers` suffices.* Emptied hosts then joined one host with data although no group had a leader, and three tests
of `init` and of wiped voters failed.

Wrong guess: *without the catalog, only a majority of `Peers` may count.* That kept two retired hosts from capturing an empty one, but a replaced
disk then waited for `members add` beside the healthy majority of its group, and four tests of availability failed. The empty host receives the same
messages in both cases. Only the capture needs an operator's mistake, so the host joins, and [halts](init-on-an-isolated-host.md) if most of its
`Peers` then answer for another cluster.

**Cost.** An empty host waits for `members add` if it reaches only one host with data, another of its `Peers` is silent, and the catalog is down or has
declared that one lost. No fix can remove that wait: the empty host and the sole voter have the same disks and messages in
`TestEmptiedMemberRejoinsASoleVoterByItself`, which is expected to fail, and in `TestEmptyHostDoesNotJoinTheSoleVoterOfARetiredCluster`.

**Tests.** `test/integration/retired_cluster_test.go`.

**Rejected.** Taking the incarnation only from the catalog would make every membership change for an empty host depend on it. Always
waiting for all peers would keep a disk from being replaced while any host is down.
Remembering a peer with another incarnation after it has stopped would keep the host out once the retired one is stopped.

**Outside the fault model.** A retired cluster that meets a row above is what `Peers` names. The hosts of the current cluster then refuse the
captured host, and both sides keep their data.

**A race in that fix.** A rebuilt catalog had its declarations of loss at once, but its host's registry got them only with the first answer. A
host that stopped in between told an empty host after its restart that none was lost, and so captured it in 6 to 26% of the test's runs. The
registry now stores them in the write that ends the rebuild: 0 of 600 runs.
