# A host whose segment files were deleted kept acknowledging

- **Found by** a model that tested [the fix for a deleted directory](deleted-directory-keeps-acknowledging.md).
- **Symptom.** After `segment-*` was deleted under a running leader, it stayed ready, and entries were committed on one disk of three.
- **Cause.** The check of each second looked only for the progress marker.
- **Fix.** It also looks for the metadata and for every segment file that this lists. Writes fail while one is missing.
- **Cost.** One listing of the directory each second. Writes in the second before the check are still acknowledged, and a truncation or
  replacement of a file is still found only by a read or a start.
- **Test.** `TestWritesFailWhileAListedFileIsMissing`.
