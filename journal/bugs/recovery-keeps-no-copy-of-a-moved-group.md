# After `recover`, a survivor deletes the last copy of a group

- **Found by:** a model that tested the fixes of recoveries. 0.5.0 has it too.
- **Symptom:** A group moved from host 1 to host 4, and host 1 stopped within 2 ET, with the whole log. The other voters were then lost. `recover` printed `keep`, and host 1
  deleted the log within 13 s of its start, while the status was healthy. That showed in 3 of 3 runs.
- **Cause:** Former members alone were never promoted, since the group may have moved on. The catalog's record then proved the move, and so the deletion.
- **Fix:** A former member whose log has its removal is promoted, if all the remaining voters are named as lost. It leads only after the usual inventory, which finds a later move.
  Refusing the group was rejected: the host would still delete it.
- **Cost:** If the group has moved on from those lost hosts, the promoted replica halts with its data, and must be deleted by hand.
- **What remains:** A former member that has only heard of its removal does not know its successors, and its older log is still deleted.
- **Test:** `TestRecoveryPromotesAFormerMemberIfAllItsSuccessorsAreLost`. For the rest, `TestRecoveryPromotesAFormerMemberThatHasOnlyHeardOfItsRemoval` is expected to fail.

## The fix promoted a replica that was removed long ago

- **Found by:** a model that tested the operator's tools. 0.5.0 planned `keep`.
- **Symptom:** `members remove` took host 1 out of a group, which then gained three voters. After the loss of the two voters that its log named, `recover` promoted that log, although
  the group was healthy. The replica halted, the runbook's `status --wait ready` failed, and the manual's advice would have replaced the group.
- **Cause:** Only a moved replica is deleted within seconds. One that a membership call has removed stays until it is pruned, so its log can be of any age.
- **Fix:** Such a log is kept and not promoted, as in 0.5.0. The membership's `RemovedHosts` shows it, and the report now has that field. A move takes the hosts that it adds, replaces or removes off that list.
  At first only an addition did, and a model lost the last copy again: a canceled `members replace`, or a leader of 0.5.0, leaves a voter on the list. `TestRecoveryPromotesAHostThatIsMovedAfterACanceledReplacement` covers that.
- **Cost:** If that group is really lost, the removed replica needs `backup --allow-stale` and `restore-group`. If the group has become managed since the removal, the host deletes it, as 0.5.0 did.
  `TestManuallyRemovedReplicaOfALostManagedGroupKeepsItsLogAfterARecovery` is expected to fail. A fix needs a stored list of the logs that a recovery has kept, and was not tried.
  A later model found the same for a removal while a move off that host is pending: `TestReplicaThatIsRemovedDuringItsMoveKeepsItsLogAfterARecovery`.
- **Why the fix stays:** It gives up these two copies, which the first fix had kept. Both are a former member's, in a group that has lost every voter, and 0.5.0 deletes them too.
  Without it, the runbook of 0.5.0 no longer works beside an unpruned replica whose former peers are lost, and a group that has lost every voter continues from a log of any age.
- **Rejected on paper:** Deleting the promoted replica once the catalog rejects it, which would be a new deletion of data that 0.5.0 kept. Marking it as removed, since its new lineage would still block `members add`.
- **What remains:** A moved replica whose host stopped at once, and a replica that was removed before the upgrade to 0.5.0 was finalized, are promoted at any age. They halt if the group runs elsewhere.
- **Tests:** `TestRecoveryKeepsAManuallyRemovedReplicaOfAHealthyGroup` and `TestManuallyRemovedReplicaOfALostGroupKeepsItsLogAfterARecovery`.
  `TestRecoveryLeavesNoHaltedReplicaOfAGroupThatHasMovedTwice` is expected to fail.
