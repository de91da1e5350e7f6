# A failed duplicate ended a read whose first attempt still waited

- **Found by** a model that tested [the fix for slow queries](backlog-of-slow-queries-is-abandoned.md), in 6 of 6 runs.
- **Symptom.** Of 600 queries of 4 s beside proposals, 31 to 48 failed after 10 s, although their first attempts succeeded later. None failed with fd99a5c.
- **Cause.** The duplicate's connection was closed as silent. Its retry reached `RetryTimeout`, which failed the call in spite of its outstanding attempt.
- **Fix.** After `RetryTimeout`, a read fails only with its last outstanding attempt. That covers queued retries, blocked calls and late failures.
  Proposals are unchanged: a host ends each of their attempts within 2 ET.
- **Cost.** A read whose first attempt is stuck and whose duplicate has failed now ends when that attempt is abandoned, like a read without a duplicate.
- **Test.** `TestReadWaitsForItsFirstAttemptAfterItsDuplicatesFail`.
