# A restore waits for every voter (open)

Known from [clones-and-copies.md](clones-and-copies.md).

**Symptom.** After a restore with one dead voter, the majority serves nothing until that voter, or its replacement, starts on a restored directory.

**Why the wait stays.** Two runs: (a) hosts 2 and 3 are restored, and host 1 is dead; (b) they are restored again, after they have committed with
host 1, which is cut off. Restores are deterministic, so both have the same bytes and packets. (a) should serve, and (b) must not.

**Test.** `TestRestoredMajorityServesWithoutItsThirdVoter`, expected to fail.
