# Damage at the end of the log was taken for a torn tail (partly open)

- **Found by** the design of recovery ([wal-recovery.md](wal-recovery.md)), and confirmed on real processes by a model.
- **Symptom.** After a crash, damage to the last synced frame, or the truncation of a file that `Write` had extended, lost
  acknowledged entries without a report, unless a peer witnessed them or the progress marker covered them.
- **Cause.** Nothing was written between a frame's sync and its acknowledgement, so a damaged frame equaled a torn one.
- **Fix.** The frame's number now goes to the file `seal` before the acknowledgement. The page cache keeps it through any end of the
  process, so that needs no sync. A frame that extends its file also syncs its seal.
- **Cost.** One buffered write for each batch, one descriptor, and a second sync for a batch that no spare file can hold.

| Option | Result |
|---|---|
| Record each extension in the metadata | Rejected on paper. It takes three syncs and a descriptor, and `Write` would wait for `Maintain` |
| Report every invalid last frame as a loss | Rejected on paper. A power loss on a majority would stop every group |
| Sync every seal | Not done. It closes the remaining case, but doubles the syncs of every commit |
| Seal the frames of `WriteAtomically` | Failed its test: their files are not listed yet, so a crash reported a loss |

**What remains.** The machine loses power before the seal, the marker or another frame reaches the disk, and that one frame is then
damaged. The disk equals that of a run in which power failed during the write, where the host must keep its vote. Only a second
sync before each acknowledgement separates the two.

**Tests.** `TestDamageToTheLastFrameIsReportedAfterAKill`, `TestTruncatedExtensionOfASegmentIsReported`. Expected to fail:
`TestDamageToTheLastFrameIsReportedAfterAPowerLoss`.
