# An unserved recovery of a destroyed group outranked its successor

Found by a model that tested the fixes. A host that had missed a group's destruction and creation was recovered alone, and did not
serve. A second `recover` with all reports then left the new group without a majority, and exited with 0.

## Cause

The plan ordered unrelated lineages by their last terms, and the first promotion had taken its term from the clock.

## Fix

A promotion that has not served is compared by its last entry from before the recovery, as it already was within one lineage. It is
left to the catalog, like any predecessor. The census made the same comparison, and would have kept the successor from serving.

**Cost.** The recovery version is now 2, so reports with the earlier one must be written again.

**Test.** `TestUnservedRecoveryOfADestroyedGroupDoesNotOutrankItsSuccessor`.
