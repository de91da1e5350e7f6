# Server.Shutdown ignored its context while a query ran

- **Found by:** a model that tested the clients.
- **Symptom:** With a timeout of 5 s, `Shutdown` returned after a query of 30 s.
- **Cause:** It waited for all goroutines, including those in the service's code.
- **Fix:** When the context ends, it waits only until the listeners and the connections are closed.
- **Cost:** A `Query` may outlive a `Shutdown` that has returned an error.
- **Tests:** `TestShutdownEndsWithItsContextWhileAQueryRuns`.
