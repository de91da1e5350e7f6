# A restore waits for every voter, and an empty one counts (open)

Known from [clones-and-copies.md](clones-and-copies.md). A model that read the catalog's code suspected the second part, and a test confirms it.

**Symptoms.** After a restore with one dead voter, the majority serves nothing until that voter starts, restored or empty. And if hosts 2
and 3 are restored a second time while host 1 starts without its volume, they serve without what the first restore has committed.

**Why the wait stays.** Two runs: (a) hosts 2 and 3 are restored, and host 1 is dead; (b) they are restored again, after they have committed with
host 1, which is cut off. Restores are deterministic, so both have the same bytes and packets. (a) should serve, and (b) must not.

**Why an empty host counts.** It is the documented way out of that wait. A replacement for a dead host 1, and host 1 without its volume,
have the same bytes too. All three directories of the first restore are then absent, so no running host knows that it has served.
A separate confirmation would only ask the operator the same question again, and would break the documented step.

**Tests.** `TestRestoredMajorityServesWithoutItsThirdVoter` and `TestHostWithoutItsVolumeIsNoWitnessOfARestore`, expected to fail.
