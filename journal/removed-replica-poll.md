# How long a removed replica may keep a destroyed group

## The problem

Seed 1810 of `TestSeedsWithForwarders` failed at 1fe5cd6: "host 7: it stores destroyed group 1". Host 7 had been removed from
the group, was no member of the catalog, and sent nothing from 2.10 s until the checker's timeout at 10.63 s.

The first guess was a lost wakeup after its disk had been moved. That was wrong. A removed replica sends nothing, so its host
learns of a destruction from its poll, which is due every `DeadHostTimeout`/20: 15 s in this seed. With a longer run, host 7
polled at 15.20 s, and deleted the log 10 ms later.

The checker allowed 5 s and 70 election timeouts, 8.5 s in this seed, whatever `DeadHostTimeout` was.
`TestFormerMemberDeletesDestroyedGroup` covers the same case, but its election timeout of 1 s makes the bound 75 s.

## Options

| Option | Result |
|---|---|
| Notify former members when a report records the destruction, as a forced destruction does | Not built. A notice can be lost, so the bound would still be that of the poll |
| Let a removed replica fetch its record periodically | Not built. An operator may keep such a log for good, and the catalog would get requests for as long |
| Lower `DeadHostTimeout` in the seeds, or add the poll interval to the whole bound | Rejected. The first stops testing the default, and the second gives every other defect more time |
| Give the poll's time only to a replica that depends on the poll | Chosen |

`isWaitingForPoll` holds if the replica is removed, its host is no member of the catalog, and neither that host nor a peer in a
live group has the stamp of the catalog's leader. Such a replica must be gone after one poll interval for each level of the
tree. Every other condition keeps its bound. A planted defect that stops the polls of an idle host is still caught.

## A deletion before the rollback check

Seed 8954 of `TestSeeds` failed on a draft of the longer rounds. A joining host stored a snapshot of the catalog whose membership
lacked it, became a voter, and was rolled back to that snapshot. It took itself for a former member, and deleted the log before
the rollback check had finished. 56fd9c1 had fixed that without a test. With only that commit's change to
`reconcileCatalogReplica`, the draft passes the seed. `TestCatalogReplicaIsDeletedOnlyAfterTheRollbackCheck` now covers it.
