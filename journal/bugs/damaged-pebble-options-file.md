# A damaged bit of Pebble's options file failed every start

- **Found by** a model that damaged random bytes of a database.
- **Symptom.** Every `Open` failed with "comparer name from file ... != comparer name from options".
- **Cause.** The file has no checksum, so its damage looks like a change of the configuration, which must be refused.
- **Fix.** `Open` stores a checksum beside the file, and deletes a file that fails it. A quarantine was rejected on paper: the file holds
  no data, and the copy would fail in the same way.
- **Cost.** One more sync in `Open`. A file that an earlier release wrote last has no checksum.
- **Test.** `TestDamagedOptionsFileIsReplacedButAnotherMergerIsRefused`.
