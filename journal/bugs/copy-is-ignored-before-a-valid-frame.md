# The copy of a damaged frame was ignored before a valid frame

**Found by** a model that tested the log, on real processes.

**How it showed.** Three hosts with `SealEveryWrite` lose power while their next frame is on the disk and its copy is not. One bit of the last
acknowledged frame is flipped on each. All report damage although that frame's copy is intact, and `recover` loses its entry.

**Cause.** Copies could only replace the end of the log, so they had to reach the last valid frame. They were also ignored if the header of a
later, torn copy was valid, and if the damaged frame was at either end of a segment.

**Fix.** A valid frame holds its predecessor's checksum, which identifies that frame's copy. Recovery lays the copy over the damaged bytes and
replays the log again; a start then writes it there. That replaces the rule that copies may stand for the valid frames behind a gap.
Copies that do not reach the latest possible write are now used too, and the damage is still reported.

**Cost.** None without damage. With it, a start reads the log twice.

**Tests.** `TestFrameBeforeValidOnesIsRestoredThroughAPowerLossAtEveryStep`, `TestLastAcknowledgedFrameIsKeptWhateverRemainsOfTheNextWrite`.
`TestDamageAfterCrashIsReported` now destroys the copies for every frame, since an older copy repaired one of them.

**Rejected on paper.** Rewriting the copy and all frames behind it, as a start does with the last frame: each takes a segment file, and hundreds of
unsealed frames may follow. Reporting no damage when the next frame and its copy are both invalid: that write is probably torn, but the report is a protection that exists.
