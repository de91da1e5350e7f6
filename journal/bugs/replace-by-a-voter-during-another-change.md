# `members replace` by a voter was admitted during another change

- **Found by** a model that tested the fix for [that command without the catalog](replace-by-a-voter-without-catalog.md).
- **Symptom.** With the catalog down and voters 5, 6 and 7, `members replace 6 1` ran during the last step of `members replace 5 1`.
  It exited with 0, and left two voters.
- **Cause.** The check was skipped during any change of members, and read a local status that was not atomic with the change.
- **Fix.** The check counts only the incoming voters of a joint membership, so it needs no exception. The change carries the index of the checked
  membership as its `BaseIndex`, which earlier releases enforce too. If the leader has another membership, the check is repeated after a read barrier.
- **Cost.** A rejected proposal and a read barrier for each concurrent change.
- **Rejected.** Refusing during every change would also refuse the repetition of a replacement in progress.
- **Tests.** `TestReplacementByAVoterIsRefusedDuringAnotherChangeWithoutTheCatalog`, and
  `TestReplacementByAVoterIsRefusedOnAnOutdatedReplicaWithoutTheCatalog`, which lost the voter without the fix.
