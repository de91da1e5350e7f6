# A database group compacted the log under an active reader

- **Found by** a model that tested the clients.
- **Symptom.** An active reader of a `PersistentStateMachine` got `ErrCompacted` beyond `ChangeStreamBytes`, long before its own limit.
- **Cause.** Once all members had the entries, the compaction went ahead without a look at the readers' cursors.
- **Fix.** A reader delays that compaction as a lagging member does, up to the same limit, and not while space is scarce.
- **Cost.** A stalled reader keeps as much log as a member that is down, and at least the amount that docs/change-stream.md promises.
- **Test.** `TestActiveReaderOfADatabaseKeepsItsLog`.
