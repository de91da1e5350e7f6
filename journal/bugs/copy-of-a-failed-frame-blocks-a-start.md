# The copy of a frame that did not fit blocked the next start (partly open)

- **Found by** a model that read the change that added frame copies. It was reproduced on an in-memory filesystem.
- **Symptom.** A frame failed with `ENOSPC`, and the host ended before its next write. `Open` then failed with `ENOSPC`.
- **Cause.** The copy overwrote allocated blocks, so it succeeded. Recovery took the frame from it, and had to write it to a segment.
- **Fix.** A write that lacks space erases the header of its copy.
- **Cost.** One more synced block for such a write.
- **Test.** `TestFrameThatDidNotFitDoesNotBlockTheNextOpen`.

## Open

The case needs a full volume and a reserve below twice the frame's size. The start fails with `ENOSPC`.

- The host crashes between the copy and its invalidation, or an acknowledged frame is damaged: `TestOpenRestoresAFrameOnAFullVolume`.
  Rejected on paper: dropping the copy, because recovery cannot tell these two apart; and writing it to the frame's original offset, which
  needs space too if the frame was never written. Taking the `ENOSPC` of that write as proof that it was never acknowledged is wrong on a filesystem that copies on write.

An intact last frame of up to 256 KiB was always written to a new segment, with the same result. It is now rewritten in place if the free space
and the reserve are below twice its size: `TestOpenRewritesTheLastFrameWithADepletedReserve`.
