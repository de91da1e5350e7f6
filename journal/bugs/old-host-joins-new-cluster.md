# A host of the previous release joined a new cluster, and then halted or was cut off

Found by a model that tested upgrades. Two hosts of this release and one of 0.5.0 began a cluster. The old host became a voter, and halted at the first
`ProposeOnce` or failed every later handshake.

**Cause.** The first command finalizes a new cluster, whatever its hosts speak. Only a handshake checked the minimum, and the connections were older than that command.

**Fix.**

- `InitCluster` waits while an initial voter runs an older release, and names it. It continues once that host is upgraded.
- The transport's tick closes a connection whose version is below the minimum. A tick also covers a handshake that overlaps the change, which one call at the change would miss.
- A member of the catalog refuses a registration below the minimum before it proposes it. A refusal in `Apply` would make an old replica of the catalog diverge.

**Cost.** One read of the minimum in each tick of the transport.

**What remains.** An old host that is no initial voter, and is connected during `InitCluster`, gets frames for one more tick. In a run it took the incarnation and
stored the minimum, failed every later handshake, and worked once it was upgraded. `InitCluster` does not wait for it: `TestInitWaitsForAnOlderHostThatIsNoInitialVoter` is expected to fail.
A member whose replica lags behind the finalization still proposes its registration.

**Tests.** `TestInitWaitsForAnInitialVoterWithAnOlderProtocolVersion`, `TestRaisedMinimumVersionClosesOnlyOlderConnections`,
`TestMemberRefusesARegistrationBelowTheMinimumProtocolVersion`.
