# An image from between a move and its `adopt` was not found outdated

Known from [clones-and-copies.md](../clones-and-copies.md), and reproduced by a model that tested the known limits.

**Symptom.** A host was rolled back to such an image beside a running witness. It kept its vote, and a committed entry was lost.

**Cause.** `adopt` brings back the earlier directory id, but keeps the replica ids that groups have promoted since. The image has those
too, under a directory id whose watermark no longer advanced.

**Fix.** An adopted directory lists the ids that it has had since the fork in its frames, and peers store its watermark for them too.

**Cost.** 16 bytes in the frames and the host state of such a directory. It lists four ids, and earlier releases ignore them.

**Test.** `TestOutdatedCopyFromBeforeAnAdoptionIsDetected`.
