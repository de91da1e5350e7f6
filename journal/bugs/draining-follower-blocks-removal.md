# A dead voter could not be removed while a follower drained

Found by a model that reviewed the code for siblings of [another bug](draining-sole-voter-blocks-promotion.md). `RemoveMember` timed out.

**Cause.** A change of voters needs a healthy quorum of the new voters. A frame reports the same priority for a drain and for a failed
disk, and counting a failed disk would begin a joint membership that cannot commit.

**Fix.** An ineligible host whose disk works says so in its heartbeat responses. The leader counts it, as it counts itself, only if the
current voters have no healthy quorum. `CheckSafeToStop` does not use this rule.

**Cost.** One optional byte in `HeartbeatResponse`. Earlier releases ignore it and do not send it, so the leader and the follower must both be upgraded.

**Tests.** `TestDeadVoterIsRemovedWhileAFollowerDrains`. `TestDrainingFollowerWithAStalledDiskAllowsNoRemoval` and
`TestHealthyVoterIsNotRemovedWhileAFollowerDrains` guard the limits.
