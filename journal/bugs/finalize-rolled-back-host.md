# An upgrade was finalized although a host had last run the older build

Found by a model that tested the operator's tools. The host had been rolled back while the others were down, and was then refused.

**Cause.** The command relied on each host's last registration.

**Fix.** The caller first asks every host that is neither lost nor decommissioned for its version. No record can replace that answer.

**Cost.** Finalization needs all those hosts to run. Otherwise it waits, and its error names them.

**Test.** `TestFinalizeUpgradeWaitsForAHostThatMayHaveBeenRolledBack`.
