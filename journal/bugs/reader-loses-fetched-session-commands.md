# An active reader lost the `ProposeOnce` commands that it had fetched

- **Found by** a model that tested the clients.
- **Symptom.** `ReadEntries` returned `ErrCompacted` in the middle of a batch, to a reader that was well within its retention.
- **Cause.** The cursor moved past a batch when it was fetched. The compaction that followed dropped the record of which session
  commands were duplicates, and the reader needs that for each command that it yields.
- **Fix.** The cursor advances with each entry that the reader passes.
- **Cost.** A reader keeps up to one batch, about 256 KiB, more of the log.
- **Test.** `TestActiveReaderKeepsTheSessionCommandsThatItHasFetched`.
