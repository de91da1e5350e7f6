# The options checksum could fail `pebblestore.Open`

- **Found by** a model that reviewed [that checksum](damaged-pebble-options-file.md).
- **Symptom.** If Pebble's own start took the last free block and the reserve, `Open` failed, although the database was usable.
- **Cause.** The error of writing the checksum was returned. Only the repair of a damaged options file needs that file.
- **Fix.** `Open` logs the error and continues, and the next start writes the checksum.
- **Test.** `TestOpenNeedsNoSpaceForTheOptionsChecksum`.
