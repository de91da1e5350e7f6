# A read on a stuck Query neither failed over nor ended

- **Found by:** a model that followed up unconfirmed leads.
- **Symptom:** `Query` blocked on one host, where the client's proposals succeeded. The reads waited for ever.
- **Cause:** The client judged only whole connections, which any success kept healthy.
- **Fix:** A read is stuck when its host has answered an attempt that started ET/4 later. It is then also sent to
  another replica. After `RetryTimeout` and 3 ET it is abandoned, and the connection is replaced once its other requests
  have ended.
- **Cost:** A slow query beside quick requests may run on every replica. One that needs more than `RetryTimeout` fails
  with `ErrTimeout`.
- **Tests:** `TestStuckReadFailsOverWhileProposalsSucceed`, `TestReadThatIsStuckOnEveryReplicaEnds`.
- **Attempts:** A plain timeout for each attempt was rejected, because it doubles the load of hosts that are merely
  behind.
