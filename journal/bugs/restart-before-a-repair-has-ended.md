# A restart just after a repair reported the log as damaged

- **Found by** a model that tested [the earlier fix](repaired-record-fails-the-next-start.md).
- **Symptom.** A host replaced a damaged record with a snapshot, and restarted within seconds. All its replicas lost their votes, and a
  sole voter of another group lost its later entries.
- **Cause.** The damaged segment retires only through further writes. Those waited for a quiet period and for the tick of each second,
  and `Close` abandoned the pass.
- **Fix.** The pass starts with the write of the repair, and waits for no timer. `Close` finishes it. If a damaged record is still
  live, `Close` logs that and leaves the segment, so the next start reports the loss.
- **Cost.** After damage, `Close` may copy the live log once. If that outlasts its timeout, it returns an error.
- **Limit.** A crash during the copy still finds the damage, as one before its detection does. Recovery cannot skip the frame, which
  may also have held another group's vote or truncation.
- **Tests.** `TestRepairedRecordIsNoLossAfterAnImmediateRestart`, `TestCloseDoesNotHideDamageThatWasNotRepaired`.
  Expected to fail: `TestCrashDuringARepairIsNoLoss`.
- **Failed attempt.** To keep the other groups' entries after such a crash, a second replay joined a group's entries if they continued
  across one missing frame in the same term. That passed the test above, but in one seed of `TestBitFlipIsHarmlessOrReported` it
  recovered a log that had never existed. The rule relies on Raft's log matching, which the log does not require of its callers.
- **No repair closes the window.** A crash between the detection and the next durable write leaves the disk of a host that has detected
  nothing. A note in the metadata that names the damaged record would shorten the window to one write, but only for damage within that
  record; it was not built. Only a second copy of each frame would close it.
  The two runs: the invalid record was (a) an entry that a snapshot has since replaced, or (b) a vote or a truncation of another group. Its checksum covers its kind and group, so neither can be trusted.

## A sole voter keeps its entries

After such a crash, every group's log ended at the damaged frame. Other voters supply the rest, but a sole voter lost it.

- **Fix.** A second replay omits only the records that fail their own checksums, or the whole frame if its header does. A group takes the result
  if it has no hole, nothing after a gap rewrites an entry from before it, and at each gap a committed membership made this replica the only
  voter. Such a replica never truncates. This also applies to damage that the host had not detected.
- **Cost.** A start or `inspect` reads a damaged log twice.
- **What remains.** The loss is still reported, so a sole voter needs `recover`. It keeps only the entries before an unreadable one that
  no snapshot has replaced, and only those before a gap of several frames, within which the group may have been deleted and created again.
- **Rejected on paper.** A digest of the index in each frame during the repair would let recovery prove the gap harmless, and keep the votes.
  It helps only from the frame after the repair, and normal replay would have to handle gaps.
- **Tests.** `TestCrashDuringARepairKeepsTheEntriesOfOtherGroups`, whose groups now have sole voters and which crashes after every write of the
  repair; `TestEntriesAreNotJoinedAcrossDamageThatMayHaveReplacedThem`; `TestDamagedFrameLeavesSoleVotersOnlyEntriesOfOneHistory`.

**A gap in the model.** `TestDamagedFrameLeavesSoleVotersOnlyEntriesOfOneHistory` failed for 3 of 40 seeds. Its model lacked the real state between a
snapshot record and the compaction record of the same batch. With that state, 60 seeds pass.
