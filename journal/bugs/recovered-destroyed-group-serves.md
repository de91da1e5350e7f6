# A recovery of a destroyed group served again after a restart

- **Found by:** a model that tested `recover` on separate processes. Release 0.5.0 has it too.
- **Symptom:** Host 1 missed the destruction of a group, whose other voters were then lost. `recover` promoted its log, and it started before the catalog's survivor.
  It led for about a second, and halted. The id was created again. After a restart while it was cut off, host 1 acknowledged 305 writes beside the new group.
- **Cause:** A recovered replica waits for the catalog only until it has led once, and the later halt was only in memory.
- **Fix:** The host stores that halt in `OutdatedLineages`, as it does for [an outdated log](destroyed-group-serves-from-a-kept-replica.md). The finder proposed it.
  That alone failed in the rerun, with one acknowledged write: a sole voter can lead before the agent's first hint. So the loop now gets those lineages before any
  group starts, and halts such a replica in `StartGroup`.
- **Cost:** One write of the registry.
- **What remains:** The first start still acknowledges writes until the recovered catalog answers: 1,621 to 2,395 in three runs, and none when the survivors
  started together. No fix was tried. If no survivor has heard of the destruction, nothing can show it.
  A second model found three more gaps, all older than the fix: the halt is visible about 1 ms before it is durable, a learner among the survivors neither halts nor is deleted,
  and `backup --allow-stale` refuses the halted replica.
- **Tests:** `TestRecoveryOfADestroyedGroupStaysHaltedAfterARestartWithoutTheCatalog`. `TestRecoveryOfADestroyedGroupAcknowledgesNoWriteBeforeTheCatalogAnswers` is expected to fail.
