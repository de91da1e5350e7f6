# The log's frame buffer outlasted a relocation

`TestF01FlapsLeaveNothingBehind` failed once on a busy machine, with a growth of 603 KB against 524.

## Cause

Heap profiles gave two parts. The ids of the terms since the last compaction add 110 KB to the earlier 245. The frame buffers
added 90 to 140 KB, depending on the size of a relocated piece, and may keep 256 KiB each. The failing run had no profile, so that
it was this part is an inference.

## Fix

The periodic maintenance frees a frame buffer that is over four times the last frame. The growth was then 236 to 249 KB in
24 runs, against 321 to 409 in 48 before.

**Cost.** At most one allocation a second.

**Test.** `TestF01FlapsLeaveNothingBehind`, unchanged.
