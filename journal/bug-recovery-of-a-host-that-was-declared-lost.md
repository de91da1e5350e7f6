# A host that was declared lost cannot serve its recovered group

Found by a model that tested the operator's tools. `recover` succeeded as the runbook said, but every peer refused the host.

## Cause

A declaration excludes the directory, and `recover` does not change when that joined the cluster.

## Why it is open

Readmitting the directory would also readmit its other replicas, whose groups the cluster may have created again. That needs a command
of the catalog, and was not tried. The data is kept, and the runbook now saves it with `backup --allow-stale` and `restore-group`.

**Test.** `TestHostThatWasDeclaredLostServesItsRecoveredGroup`, which is expected to fail.
