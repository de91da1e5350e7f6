# A failed start turned a moved directory into a damaged one

- **Found by** a model that tested the storage, on real processes. No release had the bug.
- **Symptom.** A host was killed between the writes of a frame's copy and of the frame, and its directory was moved. The first start could not bind
  its port. `adopt` then refused the intact directory as damaged.
- **Cause.** The start stored a new loss count, which invalidated the copy, before it had written the frame again. To cover a crash between the two,
  it stored `LossDamaged`, and never lowered that.
- **Fix.** The same metadata update [preserves the seed of the copies](stale-frame-copies-after-a-restore.md), and stores `LossCopied`.
- **Test.** `TestAdoptClearsTheLossAfterAStartThatUsedACopy`, with a power loss at every step of the start.
- **Cost.** Four bytes of metadata.
- **Rejected on paper:** lowering the loss in a second update. A crash or a failed write before it would still leave false damage.
