# A survivor without a recovered group stored no fence

Found by a model that tested the operator's tools. Lost hosts that met only such survivors kept their votes, served stale reads and
acknowledged a write that was then lost.

## Cause

`recover` wrote nothing unless it changed one of the host's own replicas.

## Fix

Each survivor computes the plan of all groups in the reports, and stores the fences if any survivor promotes a replica. It shows them
only after the same wait for an objection.

**Cost.** `recover` on such a host now needs `--confirm`. A host on which it has not run has no fence.

**Test.** `TestSurvivorThatPromotesNothingFencesTheLostHosts`.
