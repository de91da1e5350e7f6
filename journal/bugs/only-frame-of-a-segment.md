# The copy of a segment's only frame was ignored

**Found by** a model that tested the log.

**How it showed.** A frame was alone in its segment, the power failed while the next frame was on the disk and its copy was not, and a bit
of the first frame's header was flipped. Its copy was intact, but all three hosts reported `frames are missing or invalid`, in 3 of 3 runs. After
`recover --accept-loss` the command was gone in 2 of them. With the bit in the body, all hosts repaired the frame.

**Cause.** A patch needs the frame's file. `findFileOf` found that by another valid frame of the segment, or by the frame's own header. Neither exists, so the copy was dropped.

**Fix.** Any valid header of the segment identifies the file. Without one, the patch goes to offset 0 of a file that holds only segments which that frame had retired. The original file
is normally one of those. A file with any later header is left alone, because that header may prove other damage.

**Cost.** Such a start reads the unused files once more.

**Tests.** `TestOnlyFrameOfASegmentIsRestoredFromItsCopy`, with a power loss at each step of the start, and `TestOnlyFrameOfASegmentIsRestoredInAReusedFile`.

**Rejected on paper.** Finding the file by the checksums of the frame's records fails if the whole block is lost.
