# The copy of a segment's only frame is ignored (open)

Found by a model that tested the log. A frame was alone in its segment, the power failed while the next frame was on the disk and its copy was not, and a bit
of the first frame's header was flipped. Its copy was intact, but all three hosts reported `frames are missing or invalid`, in 3 of 3 runs. After
`recover --accept-loss` the command was gone in 2 of them. With the bit in the body, all hosts repaired the frame.

**Cause,** by reading. A patch needs the frame's file. `findFileOf` finds that by another valid frame of the segment, or by the frame's own header. Neither exists, so the copy is dropped.

**Tried.** Nothing was built. Such a frame has offset 0, so a start could write it to an unused file under its segment number.

**Test.** `TestOnlyFrameOfASegmentIsRestoredFromItsCopy` is expected to fail for the header, and passes for the body.
