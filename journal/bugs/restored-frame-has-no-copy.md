# The frame that a start had restored had no copy

**Found by** a model that tested the log, on real processes. Release 0.5.0 has it too.

**How it showed.** Three hosts with `SealEveryWrite` restore their damaged last frame from its copy. The power fails again before the next frame, and the restored frame is damaged on each. The command is lost.

**Cause.** The start wrote the frame again without a copy. The progress marker then superseded the old copy, and the new seed invalidated it.

**Fix.** Before it advances the marker, the start copies the restored frames in one write that overwrites no valid copy. It holds them twice: under the old seed, which is in force until
the metadata is replaced, and under the new one. The run's first copy leaves that range alone.

**Cost.** One more synced write in a start that restores a frame.

**Test.** `TestRestoredFramesAreRestoredAgain`.

**Rejected on paper.** A copy under the new seed alone leaves the frame without one between the marker's advance and the seed's renewal. Renewing the seed first would invalidate the seals before the marker replaces them.
Copying at every start adds a sync to each, although the original of the frame remains there.

**Open.** If a start restores two frames, and the second one is damaged again before this write has ended, its old copy no longer continues the rewritten first one.
It is ignored, and its entries are lost silently: `TestDamageToTheSecondRestoredFrameBeforeItsCopyIsRepairedOrReported` is expected to fail.

**Failed attempt.** Reporting damage for a valid copy of the next frame that continues nothing. `TestErrorsAndRestartsKeepWrittenBatches` then reported a loss without damage: a start can
rewrite the last frame and leave such a copy, probably after it could not read that. Recovery would have to recognize the rewritten frame's records in its old copy, and restore the old chain.
