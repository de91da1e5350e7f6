# An interrupted `adopt` dropped the seal's body checksum

- **Found by:** a model that read the code of `adopt`, and confirmed by the test.
- **Symptom:** Only in a test. `adopt` was killed and repeated. A sole voter whose last frame had a damaged header and no copy then lost that frame's entries. The loss was
  reported as damage, because the progress marker covers the frame.
- **Cause:** `adopt` removed the seal file, replaced the metadata, which changes the seals' seed, and only then stored the seal again. Removing it later would not help,
  because the old seal is invalid under the new metadata.
- **Fix:** It writes the seal under the new seed into the file's other block, before the metadata. One of the two is valid at every step.
- **Cost:** The removal had freed the space for the new metadata on a full volume. The reserve now supplies that, so `adopt` fails if the volume and the reserve both have none.
- **Tests:** `TestSoleVoterKeepsALastFrameWithADamagedHeaderAfterAnInterruptedAdopt` and `TestAdoptSucceedsOnAFullVolume`.
