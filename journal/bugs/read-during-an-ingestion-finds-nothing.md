# A read during a restore of `pebblestore` found an empty state

- **Found by** a model that read while it restored one snapshot repeatedly. `Get` and `View` returned `ErrNotFound` for a key that both states had.
- **Cause.** `IngestAndExcise` installs the version without the old keys before it publishes the sequence number of the new ones. The restore
  had taken that call for atomic, and no longer excluded readers.
- **Fix.** Every excision holds the group's `readMutex`. A read waits for the write of the manifest; an open view keeps its state.
- **Test.** `TestReadDuringARestoreSeesTheOldOrTheNewState` failed in 4 of 4 runs without the fix.
