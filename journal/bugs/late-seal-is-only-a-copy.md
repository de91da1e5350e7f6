# A late seal lost up to three frames silently

**Found by** a model that tested the log, with an enumeration of damaged writes.

**How it showed.** Three unsealed frames overlap, and a late seal then copies the last one. After a power loss, that copy and any one of the frames are damaged. The start
takes the rest for a torn tail, although the host had acknowledged all three as sealed.

**Cause.** The headers of overlapping frames prove nothing about each other, and the seal was only in the page cache. So the copy was the only proof for all three.

**Fix.** A late seal also syncs the seal, concurrently with the copy. The frame is durable by then, so a power loss cannot leave that seal beside a torn frame. The damage is
reported, also that to the last frame and its late copy, and the replicas are refilled from their peers.

**Cost.** One more sync of one block for a late seal, beside that of the copy. A host makes one only when it has nothing else to write. Frames are written as before.
On a shared disk, the median of 1,000 late seals rose from 258, 130 and 133 µs to 302, 184 and 213, in three alternating runs.

**Test.** `TestDamageToALateCopyAndOneOfItsFramesIsReported`. In the enumeration, the only pair of writes that still loses silently is [a frame and its concurrent copy](damage-to-a-frame-and-its-copy.md).

**Rejected on paper.** Copying all three frames keeps their buffers, and still has one write as the only proof.
