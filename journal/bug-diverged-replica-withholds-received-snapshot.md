# A diverged replica withheld its leader's snapshot

- **Found by** the author of [the earlier fix](bug-diverged-replica-drops-needed-log.md), a model.
- **Symptom.** On a nearly full disk, a diverged replica replaced its log by the leader's snapshot. The leader failed, and the third
  replica could not catch up, so the group stopped.
- **Cause.** The replica did not record that this snapshot was not of its own state.
- **Fix.** The hard state records a snapshot that arrives after the verdict, and the replica supplies that one. A rebuild clears the
  record, and a save from before the verdict cannot replace the snapshot. The flags had no free bit, so it shares that of a destroyed
  group's tombstone, which is never diverged.
- **Cost.** None. The record follows the snapshot by one write; after a crash between the two, the snapshot is withheld.
- **Test.** `TestDivergedReplicaSuppliesASnapshotThatItHasReceivedSince`.
