# `runtime.Goexit` in a query ends the host's process

- **Found by:** a model that read `remote`'s server.
- **Symptom:** A `Query` that calls `runtime.Goexit`, as `testing.T.Fatal` does, ended the process with "unlock of unlocked mutex".
- **Cause:** `runOutput` defers the unlock of a mutex that it releases around the service's code. `recover` does not stop `Goexit`.
- **Fix:** The mutex is taken again in a deferred call, and the connection is closed, because its reply is missing. The worker pool counts such a task as ended.
- **Cost:** Two deferred calls for each query. Not measured.
- **Test:** `TestGoexitInAQueryClosesOnlyItsConnection`.
