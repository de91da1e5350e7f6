# Damage at the end of the log was taken for a torn tail

- **Found by** the design of recovery ([wal-recovery.md](../wal-recovery.md)), and confirmed on real processes by a model.
- **Symptom.** After a crash, damage to the last synced frame, or the truncation of a file that `Write` had extended, lost
  acknowledged entries without a report, unless a peer witnessed them or the progress marker covered them.
- **Cause.** Nothing was written between a frame's sync and its acknowledgement, so a damaged frame equaled a torn one.
- **Fix for a kill.** The frame's number goes to the file `seal` before the acknowledgement. The page cache keeps it through any end of the
  process, so that needs no sync.
- **Fix for a power loss.** The frame is written to its segment and to `frame-copies` at the same time, and acknowledged when both are durable.
  Recovery takes an invalid last frame from its copy. It need not know whether the frame was torn or damaged: completing a torn write is correct too.
  A frame without a copy (above 1 MiB, staged, or short of space) syncs its seal instead, so its damage is reported.
- **Limit.** A power loss followed by damage to the frame *and* to its copy, in another file, still looks like a torn write. A synced seal has
  the same limit. A frame that is proved durable [is taken from its copy too](sealed-frame-is-not-taken-from-its-copy.md).

**Cost.** Frames of up to 1 MiB are written twice, with twice the syncs, and the file takes up to 3 MiB. Medians of three alternating
runs of `BenchmarkWrite`, in µs, on ext4 on a heavily loaded machine:

| Design | 15 entries | CPU | 1,000 entries | CPU |
|---|---|---|---|---|
| Unsynced seal, which has the bug | 289, 335, 389 | 172–213 | 973, 1286, 1170 | 775–894 |
| Every seal synced | 602, 588, 849 | 353–447 | 1883, 1618, 2298 | 1005–1145 |
| **Concurrent copy** | 456, 504, 606 | 337–445 | 1377, 1417, 1505 | 1025–1052 |

A disk that is limited by its bandwidth, or that serializes syncs, gains nothing from the overlap.

| Option | Result |
|---|---|
| Record each extension in the metadata | Rejected on paper. It takes three syncs and a descriptor, and `Write` would wait for `Maintain` |
| Report every invalid last frame as a loss | Rejected on paper. A power loss on a majority would stop every group |
| Withhold votes after dropping a last frame | Rejected on paper. All of A, B and C lose power, A stays down, and C lacks A's last entry. If B's frame was torn, B and C must elect a leader. If it was acknowledged and then damaged, they must not. Their disks are equal in both runs |
| Sync every seal | Built twice. It doubles the disk time of every commit: `TestBurstOnSlowDisksCommitsWhole` and `TestRetriedBatchIsAdmittedAfterCongestion` failed |
| Sync the seal whenever `startWrite` takes a replica's write | Passed those tests, but leaves out the batches that hold only records of `TakeBatchWrite` |
| Sync the seals of sole voters and of extensions | The first fix, now replaced. It left three voters exposed. With syncs of 50 ms, a renewal behind a burst took 2.5 to 3 s against a limit of 2 s, and two tests had to exempt the seal from their delay. Both delay every sync again |
| Let the next frame be the seal | Rejected on paper. It saves syncs, but each acknowledgement still waits for two in a row |
| Overlap the syncs of frame and seal | Rejected on paper. A seal could become durable beside a torn frame, so a plain power loss would be reported as damage |
| Put the copy behind the frame, in one write | Rejected on paper. One bad range would take both, and the log would double |
| Put the copies into `seal` | Built. Seals must be buffered, so entries were written without `O_DSYNC`, which `TestDefaultFilesystemWritesLogWithDSync` refuses |
| Seal the frames of `WriteAtomically` | Failed its test: their files are not listed yet, so a crash reported a loss |

**Wrong guess:** that a valid body checksum makes a copy valid. In 1 of 100 seeds, such a copy had a record that failed its own checksum.
A retry overwrites the copy with bytes that differ only in those checksums, and such differences can cancel out in a CRC. Recovery verifies each record too.

**Tests.** `TestOneOfThreeVotersRestoresItsDamagedLastFrameAfterAPowerLoss`, `TestSoleVoterRestoresItsDamagedLastFrameAfterAPowerLoss`,
`TestDamageToTheLastFrameIsRestoredOrReportedAfterAKill`, `TestTruncatedExtensionOfASegmentIsReported`, and those in `wal/frame_copy_test.go`.
