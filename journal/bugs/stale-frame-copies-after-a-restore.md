# Stale frame copies made a restored log look damaged

- **Found by** a model that tested the storage, on real processes. No release had the bug.
- **Symptom.** Archives from fd99a5c, which lack `frame-copies`, were extracted over upgraded directories. After an `adopt` by fd99a5c, or after
  a second restore, every host reported "frame 774 was durable, but the last valid frame is 110".
- **Cause.** The seed of the copies was the loss count alone. A restore takes that count back, so the abandoned state's copies became valid again.
- **Fix.** Copies take the seed of the seals, which includes the marker's identity. A move changes that identity too, so `adopt` preserves the
  seed in an optional field of the metadata, unless it finds several markers. Earlier releases ignore the field and drop it.
- **Test.** `TestCopiesFromBeforeARestoreAreNoLoss`.
- **Cost.** Four bytes of metadata. Like the seals, the copies are unusable after an `adopt` by an earlier release, and without valid metadata,
  which is reported as damage anyway.
- **Second fix.** Without file identities, or without the later marker, the seed could still recur. Each start now draws a seed for its copies and
  seals, and stores it in the metadata, which costs two syncs. `TestCopiesFromBeforeARestoreAreNoLossWithoutFileIdentities` and `...WithoutTheLaterMarker` test that.

| Option | Result |
|---|---|
| Delete the file at a start beside several markers | Rejected on paper. An earlier release removes the extra marker and leaves the file |
| Let `adopt` append the copies under the new seed | Rejected on paper. It needs up to 2 MiB each time |
