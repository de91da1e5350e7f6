# `Stop` and `StartGroup` dropped the change stream's retained log

- **Found by** a model that tested the core.
- **Symptom.** After a restart of the group, a reader that was 200 KB behind got `ErrCompacted`.
- **Cause.** A new run reset the retention's byte count but not the log's, so the first span was charged with everything that the
  group had appended since `Open`.
- **Fix.** The retention belongs to the log: it outlives a run, and the deletion of the log resets it.
- **Cost.** None.
- **Test.** `TestRetentionSurvivesARestartOfTheGroup`.
