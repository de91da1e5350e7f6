# A start on a full volume overwrote acknowledged frames

**Found by** a model that tested the log, on real processes.

**How it showed.** A sole voter commits 1,100 KiB and is killed. Its volume fills, and the power fails during the first write of the next start. That garbles the entry's only frame.

**Cause.** A start writes the last frames again, because they may be only in the page cache. Short of space, it did so in place.

**Fix.** Short of space, a start leaves a frame alone if the seal or the progress marker names that write, since it is then durable. It overwrites a frame only if that
has a valid copy. Any other frame goes to a new segment, with space from the reserve.

**Cost.** A start fails with `ENOSPC` if the volume is full, the reserve is depleted, and the last frame is unsealed, not named by the seal, and fits into no allocated spare file.
It keeps the data, and succeeds once space is freed.

**Test.** `TestOpenOnAFullVolumeKeepsTheOnlyCopyOfAFrame`.

**Rejected on paper.** Overwriting every frame that the seal does not name. After a kill such a frame was never acknowledged, but after a power loss the seal may be older than the acknowledgement.
