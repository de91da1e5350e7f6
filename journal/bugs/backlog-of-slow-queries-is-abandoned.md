# A backlog of slow queries was abandoned

- **Found by** a model that tested [the fix for backlogs](backlog-of-reads-counts-as-stuck.md).
- **Symptom.** Of 256 queries of 4 s beside proposals, about 55 failed after 11 s, in 2 of 3 runs. None failed with fd99a5c.
- **Cause.** The server runs 64 at once, so it answers every 4 s. After `RetryTimeout`, 3 ET without an answered read counted as stuck.
- **Fix.** Unless a later read has overtaken it, a read is abandoned only once its connection has answered no read for `RetryTimeout`.
- **Cost.** A stuck read can end up to one `RetryTimeout` later. Such a backlog is still sent to other replicas too, as documented: about 450
  executions for the 256 reads. A client cannot distinguish queries that exceed `RetryTimeout` from stuck ones.
- **Test.** `TestBacklogOfSlowQueriesIsNotAbandoned`.
