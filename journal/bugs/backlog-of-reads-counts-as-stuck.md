# A progressing backlog of reads counted as stuck

- **Found by** a model that tested the clients. It was a regression of [the fix for stuck reads](stuck-query.md).
- **Symptom.** 1,800 reads of 60 KiB shared a link of 100 Mbit/s with a lease renewal each second. They were duplicated, and up to 170 failed.
- **Cause.** The reply to any later request made a read stuck, but replies to proposals bypass the server's queue of queries.
- **Fix.** A read is stuck if a later read has been answered, or if a request that started ET/4 after the last answered read has.
  The reproduction then had no failure or duplicate.
- **Cost.** A stuck read fails over only once the reads that were sent with it have stopped arriving, or a later one has.
- **Tests.** `TestBacklogOfReadsIsNotStuckWhileProposalsOvertakeIt`, and `TestStuckReadFailsOverWhileLaterReadsSucceed` for the converse.
