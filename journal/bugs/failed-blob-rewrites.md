# A failed rewrite of a blob file panicked at every start, or filled the volume

- **Found by** a model that tested the databases.
- **Symptom.** With one damaged byte in a blob file that had garbage, every start ended with `panic: unknown metadata type`, and nothing was
  quarantined. A rewrite that did not fit took the rest of the volume, and leaked five files and descriptors a second.
- **Cause.** Pebble's rewrite reports damage without the metadata that its own handler needs. After any other error it neither deletes its
  output nor reports a background error, and starts again at once.
- **Fix.** The filesystem wrapper verifies each block that a rewrite reads, and fails the database itself, so the next start quarantines it.
  After a failed write, it deletes the output and suspends the rewrites, with a backoff of 1 s to a minute. One that did not fit waits until
  the whole input would fit, or the garbage has grown by a quarter.
- **Wrong guess.** Hiding the damage from Pebble behind an ordinary error seemed enough. But after any failed read the rewrite still holds a
  buffer, and panics with `Release called on a BufferPool with in-use buffers`. So the read itself must call `OnFailure`.
- **Cost.** A second CRC of the blocks of a rewrite. The first rewrite that does not fit still fills the volume for a moment. Refusing it
  in advance would also refuse a file that is mostly garbage, since Pebble does not say how much of it is live.
- **Tests.** `TestRewriteOfADamagedBlobFileEndsOnlyOneRun`, `TestFailedRewriteFreesItsFileAndSucceedsLater`.

**The original case no longer reaches this bug.** Blob files are now smaller, so its rewrite fits, and its limit of 20 files fails even without the trigger.
With a limit on their growth instead, 0.5.0 goes from 2 files to 143, and this release stays at 20. The test above is the evidence for a rewrite that fails.
