# A removed replica with a damaged snapshot kept its finished calls

- **Found by** the simulator, with seed 91042487 at fd99a5c.
- **Symptom.** Calls that had timed out stayed in the loop's memory until the group was stopped.
- **Cause.** A committed call is kept until its entry is applied. That needs a new snapshot, which no leader sends to a removed replica.
- **Fix.** A removed replica that finds damage ends its calls with `ErrRemoved`, as one without its database's state does.
- **Cost.** None.
- **Tests.** `TestRemovedReplicaWithADamagedSnapshotReleasesItsCalls`, and the simulator's script
  `TestRegression_RemovedReplicaWithADamagedSnapshotReleasesItsCalls`.
