# A restore lowered the terms of an id that had been re-created often (narrowed)

Found on real processes by a model that checked the arguments about fencing tokens.

**Symptom.** A group is created and destroyed sixty times in six seconds. After a backup and `restore --trust-clock`, its next term is 52 million below its last.

**Cause.** Each re-creation adds a million to the term, which is a second of the clock. The backup listed the destroyed id without its term.

**Fix.** The backup's header has the highest term of the catalog's records, in an ignorable field. The restore gives the omitted ids a higher one.

**A failed attempt.** The first fix raised the restore's [bound](later-group-lowers-terms.md) for all ids. That advances with the clock, so one id's lead became a permanent lead of every
later group. A second `restore --trust-clock` then lowered a new group's term by 10 million. A model showed that on real processes.

**What remains.** Re-creations after the backup, a backup by release 0.5.0, and one without a catalog or without a list of the omitted ids.

**Tests.** `TestRestoreExceedsTheTermsOfADestroyedGroup`, `TestSecondRestoreExceedsTheTermsOfAGroupThatNoBackupHas`. Expected to fail: `TestRestoreExceedsTheTermsOfRecreationsAfterTheBackup`.
