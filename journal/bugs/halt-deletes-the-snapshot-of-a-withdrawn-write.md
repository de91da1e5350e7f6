# A halt deleted the snapshot file of a withdrawn write

- **Found by** a model that read the change that added frame copies. It was not seen on a running host.
- **Symptom.** A write with a snapshot's record failed on a full volume, and the replica halted before the retry. The snapshot's file was
  deleted, although the log could name it at the next start.
- **Cause.** A withdrawal makes the snapshot pending again, and a halt took a pending snapshot for one that no write had held. A failed write
  may be durable.
- **Fix.** The halt keeps that file. The next start deletes it unless the log names it.
- **Cost.** A halted replica can keep one unused snapshot file until its host restarts.
- **Test.** `TestHaltKeepsTheSnapshotFileOfAWithdrawnWrite`.
