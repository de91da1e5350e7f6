# A decommissioned host, or a lost one after a restart, acknowledged writes

Found by a model that tested the catalog, and in a review. The sole voter of a group that had been replaced returned and committed entries.

**Cause.** Only a lost host halted, and it knew that only in memory.

**Fix.** The registry stores either refusal. The loop halts the running replicas, and each one at its start, since the agent's hint would come
after a sole voter's first commit. A removed replica of a decommissioned host keeps redirecting its clients.

**Cost.** A host that no peer has refused yet still serves; see [the open assumptions](unenforced-assumptions.md).

**Test.** `TestExcludedHostServesNothingEvenAfterARestartInIsolation`.
