# A restore waits for every voter (open)

Known from [clones-and-copies.md](../clones-and-copies.md).

**Symptom.** After a restore with one dead voter, the majority serves nothing until that voter, or its replacement, starts on a restored directory.

**Why the wait stays.** Two runs: (a) hosts 2 and 3 are restored, and host 1 is dead; (b) they are restored again, after they have committed with
host 1, which is cut off. Restores are deterministic, so both have the same bytes and packets. (a) should serve, and (b) must not.

**Two more forms** were found by a model that tested [the fix for an empty witness](empty-host-witnesses-restore.md), which causes them. Undoing that fix would lose writes.

| Trigger | Option | Why it was rejected |
|---|---|---|
| Host 2 meets host 1, and loses its disk before host 3 starts | Host 1 vouches for host 2 | On paper: host 2 may since have committed with an earlier restore of host 3, and only lack its volume. Host 1 need not have stored a watermark of that restore |
| A restored directory is copied before its first start | The copy announces the id from which it has forked | The original may have committed since. The outdated copy has the same bytes, and only `adopt` says that it is current |

`TestRepeatedRestoreWaitsForTheCurrentDirectoryOfAnEarlierWitness` has the run with the outdated copy.

**Tests.** `TestRestoredMajorityServesWithoutItsThirdVoter`, `TestRestoredMajorityServesIfOnlyOneHasMetTheThirdVoter` and
`TestRestoredMajorityServesBesideACopiedVoter` are expected to fail. `TestNewRestoreOfALostVoterEndsTheWaitOfARestore` and
`TestAdoptionOfACopiedVoterEndsTheWaitOfARestore` follow the steps in the status.
