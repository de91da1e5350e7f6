# Checks that had become weaker

**Problem.** A model that had not written the code compared the checks of 0.5.0 with earlier ones. It found none that hid a wrong answer, but
several that could no longer fail.

| Check | Now | Evidence that it can fail |
|---|---|---|
| Leaks in the simulator | Include the batches of the fast path | Not planted |
| The fleet's wait for sockets | 3 ET again | [A bug](bugs/connection-of-wait-ready-stays-open.md) |
| Dials of a client | At most 24 again | [A bug](bugs/parallel-dials-exceed-their-limit.md) |
| An image at a new address, in the audit | Two thirds of the seeds keep the default, and adopt with `Rejoin` | Not planted. 20 such adoptions passed |
| Events in the fleet's heap | A violation above `MaxEventBytes` | Not planted |
| Catch-up after the cut of a rack | `catch_up_s`: 52 s | `TestHostThatHasNotCaughtUpFailsTheRun` |
| Bursts of renewals and watches | `start_at_once`, in `workers/herd.json` | |
| Three planted defects | The simulator catches them again | Each script failed with its defect under 8 random streams |
| Streamed snapshots | Every 13th ordinary seed | `TestSeeds` requires a complete stream and a staged commit |

The first scripts for a host's priority passed with the defects, because another test of slowness reached the same verdict. Freezes of 600 ms in
2.3 s are too rare for that test and too short for an election. Delays of the links raise the round trip without any wait for the loop.

## Seed 104641

The checker was wrong. Groups without a majority held 5,274 of a host's 8,000 bytes, and a healthy group's entry exceeded its reserved share. The
probe now fits that share while a group is stalled, and `ErrOverloaded` is still a violation. On 0.5.0 the seed fails before this change and passes
after it. It has since stopped reaching the case, which `TestGroupKeepsItsReservedShareBesideStalledGroups` does.

## Bugs whose first reproduction no longer reaches them

| Bug | Test |
|---|---|
| [Added hosts swap their addresses](bugs/swap-with-short-peers.md) | `TestAdoptedHostsThatSwapAddressesKeepTheirVotesWithOnlySeedsInPeers`, and without an adoption `TestMajorityThatSwapsItsAddressesKeepsItsVotesOnceItIsAdopted` |
| [A majority moves under a leader](bugs/previous-leader-promotes-a-moved-majority.md) | `TestMajorityThatMovesUnderALeaderCanStillBeAdopted`. A leader with version 4 is refused: `TestDisjointVersionsAreRefusedWithBothRanges` |
| [Finalization after a rollback](bugs/finalize-rolled-back-host.md) | `TestFinalizeUpgradeWaitsForAHostThatMayHaveBeenRolledBack` |
| Pebble cannot create a file | `TestFailedLogCreationEndsTheProcess` with a log. Without one, `TestFailingFlushEndsTheProcessIfACallWaits` rules out a hang |
| [A view of a half restored state](bugs/view-of-half-restored-store.md) | `TestStagedSnapshotSurvivesAPowerLossAtEveryStep`, which scans a view after each write of the switch |
