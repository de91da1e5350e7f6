# `ReadEntries` returned `ErrCompacted` within its retention

Models that tested the clients found the first two cases. [The design](../change-stream.md) had admitted the third.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A large state | The log between two snapshots exceeded `ChangeStreamBytes`, and was dropped whole | Housekeeping marks the log's size, and only the excess is dropped. Between two marks, entries count as equal in size | `TestRetentionKeepsTheEndOfALargeLog` |
| An idle group | The log expired up to the snapshot, but a reader resumes at the last command before it | Expiry stops at that command | `TestReaderOfAnIdleGroupResumesAtItsLastCommand` |
| A restart | The indexes of refused session commands were only in memory | A replica stores them with the record of its own snapshot | `TestRetainedSessionCommandsAreReadableAfterARestart`, `TestReadEntriesYieldsNoDuplicateAfterARestart` |

**Cost.** A few bytes for each snapshot, and one or two for each duplicate in the log.

**What remains.** Without a database, the index of the last command is not stored. So a replica that restarts while its group stays idle
lets the log expire up to its snapshot. Expected to fail: `TestReaderOfAnIdleGroupResumesAfterARestart`.

A leader's snapshot does not say which session commands before it were duplicates, so a replica that restores one cannot yield them.
Expected to fail: `TestRetainedSessionCommandsAreReadableAfterARebuild`.
