# A start panicked when it restored a frame of a retired segment

- **Found by:** a model that enumerated damage to the last writes of the log.
- **Symptom:** `wal.Open` panicked at every start, if three or more last frames were damaged, all had copies, and the last one had retired the segment of the first. Nothing was lost.
- **Cause:** Each restored frame counts as a segment. Recovery replays only those that the last frame needs, but `resumeLog` removed one from the index for every restored frame.
- **Fix:** It removes at most all. The unneeded frames are written again with the others, and retired by the next frame.
- **Test:** `TestLastFramesAreRestoredAlthoughTheyRetireTheSegmentOfTheFirst`.
