# `Host.Close` did not interrupt a `Restore`

- **Found by** a model that tested the running system.
- **Symptom.** `Close` reported a state machine as stuck while its `Restore` was still reading a large snapshot.
- **Cause.** The writer of a snapshot fails once its group has stopped, but the reader did not.
- **Fix.** The reader that `Restore` gets returns `ErrClosed` once the group has stopped.
- **Cost.** A stop can leave a state half restored, as a read error or a crash can. The next run restores it again.
- **Test.** `TestCloseInterruptsARestoreThatKeepsReading`.
