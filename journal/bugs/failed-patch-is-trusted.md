# A start trusted a repair whose sync had failed

**Found by** a model that tested the log, on real processes with a model of the page cache. It came with [the patches](copy-is-ignored-before-a-valid-frame.md), and was never released.

**How it showed.** A start overwrites a damaged frame with its copy, and the sync fails. The next start succeeds. After a later power loss the frame is damaged again, and a sole voter keeps 1 of 22 commands.

**Cause.** The second start read the patch from the page cache, where a failed sync leaves it marked clean. It found no gap, wrote nothing, and invalidated the copy with a new seed.

**Fix.** A start lists its patches in the metadata before it writes them. Every start repeats the listed ones from their copies. The update that renews the seed clears the list.

**Cost.** One more update of the metadata in a start that repairs a frame.

**Test.** `TestPatchWhoseSyncHasFailedIsWrittenAgain`.

**Rejected on paper.** Overwriting every frame that has a copy at every start: it needs no field, but each start would write to intact acknowledged frames.
Storing the list before the detected loss: replacing the metadata file erases the evidence that this file was a copy.
