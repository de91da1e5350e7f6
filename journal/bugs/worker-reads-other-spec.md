# A worker's certificate read another worker's spec

- **Found by:** a model that tested the clients.
- **Symptom:** With one worker's certificate, `GetTask` and `GET /tasks/{id}/spec` returned the spec of another's task.
- **Cause:** Only requests that name a worker were checked. A task's assignee is known only after the read barrier.
- **Fix:** Both reads give `task_not_assigned` in place of such a spec. `remote.CallerQuerier` passes the caller to the query.
- **Cost:** A client that submits tasks and polls them with `GetTask` needs a `--frontend` certificate.
- **Tests:** `TestWorkerReadsOnlyTheSpecsOfItsOwnTasks`.
- **Attempts:** Omitting the spec was rejected: a worker that had just lost the task would run it with an empty one.
