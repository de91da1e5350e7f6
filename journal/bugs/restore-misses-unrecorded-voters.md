# A restored group ran beside voters that the catalog had missed

The journal admitted it, and a model showed it on separate processes. A group changed its voters behind a partition, and was destroyed
by force. `restore-group` then left out a majority of the real voters, which kept serving.

## Cause

The restore checked only the voters in the catalog's record.

## Fix

A majority of the recorded voters has stored the first change that the catalog missed. So a host now stores the voters of a log that it
deletes after a forced destruction, if they differ from the record. The restore asks the recorded voters, follows their answers, and
applies its check to every set of voters that it finds. No command of the catalog has changed.

That missed a change of which no reachable host knows. Two runs: (a) hosts 4 and 5 of a group are lost, and an unrelated host 6 is
cut off; (b) they have first moved the group to host 6, behind that partition. Hosts 1 to 3 have the same bytes and packets in both.
Only a wait for every host is safe in (b). We first rejected that wait, because one host that is down prevents the repair in (a).
That was the wrong trade: the operator can tell the runs apart, and two serving groups cannot be repaired.

Now `restore-group`, `CreateGroup` after a forced destruction, an accepted loss and a recovered group all wait for every host that is
not excluded. `CreateGroup` had no check at all. A recovered replica had trusted a running catalog, which may not have heard of a move.

| Way past a silent host | Result |
|---|---|
| A timeout | Rejected: it is run (b) again |
| Only `declare-lost` | A fleet always has hosts that are down, and each would have to be emptied |
| `SkippedHosts`, for one call | Chosen, beside `declare-lost`. It cannot waive a known majority |

The check used to read only a host's latest answer to any survey, and assumed an answer after one election timeout. Concurrent calls
displaced each other's answers. Each call now stores its own.

**Cost.** One request to every host for each such call.

**Tests.** `TestRestoreGroupFollowsTheVotersThatTheCatalogHasMissed`, and those in `test/integration/unrecorded_voters_test.go`.
