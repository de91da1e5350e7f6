# A restored cluster depended on one host

Found by a model that investigated suspected defects. A backup right after `recover` restored a pinned group with one voter. A
restored cluster was also ready while one crash would stop its catalog.

## Cause

A restore dropped the learners, which are the lost voters after a recovery. A host that the catalog had yet to add did not check the
catalog.

## Fix

`restore` and `restore-group` keep the learners that replace no voter. While a restored, recovered or rebuilt catalog answers and has
fewer than three voters, a host that it could add is not ready. The first version required the host to be active in the catalog, and
was ready too early in several of 40 runs, during the fill.

**Cost.** Readiness comes a few election timeouts later. Without `--voters`, the catalog waits for the learners' hosts too. A host is
still ready if no catalog has formed.

**Test.** `TestRestoreKeepsTheLearnersOfARecovery`, `TestRestoreGroupKeepsTheLearnersOfARecovery` and
`TestReadyRestoredClusterKeepsItsCatalogAfterOneCrash`.
