# A member that was down made a database group drop log that others needed

- **Found by:** a model that tested the fix of [a postponed compaction](postponed-compaction-drops-retention.md).
- **Symptom:** While a member was down, an active reader that was 40 MB behind got `ErrCompacted`. In a test, a second member that was
  16 MiB behind needed a snapshot.
- **Cause:** At the limit for the absent member, `retainLogForMembers` extended the compaction to the latest checkpoint, whoever needed the
  added range. Until the earlier fix, the stream's retention did not count that range, which hid the loss.
- **Fix:** If a reader or a member is in that range, the compaction is not extended. The next one covers the range, with its own limit, and
  waits only for those.
- **Rejected:** Never extending. The absent member would then hold twice its limit, in entries that it cannot use.
- **Cost:** That range stays on disk until they have passed it, or until the log has grown by the limit again. Not if space is scarce.
- **Followers** at first knew only the lowest progress of all members, so a new leader had dropped the range. The leader's notice now
  [lists the lagging members](../compaction-index.md) (`TestLaggingMemberNeedsNoSnapshotFromANewLeaderWhileAnotherIsDown`).
- **Tests:** `TestLaggingReaderKeepsItsLogWhileAMemberIsDown`, `TestLaggingMemberNeedsNoSnapshotWhileAnotherIsDown`.
