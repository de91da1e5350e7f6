# The catalog confirmed a recovery that had missed a move

Found by a model that tested the operator's tools. The recovered host served without 50 writes, and the new member that had them
halted.

## Cause

The catalog refuses a recovery only if the group has since replaced a majority, and its acceptance skipped the census.

## Fix

The recovered host reads the record before it reports. It neither reports nor leads if a later membership names a host that is not lost
and whose report the recovery has not seen. It also waits for an answer from the destination of a recorded move. No command of the
catalog has changed.

Asking the new member was rejected: one that runs without its volume joins a live catalog, and then answers that it has nothing.

**Cost.** One more lookup. The operator must repeat the recovery with the new member's report, even if that has no later entry. A move
by hand of which the catalog has heard nothing is still not detected while the catalog answers.

**Test.** `TestRecoveryThatMissedAMoveWaitsForTheReportOfTheNewMember`.
