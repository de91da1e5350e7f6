# A deleted spare file failed all writes

- **Found by** a model that reviewed [the check for deleted segments](deleted-segments-keep-acknowledging.md).
- **Symptom.** After the deletion of a segment file without needed frames, every write failed. A restart then reported damage.
- **Cause.** The check did not tell spares from needed segments.
- **Fix.** It discards a missing spare. The maintenance that follows removes it from the metadata, and creates another.
- **Limit.** A restart within that second still reports the listed file as missing.
- **Test.** `TestDeletedSparesAreReplaced`. `TestWritesFailWhileAListedFileIsMissing` keeps the metadata and the needed segments.
