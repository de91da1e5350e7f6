# The frame that a start had restored had no copy

**Found by** a model that tested the log, on real processes. Release 0.5.0 has it too.

**How it showed.** Three hosts with `SealEveryWrite` restore their damaged last frame from its copy. The power fails again before the next frame, and the restored frame is damaged on each. The command is lost.

**Cause.** The start wrote the frame again without a copy. The progress marker then superseded the old copy, and the new seed invalidated it.

**Fix.** Before it advances the marker, the start copies the restored frames in one write that overwrites no valid copy. It holds them twice: under the old seed, which is in force until
the metadata is replaced, and under the new one. The run's first copy leaves that range alone.

**Cost.** One more synced write in a start that restores a frame.

**Test.** `TestRestoredFramesAreRestoredAgain`.

**Rejected on paper.** A copy under the new seed alone leaves the frame without one between the marker's advance and the seed's renewal. Renewing the seed first would invalidate the seals before the marker replaces them.
Copying at every start adds a sync to each, although the original of the frame remains there. [That was wrong](killed-start-loses-a-restored-frame.md).

## The second of two restored frames

If a start restored two frames, and the second one was damaged again before this write had ended, its old copy no longer continued the rewritten first one.
It was ignored, and its entries were lost silently.

**Fix.** If the last valid frame has the records of a copy from an earlier segment, recovery continues with the copies that follow that one. It does so only while the progress marker
is before the rewrite: the start has then not completed, so nothing else was written under the next frame number.

**Test.** `TestDamageToTheSecondRestoredFrameBeforeItsCopyIsRepaired`.

**Failed attempt.** Reporting damage for a valid copy of the next frame that continues nothing. `TestErrorsAndRestartsKeepWrittenBatches` then reported a loss without damage: a start can
rewrite the last frame and leave such a copy, probably after it could not read that.

**Rejected on paper.** Writing the new copies before the rewritten frames are listed. A torn write of those would leave a later copy of the first frame that the second does not continue.
