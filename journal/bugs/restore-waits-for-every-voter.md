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

**Which of them a fix can remove.** This is reasoning; none of it was built.

| Case | Run that should serve | Run that must not | Verdict |
|---|---|---|---|
| A voter is down | (a) above | (b) above | Impossible. A random id for each restore does not help: only host 1 has seen the earlier ids |
| A voter runs on a copy | Host 3's directory is copied before its first start | The same copy starts after the original has committed with an earlier restore of host 2, which is restored again, as is host 1 | Impossible. The three running directories have the same content |
| A voter has lost its disk | Host 2 meets host 1, and is emptied | Host 2 meets host 1, and then commits with a restore of host 3 that had met an earlier restore of host 1. Host 3 is restored again, and host 2 lacks its volume | Open. Hosts 1 and 3 see the same today |

The last needs a random id for each run of `restore`, and a rule that a host serves only once every voter has stored the same list of those ids. Host 1's list would then show
that host 2 has served with no other restore of host 3. That is a new round in the peer protocol, and new fields in the host state.

**Tests.** `TestRestoredMajorityServesWithoutItsThirdVoter`, `TestRestoredMajorityServesIfOnlyOneHasMetTheThirdVoter` and
`TestRestoredMajorityServesBesideACopiedVoter` are expected to fail. `TestNewRestoreOfALostVoterEndsTheWaitOfARestore` and
`TestAdoptionOfACopiedVoterEndsTheWaitOfARestore` follow the steps in the status.
