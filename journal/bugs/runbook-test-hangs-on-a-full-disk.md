# The runbook test hung on a full disk

Found by a model that ran CI on a machine whose disk filled. A test's `termraft serve` still ran after 14 minutes. No trace was kept, so
the cause below has that symptom, but is not proved to be the same.

**Cause.** The test's `systemctl start` writes the host's PID file in the background, and waited for it without a timeout. On a full tmpfs,
the file stays empty, `serve` starts on its existing directory, and the shell waits for ever.

**Ruled out.** `serve` itself. On a full tmpfs it refuses an empty directory with `ENOSPC`. With a directory that fills while it runs, or is
full at its start, it ends within a second of `SIGTERM`. A runbook's `init` waits for its 5 minutes if a host has failed to start.

**Fix.** Both waits for a file end after 120 s with an error. The product is unchanged.

**Test.** `TestOperatorShellFailsIfItCannotWriteThePIDFile`.
