# A diverged replica withholds its leader's snapshot

- **Found by** the author of [the earlier fix](diverged-replica-drops-needed-log.md), a model.
- **Symptom.** On a nearly full disk, a diverged replica replaced its log by the leader's snapshot. The leader failed, and the third
  replica could not catch up, so the group stopped.
- **Cause.** A diverged replica supplies no snapshot, as the documentation promises.
- **Attempt, undone.** In 22750de the hard state recorded a snapshot that had arrived after the verdict, and the replica supplied that one.
  The group then continued. A model that reviewed it found that this weakens the promise. A received snapshot is also not certain to be
  correct, because a leader [can send one unchecked](slow-hash-lets-wrong-state-spread.md), and a halted replica never hashes it.
- **Format.** The record shared flag 128 with a destroyed group's tombstone. No release wrote it. fd99a5c ignores that flag, and clears it
  with the next hard state.
- **Fix.** The snapshot records that it arrived after the verdict, and whether it [was confirmed](../confirmed-snapshots.md). The replica
  supplies only such a snapshot. The receiver gets what the leader would have sent it, and an unconfirmed copy adds no vote to its source.
- **Tests.** `TestGroupCommitsWhileOnlyADivergedReplicaHasItsSnapshot`. `TestDisputedLeaderSendsItsConfirmedSnapshot` checks that a
  diverged replica withholds its own.
