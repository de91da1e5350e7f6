# A leader that could not supply a follower kept its group

- **Found by** a model that deleted a running leader's `snapshots` directory.
- **Symptom.** A follower that needed a snapshot never caught up, and no status had an error. Log reads that failed without being
  damage had the same effect.
- **Cause.** Only a start created the directory, and these failures were retried for ever without counting as a fault.
- **Fix.** A writer creates the directory again, but never its parent. Failures of log reads, chunk reads and needed snapshots that
  recur for 2 election timeouts make the leader hand over to an eligible replica, and appear in `Status.Err`.
- **Cost.** The replica is deferred, and has that error, until 10 election timeouts after the last failure.
- **Tests.** `TestWriterCreatesADeletedSubdirectoryButNoDataDirectory`, `TestFollowerCatchesUpWhileTheLeaderLacksItsSnapshotDirectory`,
  `TestLeaderThatCannotReadItsLogHandsOver`.
