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
| The catalog serves, and has declared none of the silent `Peers` lost | A seed that is emptied while another of three is down or decommissioned |
| The catalog serves, and more hosts answer than `Peers` are silent | The same after `declare-lost` of that seed, and new hosts after a recovery |
| An invitation, from [a call that adds the host](bug-sole-voter-cannot-add-empty-host.md) or from the run that checks a recovery | Every other case |

Empty peers do not count towards the first row's majority: three empty hosts would otherwise join one retired sole voter, which the first
fix refused. An invitation is not stored, or a retired volume would repeat it. Of more than 32 `Peers`, the host's usual sample counts.

Wrong guess: *a majority of `Peers` suffices.* Emptied hosts then joined one host with data although no group had a leader, and three tests
of `init` and of wiped voters failed.

**Cost.** Without the catalog and without most of its `Peers`, a replaced disk waits for `members add`, even if its group serves.

**Tests.** `test/integration/retired_cluster_test.go`.

**Rejected.** Taking the incarnation only from the catalog would make every membership change for an empty host depend on it. Always
waiting for all peers would keep a disk from being replaced while any host is down.
Remembering a peer with another incarnation after it has stopped would keep the host out once the retired one is stopped.

**Outside the fault model.** A retired cluster that meets a row above is what `Peers` names. The hosts of the current cluster then refuse the
captured host, and both sides keep their data.
