# Each restart forgot the size of the retained log

- **Found by** a model that tested the storage.
- **Symptom.** A host that restarted after every 20 MiB kept 120 MiB for the change stream, although `ChangeStreamBytes` was 32 MiB.
- **Cause.** Recovery measured only the entries after the snapshot, so those before it counted as empty.
- **Fix.** It measures both, and the retention counts the older ones too.
- **Cost.** None measured. The first version [compacted too much](recovered-log-is-compacted-early.md).
- **Test.** `TestRetainedLogStaysWithinItsLimitAcrossRestarts`.
