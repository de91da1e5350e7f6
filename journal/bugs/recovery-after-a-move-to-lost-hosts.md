# A recovered replica halts if its group had moved to lost hosts

Found by the simulator. A survivor missed the membership changes that moved its group to other hosts, and those were then lost. `recover`
promotes the survivor's log. The replica halted with its data, and only a backup and `restore-group` helped.

**Cause.** The catalog rejects a recovery that lacks a majority of the recorded voters, because the group may run on them
(`MayBeRecoveredAs`). It did not ask whether they are lost.

**Fix.** The report carries the lost hosts, which then do not count as that majority. The survivor sends it only after they have had the time to object, and
no other host has a later membership. The rule is part of the catalog's `Apply`, so the field waits for the finalization of protocol 7. Before that, the replica still halts.

**Cost.** A field in the report.

**Test.** `TestRecoveredGroupServesAfterAMoveToHostsThatAreLost`. The simulator's checker no longer excuses this halt.
`TestRecoveredGroupServesAfterAMoveToLostHostsBeforeTheFinalization` is expected to fail.
