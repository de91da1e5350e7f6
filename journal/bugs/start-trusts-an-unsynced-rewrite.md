# A start on a full volume relied on a rewrite that was not durable

**Found by** a model that fixed the log, in one of 8,000 seeds of an enumeration of interrupted starts.

**How it showed.** A start is killed between its rewrite of the last frame and the sync. The next start finds the volume full, and completes. After a power loss the log is reported as damaged,
although no byte was: `only a superseded write of frame 4 is valid`.

**Cause.** On a full volume a start [omits the rewrite of a durable frame](start-overwrites-a-durable-frame.md). It compared only frame numbers, so the proof for the original also counted
for the rewrite, which was in the page cache alone. The progress marker then named that write, and the next frame continued its checksum.

**Fix.** A seal, a marker, a copy or a later header proves no write to a later segment than its own. The start overwrites such a write in place, which is safe because the original remains.

**Cost.** One synced write in such a start.

**Test.** `TestOpenOnAFullVolumeSyncsTheRewriteOfAnInterruptedStart`.
