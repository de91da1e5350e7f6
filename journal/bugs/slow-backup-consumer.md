# A backup with a very slow consumer was disconnected

- **Found by** a model that tested [the write timeout](http-client-that-does-not-read.md), of which it is a regression.
- **Symptom.** A consumer that read 1 KiB/s lost its backup in 2 of 2 runs, and at 4 KiB/s in 1 of 2. 8 KiB/s passed. The command exits
  with 1 and reports a truncated backup.
- **Cause.** Both sockets' buffers hid the consumer's progress from the server for over five minutes. On loopback with Linux 6.18, a writer saw
  progress after up to 1,600 KiB had been read. With `TCP_NOTSENT_LOWAT` that was 320 KiB for reads of 64 KiB, which make the kernel grow the
  receive buffer, and 125 KiB for reads of 32 KiB. It was 384 KiB for a reader that had been fast at first.
- **Fix.** The server's sockets have `TCP_NOTSENT_LOWAT`, and the command reads 32 KiB at a time.
- **Result.** Backups of 36 MB that were read at 600 B/s, 1 KiB/s and 4 KiB/s for 18 minutes all succeeded, in one run each. With 0.5.0 all three failed.
- **Failed attempt.** With `TCP_NOTSENT_LOWAT` alone, 4 KiB/s passed in 2 of 2 runs, but 1 KiB/s still failed in 1 of 2, after the first MiB.
- **Wrong guess.** The command's blocks of 1 MiB were blamed, but a read of the response returns about one chunk of 64 KiB.
- **Rejected.** Without the timeout, any client that stops reading keeps a backup's snapshots. A longer one only lowers the rate.
- **Limit.** The client's kernel opens its window in steps. A consumer that does not take one step in five minutes looks like one that has stopped.
- **Tests.** `TestHTTPClientWithASteadyConsumerStaysConnected`, `TestLimitedSocketHoldsFewUnsentBytes`.
