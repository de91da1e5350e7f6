# A recovered replica halts if its group had moved to lost hosts (open)

Found by the simulator. A survivor missed the membership changes that moved its group to other hosts, and those were then lost. `recover`
promotes the survivor's log. The replica halts, keeps its data, and names `backup --allow-stale`, after which `restore-group` replaces the group.

**Cause.** The catalog rejects a recovery that lacks a majority of the recorded voters, because the group may run on them
(`mayBeRecoveredAs`). It does not ask whether they are lost.

**Why it is open.** The rule is part of the catalog's `Apply`, and a catalog that has kept its majority does not store the hosts of `--lost`.
The report would have to carry them. That was not tried.

**Test.** `TestRecoveredGroupServesAfterAMoveToHostsThatAreLost`, which is expected to fail.
