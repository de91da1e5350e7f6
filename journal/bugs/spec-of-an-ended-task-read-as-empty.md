# The spec of an ended task was read as an empty spec

- **Found by:** a model that tested the scheduler.
- **Symptom:** A task was canceled after its HTTP worker had listed it. `GET /tasks/{id}/spec` returned 200 and no bytes, which is a valid spec.
- **Cause:** The handler wrote the spec without looking at the state, and an ended task has dropped it.
- **Fix:** It answers 409 `task_ended`. This changes no command, so it needs no finalization. The Go client's `GetTask` returns
  the state with the spec, and `WatchAssignments` already checked it.
- **Cost:** None.
- **Test:** `TestHTTPAPI`.
