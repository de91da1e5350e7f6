# A backup with a very slow consumer was disconnected

- **Found by** a model that tested [the write timeout](http-client-that-does-not-read.md), of which it is a regression.
- **Symptom.** A consumer that read 1 KiB/s lost its backup in 2 of 2 runs, and at 4 KiB/s in 1 of 2. 8 KiB/s passed. The command exits
  with 1 and reports a truncated backup.
- **Cause.** Buffers hid the consumer's progress from the server for over five minutes: the socket's, and the block of up to 1 MiB that the
  command passed on before it read again.
- **Fix.** The server's sockets have `TCP_NOTSENT_LOWAT`, and the command reads 32 KiB at a time.
- **Failed attempt.** With `TCP_NOTSENT_LOWAT` alone, 4 KiB/s passed in 2 of 2 runs, but 1 KiB/s still failed in 1 of 2, after the first MiB.
- **Rejected.** Without the timeout, any client that stops reading keeps a backup's snapshots. A longer one only lowers the rate.
- **Limit.** The client's kernel opens its window in steps. A consumer that does not take one step in five minutes looks like one that has stopped.
- **Tests.** `TestHTTPClientWithASteadyConsumerStaysConnected`, `TestLimitedSocketHoldsFewUnsentBytes`.
