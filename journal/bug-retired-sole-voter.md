# An empty host joined the sole voter of a retired cluster

Found on real processes by a model that tested the known limits. The host served the retired cluster's data, and acknowledged writes
that the current cluster never got.

**Cause.** A heartbeat of any leader gave an empty host its incarnation unless a running peer had another. A sole voter leads without
any other host, so the silence of the current cluster counted as consent.

**Fix.** The heartbeat of a group other than the catalog counts only if a second peer has shown the same incarnation, or if every
peer that the empty host knows answers. A catalog that serves suffices, as before.

**Cost.** An empty host waits while the catalog has no majority, it reaches only one host with data, and another peer is down.
[A call that adds the host](bug-sole-voter-cannot-add-empty-host.md), starting that peer, with or without data, or rebuilding the catalog ends the wait.

**Tests.** `TestEmptyHostDoesNotJoinTheSoleVoterOfARetiredCluster`, `TestEmptyHostJoinsASoleVoterWithoutTheCatalog`.

**Rejected.** Taking the incarnation only from the catalog would make every membership change for an empty host depend on it. Always
waiting for all peers would keep a disk from being replaced while any host is down.
[What remains](bug-unenforced-assumptions.md) looks like that case.

Three changes were tried for the rest, and dropped:

| An empty host | Result |
|---|---|
| Ignores a second peer with the same incarnation | A replaced disk no longer rejoins its group without the catalog: `TestEmptiedVoterRejoinsTwoVotersWithoutTheCatalog` fails |
| Waits for every peer, even if the catalog serves | The same test fails |
| Remembers a peer with another incarnation after that has stopped | It cannot tell which of the two was retired, so stopping the retired host no longer lets it join: `TestEmptyHostTakesNoIncarnationWhilePeersDisagree` fails |
