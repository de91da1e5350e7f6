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
