# A host that was declared lost cannot serve its recovered group

Found by a model that tested the operator's tools. `recover` succeeded as the runbook said, but every peer refused the host.

## Cause

A declaration excludes the directory, and `recover` does not change when that joined the cluster.

## The refusal

A directory stores its exclusion once a peer has refused it. `recover` then fails without a change, if the catalog that the directory last
knew has a majority outside the lost hosts and the survivors. Refusing on the exclusion alone would be wrong, since the hosts that
refused it may be the lost ones. The cost: voters that have left the catalog since, and are lost too, must be named in `--lost`.

**Tests.** `TestRecoveryIsRefusedOnAHostThatKnowsItWasDeclaredLost`, `TestHostThatWasDeclaredLostRecoversOnceItsPeersAreLost`.

## Why the rest is open

A directory that has not run since the declaration cannot know of it. Readmitting the directory would also readmit its other replicas,
whose groups the cluster may have created again. That needs a command
of the catalog, and was not tried. The data is kept, and the runbook saves it with `backup --allow-stale` and `restore-group`.

**Test.** `TestHostThatWasDeclaredLostServesItsRecoveredGroup`, which is expected to fail.
