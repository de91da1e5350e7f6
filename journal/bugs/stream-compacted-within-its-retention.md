# `ReadEntries` returned `ErrCompacted` within its retention

Models that tested the clients found the first two cases. [The design](../change-stream.md) had admitted the third.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A large state | The log between two snapshots exceeded `ChangeStreamBytes`, and was dropped whole | Housekeeping marks the log's size, and only the excess is dropped. Between two marks, entries count as equal in size | `TestRetentionKeepsTheEndOfALargeLog` |
| An idle group | The log expired up to the snapshot, but a reader resumes at the last command before it | Expiry stops at that command | `TestReaderOfAnIdleGroupResumesAtItsLastCommand` |
| A restart | The indexes of refused session commands were only in memory | A replica stores them with the record of its own snapshot | `TestRetainedSessionCommandsAreReadableAfterARestart`, `TestReadEntriesYieldsNoDuplicateAfterARestart` |

**Cost.** A few bytes for each snapshot, and one or two for each duplicate in the log.

**Two further causes** were [fixed later](../compaction-index.md): a snapshot without a database did not store the index of its last command
(`TestReaderOfAnIdleGroupResumesAfterARestart`), and a rebuild dropped the log and the records of duplicates
(`TestRetainedSessionCommandsAreReadableAfterARebuild`).
