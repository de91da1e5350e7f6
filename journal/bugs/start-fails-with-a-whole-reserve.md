# A start on a full volume failed although its reserve was complete

**Found by** a model that tested the log, on real processes. It came with [an earlier fix](start-overwrites-an-acknowledged-frame.md), and was never released.

**How it showed.** A follower with a volume of 64 MiB stores an entry of 8,000 KiB and loses power. Another program fills the volume. `Open` fails with `ENOSPC`.

**Cause.** A start copies a last frame that no seal names, and an unsealed frame could be as large as the reserve.

**Fix.** A frame above 4 MiB, or above 1/32 of the volume, syncs its seal before it is acknowledged. That is at most a quarter of the reserve. If the power fails before that sync, a frame
above 4 MiB was not acknowledged, so a start that is short of space overwrites it in place.

**Cost.** Such a frame takes a second sync, of one block, and overlaps no other write. This was not measured. Every unsealed write takes the log's mutex once more.

**Tests.** `TestOpenOnAFullVolumeAfterAFrameAsLargeAsTheReserve`, `TestFrameThatIsLargeForItsVolumeDoesNotOverlap`.

**Rejected on paper.** Overwriting every frame above 1/32 of the volume: the capacity may have been larger, or not yet measured, when the frame was written.

**What is left.** On a volume below about 42 MiB, a frame of up to 4 MiB can exceed the reserve, so a power loss between its two syncs still makes a start on a full volume fail until space is freed.
Release 0.5.0 acknowledged large frames without a seal. The first start after an upgrade overwrites such a frame if it is short of space, as that release did.
