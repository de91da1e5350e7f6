# A restored group ran beside voters that the catalog had missed

The journal admitted it, and a model showed it on separate processes. A group changed its voters behind a partition, and was destroyed
by force. `restore-group` then left out a majority of the real voters, which kept serving.

## Cause

The restore checked only the voters in the catalog's record.

## Fix

A majority of the recorded voters has stored the first change that the catalog missed. So a host now stores the voters of a log that it
deletes after a forced destruction, if they differ from the record. The restore asks the recorded voters, follows their answers, and
applies its check to every set of voters that it finds. No command of the catalog has changed.

Waiting for every host of the cluster was rejected: one host that is down would prevent the restore.

**Cost.** After a forced destruction the restore takes up to one election timeout longer for each set of voters. A change is still
missed if only hosts that were declared lost, or that run an earlier release, know of it.

**Test.** `TestRestoreGroupFollowsTheVotersThatTheCatalogHasMissed`.

## What remains

`restore-group` and `recover` miss a change of which no reachable host knows. Two runs: (a) hosts 4 and 5 of a group are lost, and an
unrelated host 6 is cut off; (b) they have first moved the group to host 6, behind that partition. Hosts 1 to 3 have the same bytes and
packets in both. Only a wait for every host of the cluster is safe in (b), and it prevents the documented repair in (a).
`TestRestoreGroupFindsAVoterOfWhichOnlyLostHostsKnow` and `TestRecoveryFindsAMoveOfWhichTheCatalogHasNotHeard` are expected to fail.
