# A large frame had no copy, even with `SealEveryWrite`

**Found by** a model that tested the log, on real processes.

**How it showed.** Three hosts with the option commit 1,100 KiB and lose power. One bit of that frame is flipped on each. All report damage, and `recover` loses the entry.

**Cause.** The option only kept a frame from being unsealed. The log still chose a synced seal, which detects damage and cannot repair it, for a frame
above 1 MiB, a staged one, and one above 256 KiB while space is scarce.

**Fix.** With the option every batch requires its copy, and nothing is staged. Only a volume that refuses the copy still gets a seal: failing the write
would also stop the compactions and deletions that free space.

**Cost.** Only with the option: large entries are written twice, other groups' batches wait for such a write, and `frame-copies` grows to at most three times the largest frame.

**Tests.** `TestRequiredCopyRestoresALargeFrame`, `TestSealEveryWriteRestoresTheLastFrameOfEveryVoter`.
