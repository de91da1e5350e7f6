# A killed start made the next one discard the only durable copy of a frame

- **Found by:** a model that tested the log, on real processes. Release 0.5.0 loses the command too.
- **Symptom:** With `SealEveryWrite`, each host restored its damaged last frame, and was killed before it synced that. The next start lost power
  after the marker's advance, and its own rewrite was damaged. The committed command was lost, although no copy was damaged.
- **Cause:** The second start read the unsynced rewrite from the page cache. It had therefore restored nothing, and made no new copy before its marker superseded the old one.
  For the same reason, damage to the rewrite of any ordinary start was reported instead of repaired.
- **Fix:** A start copies the frames that it rewrites whenever they have a copy, wherever it has read them.
- **Cost:** One more synced write in most starts, of twice the last frame's size. No running host is affected.
- **Tests:** `TestFrameThatAKilledStartHasRestoredKeepsACopy` and `TestLastFrameKeepsACopyThroughStarts`.
- **Rejected on paper:** Copying only a frame that is not proved durable leaves the second symptom. Copying every last frame would write up to 2 GiB for one that never had a copy.
- **Also read for this mistake, without a find:** A start syncs the directory before it trusts the marker or the metadata. Several restored frames are synced before they are listed.
  Patches stay in the metadata until they are synced. An unsynced seal is true, because it follows its frame's sync.
