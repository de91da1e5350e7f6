# A deletion erased another cluster's database

Found by a model that tested the storage. A replaced host returned with the wrong database mounted. Its replicas halted because of the
labels, but their deletion then erased the keys.

## Cause

The host called `OnDeleted` whatever the label said, and the documents tell every database to delete its data there.

## Fix

The host omits the call, and logs an error, if the run has read the label of another group or cluster. A run that is only started to
report a deletion reads the label first. A check in `pebblestore` alone would have left other databases exposed.

**Cost.** The right database keeps the deleted group's keys, until a later replica of that group replaces them.

**Test.** `TestDeletionLeavesTheDatabaseOfAnotherClusterUntouched`.
