# Damage at the end of the log is taken for a torn tail (open)

- **Found by** the design of recovery ([wal-recovery.md](wal-recovery.md)), and confirmed on real processes by a model.
- **Symptom.** After a crash, damage to the last synced frame, or the truncation of a file that `Write` has extended, loses
  acknowledged entries without a report, unless a peer witnessed them or the progress marker covered them.
- **Cause.** Two runs leave the same bytes. In one, power fails during the write, nothing is acknowledged, and the host must start with its
  vote. In the other, the write is acknowledged, and the same sector or the same extension is lost afterwards.
- **No fix was attempted.** Only a second durable write before each acknowledgement separates the runs: a marker after the frame, which
  doubles the syncs of every commit, or for an extension the file's new size in the metadata, which `Write` avoids today.
- **Tests,** expected to fail: `TestDamageToTheLastSyncedFrameIsReported`, `TestTruncatedExtensionOfASegmentIsReported`.
