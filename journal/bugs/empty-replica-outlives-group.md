# Replicas outlived their group or their membership

Found by a model that tested the catalog. An empty replica kept running after its group was destroyed, kept its host unready, and got no
`OnDeleted`. `members prune` skipped a removed replica that had not been started after a restart.

**Cause.** The agent deleted only by lineage, which an empty replica lacks. `prune` looked only at running replicas.

**Fix.** A leaderless empty replica is stopped if it was listed in, or has heard from, a group whose id has since been destroyed. One with
`InitialVoters` stays, because a program without `OnUnknownGroup` needs it for the next group with that id. `prune` also tries each stopped
replica with `Host.DeleteStoppedIfRemoved`, for which the loop checks the removal.

**Cost.** One more public method. The empty replica ends 2 ET after it has lost its leader.

**Tests.** `TestEmptyReplicaOfALostGroupEndsWithItsDestruction`, `TestOutdatedMemberLeavesNoEmptyReplicaOnAnotherHost`,
`TestPruneDeletesAStoppedReplicaOnlyIfItIsRemoved` and `TestStoppedReplicaIsDeletedOnlyIfItIsRemoved`.
