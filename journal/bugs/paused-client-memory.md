# Paused clients pinned the hosts' memory

- **Found by:** models that tested the clients and access control.
- **Symptom:** Three paused clients with 200 reads of 8 MiB each held 2.7 GiB on the hosts.
- **Cause:** Up to 64 queries started before any value counted, twice over, and a write had no deadline. The waiting
  queries' own bytes had no limit either.
- **Fix:** A large value beyond 16 MiB of queued ones is dropped, and its query runs again, alone, when the writer has
  caught up. Each 64 KiB of a write has 10 s. A connection's queries may have 64 MiB.
- **Cost:** A query can run twice. A client that reads nothing for 10 s must reconnect.
- **Tests:** `remote/server_memory_test.go`.
- **Attempts:** Running fewer queries at once was rejected: a slow query must delay no other, and a value's size is
  unknown until it exists. The first version still started all 64 at once, and the dropped values
  took the resident sets to 1.3 GiB. Each query now starts only after the previous one has, which gave 0.3 GiB.
